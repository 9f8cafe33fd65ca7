package field

// mayBeRecount reports whether a typed figure, together with an unseen write, takes a sum below zero, where neither had it.
// Two people who each count 12 where 500 was on show do not mean -476. Any other total is one that two withdrawals may have meant.
// A program spells a typed figure and an increment alike, so its figure may be typed if the sum has shown its base.
func (r *resolution) mayBeRecount() bool {
	w, now := r.w, number(r.now[r.w.Slot].Value)
	if min(now, number(w.Value)) < 0 || now+r.difference() >= 0 || isNear(now, -r.difference()) || !r.missesAny() {
		return false
	}
	_, wasShown := r.book.replaced.last(hashOf(r.slots[w.Slot].ID, encode(w.Base)))
	return !w.Increment || w.By.Program && wasShown
}
