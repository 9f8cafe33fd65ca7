// Package aging keeps what a space knows of its own age. Expiry advances it, and a revert reads it.
//
// All its times are milliseconds for which a shard has been running, so they never pass faster than a clock that is right.
package aging

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Milestones is how many times in a retention a space notes its head, and has what is due expired.
const Milestones = 30

var row = space.NewKind('g', "aging")

// An Age is the row of one space.
type Age struct {
	visited    uint64      // the shard's time at the last milestone
	age        uint64      // the space's own, which a backup carries to a shard with another time
	milestones []milestone // oldest first, of which only the first can be a retention old
	// Unfinished says that a sweep is due.
	Unfinished bool
	Swept      Swept
}

type milestone struct{ age, head uint64 }

// Swept is how things stood at the last sweep. Until either changes, another would find nothing.
type Swept struct{ Horizon, Head uint64 }

// Save stores the row.
func (a *Age) Save(tx *lead.Tx) {
	b := wire.AppendList(wire.AppendUint(wire.AppendUint(nil, a.visited), a.age), a.milestones, func(m *milestone, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(b, m.age), m.head)
	})
	tx.Put(row, "", wire.Freeze(wire.AppendUint(wire.AppendUint(wire.AppendBool(b, a.Unfinished), a.Swept.Horizon), a.Swept.Head)))
}

// Read returns the row of a space.
func Read(v *space.View) (a Age) {
	v.Decode(row, "", func(r *wire.Reader) {
		a.visited, a.age = r.Uint(), r.Uint()
		a.milestones = wire.ReadList(r, func(m *milestone, r *wire.Reader) { m.age, m.head = r.Uint(), r.Uint() })
		a.Unfinished, a.Swept = r.Bool(), Swept{r.Uint(), r.Uint()}
	})
	return a
}

// MilestoneIsDue reports whether [Age.Advance] would note one.
func (a *Age) MilestoneIsDue(running, retention uint64) bool {
	return len(a.milestones) == 0 || running < a.visited || running-a.visited >= max(retention/Milestones, 1)
}

// Advance notes a milestone if one is due, and returns the horizon, which is the last head that was noted a whole retention ago.
func (a *Age) Advance(running, retention, head uint64) (horizon uint64) {
	if a.MilestoneIsDue(running, retention) {
		// Capping the step keeps a restored space from aging by all the time that its new shard has run.
		a.age += min(running-min(a.visited, running), retention/Milestones*2)
		if n := len(a.milestones); n == 0 || a.milestones[n-1].head < head {
			a.milestones = append(a.milestones, milestone{a.age, head})
		}
		a.visited = running
	}
	// The shard's time can lag by a tick, which is at most the time between milestones.
	isOld := func(m milestone) bool { return m.age+retention+retention/Milestones <= a.age }
	for len(a.milestones) > 1 && isOld(a.milestones[1]) {
		a.milestones = a.milestones[1:]
	}
	if isOld(a.milestones[0]) {
		return a.milestones[0].head
	}
	return 0
}

// ExpiredBefore returns the horizon of the last sweep if the space had surely reached that before a time, and otherwise 0.
func (a *Age) ExpiredBefore(t time.Time) (position uint64) {
	if len(a.milestones) == 0 {
		return 0
	}
	// The first milestone is no earlier than that horizon, and a retention old. Its age may lack a tick.
	elapsed := time.Duration(a.age-a.milestones[0].age) * time.Millisecond
	if time.Since(t) < elapsed-elapsed/Milestones {
		return a.Swept.Horizon
	}
	return 0
}
