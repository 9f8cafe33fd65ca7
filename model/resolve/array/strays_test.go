package array_test

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/array"
)

// once returns a base and a value that have each item once, although a device may show one under two ids for a while.
// Its user means the one that she has changed, or else reordered, or else one that she has left. If she has changed both, one change is a stray.
func (e *edit) once(parent string, base, value []any) (_, _ []any) {
	const changed = 6
	place := func(name string, list, other []any) int {
		return slices.Index(slices.DeleteFunc(items.IDs(list), func(id string) bool { return items.Index(other, id) < 0 }), name)
	}
	meant, weights := map[string]string{}, map[string]int{"": -1}
	for _, item := range slices.Concat(base, value) {
		name, id := items.ID(item), e.idOf(parent, item)
		_, old := items.Take(base, name)
		_, new := items.Take(value, name)
		if weights[name] = 0; new != nil && old != nil && !reflect.DeepEqual(old, new) {
			weights[name] = changed
		} else if place(name, base, value) != place(name, value, base) {
			weights[name] = 4
		} else if new != nil {
			weights[name] = 2
		}
		if strings.HasSuffix(id, name) { // it is no alias
			weights[name]++
		}
		if weights[name] > weights[meant[id]] {
			meant[id] = name
		}
	}
	isOther := func(item any) bool { return meant[e.idOf(parent, item)] != items.ID(item) }
	for _, item := range value {
		if isOther(item) && weights[items.ID(item)] >= changed {
			_, old := items.Take(base, items.ID(item))
			if e.may[[2]lens.OpKey{e.by.key, e.by.key}] = true; !isSame(old, item) {
				e.dues = append(e.dues, due{law: "a change under a second id vanishes in silence", lost: e.by.author, won: e.by.key})
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(base), isOther), slices.DeleteFunc(slices.Clone(value), isOther)
}

// adopt notes the new id of an item that a kept stray adds. The item must be there, unless a removal has waited for it.
func (e *edit) adopt(id string) {
	t := e.server.Translator()
	fresh := items.RowID(e.job, array.AdoptedID(t.Slot(t.Catalog().Version(1).Table("jobs").Field("items").Slot).Def.Type, e.by.key))
	for _, w := range e.waiting[e.job] {
		if w.id == id && w.new == nil && w.edit.by.author != e.by.author {
			w.id = fresh
		}
	}
	isAwaited := slices.ContainsFunc(e.waiting[e.job], func(w *waiting) bool { return w.id == fresh && w.new == nil })
	law(isAwaited || slices.Contains(e.after.lists[e.job], fresh), "a kept stray does nothing", id)
	e.aliases[e.job+id] = fresh
}

// replacesOwnCreate reports whether a create has replaced a list, as it may if its device had made the record's first create too.
func (e *edit) replacesOwnCreate(w *lens.Write) bool {
	first := slices.IndexFunc(e.events, func(other *event) bool { return other.op.Create && other.op.Key == e.op.Key })
	if !e.creates || w.Base != "" || e.events[first] == e.event || e.events[first].stamp.Author != e.by.author {
		return false
	}
	return slices.ContainsFunc(e.now.lists[e.job], func(id string) bool { return !reflect.DeepEqual(e.now.items[id], e.after.items[id]) }) &&
		!slices.ContainsFunc(e.opened(), func(c conflict) bool { return c.Kind == lens.Relisted })
}

// replaceHours judges a create that replaces a sum. Each colleague whose difference its author had not seen must be told.
func (e *edit) replaceHours() {
	for _, o := range e.counted[e.job] {
		if e.totals[e.job] != 0 && !e.couldSee(e.by, o) {
			e.dues = append(e.dues, due{law: "a create replaces a sum in silence", lost: o.author, won: e.by.key})
		}
	}
	e.totals[e.job], e.counted[e.job] = 0, nil
}

func (e *edit) renderAll() (all []any) {
	for _, id := range e.now.lists[e.job] {
		item := e.render(id).(object)
		item[items.IDKey], all = items.Rehome(id, e.job, e.job), append(all, item)
	}
	return all
}

// awaitsReturn reports whether a stray is about to put an item back, which closes the conflicts over its removal.
// The item must really come back, unless another stray then removes it, or it is a step of an item that is out of sight.
func (e *edit) awaitsReturn(id string) bool {
	all := e.waiting[e.job]
	i := slices.IndexFunc(all, func(w *waiting) bool { return w.id == id && w.old == nil })
	return i >= 0 && (e.after.items[id] != nil || topOf(id) != id && e.after.items[topOf(id)] == nil ||
		slices.ContainsFunc(all[i:], func(w *waiting) bool { return w.id == id && w.new == nil }))
}

// hasGivenUp reports whether the author has a pending keep of a conflict whose winning side has a change's value. She has then seen that.
func (e *edit) hasGivenUp(o owner, fact string) bool {
	value := due{item: o.item, fact: fact, holds: o.holds}
	for key := range e.by.under {
		if c := e.givenUp[key]; c.Won.Op == o.key && value.isIn(c.record.ID, c.Won.Sets) {
			return true
		}
	}
	return false
}

// land makes the changes that have waited for an item which has arrived, or for a step of it.
func (e *edit) land(top string) {
	for _, w := range slices.Clone(e.waiting[e.job]) {
		late, by := w.edit, *w.edit.by
		by.strayed, by.landed = by.first, e.stamp.Position
		late.trial, late.by, by.first, by.isOdd = e.trial, &by, max(by.first, e.by.first), true
		id := w.id
		if topOf(id) != top || late.truthOf(id) == nil || !slices.Contains(e.waiting[e.job], w) {
			continue
		}
		e.waiting[e.job] = slices.DeleteFunc(e.waiting[e.job], func(other *waiting) bool { return other == w })
		e.isSimple = false
		e.count("strays that landed")
		e.dues = slices.DeleteFunc(e.dues, func(d due) bool { return d.law == strayIsTold && d.won == by.key && d.item == id }) // it has not had to wait
		late.presume(id, w.old)
		if w.old != nil && slices.Contains(late.Guessed, items.ID(w.old)) {
			late.guess(id, w.new == nil)
		}
		for _, remover := range e.truths[top].owners["removed"] { // a change to a step is work on its item
			if e.may[[2]lens.OpKey{by.key, remover.key}] = true; id != top && e.after.items[top] == nil && remover.first <= by.first && !e.awaitsReturn(top) {
				e.dues = append(e.dues, due{law: "a change to a step of a removed item is silent", lost: by.author, won: remover.key, item: id})
			}
		}
		for _, guesser := range e.truths[top].owners["guessed"] {
			e.allow(&by, guesser)
		}
		late.Guessed = nil
		if late.change(w.parent, id, w.old, w.new) {
			e.land(top)
		}
	}
}

func (t *trial) move(by *actor, from, id, to string) {
	named := id
	if t.isSimple = false; t.truths[id] == nil || t.truths[id].job != from {
		id = cmp.Or(t.aliases[from+id], id)
	}
	e, x := &edit{trial: t, by: by, job: to}, t.truths[id]
	switch {
	case from == to || x != nil && x.job == to || (x == nil || x.job != from) && e.truthOf(t.aliases[to+id]) != nil:
		for _, remover := range cmp.Or(e.truthOf(id), e.truthOf(t.aliases[to+id])).owners["removed"] {
			if t.may[[2]lens.OpKey{by.key, remover.key}] = true; remover.first <= by.first {
				t.dues = append(t.dues, due{law: "a move of a removed item is silent", lost: by.author, won: remover.key})
			}
		}
		if there := cmp.Or(e.truthOf(id), e.truthOf(t.aliases[to+id])); there.isLive {
			there.movedAt = max(there.movedAt, by.first)
		}
	case x == nil || x.job != from || e.movesOnMissingGuess(id) || x.movedAt > by.first:
		t.moves[by.key] = to
		e.must(due{law: "a move vanishes in silence", lost: by.author, won: by.key, item: id}, by.key)
	default:
		for other, x := range t.truths {
			if topOf(other) == id {
				if x.job = to; x.isLive { // the move of a removed item only loses to the removal, and outranks no other
					x.movedAt = by.first
				}
			}
		}
		for _, remover := range x.owners["removed"] {
			if t.may[[2]lens.OpKey{by.key, remover.key}] = true; !x.isLive && remover.first <= by.first {
				t.dues = append(t.dues, due{law: "a move of a removed item is silent", lost: by.author, won: remover.key})
			}
		}
		isReplaced := func(o owner) bool { // nothing is left of her own earlier move
			return o.author == by.author && o.first <= by.first && slices.ContainsFunc(t.events, func(e *event) bool { return e.stamp.Op == o.key && e.op.Move != nil })
		}
		if x.isLive {
			e.crossGuesses(id, x)
		}
		t.count("moves")
		delete(t.aliases, to+id)
		if named != id { // the mover goes on knowing the item by its alias
			t.aliases[to+named] = id
		}
		t.leftFor[from+id], t.leftFor[to+id] = to, ""
		t.made[change{by.key, id}], x.owners["added"] = true, append(slices.DeleteFunc(slices.Clone(x.owners["added"]), isReplaced), e.owner(id))
		e.land(id)
	}
}

func (t *trial) settle(by *actor) {
	settle, job := t.op.Settle, t.op.ID
	i := slices.IndexFunc(t.before, func(c conflict) bool { return c.record.ID == job && c.ID() == settle.Conflict })
	if by.isOdd = true; i < 0 {
		return
	}
	c := t.before[i]
	id := items.RowID(job, c.Item)
	law(!slices.ContainsFunc(t.open, func(open conflict) bool { return open.record.ID == job && open.ID() == c.ID() }), "a settled conflict is open", c.ID())
	t.waiting[job] = slices.DeleteFunc(t.waiting[job], func(w *waiting) bool {
		return c.Kind == lens.Stray && w.edit.by.key == c.Lost.Op && topOf(w.id) == id
	})
	if !settle.Lost || c.Item == "" && c.Kind == lens.Hidden {
		return
	}
	t.count("kept: " + kindNames[c.Kind])
	e, to := &edit{trial: t, by: by, job: job, undoes: true}, t.moves[c.Lost.Op]
	if c.Kind != lens.Stray {
		by.first = max(t.firstIn(job, &c.Lost), t.firstIn(job, &c.Won))
		t.firsts[by.key], e.winner = by.first, c.Won.Op
	} else if holder, there := t.holderOf(id, settle.In.ID, job, to); to != "" && holder != "" {
		t.move(by, holder, there, to)
		return
	} else if e.adopts, e.job = true, cmp.Or(holder, to, job); holder != "" && there != id && t.aliases[holder+id] == "" {
		t.aliases[holder+id] = there
		defer delete(t.aliases, holder+id)
	}
	for i, set := range c.Lost.Sets {
		if s := t.server.Translator().Slot(set.Slot); s == nil || !s.HasItems() {
			continue
		}
		sides := [2]any{c.Won.Sets[i].Value.Decode(), set.Value.Decode()}
		if to != "" && c.Kind == lens.Stray {
			sides[0] = nil
		}
		for _, side := range sides {
			for _, item := range itemsOf(object{"items": side}) {
				item.(object)[items.IDKey] = items.Rehome(items.ID(item), job, e.job)
			}
		}
		e.version = set.Slot.Version()
		e.list("", sides[0], sides[1])
	}
}

// holderOf returns the job that has an item, if that is one of these or the item has moved there from one, and its id there.
func (t *trial) holderOf(id string, jobs ...string) (_, _ string) {
	for _, job := range jobs {
		if holder, there := t.follow(job, id); holder != "" {
			return holder, there
		}
	}
	return "", ""
}

func (t *trial) follow(job, id string) (_, _ string) {
	for visited := map[string]bool{"": true}; !visited[job]; visited[job], job = true, t.leftFor[job+id] {
		e := &edit{trial: t, job: job}
		if e.truthOf(id) == nil {
			id = cmp.Or(t.aliases[job+id], id)
		}
		if e.truthOf(id) != nil {
			return job, id
		}
	}
	return "", ""
}

// firstIn returns the first position of a conflict's side, as far as a job knows it.
func (t *trial) firstIn(job string, side *lens.Side) uint64 {
	if slices.ContainsFunc(t.events, func(e *event) bool { return e.stamp.Op == side.Op && e.op.ID == job }) {
		return t.firsts[side.Op]
	}
	return side.Position
}
