package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An app may bring back an item that it has removed, as a copy that the device cannot recognise, or in a place to which hidden values
// cannot follow. That may as well be a new item with the same texts, so it gets none of the old one's. The edit instead doubts the
// removal, which is a conflict if the item is still removed.

// Removals are what a device remembers of the items that it has removed from a space.
type Removals struct {
	// Earlier returns its applied and pending edits, oldest first.
	Earlier func() []EarlierEdit
	// Last is the edit before this one, if it is of the same launch.
	Last EarlierEdit
	// Buried takes those of the edit that is being lowered.
	Buried []string
}

// An EarlierEdit is one that a device has made.
type EarlierEdit struct {
	Ops []Op
	// Buried are the ids of the items and entries with hidden values that it has removed.
	Buried []string
}

// Matters reports whether [Removals.Earlier] must have the edit.
func (e EarlierEdit) Matters() bool {
	return len(e.Buried) > 0 || slices.ContainsFunc(e.Ops, func(op Op) bool { return len(doubtedBy(&op)) > 0 })
}

// An itemKey names an item of a record's array. That of an entry has the entry's own id.
type itemKey struct {
	Key
	item string
}

// noteBuried notes the items and entries with hidden values that an op is about to remove.
func (d *draft) noteBuried(op *Op) {
	sh := d.shape(d.Version, op.Table)
	if d.Removals == nil || sh == nil {
		return
	} else if op.Kind() == Delete && sh.List != nil && len(d.hiddenSlots(sh, op.ID)) > 0 {
		d.Removals.Buried = append(d.Removals.Buried, op.ID)
	}
	for i := range op.Writes {
		w, s := &op.Writes[i], d.Slot(op.Writes[i].Slot)
		if s == nil || !s.hasItems || len(s.route) == 0 || w.Base == "" || !mayHold(s, w) {
			continue
		} else if gone, _ := goneAndFresh(s, w); len(gone) > 0 {
			stays := func(id string) bool { _, isGone := gone[id]; return !isGone }
			d.Removals.Buried = append(d.Removals.Buried, slices.DeleteFunc(d.destroyedBy(op, sh, s, w), stays)...)
		}
	}
}

// doubtEarlierRemovals doubts the removals whose texts the edit adds to the same record. An op on another
// record could have the whole edit refused, by that record's rule or its move.
func (d *draft) doubtEarlierRemovals(added []addition) {
	added = slices.DeleteFunc(added, func(a addition) bool { return a.texts == "" || a.isBack })
	if len(added) == 0 {
		return
	}
	met := map[itemKey]bool{}
	for _, e := range slices.Backward(d.Removals.Earlier()) {
		for i := range slices.Backward(e.Ops) {
			op := &e.Ops[i]
			for _, id := range doubtedBy(op) {
				met[itemKey{op.Key, id}] = true
			}
			if len(e.Buried) == 0 {
				continue
			}
			for _, r := range d.removalsOf(op) {
				isAdded := func(a addition) bool { // the server puts back the items of an array that a whole copy matches
					// A rule could refuse an op on a list that the edit leaves alone.
					return a.texts == r.texts && (r.write != nil || a.holder == r.holder) && a.root == r.root && a.revivesIn != r.holder
				}
				if !met[r.itemKey] && slices.Contains(e.Buried, r.item) && slices.ContainsFunc(added, isAdded) {
					d.doubtAgain(op, r)
				}
				met[r.itemKey] = true
			}
		}
	}
}

// doubtedBy returns the ids of the items at which an op guesses, and its own if it deletes an entry as though unseen.
func doubtedBy(op *Op) (ids []string) {
	for _, w := range op.Writes {
		if w.Items != nil {
			ids = append(ids, w.Items.Guessed...)
		}
	}
	if slices.ContainsFunc(op.Seen.Except, func(x Exception) bool { return x == Exception{Slot: x.Slot} }) {
		ids = append(ids, op.ID)
	}
	return ids
}

// doubtAgain deletes an entry again, as though unseen. It lists an item as a guess, in the edit's write to its array, or else in one
// that changes nothing.
func (d *draft) doubtAgain(former *Op, r removal) {
	sh, record := d.shape(d.Version, r.Table), d.now().Record(r.Table, r.ID)
	op := Op{Address: Address{Key: r.Key}, Seen: Sight{Cursor: d.Cursor}}
	if r.write == nil {
		if record.Exists() && record.Deleted() {
			op.Writes, op.Seen.Except = slices.Clone(former.Writes), d.hiddenSlots(sh, r.ID)
			d.ops = append(d.ops, op)
		}
		return
	} else if sh.bySlot[r.write.Slot] == nil || !record.IsLive() {
		return
	}
	s, present := d.Slot(r.write.Slot), map[string]worded{}
	array := d.FoldField(s, record.withOwnCells().Cells)[s.Index].Value
	if collectTexts(s.Def.Type, array, "", present); present[r.item] != (worded{}) {
		return
	}
	for i := range d.ops {
		if w := d.ops[i].Find(s.ID); w != nil && d.ops[i].Key == r.Key {
			w.guess(r.item)
			return
		}
	}
	op.Writes = []Write{{Set: Set{s.ID, encoded(array)}, Base: value.MakeDiff(encoded(array), encoded(array))}}
	op.Writes[0].guess(r.item)
	d.ops = append(d.ops, op)
}

// An addition is an item or an entry that an op adds.
type addition struct {
	itemKey
	worded
	root Key // the record in which the app sees it
	// isBack says that it is known to be one that was removed.
	isBack bool
	// revivesIn is its holder, if it is in a whole copy.
	revivesIn string
}

// A removal is an item or an entry that an op takes out. That of an entry has no write.
type removal struct {
	itemKey
	worded
	root  Key
	write *Write
}

func (d *draft) additionsOf(ops []Op) (added []addition) {
	for i := range ops {
		op, sh := &ops[i], d.shape(d.Version, ops[i].Table)
		if sh == nil {
			continue
		}
		root := func() Key { return d.rootOf(sh, op.ID) }
		if sh.List != nil && op.Create {
			parent, item := d.wordedEntry(sh, op.Writes, nil)
			root = func() Key { return d.rootOf(sh.parent, parent) }
			added = append(added, addition{itemKey: itemKey{op.Key, op.ID}, worded: item, root: root()})
		}
		for j := range op.Writes {
			w, s := &op.Writes[j], d.Slot(op.Writes[j].Slot)
			if s == nil || !s.hasItems {
				continue
			}
			_, fresh := goneAndFresh(s, w)
			for id, item := range fresh {
				a := addition{itemKey{op.Key, id}, item, root(), w.Items != nil && slices.Contains(w.Items.Returned, id), ""}
				if op.WholeCopy && item.holder == outermostHolder(s) {
					a.revivesIn = item.holder
				}
				added = append(added, a)
			}
		}
	}
	return added
}

func (d *draft) removalsOf(op *Op) (removed []removal) {
	sh := d.shape(d.Version, op.Table)
	if sh == nil {
		return nil
	} else if sh.List != nil && op.Kind() == Delete {
		parent, item := d.wordedEntry(sh, nil, d.Space.Record(op.Table, op.ID).withOwnCells().Cells)
		return []removal{{itemKey{op.Key, op.ID}, item, d.rootOf(sh.parent, parent), nil}}
	}
	for j := range op.Writes {
		if w, s := &op.Writes[j], d.Slot(op.Writes[j].Slot); s != nil && s.hasItems && w.Base != "" {
			gone, _ := goneAndFresh(s, w)
			for _, id := range slices.Sorted(maps.Keys(gone)) {
				removed = append(removed, removal{itemKey{op.Key, id}, gone[id], d.rootOf(sh, op.ID), w})
			}
		}
	}
	return removed
}

// rootOf returns a record, or the one in whose lists it is.
func (d *draft) rootOf(sh *shape, id string) Key {
	for sh.List != nil {
		r := d.Space.Record(sh.Slot, id)
		if !r.Exists() {
			break
		}
		sh, id = sh.parent, r.Text(sh.Link.Slot)
	}
	return Key{sh.Slot, id}
}
