package upkeep

// A leader keeps the tails of its busy spaces in memory. If those outgrow their bound it drops some, and must read each again for its
// next edit. So a shortage first ends a storm's delay of folds, has them come sooner, and has each drop its space's marks.
// It then ends their rests, and at last slows backlogs.

// A shortage is zero while the leader's busy spaces take under three quarters of its memory.
type shortage struct {
	// excess is the share of the memory that they take beyond that.
	excess float64
	// lag is by how many intervals each tail counts as longer. It is only as much as the folds that are due could make good.
	lag float64
}

var worstShortage = shortage{excess: 0.25}

// lagPerExcess has folds stop resting once about five sixths of the memory is in use.
const lagPerExcess = 16

// dueAt returns the share of its usual tail at which a space is folded, which is at least a half.
func (s shortage) dueAt() float64 { return 1 - 2*s.excess }

// measureShortage is given the memory that is in use, and its bound. The caller holds u.mu.
func (u *Upkeep) measureShortage(used, bound int) {
	if u.shortage = (shortage{}); used <= bound/4*3 {
		return
	}
	u.shortage.excess = float64(min(used, bound)-bound/4*3) / float64(bound)
	var dueBytes uint64
	for _, s := range u.watched {
		if u.hasDebt(s) && u.mayWorkOn(s) {
			dueBytes += s.tailBytes()
		}
	}
	u.shortage.lag = lagPerExcess * min(u.shortage.excess, float64(dueBytes)/float64(bound))
}

func (u *Upkeep) isShortOfMemory() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.shortage.excess > 0
}
