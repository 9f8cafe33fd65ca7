package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// followsFormula reports whether a field has a formula, and nobody has written it.
func (p *plan) followsFormula(stored *node, path string) bool {
	f := stored.fields[path]
	if !f.isComputed() {
		return false
	} else if slices.Contains(p.it.unsaid[stored.key()].Following, path) { // the history shows a said cell like a write
		return true
	}
	isWritten, err := p.isWritten(p.ctx, p.it.space, stored.key(), f.slot)
	p.failure = cmp.Or(p.failure, err)
	return !isWritten
}

// fillItem gives the empty cells of a row for an array's item the values that they would give a new item.
// Such an item stores its defaults, and what its formulas gave it, like any other value.
func (r *run) fillItem(it *item) {
	source := r.shape.source
	if source == nil || len(it.row.filled()) == len(it.row.values) {
		return
	}
	create, space := lens.NamedOp{Op: lens.Create.String(), Collection: r.Collection, ID: "new", Set: it.record.filled()}, lens.NewState(r.t)
	maps.Copy(create.Set, it.row.values)
	maps.DeleteFunc(create.Set, func(path string, v any) bool { return v == nil && !it.row.nulls[path] })
	create.Set[source.Parent] = "holder"
	space.Put(lens.Key{Table: r.version.Sources(r.Collection)[0].Slot, ID: "holder"}, &lens.Record{Born: 1})
	ops, _, err := lower.Edit(r.t, &lower.Author{Version: r.Version, Space: space}, []lens.NamedOp{create})
	if err != nil {
		return // the server will say what is wrong with the row
	}
	made := membersOf(ops[0].Writes[0].Value.Decode().([]any)[0])
	for path, given := range it.row.values {
		if given == nil && !it.row.nulls[path] {
			it.row.values[path] = items.Strip(r.shape.fields[path].Type, made[path])
		}
	}
}

// isComputed reports whether a field, which may be nil, starts from a formula in some version.
func (f *field) isComputed() bool {
	return f != nil && f.slot != nil && slices.ContainsFunc(f.slot.Field(), (*lens.Slot).HasFormula)
}

// followers returns the fields that are as a row has them, but which a formula may change once some other paths are written.
func (n *node) followers(written []string) (paths []string) {
	var changing []schema.Slot
	for _, path := range written {
		changing = append(changing, n.slotsAt(path)...)
	}
	for _, path := range n.computed {
		if n.values[path] != nil && !slices.Contains(written, path) && slices.ContainsFunc(changing, func(s schema.Slot) bool { return n.fields[path].reads[s] }) {
			paths = append(paths, path)
		}
	}
	return paths
}

// keepFollowers has a merged row write an unchanged cell if it changes what the field's formula reads, although somebody's edit had
// already made that give another value. The field would otherwise end with a third, which nobody has entered or seen.
func (m merger) keepFollowers(merged, given, stored *node) {
	if len(given.computed) == 0 {
		return
	}
	for _, path := range given.followers(merged.differences(stored)) {
		if _, isInRow := merged.values[path]; !isInRow && m.followsFormula(stored, path) {
			merged.values[path], merged.bases[path] = given.values[path], stored.values[path]
		}
	}
}

// toPin returns the computed fields to write although they are as a row has them. If the row takes its record out of sight, that is all
// of them, since only the record's history can then show that it has the row's values.
func (p *plan) toPin(row, stored *node, written []string) []string {
	if len(written) == 0 || len(row.computed) == 0 || row.table == nil || row.table.List != nil || p.checkShown(row, stored) == nil {
		return row.followers(written)
	}
	return slices.DeleteFunc(slices.Clone(row.computed), func(path string) bool { return row.values[path] == nil || slices.Contains(written, path) })
}

// exposed returns the fields that were as an upserted row has them, but whose formulas read records that other rows may change.
func (r *run) exposed(it *item) []string {
	if !r.Upsert || r.DryRun || it.err != nil || it.record == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.shape.computed), func(path string) bool {
		f := r.shape.fields[path]
		return f.slot == nil || !f.reads[f.slot.Def.Table] || it.row.values[path] == nil || slices.Contains(it.differs, path)
	})
}

// mendExposed writes those of the exposed fields that have changed, once every row has been sent.
// It keeps each row's cursor, so to overwrite a colleague's edit is still a conflict.
func (r *run) mendExposed(ctx context.Context, space *spaceState, rows []*item) error {
	space.records = nil
	for _, it := range rows {
		paths, seen := r.exposed(it), it.seen
		if err := r.readRecord(ctx, space, it); err != nil {
			return err
		}
		it.ops, it.said, it.seen = nil, nil, seen
		changed := slices.DeleteFunc(it.row.differences(it.record), func(path string) bool { return !slices.Contains(paths, path) })
		for _, path := range slices.Concat(changed, it.row.followers(changed)) {
			op := it.record.op(lens.Update)
			op.Set = map[string]any{path: it.row.values[path]}
			it.ops = append(it.ops, op)
		}
		it.differs = append(it.differs, changed...)
	}
	return r.submit(ctx, space, rows)
}

// slotsAt returns the slots by which a formula of any version can read a field or a list.
func (s *shape) slotsAt(path string) (slots []schema.Slot) {
	switch f := s.fields[path]; {
	case f == nil:
		return []schema.Slot{s.lists[path].table.Link.Slot}
	case f.list != nil:
		return []schema.Slot{f.list.Link.Slot}
	case f.slot != nil:
		for _, form := range f.slot.Field() {
			slots = append(slots, form.ID)
		}
	}
	return slots
}

// addInputs adds to a set the slots that the formulas of a field read, directly or through other formulas.
// It adds the slot of the field's table if they read other records of that.
func addInputs(inputs map[schema.Slot]bool, t *lens.Translator, slot *lens.Slot) map[schema.Slot]bool {
	for _, form := range slot.Field() {
		for _, formula := range t.Catalog().Version(form.ID.Version()).Formulas {
			for i := 0; formula.Slot == form.ID && i < len(formula.Inputs); i++ {
				isOwn := func(s schema.Slot) bool { return t.Slot(s) != nil && t.Slot(s).Def.Table == slot.Def.Table }
				if input := formula.Inputs[i]; isOwn(input.Via) && (t.Slot(input.Slot) == nil || isOwn(input.Slot)) {
					inputs[slot.Def.Table] = true
				}
				for _, input := range []schema.Slot{formula.Inputs[i].Slot, formula.Inputs[i].Via, formula.Inputs[i].Key} {
					if input != 0 && !inputs[input] && t.Slot(input) != nil {
						inputs[input] = true
						addInputs(inputs, t, t.Slot(input))
					}
				}
			}
		}
	}
	return inputs
}
