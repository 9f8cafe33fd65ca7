package field

// mayBeRecount reports whether a typed figure takes a sum below zero, where neither its author nor the server had it.
// Two people who each count 12 where 500 was on show do not mean -476. Any other total is one that two withdrawals may have meant.
// A program spells a typed figure and an increment alike, so its figure may be typed if the sum has shown its base.
func (r *resolution) mayBeRecount() bool {
	return r.overdraws() && (!r.w.Increment || r.w.By.Program && r.missesAny() && r.hasHeldBase())
}

// offerFigure reports a doubt about a change to a sum. If the total would read as the typed figure in the writer's own units,
// it uses those of the change, so that the sides differ and a keep has an effect.
func (r *resolution) offerFigure(state State, c change) {
	if w := r.w; equal(r.make(state, c)[w.Slot].Value, w.Value) {
		r.lose(w.By, c.slot, encode(c.value))
	} else {
		r.lose(w.By, w.Slot, encode(w.Value))
	}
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
