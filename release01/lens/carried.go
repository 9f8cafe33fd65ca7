package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Ana adds a part, changes its quantity, and then changes its bin. The first two edits are rejected. The third needs the part, so it
// brings it along: see [write.findCarried]. But it does not need the new quantity, and no merge can tell that from the rest of the
// part. A server can, since it keeps rejected edits. So it takes their changes out of the write before it logs that.
//
// Or Ana gives a first name a value that is rejected, and corrects it, while Bo changes the last name in a version that joins the two.
// Her base is not what the record holds, so a merge would blame Bo for that. The server gives her write the base of the rejected one.

// A Revision is a write's change to an item or a member that its base has too, or to a value that [Translator.isLeaf].
type Revision struct {
	Was, Is string // each tells that form of the piece from any other

	member   string // or else it is an item, with these indexes
	from, to int
	was, is  any
}

// isLeaf reports whether a write replaces all of a slot, and a lens may yet merge it with a write to another.
func (t *Translator) isLeaf(s *slot) bool {
	now := Origin{Revision: t.catalog.Revision()}
	isJoined := slices.ContainsFunc(s.route, func(h *hop) bool { return len(h.from) > 1 })
	return isJoined && !s.hasPieces() && t.rule(s, &now) == Last && len(s.parts(t.era(&now).latest, func(*slot) Rule { return Last })) == 0
}

// formOf tells a piece, which came from a set, from one with other content.
func formOf(member string, piece any) string {
	form, _ := value.Encode([]any{member, piece})
	return string(form)
}

// formsOf returns those of the items of an array or the members of an object. Equal items are told apart by their order.
func formsOf(whole any) (forms []string) {
	items, _ := whole.([]any)
	for _, item := range items {
		forms = append(forms, formOf("", item))
	}
	forms = numbered(forms)
	members, _ := whole.(map[string]any)
	for _, name := range slices.Sorted(maps.Keys(members)) {
		forms = append(forms, formOf(name, members[name]))
	}
	return forms
}

// NewForms returns the forms of pieces that a set's value has and its base lacks, whether it has changed those pieces or added them.
func (t *Translator) NewForms(set *Set) []string {
	if s := t.slot(set.Slot); s == nil || set.Base != "" && (set.Base.Check(set.Value) != nil || set.Base.Apply(set.Value) == set.Value) {
		return nil
	} else if !s.hasPieces() {
		return []string{string(set.Value)} // as in the revision of a leaf
	} else if set.Base == "" {
		return formsOf(set.Value.Decode())
	}
	old := map[string]bool{}
	for _, form := range formsOf(set.Base.Apply(set.Value).Decode()) {
		old[form] = true
	}
	return slices.DeleteFunc(formsOf(set.Value.Decode()), func(form string) bool { return old[form] })
}

// Revisions returns those of a set, in order. It leaves out a piece that has no parts, which a write replaces whole.
func (t *Translator) Revisions(set *Set) (all []Revision) {
	if s := t.slot(set.Slot); s == nil || set.Base == "" || set.Base.Check(set.Value) != nil {
		return nil
	} else if was := set.Base.Apply(set.Value); was != set.Value && t.isLeaf(s) {
		return []Revision{{Was: string(was), Is: string(set.Value), was: was.Decode()}}
	} else if !s.hasPieces() {
		return nil
	}
	add := func(r Revision) {
		_, isObject := r.is.(map[string]any)
		if _, isArray := r.is.([]any); (isObject || isArray) && r.was != nil && !same(r.was, r.is) {
			all = append(all, r)
		}
	}
	base := set.Base.Apply(set.Value).Decode()
	switch ours := set.Value.Decode().(type) {
	case []any:
		items, _ := base.([]any)
		was, is := formsOf(items), formsOf(ours)
		for to, from := range threeway.Pair(ours, items) {
			if from >= 0 {
				add(Revision{Was: was[from], Is: is[to], from: from, to: to, was: items[from], is: ours[to]})
			}
		}
	case map[string]any:
		members, _ := base.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(ours)) {
			add(Revision{Was: formOf(name, members[name]), Is: formOf(name, ours[name]), member: name, was: members[name], is: ours[name]})
		}
	}
	return all
}

// WithoutRejected returns a set in which each piece that it brings along is free of rejected changes, and reports whether that has
// changed it. For a revision of the set, earliest returns the first of the rejected ones that have led up to it, or nil.
func (t *Translator) WithoutRejected(op *Op, set Set, src Source, earliest func(*Revision) *Revision) (_ Set, changed bool) {
	base, ours := set.Base.Apply(set.Value).Decode(), set.Value.Decode()
	present := t.Values(op.ID, src.Record(op.Table, op.ID), src, []schema.Slot{set.Slot})[0]
	if !t.slot(set.Slot).hasPieces() {
		// If the record has another value than the rejected edit had found, somebody has changed it, and must be told.
		if first := earliest(&t.Revisions(&set)[0]); first != nil && same(first.was, present) {
			set.Base, changed = value.MakeDiff(value.Raw(first.Was), set.Value), true
		} else if first != nil && same(base, present) {
			set.Base, changed = "", true // they have written the rejected value, which a merge would take for the author's own
		}
		return set, changed
	}
	presentMembers, _ := present.(map[string]any)
	presentItems, _ := present.([]any)
	baseItems, isArray := base.([]any)
	held := threeway.Pair(presentItems, baseItems)
	for _, r := range t.Revisions(&set) {
		if isArray && slices.Contains(held, r.from) || !isArray && presentMembers[r.member] != nil {
			continue
		}
		first := earliest(&r)
		if first == nil {
			continue
		}
		// The base keeps whatever the write replaces, so that the write still changes the piece.
		is, _ := threeway.Changes(r.was, first.was, r.is)
		was, _ := threeway.Changes(r.is, is, r.was)
		if same(is, r.is) || same(is, was) {
			continue
		} else if changed = true; isArray {
			baseItems[r.from], ours.([]any)[r.to] = was, is
		} else {
			base.(map[string]any)[r.member], ours.(map[string]any)[r.member] = was, is
		}
	}
	was, wasErr := value.Encode(base)
	is, isErr := value.Encode(ours)
	if kind := t.slot(set.Slot).def.Type; !changed || wasErr != nil || isErr != nil || !kind.Holds(was) || !kind.Holds(is) {
		return set, false
	}
	set.Value, set.Base = is, value.MakeDiff(was, is)
	return set, true
}

// MayHoldRejected reports whether an op was made on top of an edit that had no verdict.
func (op *Op) MayHoldRejected() bool { return op.Kind == Update && op.followsPending() }
