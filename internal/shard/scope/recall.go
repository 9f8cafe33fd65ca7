package scope

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An index is often lost between two brief connections, and a new one has no history before the last fold. A download must gain all the
// same (P13). The log usually reaches further back. It cannot say who held a record then, but the download's mark can say that its audience
// held just the records that it holds at the index's floor. The device then lacks only what the log has done to those.

// mayRecall reports whether a download that began before the index's floor can go on, and then has the index read the log since.
func (p *planner) mayRecall(v *space.View) bool {
	x := p.x
	// A round from before the floor may have sent a record that has since come and gone.
	isInLog := v.Floor() < p.from && p.from < x.floor && x.erased <= p.from && (p.firstRound == 0 || p.firstRound >= x.floor)
	if !isInLog || !p.isKnown(x.floor, p.mark) {
		return false
	} else if p.IsTimed && !wire.IsSameTime(p.mark, v.TimeAt(p.from)) { // old disks have been put back
		return false
	}
	if p.from < x.floor-x.recalled {
		x.recall(v, p.from)
	}
	return v.Err() == nil
}

// recall notes on each row its last step through the floor, of those after a position.
func (x *Index) recall(v *space.View, after uint64) {
	var entry wire.Entry
	for change := range v.Log(after) {
		if change.Position > x.floor-x.recalled {
			break
		}
		v.Unreadable(change.Each(nil, &entry, func(e *wire.Entry) error {
			for step := range e.Steps() {
				if r := x.rows[step.Key]; r != nil && e.Code == "" && e.Stamp.Position <= x.floor {
					r.earlier = max(r.earlier, e.Stamp.Position)
				}
			}
			return nil
		}))
	}
	if v.Err() == nil {
		x.recalled = x.floor - after
	}
}

// addEarlier adds to some touched records those that the log has changed between a position and the floor, with all below them.
// Those may have left and come back with their parents, and an earlier index has then left them out of its pages.
func (p *planner) addEarlier(touched map[lens.Key]touch, after uint64) map[lens.Key]touch {
	if touched == nil {
		touched = map[lens.Key]touch{}
	}
	var visit func(r *row, isTouched bool)
	visit = func(r *row, isTouched bool) {
		if _, isListed := touched[r.key]; isListed {
			isTouched = true
		} else if isTouched = isTouched || r.earlier > after; isTouched {
			touched[r.key] = touch{wasHeld: true, isGuess: r.earlier <= after}
		}
		for _, child := range r.children {
			visit(child, isTouched)
		}
	}
	for _, l := range p.labels {
		for r := range l.roots {
			visit(r, false)
		}
	}
	return touched
}
