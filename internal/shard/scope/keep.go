package scope

import (
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A pool keeps its indexes level with their logs between reads, so that no device waits for the edits which were made while it was
// away. It also keeps standby indexes of the spaces that its node may lead next. A new leader then builds nothing, and has the history
// from before the last fold, without which quiet devices would download.

const (
	keepEvery = 250 * time.Millisecond
	// idleLife is how long an index is kept that nobody asks for, as at a former leader.
	idleLife = 30 * time.Minute
)

// SetMayLead says how to tell whether the node may lead a shard next. Until then it prepares nothing.
func (p *Pool) SetMayLead(mayLead func(shard uint32) bool) { p.mayLead.Store(&mayLead) }

// Prepare has the pool keep an index of a space whose parts another node is serving, if this node may lead it next. It does not wait.
// Such an index is begun only while the pool is less than half full, and is the first to go.
func (p *Pool) Prepare(replica *space.Replica, name string) {
	if mayLead := p.mayLead.Load(); replica == nil || mayLead == nil || !(*mayLead)(replica.ID) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() == nil && (p.entries[entryKey{replica.ID, name}] != nil || p.bytes < p.most/2) {
		p.entryLocked(replica, name)
	}
}

// keep runs for as long as the pool has any entry.
func (p *Pool) keep() {
	for pause.For(p.ctx, keepEvery) {
		p.mu.Lock()
		entries := slices.Collect(maps.Values(p.entries))
		p.isKeeping = len(entries) > 0
		p.mu.Unlock()
		if len(entries) == 0 {
			return
		}
		for _, e := range entries {
			p.keepLevel(e)
		}
	}
}

func (p *Pool) keepLevel(e *entry) {
	p.mu.Lock()
	replica, isWanted := e.replica, p.entries[e.entryKey] == e && time.Since(e.asked) < idleLife
	p.mu.Unlock()
	if isWanted {
		awaited, err := p.read(e, replica, func(*space.View, *Index) func() error { return func() error { return nil } })
		if isWanted = err == nil; awaited != nil {
			return
		}
	}
	if !isWanted {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.drop(e)
	}
}
