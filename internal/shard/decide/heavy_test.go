package decide_test

import (
	"context"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// startSlowEdit has Mallory send an edit of so many bytes, and hang up. The leader works on it until finish is called.
func startSlowEdit(t *testing.T, size int) (_ *rig, _ func(ctx context.Context, subject, space string, bytes int) bool, finish func()) {
	r := newRig(t, quota.Default)
	first, hangUp := context.WithCancel(t.Context())
	computing, finish := context.WithCancel(t.Context())
	r.decider.SetLower(func(l *decide.Lowering) ([]lens.Op, error) {
		if l.View.Name() == "a:slow" {
			hangUp()
			<-computing.Done()
		}
		return lowerJSON(l)
	})
	isDecided := func(ctx context.Context, subject, space string, bytes int) bool {
		run := decide.Run{
			Run:    wire.Run{Space: space, Writer: 1, Seq: 1, Version: 1, Fingerprint: r.t.Catalog().Version(1).Fingerprint},
			Drafts: []decide.Draft{{Text: "[" + create("j", text("title", 0, bytes)) + "]"}},
		}
		q := decide.Request{Caller: decide.Caller{Subject: subject, Author: subject}, AppVersion: 1, Runs: []decide.Run{run}}
		_, err := r.Leader.Call(ctx, shardtest.ID, decide.Method, q.Encode())
		return err == nil
	}
	go isDecided(first, "mallory", "a:slow", size)
	<-first.Done()
	return r, isDecided, finish
}

func TestASubjectsLargeEditsAreDecidedOneAtATimeEvenIfItHangsUp(t *testing.T) {
	r, isDecided, finish := startSlowEdit(t, quota.LargeValueBytes)
	defer finish()
	r.expect(isDecided(t.Context(), "ana", "b:hers", quota.LargeValueBytes), true)
	r.expect(isDecided(t.Context(), "mallory", "c:small", 10), true)
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	r.expect(isDecided(brief, "mallory", "d:large", quota.LargeValueBytes), false)
	finish()
	r.expect(isDecided(t.Context(), "mallory", "d:large", quota.LargeValueBytes), true)
}

// The size of an edit does not show that its value is large. Before it had paid for any, a subject could begin one in each of its spaces (P17).
func TestASubjectsSmallEditsWaitBehindOneThatHasProvedCostly(t *testing.T) {
	r, isDecided, finish := startSlowEdit(t, 10)
	defer finish()
	pause.For(t.Context(), 500*time.Millisecond) // so that it has been costly
	brief, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	patient := make(chan bool, 1)
	go func() { patient <- isDecided(t.Context(), "mallory", "c:patient", 10) }()
	r.expect(isDecided(brief, "mallory", "b:next", 10), false)
	r.expect(isDecided(t.Context(), "ana", "c:patient", 10), true)
	finish()
	r.expect(<-patient, true)
	r.expect(isDecided(t.Context(), "mallory", "b:next", 10), true)
}
