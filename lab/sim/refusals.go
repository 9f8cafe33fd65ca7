package sim

import (
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// A poison is a command that no replica can apply. Each bars it, and waits until its deciders all have. The stand-in for a shard
// then applies it all the same, since what is checked is only that no replica comes to it afterwards without knowing.
type poison struct {
	group uint64
	// fixedAfter is how long the replicas wait to refuse it, before they get a release that can apply it.
	fixedAfter time.Duration
	// at is zero until a replica has met it.
	at             replica.Position
	refused, fixed bool
	// triedBy are the nodes that have come to it with no doubt, and so might have applied it.
	triedBy []string
}

// poisonNext makes a poison of the next command of a group that no replica has applied yet.
func (w *world) poisonNext(group uint64, fixedAfter time.Duration) *poison {
	w.poisons = append(w.poisons, &poison{group: group, fixedAfter: fixedAfter})
	return w.poisons[len(w.poisons)-1]
}

func (w *world) poisonAny(*node) {
	if !w.Real {
		w.poisonNext(uint64(w.random.IntN(len(w.histories))), 3*time.Second)
	}
}

// applyOrRefuse calls apply once the task may be carried out.
func (p *process) applyOrRefuse(t replica.Task, apply func()) {
	w, group := p.world, t.Replica.Group
	p.checkEarlierLives(t)
	for i := 0; i < len(t.Entries) && len(w.poisons) > 0 && p.worker(group).Damage() == nil && !w.recovered; i++ {
		e := &t.Entries[i]
		at := replica.Position{Term: e.Term, Index: e.Index}
		unapplied := e.Type == replica.EntryCommand && e.Index >= uint64(len(w.histories[group].entries))
		found := slices.IndexFunc(w.poisons, func(x *poison) bool { return x.group == group && (x.at == at || x.at.Index == 0 && unapplied) })
		if found >= 0 && p.meet(w.poisons[found], at, t.Doubts(e)) {
			p.after(10*time.Millisecond, func() { p.applyOrRefuse(t, apply) })
			return
		}
	}
	apply()
}

// A memberOf names one member of one group.
type memberOf struct{ group, id uint64 }

// An appliedIn is the last entry that a member has been given to apply, and the process in which that was.
type appliedIn struct {
	index   uint64
	process *process
}

// checkEarlierLives checks that a replica would refuse nothing which it was given to apply in an earlier process.
func (p *process) checkEarlierLives(t replica.Task) {
	w, member, last := p.world, memberOf{t.Replica.Group, t.Replica.ID}, t.Entries[len(t.Entries)-1].Index
	before := w.handed[member]
	if before.process != nil && before.process != p && !w.recovered && w.Seed >= firstPoisonSeed {
		w.must(t.Replica.MayHaveApplied(before.index), "%s has forgotten that it may have applied entry %d of group %d", p.address, before.index, member.group)
	}
	if last > before.index {
		w.handed[member] = appliedIn{last, p}
	}
}

// meet reports whether the process must wait at a poison.
func (p *process) meet(x *poison, at replica.Position, doubted bool) bool {
	w, state := p.world, p.machines.(*counters).open[uint32(x.group)]
	if x.at.Index == 0 {
		w.tracef("entry %d of group %d cannot be applied", at.Index, x.group)
		x.at = at
		w.after(x.fixedAfter, func() { x.fixed = !x.refused })
	}
	if !doubted && !x.refused && !slices.Contains(x.triedBy, p.address) {
		x.triedBy = append(x.triedBy, p.address)
	}
	switch {
	case x.fixed:
		return false
	case x.refused:
		w.must(doubted || state.Barred() >= at.Index, "%s would apply entry %d of group %d, which has been refused", p.address, at.Index, x.group)
		state.state.Barred = max(state.Barred(), at.Index) // as in the copy that it would take
		return false
	case state.Barred() < at.Index:
		state.state.Barred = at.Index
		w.check(state.Sync())
	}
	if x.refused = p.decidersHaveBarred(x); x.refused {
		w.tracef("%s refuses entry %d of group %d", p.address, at.Index, x.group)
	}
	return !x.refused
}

func (p *process) decidersHaveBarred(x *poison) bool {
	deciders := []string{p.address}
	for i := 0; i < len(deciders); i++ {
		n := p.world.byAddress[deciders[i]]
		if !p.world.reaches(p.node, n) || n.process.core.Replica(x.group) == nil {
			return false
		}
		r := n.process.core.Replica(x.group)
		if r.Abstain(x.at) {
			p.world.must(!slices.Contains(x.triedBy, n.address), "%s abstains from entry %d of group %d, which it has tried", n.address, x.at.Index, x.group)
			continue
		}
		if s := r.Status(); !s.Running || !s.Sound || n.process.worker(x.group).Barred() < x.at.Index {
			return false
		}
		deciders = append(deciders, slices.DeleteFunc(r.Deciders(x.at.Index), func(a string) bool { return slices.Contains(deciders, a) })...)
	}
	for _, address := range x.triedBy {
		p.world.must(slices.Contains(deciders, address), "entry %d of group %d is refused without %s, which has tried it", x.at.Index, x.group, address)
	}
	return true
}
