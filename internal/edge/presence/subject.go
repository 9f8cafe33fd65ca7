package presence

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// atEachHome does some work for every home at once. It returns the answers of those that gave one, and the first failure.
func atEachHome[A any](c *routing.Client, work func(home uint32) (A, error)) (answers []A, failure error) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	for home := range census.Homes(c.FirstCount()) {
		calls.Go(func() {
			answer, err := work(home)
			mu.Lock()
			defer mu.Unlock()
			if failure = cmp.Or(failure, err); err == nil {
				answers = append(answers, answer)
			}
		})
	}
	calls.Wait()
	return answers, failure
}

func askEachHome[Q, A any](ctx context.Context, c *routing.Client, read query.Read[Q, A], question Q) ([]A, error) {
	return atEachHome(c, func(home uint32) (A, error) { return routing.Ask(ctx, c, home, read, question) })
}

var ofSubject = query.Read[string, []model.Device]{Name: "devices of a subject", Run: func(r *space.Reader, subject string) ([]model.Device, error) {
	found, known, now := []model.Device{}, map[string]bool{}, time.Now()
	for s := range census.Sightings(r, census.Sighting{}) {
		if s.Subject == subject {
			found, known[s.Author] = append(found, describe(&s, now)), true
		}
	}
	for s := range census.Strangers(r) {
		if s.Subject == subject && !known[s.Author] {
			found = append(found, describe(&s, now))
		}
	}
	return found, nil
}}

// OfSubject lists a subject's devices. An operator asks most when things are broken, so it fails only if no home answers.
func OfSubject(ctx context.Context, c *routing.Client, subject string) (model.SubjectDevices, error) {
	parts, err := askEachHome(ctx, c, ofSubject, subject)
	if len(parts) == 0 {
		return model.SubjectDevices{}, err
	}
	devices := append([]model.Device{}, slices.Concat(parts...)...)
	slices.SortFunc(devices, func(a, b model.Device) int {
		return cmp.Or(b.LastHeard().Compare(a.LastHeard()), cmp.Compare(a.Author, b.Author))
	})
	return model.SubjectDevices{Devices: devices, Complete: err == nil}, nil
}

// Forget deletes the sightings of a subject, and returns of how many devices. It is safe to repeat.
func Forget(ctx context.Context, c *routing.Client, leader *lead.Leader, subject string) (devices int, _ error) {
	counts, err := atEachHome(c, func(home uint32) (int, error) { return census.Forget.Call(ctx, leader, home, subject) })
	for _, count := range counts {
		devices += count
	}
	return devices, err
}
