package expiry

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An aging is what a space knows of its own age. All its times are milliseconds of running time.
type aging struct {
	visited    uint64      // the shard's time at the last milestone
	age        uint64      // the space's own, which a backup carries to a shard with another time
	milestones []milestone // oldest first, of which only the first can be a retention old
	unfinished bool        // a sweep is due
	swept      swept
}

type milestone struct{ age, head uint64 }

// swept is how things stood at the last sweep. Until either changes, another would find nothing.
type swept struct{ horizon, head uint64 }

func (a *aging) save(tx *lead.Tx) {
	b := wire.AppendList(wire.AppendUint(wire.AppendUint(nil, a.visited), a.age), a.milestones, func(m *milestone, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(b, m.age), m.head)
	})
	tx.Put(agingRow, "", wire.Freeze(wire.AppendUint(wire.AppendUint(wire.AppendBool(b, a.unfinished), a.swept.horizon), a.swept.head)))
}

func readAging(v *space.View) (a aging) {
	v.Decode(agingRow, "", func(r *wire.Reader) {
		a.visited, a.age = r.Uint(), r.Uint()
		a.milestones = wire.ReadList(r, func(m *milestone, r *wire.Reader) { m.age, m.head = r.Uint(), r.Uint() })
		a.unfinished, a.swept = r.Bool(), swept{r.Uint(), r.Uint()}
	})
	return a
}

func (a *aging) milestoneIsDue(running, retention uint64) bool {
	return len(a.milestones) == 0 || running < a.visited || running-a.visited >= max(retention/milestones, 1)
}

// advance notes a milestone if one is due, and returns the horizon.
func (a *aging) advance(running, retention, head uint64) (horizon uint64) {
	if a.milestoneIsDue(running, retention) {
		// Capping the step keeps a restored space from aging by all the time that its new shard has run.
		a.age += min(running-min(a.visited, running), retention/milestones*2)
		if n := len(a.milestones); n == 0 || a.milestones[n-1].head < head {
			a.milestones = append(a.milestones, milestone{a.age, head})
		}
		a.visited = running
	}
	// The shard's time can lag by a tick, which is at most the time between milestones.
	isOld := func(m milestone) bool { return m.age+retention+retention/milestones <= a.age }
	for len(a.milestones) > 1 && isOld(a.milestones[1]) {
		a.milestones = a.milestones[1:]
	}
	if isOld(a.milestones[0]) {
		return a.milestones[0].head
	}
	return 0
}
