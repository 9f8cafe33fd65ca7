package array_test

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// An edit is what the judge makes of one write.
type edit struct {
	*trial
	lens.ItemNotes
	by      *actor
	job     string
	version uint32
	creates bool
	// undoes says that the write brings back a conflict's lost side, and adopts that it may add the item of a stray.
	undoes, adopts bool
	// winner is zero unless the write takes back that op's side of a conflict.
	winner lens.OpKey
}

// A waiting is a stray.
type waiting struct {
	edit       edit
	parent, id string
	old, new   any
}

func (e *edit) idOf(parent string, item any) string {
	if parent != "" {
		return parent + "/" + items.ID(item)
	}
	id := items.RowID(e.job, items.ID(item))
	if e.truthOf(id) != nil {
		return id
	}
	return cmp.Or(e.aliases[e.job+id], id)
}

// truthOf returns an item if the job has it, even out of sight.
func (e *edit) truthOf(id string) *truth {
	if x := e.truths[id]; x != nil && x.job == e.job {
		return x
	}
	return nil
}

func (e *edit) owner(id string) owner { return owner{actor: e.by, change: change{e.by.key, id}} }

// list makes the changes to the items of a job, or to the steps of one.
func (e *edit) list(parent string, base, value any) {
	before, after := e.once(parent, itemsOf(object{"items": base}), itemsOf(object{"items": value}))
	l := listChange{edit: e, key: cmp.Or(parent, e.job)}
	olds := map[string]any{}
	for _, old := range before {
		id := e.idOf(parent, old)
		l.base, olds[id] = append(l.base, id), old
		e.presume(id, old)
		if slices.Contains(e.Guessed, items.ID(old)) && e.truthOf(id) != nil {
			e.guess(id, items.Index(after, items.ID(old)) < 0)
		}
	}
	var born []string
	for _, new := range after {
		if parent == "" && e.by.isCopy && olds[e.idOf("", new)] == nil {
			e.findRevived(new, l.base)
		} else if parent == "" && e.adopts && e.truthOf(e.idOf("", new)) == nil {
			e.adopt(items.RowID(e.job, items.ID(new)))
			l.base = nil
		}
		id := e.idOf(parent, new)
		if l.value = append(l.value, id); e.change(parent, id, olds[id], new) {
			born = append(born, id)
		}
	}
	for _, id := range l.base {
		if !slices.Contains(l.value, id) {
			e.change(parent, id, olds[id], nil)
		}
	}
	e.lists = append(e.lists, l)
	for _, id := range born {
		e.land(topOf(id))
	}
}

// findRevived looks for the removed item that a whole copy has brought back under a new id.
func (e *edit) findRevived(item any, base []string) {
	id := e.idOf("", item)
	for _, other := range e.after.lists[e.job] {
		isLike := func(name string) bool {
			return item.(object)[name] != nil && item.(object)[name] == e.after.items[other][name]
		}
		if x := e.truthOf(other); e.after.items[id] == nil && x != nil && !x.isLive && !e.entered[other] && !slices.Contains(base, other) && isLike("text") {
			e.aliases[e.job+id] = other
			return
		}
	}
	for _, other := range base { // the device took it for a new item, and a colleague has removed it unseen
		if x := e.truthOf(other); e.after.items[id] == nil && e.truthOf(id) == nil && x != nil && !x.isLive && x.facts["text"] == item.(object)["text"] {
			e.aliases[e.job+id] = other
		}
	}
}

// change makes the change to one item, and reports whether the item is born.
func (e *edit) change(parent, id string, old, new any) (isBorn bool) {
	x := e.truthOf(id)
	isReturn := old == nil && (slices.Contains(e.Returned, items.ID(new)) || e.undoes || x != nil || parent == "" && id != items.RowID(e.job, items.ID(new)))
	isDoubted := e.creates && e.hasExpired && parent == "" && x == nil && slices.ContainsFunc(e.opened(), func(c conflict) bool {
		return c.Kind == lens.Stray && items.RowID(c.record.ID, c.Item) == id
	})
	switch {
	case isDoubted: // an earlier create may have had the item, and it may have moved since
		return e.stray(parent, id, old, new)
	case old == nil && e.creates && e.truths[topOf(id)] != nil && e.now.hours != nil && e.truths[id] != nil:
		e.made[change{e.by.key, id}] = true // an earlier create had the same item
		return false
	case isSame(old, new):
		return false
	case x == nil && old == nil && (e.undoes || e.op.Create && !e.adopts) && e.truths[id] != nil: // it has moved away
		return false
	case x == nil && new != nil && (old == nil && (!isReturn || e.undoes) || e.adopts):
		e.bear(id, new)
		return true
	case x == nil && new == nil && e.undoes:
		if e.adopts { // a kept removal goes on waiting for its item
			w := &waiting{*e, parent, id, old, new}
			w.edit.undoes, w.edit.adopts, e.waiting[e.job] = false, false, append(e.waiting[e.job], w)
		}
		return false
	case x == nil:
		return e.stray(parent, id, old, new)
	}
	e.made[change{e.by.key, id}] = true
	switch {
	case new == nil:
		e.remove(id, x, old)
	case old == nil && parent != "" && x.isLive && !e.undoes && !slices.Contains(e.Returned, items.ID(new)): // a kept stray has added the step already
		e.fields(id, x, object{items.IDKey: items.ID(new)}, new)
		x.owners["added"] = append(x.owners["added"], e.owner(id))
	case old == nil:
		e.putBack(id, x, new)
	default:
		removers := x.owners["removed"] // a stray may remove it once this change has added a step
		e.doubtStranger(x, old)
		e.fields(id, x, old, new)
		for _, remover := range removers {
			if e.may[[2]lens.OpKey{e.by.key, remover.key}] = true; !x.isLive && e.after.items[id] == nil && !e.awaitsReturn(id) && !(remover.first > e.by.first && e.couldSee(remover.actor, e.owner(id))) {
				e.dues = append(e.dues, due{law: "a change to a removed item is silent", lost: e.by.author, won: remover.key, item: id})
			}
		}
	}
	return false
}

const strayIsTold = "a change vanishes in silence"

func (e *edit) stray(parent, id string, old, new any) (isBorn bool) {
	follows := parent == "" && new != nil && e.isReturning() // a removal stays a stray
	if holder, there := e.holderOf(id, e.job); follows && holder != "" && holder != e.job {
		e.changeIn(holder, there, old, new)
		return false
	}
	w := &waiting{*e, parent, id, old, new}
	w.edit.creates, e.hasStrayed[e.by.key], e.waiting[e.job] = false, true, append(e.waiting[e.job], w)
	e.must(due{law: strayIsTold, lost: e.by.author, won: e.by.key, item: id}, e.by.key)
	return false
}

// isReturning reports whether the write is that of an update which had found its items before a restore.
func (e *edit) isReturning() bool {
	return e.by.key == e.stamp.Op && !e.undoes && !e.op.Create && e.op.Again != nil && len(e.op.Again.Former) > 0
}

// changeIn requires a change to be made in the job to which its item has moved, as if its stray were kept.
func (e *edit) changeIn(holder, there string, old, new any) {
	name := holder + items.RowID(e.job, cmp.Or(items.ID(old), items.ID(new)))
	defer func(alias string) { e.aliases[name] = alias }(e.aliases[name])
	e.aliases[name], e.isSimple = there, false
	sides := [2]any{old, new}
	for i, item := range sides {
		if item != nil {
			moved := maps.Clone(item.(object))
			moved[items.IDKey], sides[i] = items.Rehome(items.ID(item), e.job, holder), []any{moved}
		}
	}
	e.count("changes that followed their items")
	(&edit{trial: e.trial, by: e.by, job: holder, version: e.version, undoes: true, adopts: true}).list("", sides[0], sides[1])
}

// isSame reports whether two items are the same. No steps are the same as null.
func isSame(a, b any) bool {
	return a != nil && b != nil && reflect.DeepEqual(facts(a), facts(b)) && items.ID(a) == items.ID(b) && slices.EqualFunc(stepsOf(a), stepsOf(b), isSame)
}

func facts(item any) object {
	all := maps.Clone(item.(object))
	maps.DeleteFunc(all, func(name string, v any) bool { return v == nil || name == "steps" || name == items.IDKey })
	return all
}

func (e *edit) must(d due, lost lens.OpKey) {
	e.dues, e.may[[2]lens.OpKey{lost, d.won}] = append(e.dues, d), true
}

// couldSee reports whether a change may have been on an author's screen, or is her own.
// After a restore an op may act on other items than it first did, and whoever had seen the op counts as having seen that.
func (t *trial) couldSee(by *actor, o owner) bool {
	return by.author == o.author || by.known[o.change] || t.stamp.Epoch > 1 && (by.isVague || by.known[change{op: o.key}] && !t.hasStrayed[o.key])
}

// allow lets an op conflict with a change, unless its author had surely seen that.
func (t *trial) allow(by *actor, o owner) {
	_, wasPending := by.under[o.key] // a form may be older than another writer's edit, as in a second tab
	isOwn := (by.key.Writer == o.key.Writer || by.author == o.author && (wasPending || by.known[change{op: o.key}])) && !by.isOdd && !o.isOdd && !by.isVague && !t.isRetried[o.key]
	if !isOwn && (!by.isSure(o.change) || by.isCopy) {
		t.may[[2]lens.OpKey{o.key, by.key}] = true
	}
}

// intent returns the fact that a field stands for, its value, and a test of whether its author would still recognise it.
func intent(name string, v any) (fact string, value any, holds func(any) bool) {
	if name == "band" && v != nil {
		return "grade", v.(string) + "0", func(grade any) bool { return bandOf(grade) == v }
	}
	return strings.Replace(name, "band", "grade", 1), v, func(other any) bool { return other == v }
}

func (e *edit) bear(id string, item any) {
	x := &truth{job: e.job, isLive: true, facts: object{}, past: map[string][]any{}, owners: map[string][]owner{}, takenOut: map[string]any{}}
	e.truths[id], e.made[change{e.by.key, id}], e.entered[id] = x, true, true
	o := e.owner(id)
	o.isBirth, o.isShared = true, e.creates
	x.owners["added"] = []owner{o}
	for name, v := range facts(item) {
		var fact string
		fact, v, o.holds = intent(name, v)
		x.facts[fact], x.owners[fact] = v, []owner{o}
	}
	for _, step := range stepsOf(item) {
		e.bear(id+"/"+items.ID(step), step)
	}
}

func (e *edit) fields(id string, x *truth, old, new any) {
	was, is := facts(old), facts(new)
	for _, name := range []string{"text", "done", "remark", "photo", "grade", "band"} {
		if was[name] != is[name] {
			e.write(id, x, name, was[name], is[name])
		}
	}
	if !isSame(old, new) {
		e.crossGuesses(id, x)
	}
	if !reflect.DeepEqual(stepsOf(old), stepsOf(new)) {
		e.list(id, stepsOf(old), stepsOf(new))
	}
}

func (e *edit) write(id string, x *truth, name string, shown, v any) {
	by, mine := e.by, e.owner(id)
	fact, next, holds := intent(name, v)
	if mine.holds = holds; holds(x.facts[fact]) {
		next = x.facts[fact]
	} else if former := e.after.items[id][fact]; name == "band" && holds(former) && slices.Contains(x.past[fact], former) {
		next = former // the lens may remember the grade of a band that returns
	}
	e.count("changes to fields")
	_, shownFact, wasShown := intent(name, shown)
	var ended, later []owner
	for _, o := range x.owners[fact] {
		isUnseen := !e.couldSee(&actor{screen: screen{known: by.known}, author: by.author}, o) || o.author == by.author && o.turn > by.turn
		hasOvertaken := by.landed > o.landed && o.first > by.strayed && !o.isBirth && isUnseen
		if !o.holds(next) && (o.first > by.first || hasOvertaken) && !(o.isShared && wasShown(x.facts[fact])) {
			later = append(later, o)
		} else if !o.holds(next) {
			ended = append(ended, o)
		}
	}
	for _, o := range later {
		if e.may[[2]lens.OpKey{by.key, o.key}] = true; !e.couldSee(o.actor, mine) && o.change == x.lastOf(fact, o.author) {
			e.dues = append(e.dues, due{"a late change is lost in silence", by.author, o.key, id, fact, holds, fact == "grade"})
		}
	}
	if len(later) > 0 {
		return
	}
	for _, o := range ended {
		isCovered := e.isCalm && !by.isVague && !e.undoes && o.author != by.author && !by.isSure(o.change) && !wasShown(x.facts[fact]) && !o.holds(shownFact) && !o.isShared && !e.hasGivenUp(o, fact)
		isUndone := by.isCopy && o.author != by.author && !o.isShared && name == "done" && slices.Contains(x.past[fact], v)
		if e.allow(by, o); (e.adopts || e.undoes && !wasShown(x.facts[fact])) && o.author != by.author {
			e.may[[2]lens.OpKey{o.key, by.key}] = true
		}
		isKnown := slices.ContainsFunc(ended, func(again owner) bool { // its author may have written the same again
			return again.author == o.author && again.first >= o.first && e.couldSee(by, again)
		})
		if !isKnown && !((o.isShared || by.isVague || e.adopts) && wasShown(x.facts[fact])) || isCovered || isUndone {
			e.must(due{"a loss is silent", o.author, by.key, id, fact, o.holds, fact == "grade"}, o.key)
		}
	}
	x.past[fact] = append(x.past[fact], x.facts[fact])
	x.facts[fact], x.owners[fact] = next, append(slices.DeleteFunc(slices.Clone(x.owners[fact]), func(o owner) bool { return !o.holds(next) }), mine)
}

// lastOf returns an author's last change that stands in a fact.
func (x *truth) lastOf(fact, author string) (last change) {
	for _, o := range x.owners[fact] {
		if o.author == author {
			last = o.change
		}
	}
	return last
}

// workOn returns the work that stands in an item and in its steps that are not removed.
func (e *edit) workOn(id string) (work []owner) {
	for _, other := range slices.Sorted(maps.Keys(e.truths)) {
		if x := e.truths[other]; other == id || x.isLive && strings.HasPrefix(other, id+"/") {
			for _, fact := range slices.Sorted(maps.Keys(x.owners)) {
				if isWork(fact) {
					work = append(work, x.owners[fact]...)
				}
			}
		}
	}
	return work
}

func (e *edit) remove(id string, x *truth, shown any) {
	e.left[id] = true
	dues := e.dues
	if e.crossGuesses(id, x); e.awaitsReturn(id) {
		e.dues = dues
	}
	hasLost := false
	for _, o := range x.owners["added"] {
		if o.first > e.by.first {
			e.may[[2]lens.OpKey{e.by.key, o.key}] = true
			hasLost = hasLost || !o.isBirth && slices.ContainsFunc(e.opened(), func(c conflict) bool { return c.Lost.Op == e.by.key && c.Won.Op == o.key })
		}
	}
	isHidden := topOf(id) != id && e.after.items[topOf(id)] == nil
	if (e.after.items[id] != nil && (!e.entered[id] || hasLost) || isHidden && hasLost && x.isLive) && !e.awaitsReturn(id) { // it has given way, which checkLists judges
		return
	}
	var unshown []lens.OpKey
	if x.isLive && !e.undoes {
		unshown = e.takeUnshown(id)
	}
	for _, o := range e.workOn(id) {
		may, must := e.tellsBystander(o)
		if may {
			e.may[[2]lens.OpKey{o.key, e.by.key}] = true
		}
		if e.allow(e.by, o); e.adopts || e.by.isVague || o.isShared || e.awaitsReturn(id) {
			e.may[[2]lens.OpKey{o.key, e.by.key}] = true
		} else if must || !e.couldSee(e.by, o) || (e.by.isCopy || e.undoes && e.isCalm && o.first > e.by.first) && o.author != e.by.author {
			e.must(due{law: "a removal hides work in silence", lost: o.author, won: e.by.key, item: id, isLens: true}, o.key)
		}
	}
	x.removals = append(x.removals, removal{e.by, e.winner, e.winner.IsZero(), unshown})
	others := slices.DeleteFunc(slices.Clone(x.owners["removed"]), func(o owner) bool { return o.author == e.by.author && o.first <= e.by.first })
	if !slices.ContainsFunc(others, func(o owner) bool { return o.author == e.by.author }) {
		maps.DeleteFunc(x.takenOut, func(name string, _ any) bool { return strings.HasPrefix(name, e.by.author) })
	}
	if name := fmt.Sprint(e.by.author, e.version); x.takenOut[name] == nil { // to keep an older list does not change the item that she took out
		x.takenOut[name] = shown
	}
	x.isLive, x.owners["removed"] = false, append(others, e.owner(id))
}

func (e *edit) putBack(id string, x *truth, item any) {
	e.entered[id], e.may[[2]lens.OpKey{e.by.key, e.by.key}] = true, true
	if old := x.takenOut[fmt.Sprint(e.by.author, e.version)]; e.by.isCopy {
		e.isSimple = false
		present := e.render(id).(object)
		present[items.IDKey] = items.ID(item) // the copy knows it by another
		e.fields(id, x, present, item)
	} else if old != nil && !e.undoes {
		e.fields(id, x, old, item)
	}
	isBlocked := false
	for _, o := range x.owners["removed"] {
		if e.allow(e.by, o); o.first > e.by.first {
			isBlocked, e.may[[2]lens.OpKey{e.by.key, o.key}] = true, true
		} else if e.adopts {
			e.may[[2]lens.OpKey{o.key, e.by.key}] = true
		}
	}
	if e.count("items put back"); isBlocked {
		return
	}
	for _, o := range x.owners["removed"] {
		if e.undoesBystander(o) || !e.adopts && !e.by.isVague && (!e.couldSee(e.by, o) || e.by.isCopy && o.author != e.by.author) {
			e.must(due{law: "a removal is undone in silence", lost: o.author, won: e.by.key, item: id}, o.key)
		}
	}
	x.isLive, x.owners["removed"], x.takenOut, x.owners["added"] = true, nil, map[string]any{}, append(x.owners["added"], e.owner(id))
}

// render returns an item as the author's version would show it.
func (e *edit) render(id string) any {
	x := e.truths[id]
	item, steps := object{items.IDKey: id[strings.Index(id, "/")+1:], "band": bandOf(x.facts["grade"])}, []any{}
	maps.Copy(item, x.facts)
	maps.DeleteFunc(item, func(name string, _ any) bool {
		return name != items.IDKey && !slices.Contains(fieldsOf(e.version, false), name)
	})
	for _, other := range slices.Sorted(maps.Keys(e.truths)) {
		if strings.HasPrefix(other, id+"/") && e.truths[other].isLive {
			steps = append(steps, e.render(other))
		}
	}
	item["steps"] = steps
	return item
}
