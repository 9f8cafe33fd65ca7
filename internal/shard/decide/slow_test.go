package decide_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

// toAndFro returns runs of one edit each, for two spaces in turn.
func (r *rig) toAndFro(count int) (runs []decide.Run) {
	tablets := []*tablet{r.tablet("ana"), r.tablet("ana")}
	for i := range count {
		run := r.run(tablets[i%2].edit(create(fmt.Sprint(i), ``)))
		run.Space = []string{crew, billing}[i%2]
		runs = append(runs, run)
	}
	return runs
}

func TestACallAnswersWithWhatItHasOnceItsTimeIsOver(t *testing.T) {
	r, now := newRig(t, quota.Default), time.Now()
	r.IsGateShut = true
	decide.New(decide.Config{Leader: r.Leader, Now: func() time.Time { return now }})
	ana, runs := r.tablet("ana"), r.toAndFro(6)
	r.expect(verdicts(ana.sendRuns(runs[:3]...)), "1 1 2")
	r.Intercept = func(proposal []byte) ([]byte, error) {
		now = now.Add(time.Second)
		return r.Propose(proposal)
	}
	r.expect(verdicts(ana.sendRuns(runs[3:]...)), "2")
}

func TestACallThatFailsAnswersWithWhatItHasDecided(t *testing.T) {
	r, now := newRig(t, quota.Default), time.Now()
	r.IsGateShut = true
	decide.New(decide.Config{Leader: r.Leader, Now: func() time.Time { return now }})
	ana, runs, proposals := r.tablet("ana"), r.toAndFro(6), 0
	r.expect(verdicts(ana.sendRuns(runs[0])), "1")
	r.Intercept = func(proposal []byte) ([]byte, error) {
		if proposals++; proposals > 2 {
			return nil, cluster.ErrNotLeader
		}
		return r.Propose(proposal)
	}
	r.expect(verdicts(ana.sendRuns(runs[1:]...)), "1 2")
}
