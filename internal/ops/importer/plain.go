package importer

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The entries of a list of plain values are records, but they show no ids. So they are told apart by their values, and are looked up
// only if a row drops or places any. The base must learn of each change, even one that somebody else has made already.

// A member is one value of a plain list. turn counts the equal values before it.
type member struct {
	text string
	turn int
}

func (f *field) textOf(v any) string { return expr.ToJSON(respell(*f.Of, v)) }

// members returns those of a plain list, and notes their values.
func (f *field) members(list any, values map[member]any) (members []member) {
	all, _ := list.([]any)
	turns := map[string]int{}
	for _, v := range all {
		next := member{text: f.textOf(v)}
		next.turn = turns[next.text]
		members, values[next], turns[next.text] = append(members, next), v, next.turn+1
	}
	return members
}

// plainList returns a row's list and its base, without the changes that the record has already and the members that somebody has removed.
// If the row decides the order, it gives the merged row the ops for that instead.
func (m merger) plainList(path string, merged, stored *node, imported, given any) (base, row []any) {
	f, values := stored.fields[path], map[member]any{}
	was, want, have := f.members(imported, values), f.members(given, values), f.members(stored.values[path], values)
	valuesOf := func(members []member) []any {
		return expr.MapItems(members, func(of member) any { return values[of] })
	}
	gone, dropped := except(was, have), except(was, want)
	m.it.isKept = m.it.isKept || len(among(gone, want)) > 0
	base, row = valuesOf(except(was, gone)), valuesOf(except(want, gone))

	staying, adopted := among(was, want), except(among(want, have), was)
	isOrdered := len(adopted) > 0 || !slices.Equal(staying, want[:len(staying)])
	if isOrdered && losesOrder(was, want, have) {
		m.refuseOrder(path)
		return base, row
	} else if !isOrdered && len(dropped) == 0 {
		return base, row
	}
	list := m.readEntries(f, stored.storedKey())
	for _, of := range dropped {
		if id := list.takeDeleted(of); id != "" {
			m.restateDelete(recordID{list.name, id})
		}
	}
	if ids := list.takeStored(have, was); isOrdered && len(ids) == len(have) {
		order := interleave(want, except(have, dropped))
		merged.values[path], merged.restated[path] = valuesOf(except(order, gone)), true
		for i, of := range order {
			op := list.newNode(ids[of]).op(lens.Update)
			if op.Position = positionOf(i); slices.Contains(want, of) && !slices.Contains(was, of) {
				op.Parent, op.Set = stored.storedKey().id, map[string]any{list.path: values[of]}
			}
			if op.ID == "" && op.Parent != "" {
				op.Op, op.ID = lens.Create.String(), rand.Text()
			}
			merged.entries[path] = append(merged.entries[path], op)
			if slices.Contains(was, of) && (op.ID == "" || list.isOthers(op.ID)) { // the base has the entry that somebody has deleted
				op.ID = list.takeDeleted(of)
				merged.entries[path] = append(merged.entries[path], op)
			}
		}
		for _, of := range among(dropped, have) {
			op := list.newNode(ids[of]).op(lens.Delete)
			op.Base = map[string]any{list.path: values[of]}
			merged.entries[path] = append(merged.entries[path], op)
		}
		merged.entries[path] = slices.DeleteFunc(merged.entries[path], func(op lens.NamedOp) bool { return op.ID == "" })
	}
	return base, row
}

// plainEntries are those that one record has or has had in a plain list.
type plainEntries struct {
	*shape
	// path is that of an entry's value.
	path string
	// stored has the text of each entry that is there, and imported what imports have written in each. Both are by id.
	stored, imported map[string]string
	// free has the ids that have yet to be taken for a member.
	free []string
}

func (m merger) readEntries(f *field, parent recordID) *plainEntries {
	list := &plainEntries{shape: m.shape.named(f.list.Name), path: f.list.Fields[0].Path, stored: map[string]string{}, imported: map[string]string{}}
	entries, err := m.itemsEver(m.ctx, m.it.space, parent, f.list)
	list.free = slices.Sorted(maps.Keys(entries))
	bases := map[recordID]base{}
	if m.failure = cmp.Or(m.failure, err); len(list.free) > 0 {
		m.failure = cmp.Or(m.failure, m.askBases(m.ctx, m.it.space, list.shape, model.AskImported{IDs: list.free, Own: true}, bases, nil))
	}
	for id, entry := range entries {
		if entry != nil {
			list.stored[id] = f.textOf(entry[list.path])
		}
		switch found, isShared := bases[recordID{list.name, id}]; {
		case !isShared:
			list.imported[id] = list.stored[id]
		case found.node != nil && (entry != nil || found.isDisplaced):
			list.imported[id] = f.textOf(found.values[list.path])
		}
	}
	return list
}

// isOthers reports whether an entry has its value from somebody else than an import.
func (l *plainEntries) isOthers(id string) bool { return l.stored[id] != l.imported[id] }

// take returns the id of a free entry that fits, or "".
func (l *plainEntries) take(fits func(id string) bool) (id string) {
	if at := slices.IndexFunc(l.free, fits); at >= 0 {
		id = l.free[at]
		l.free = slices.Delete(l.free, at, at+1)
	}
	return id
}

// takeDeleted returns the id of an entry that an import has given a member's value, and that somebody else has deleted, or "".
func (l *plainEntries) takeDeleted(of member) string {
	return l.take(func(id string) bool { return l.stored[id] == "" && l.imported[id] == of.text })
}

// takeStored returns the ids of the entries of a record's members. Of equal ones, those in the base are the imports' own.
func (l *plainEntries) takeStored(stored, base []member) map[member]string {
	ids := map[member]string{}
	for _, of := range stored {
		isOthers := !slices.Contains(base, of)
		id := l.take(func(id string) bool { return l.stored[id] == of.text && l.isOthers(id) == isOthers })
		if id == "" {
			id = l.take(func(id string) bool { return l.stored[id] == of.text })
		}
		if id != "" {
			ids[of] = id
		}
	}
	return ids
}

// except returns the members of a sequence that another lacks.
func except(members, others []member) []member {
	has := lens.SetOf(others)
	return slices.DeleteFunc(slices.Clone(members), func(m member) bool { return has[m] })
}

// positionOf returns the position of an item in a list that is numbered afresh. In a fractional index, 'd' announces four digits.
func positionOf(index int) string { return fmt.Sprintf("d%04d", index) }
