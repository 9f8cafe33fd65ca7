package field

// An increment says that its author meant a difference. A typed figure that raises a sum means one too, which is what the setting is for.
// But one that lowers it may be a withdrawal or a recount. Both readings give one total, unless two such figures race.

// loweredMark stands in the book's removals for a typed figure that has lowered a sum. No word or member is spelled like it.
const loweredMark = "  lowered"

func (r *resolution) loweredHash() uint64 {
	return hashOf(r.slots[r.oldestForm(r.w.Slot)].ID, loweredMark)
}

// typesLowerFigure reports whether the write, which is to a sum, assigns a figure below its base.
func (r *resolution) typesLowerFigure() bool {
	return !r.w.Increment && !r.w.Keeps && r.w.Value != nil && r.difference() < 0
}

func (r *resolution) noteLowerFigure() {
	if r.typesLowerFigure() {
		r.book.removed.add(removal{hash: r.loweredHash(), by: r.w.By})
	}
}

// mayBeRecount reports whether the write may take away what a colleague has taken away already. Two people who each count 300 where
// 500 was on show do not mean 100.
func (r *resolution) mayBeRecount() bool {
	w := r.w
	if last, ok := r.book.removed.last(r.loweredHash()); ok && r.typesLowerFigure() && last.by.IsColleague(w.By) && !w.View.Saw(last.by) && !w.SeenBy(last.by) {
		return true
	}
	return r.overdraws()
}

// overdraws reports whether a typed figure, together with an unseen write, takes a sum below zero, where neither had it.
// A program spells a typed figure and an increment alike, so its figure may be typed if the sum has shown its base.
func (r *resolution) overdraws() bool {
	w, now := r.w, number(r.now[r.w.Slot].Value)
	if min(now, number(w.Value)) < 0 || now+r.difference() >= 0 || isNear(now, -r.difference()) || !r.missesAny() {
		return false
	}
	_, wasShown := r.book.replaced.last(hashOf(r.slots[w.Slot].ID, encode(w.Base)))
	return !w.Increment || w.By.Program && wasShown
}
