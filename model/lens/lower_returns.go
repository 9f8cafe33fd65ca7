package lens

import "slices"

// An app may put back an item that it has removed, as a copy that the device cannot recognise. That may as well be a new item with the
// same texts, so it gets none of the old one's hidden values. The write instead lists the old one as a guess, which is a conflict
// if it is still removed and has any.

// doubtEarlierRemovals adds to a write the author's earlier removals that its fresh items may undo.
func (d *draft) doubtEarlierRemovals(key Key, s *Slot, w *Write, fresh map[string]worded) {
	if len(s.route) == 0 || w.Base == "" {
		return
	}
	wanted, met := map[worded]bool{}, map[string]bool{}
	for id, item := range fresh {
		met[id] = true
		wanted[item] = wanted[item] || item.texts != "" && (w.Items == nil || !slices.Contains(w.Items.Returned, id))
	}
	for op := range d.Earlier(key) {
		former := op.Find(w.Slot)
		if former == nil {
			continue
		}
		for i := 0; former.Items != nil && i < len(former.Items.Guessed); i++ {
			met[former.Items.Guessed[i]] = true
		}
		gone, _ := goneAndFresh(s, former)
		for id, item := range gone {
			if !met[id] && wanted[item] && !hasItem(s, w, id) {
				w.guess(id)
			}
			met[id] = true
		}
	}
}

// hasItem reports whether the base of a write has an item.
func hasItem(s *Slot, w *Write, id string) bool {
	all := map[string]worded{}
	collectTexts(s.Def.Type, w.Base.Apply(w.Value).Decode(), "", all)
	_, has := all[id]
	return has
}
