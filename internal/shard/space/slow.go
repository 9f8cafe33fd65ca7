package space

import (
	"errors"
	"maps"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A commit across shards pays only while all of its spaces are prompt. Otherwise each keeps the others staged while it works, and work
// that is ruled out is lost. So a space that has been slow takes part in none for a while, and its edits go one stretch at a time.
// It is a leader's guess, which is not replicated, and no answer depends on it.

// A space that has lost some time is slow for restPerLoss times as long, and at most for maxRest times [Options.StagePatience].
const restPerLoss, maxRest = 5, 30

// ErrSlow says that nothing was staged, since a space has been slow of late.
var ErrSlow = errors.New("the space is too slow for a commit across shards")

type slowSpaces struct {
	mu        sync.Mutex
	until     map[string]time.Time
	committed atomic.Pointer[time.Time] // when the last proposal ended, or nil if that failed
}

// PromptTime returns the longest that a prompt space takes over one piece of work.
func (r *Reader) PromptTime() time.Duration { return r.replica.promptTime() }

func (o *Options) promptTime() time.Duration {
	if o.StagePatience < 0 {
		return math.MaxInt64
	}
	return o.stagePatience() / 2
}

// NoteWork takes note of how long one piece of work has held a space.
func (r *Replica) NoteWork(name string, took time.Duration) {
	if took > r.promptTime() {
		r.noteLoss(name, took)
	}
}

// NoteRuledOut takes note that a space has been staged in vain, for as long as it would wait.
func (r *Replica) NoteRuledOut(name string) { r.noteLoss(name, r.stagePatience()) }

func (r *Replica) noteLoss(name string, lost time.Duration) {
	s, now := &r.slow, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.until = map[string]time.Time{}
	}
	maps.DeleteFunc(s.until, func(_ string, until time.Time) bool { return until.Before(now) })
	if until := now.Add(min(restPerLoss*lost, maxRest*r.stagePatience())); until.After(s.until[name]) {
		s.until[strings.Clone(name)] = until
	}
}

// IsSlow reports whether a space has been slow of late, while this replica led it.
func (r *Reader) IsSlow(name string) bool { return r.replica.IsSlow(name) }

// IsSlow is [Reader.IsSlow].
func (r *Replica) IsSlow(name string) bool {
	s := &r.slow
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.until[name])
}

// NoteProposal takes note of how one of the leader's proposals has ended.
func (r *Replica) NoteProposal(isCommitted bool) {
	if isCommitted {
		r.slow.committed.Store(new(time.Now()))
	} else {
		r.slow.committed.Store(nil)
	}
}

// HasJustCommitted reports whether the leader's last proposal was committed, only a moment ago.
func (r *Replica) HasJustCommitted() bool {
	at := r.slow.committed.Load()
	return at != nil && time.Since(*at) < r.moment()
}

// moment is a time that hardly anybody minds waiting.
func (o *Options) moment() time.Duration { return o.stagePatience() / 16 }
