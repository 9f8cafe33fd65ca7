package field

// mayBeRecount reports whether a typed figure, together with an unseen write, takes a sum below zero, where neither had it.
// Two people who each count 12 where 500 was on show do not mean -476. Any other total is one that two withdrawals may have meant.
// A program spells a typed figure and an increment alike, so its figure may be typed if the sum has shown its base.
func (r *resolution) mayBeRecount() bool {
	return r.overdraws() && r.missesAny() && (!r.w.Increment || r.w.By.Program && r.hasHeldBase())
}

// overdraws reports whether the write's difference takes its sum below zero, although neither its value nor the present figure is.
func (r *resolution) overdraws() bool {
	now := number(r.now[r.w.Slot].Value)
	return min(now, number(r.w.Value)) >= 0 && now+r.difference() < 0 && !isNear(now, -r.difference())
}

// hasHeldBase reports whether the write's base is a value that some write has replaced.
func (r *resolution) hasHeldBase() bool {
	_, wasHeld := r.book.replaced.last(hashOf(r.slots[r.w.Slot].ID, encode(r.w.Base)))
	return wasHeld
}
