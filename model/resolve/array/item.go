package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// change makes the changes from old to new in an item of type t, and returns the item as the author's form then has it.
func (r *resolution) change(st *site, t schema.Type, p path, old, new, item any) any {
	st.touch(p)
	if t.Of != nil { // the item is an entry of a map, and itself an array or a map
		return r.holder(st, t, p, "", old, new, item)
	}
	names := items.Differing(t, old, new)
	if hasWork(t, names, old, new) {
		r.crossGuesses(st, p)
	}
	for _, name := range names {
		was, is, present := items.Field(old, name), items.Field(new, name), items.Field(item, name)
		switch inner := t.Fields[name]; {
		case items.IsCut(inner):
			item = items.With(item, name, r.holder(st, inner, p, name, was, is, present))
		case r.writeParts(st, p, name, was, is, present):
		case r.write(st, fieldWrite{r.form, p, name, is, true}):
			item = items.With(item, name, is)
			r.doubtCarried(st, inner, fieldWrite{r.form, p, name, is, true}, was, present)
		}
	}
	return item
}

// doubtCarried reports the write of a field whose value keeps something that only a rejected edit had put in its base.
func (r *resolution) doubtCarried(st *site, t schema.Type, w fieldWrite, base, present any) {
	if r.sight != byCursorOrBase || r.mode == following || r.by != r.By || st.ghost != nil ||
		items.Equal(t, present, base) || items.Equal(t, present, w.value) {
		return
	}
	paths := r.pathsTo(w.path)
	explains := func(c claim) bool {
		return c.kind == wrote && !r.saw(st, paths, &c, false) && (c.field == w.name || c.slot != r.slots[r.form].ID)
	}
	if !slices.ContainsFunc(r.node(r.form, w.path).claims, explains) && r.Past.Rejection().IsCarried(&t, base, present, w.value) {
		r.lose(r.by, r.by, r.form, w.path, map[string]any{w.name: present}, map[string]any{w.name: w.value})
	}
}

// isWork reports whether two forms of an item differ in more than an empty array for null, which a form may make of any item.
func isWork(t schema.Type, old, new any) bool {
	return hasWork(t, items.Differing(t, old, new), old, new)
}

// hasWork is isWork for a caller who has the names of the fields that differ.
func hasWork(t schema.Type, names []string, old, new any) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return !items.IsCut(items.TypeAt(t, name)) || len(keysOf(items.Field(old, name)))+len(keysOf(items.Field(new, name))) > 0
	}) || t.Kind == schema.Array && !items.Equal(t, old, new)
}

// write notes the write of one field, unless that would end a later claim.
func (r *resolution) write(st *site, w fieldWrite) bool {
	n, paths := r.node(w.form, w.path), r.pathsFrom(w.form, w.path)
	var trial forms
	isAllowed := true
	for _, c := range n.claims {
		if c.kind != wrote || !r.isLater(&c) && !r.wasOvertaken(st, paths, &c) || c.vague && r.shows(st, w.path.top(), paths, &c, false) {
			continue
		}
		if trial == nil {
			spines := r.spines(st.before, paths[r.form])
			trial = r.put(spines, w.form, r.withField(spines[w.form], w.path, w.name, w.value))
		}
		if !r.ends(&c, paths, st.before, trial) {
			continue
		}
		isAllowed = false
		isStray := r.strayed != nil && c.by.IsColleague(r.by) // it was never on a colleague's screen
		if !r.isMeant(&c) || isStray || r.hasMembersUnshownTo(&c, w, trial) {
			present := items.Field(r.at(st.before[w.form], w.path), w.name)
			r.lose(r.by, c.by, w.form, w.path, map[string]any{w.name: w.value}, map[string]any{w.name: present})
		}
	}
	if isAllowed {
		st.writes = append(st.writes, w)
	}
	return isAllowed
}

// writeParts writes only the parts of a field that differ, if a lens cuts it into parts from which it can rebuild the base, the
// value and the present value exactly. Ana changes the street in an address, and Bo's city stays.
func (r *resolution) writeParts(st *site, p path, name string, was, is, present any) bool {
	if !r.cutsParts || r.mode == following {
		return false
	}
	t, paths := r.typeOf(r.form), r.pathsTo(p)
	var states [3]forms
	values := [...]any{was, is, present}
	for i, v := range values {
		states[i] = r.alone(r.form, part(t, p, map[string]any{name: v}))
	}
	for _, h := range slices.Backward(r.routes[r.form]) {
		form := h.to[0]
		at := paths[form]
		if !cutsParts(h.Hop) || at == nil {
			continue
		}
		itemType, parts := *holderType(r.typeOf(form), at).Of, items.Open(r.at(states[1][form], at))
		names := items.Differing(itemType, r.at(states[0][form], at), parts)
		isExact := len(names) > 0 && !slices.Contains(names, name)
		for i, v := range values {
			rebuilt := items.Field(r.at(r.alone(form, states[i][form])[r.form], p), name)
			isExact = isExact && items.Equal(holderType(t, p).Of.Fields[name], rebuilt, v)
		}
		for _, differing := range items.Differing(itemType, r.at(states[2][form], at), r.at(st.before[form], at)) {
			isExact = isExact && !slices.Contains(names, differing)
		}
		if !isExact || slices.ContainsFunc(names, func(name string) bool { return items.IsCut(itemType.Fields[name]) }) {
			continue
		}
		for _, name := range names {
			r.write(st, fieldWrite{form, at, name, parts[name], false})
		}
		return true
	}
	return false
}

// changeGhost makes changes in an item that is removed.
func (r *resolution) changeGhost(t schema.Type, p path, old, new any) {
	n := r.node(r.form, p)
	st := &site{before: r.load(n.ghost), ghost: p}
	item := r.at(st.before[r.form], p)
	item = r.change(st, t, p, old, new, item)
	value := r.replaceHolder(st.before[r.form], p, func(holder any) any { return r.withChild(holder, p.last().key, item) })
	n.ghost = r.save(r.commit(st, value))
}

// hasGhost reports whether an item is removed, and the author's form has it.
func (r *resolution) hasGhost(p path) bool {
	n := r.peek(r.form, p)
	return n != nil && n.ghost != nil && r.at(r.load(n.ghost)[r.form], p) != nil
}

// hideWork notes that the author's work is on an item which is removed. Of a return, only the later removals hide the work.
func (r *resolution) hideWork(p path, isReturn bool) {
	n := r.node(r.form, p)
	for _, c := range n.claims {
		if isLater := r.isLater(&c); c.kind == removed && (isLater && (!r.isMeant(&c) || r.wasUnshownTo(&c, p)) || !isLater && !isReturn) {
			r.losses = append(r.losses, loss{kind: lens.Hidden, lost: r.by, won: c.by, form: r.form, path: p, lostItem: r.at(r.load(n.ghost)[r.form], p)})
		}
	}
}

// remove makes a ghost of an item, unless a later op has put it there. shown is the item in the base, and among has the ids around it.
// To remove an item that is removed already adds a claim.
func (r *resolution) remove(st *site, p path, shown any, among []string) bool {
	n, paths, isLive := r.node(r.form, p), r.pathsTo(p), r.at(st.before[r.form], p) != nil
	if !isLive {
		st = &site{before: r.load(n.ghost), ghost: p}
	}
	isAllowed := true
	for _, c := range n.claims {
		if isLive && c.kind == added && !c.atBirth && r.isLater(&c) {
			if isAllowed = false; !r.isMeant(&c) {
				r.lose(r.by, c.by, r.form, p, nil, r.at(st.before[r.form], p))
			}
		}
	}
	if !isAllowed {
		return false
	}
	for _, inner := range r.within(p) {
		if st.gone == nil {
			st.gone = map[*node]bool{}
		}
		st.gone[inner] = true
		for i, c := range inner.claims {
			isChosen := !c.isWork() || r.choosesToRemove(st, r.pathsOf(inner), &c, shown != nil)
			inner.claims[i].discarded = c.discarded || shown != nil && !c.by.IsColleague(r.by)
			inner.claims[i].waived = isChosen || c.waived && !isLive
			if isChosen {
				continue
			}
			form := r.Family.form(c.slot)
			if form < 0 || paths[form] == nil {
				form = r.form
			}
			r.losses = append(r.losses, loss{kind: lens.Hidden, lost: c.by, won: r.by, form: form, path: paths[form], lostItem: r.at(st.before[form], paths[form])})
		}
	}
	if isLive {
		st.touch(p)
		n.drop(removed)
		n.ghost, n.among = r.save(r.spines(st.before, p)), among
	}
	n.add(claim{by: r.by, kind: removed, slot: r.slots[r.form].ID, shown: shown})
	return true
}

// choosesToRemove reports whether the author knowingly removes some work with its item, so that nobody need be told.
// isNamed is false if the item only goes because her plain list replaces another.
func (r *resolution) choosesToRemove(st *site, paths []path, work *claim, isNamed bool) bool {
	isOwn := !work.by.IsColleague(r.by)
	switch {
	case paths == nil:
		return true
	case work.vague:
	case !isNamed && !(isOwn && work.discarded), !isOwn && r.isLater(work), r.isBystander(work) && !work.waived:
		return false
	}
	return !r.isStale(work) && r.saw(st, paths, work, true)
}

// restore puts a removed item back, unless a later op has removed it. It returns the item as the author's form has it, or nil.
// isTold says that the removers are told in another way.
func (r *resolution) restore(st *site, p path, isTold bool) any {
	n, paths := r.node(r.form, p), r.pathsTo(p)
	ghost := r.load(n.ghost)
	item := r.at(ghost[r.form], p)
	if slices.ContainsFunc(n.claims, func(c claim) bool { return c.kind == removed && r.isLater(&c) }) {
		r.hideWork(p, true)
		return nil
	}
	r.endRemovals(st, p, item, isTold)
	r.losses = slices.DeleteFunc(r.losses, func(l loss) bool { return l.kind == lens.Hidden && l.lost == r.by && slices.Equal(l.path, p) })
	st.touch(p)
	if len(p) == 1 {
		r.result.Restored = append(r.result.Restored, p.top())
		r.result.Opened = slices.DeleteFunc(r.result.Opened, func(c lens.Conflict) bool { return c.Item == p.top() && HidesOutermost(&c) })
	} else {
		r.result.RestoredIn = append(r.result.RestoredIn, p.top())
	}
	st.grafts, n.ghost = append(st.grafts, graft{paths, ghost}), nil
	n.add(claim{by: r.by, kind: added})
	return item
}

// endRemovals ends the claims on an item's absence, and tells each remover against whom the author has not chosen.
// Such a remover still wants the item gone. If somebody else takes it out again, she is told of its next return too.
func (r *resolution) endRemovals(st *site, p path, item any, isTold bool) {
	n, paths := r.node(r.form, p), r.pathsTo(p)
	isMissed := func(c claim) bool { return c.kind == removed && (r.isStale(&c) || !r.saw(st, paths, &c, false)) }
	claims, isUnawares := slices.Clone(n.claims), isTold || slices.ContainsFunc(n.claims, isMissed)
	n.drop(removed)
	n.drop(overruled)
	for _, c := range claims {
		isOwnLater := func(other claim) bool {
			return (other.isWork() || other.kind == removed && other.shown != nil) && !other.by.IsColleague(c.by) && c.by.First.Before(other.by.First)
		}
		isChosen := c.kind == removed && c.shown != nil || c.kind == overruled && !slices.ContainsFunc(claims, isOwnLater)
		isLost := isChosen && c.by.IsColleague(r.by) && (isUnawares || r.isBystander(&c))
		if c.kind == overruled && isLost || !isTold && (isMissed(c) || isChosen && r.isBystander(&c)) {
			r.lose(c.by, r.by, r.form, p, nil, item)
		}
		if isLost {
			n.add(claim{by: c.by, kind: overruled})
		}
	}
}

// add notes the birth of an item.
func (r *resolution) add(st *site, p path, item any) {
	paths := r.pathsTo(p)
	for i, form := range r.copies {
		st.forgets = st.forgets || r.at(st.before[r.nForms+i], paths[form]) != nil
	}
	if r.arrived = append(r.arrived, p.top()); len(p) == 1 {
		e := r.book.entry(r.keyOf(p.top()))
		*e = entry{born: birth{r.by, r.slots[r.form].ID}, places: e.places, strays: e.strays}
		return
	}
	e, name := r.entry(p.top()), r.name(r.form, p)
	if e.nodes.get(name) != nil {
		for _, old := range r.namesAt(e, name, len(p)) {
			e.nodes.set(old, nil)
		}
	}
	r.claimAll(e, r.form, p, item, claim{by: r.by, atBirth: true, vague: r.by.Create})
}

// wait keeps a change until its item arrives.
func (r *resolution) wait(p path, old, new any, to lens.Address) {
	t, e := r.typeOf(r.form), r.book.entry(r.keyOf(p.top()))
	e.strays = append(e.strays, stray{r.by, r.slots[r.form].ID, p, items.OpenAll(part(t, p, old)), items.OpenAll(part(t, p, new)), r.guessed[p.last().key], r.presumed[p.last().key], to})
}

// stray keeps and reports a change to an item that the record does not have.
func (r *resolution) stray(p path, old, new any, to lens.Address) {
	r.wait(p, old, new, to)
	r.losses = append(r.losses, loss{kind: lens.Stray, lost: r.by, won: r.by, form: r.form, path: p, lostItem: new, wonItem: old})
	r.result.Strayed = r.result.Strayed || r.by == r.By
}
