package scrub

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// replicas is a shard of one space, whose first replica is on this node. A nil one is down.
type replicas struct {
	network *peer.Network
	digests []*Digest
	queried bool
	rebuilt bool
}

func newReplicas(t *testing.T, digests ...*Digest) *replicas {
	network, err := peer.Listen(peer.Config{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { network.Close() })
	return &replicas{network: network, digests: digests}
}

func (r *replicas) address(i int) string {
	if i == 0 {
		return r.network.Address()
	}
	return strconv.Itoa(i)
}

func (r *replicas) Peers() *peer.Network  { return r.network }
func (r *replicas) Leads(uint32) bool     { return true }
func (r *replicas) Overrule(uint32) error { r.rebuilt = true; return nil }

func (r *replicas) Route(uint32) (leader string, all []string) {
	for i := range r.digests {
		all = append(all, r.address(i))
	}
	return all[0], all
}

func (r *replicas) QueryReplica(_ context.Context, address string, _ uint32, query []byte) ([]byte, error) {
	if bytes.Contains(query, []byte(nextSpace.Name)) {
		r.queried = true // every step begins with this
		return json.Marshal("north:crew-12")
	}
	for i, d := range r.digests {
		if r.address(i) == address && d == unreadable {
			return nil, space.ErrFault
		} else if r.address(i) == address && d != nil {
			return json.Marshal(d)
		}
	}
	return nil, errors.New("down")
}

func TestOnlyAMajorityCanCondemnAReplica(t *testing.T) {
	right, wrong, other, later := &Digest{5, 5, 1}, &Digest{5, 5, 2}, &Digest{5, 5, 3}, &Digest{5, 6, 4}
	for name, c := range map[string]struct {
		digests           []*Digest
		reported, rebuilt bool
	}{
		"all agree":             {[]*Digest{right, right, right}, false, false},
		"it is outvoted":        {[]*Digest{wrong, right, right}, true, true},
		"it is only ahead":      {[]*Digest{later, right, right}, false, false},
		"one against one":       {[]*Digest{wrong, right, nil}, true, false},
		"three answers":         {[]*Digest{wrong, right, other}, true, false},
		"two of five are a few": {[]*Digest{wrong, right, right, nil, later}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			var log bytes.Buffer
			shard := newReplicas(t, c.digests...)
			New(shard, slog.New(slog.NewTextHandler(&log, nil)), nil).step(t.Context(), 0)
			if reported := log.Len() > 0; reported != c.reported || shard.rebuilt != c.rebuilt {
				t.Errorf("reported %v, rebuilt %v", reported, shard.rebuilt)
			}
		})
	}
}

func TestAnOnlyCopyIsNotRead(t *testing.T) {
	shard := newReplicas(t, &Digest{5, 5, 1})
	if New(shard, slog.New(slog.DiscardHandler), nil).step(t.Context(), 0); shard.queried {
		t.Error("it was read")
	}
}

// unreadable stands for a replica that meets a fault in the space.
var unreadable = new(Digest)

func TestAReplicaThatCannotReadASpaceIsRebuiltOnlyIfAMajorityCan(t *testing.T) {
	for want, third := range map[bool]*Digest{true: {Head: 1}, false: unreadable} {
		r := newReplicas(t, unreadable, &Digest{Head: 1}, third)
		if New(r, slog.New(slog.DiscardHandler), nil).step(t.Context(), 0); r.rebuilt != want {
			t.Errorf("it was rebuilt: %t", r.rebuilt)
		}
	}
}

func TestAScrubberRestsForLongerInAStormButNotForEver(t *testing.T) {
	for isStorm, want := range map[bool]time.Duration{false: time.Second, true: stormRests * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s, began := Scrubber{IsStorm: func() bool { return isStorm }}, time.Now()
			if !s.rest(t.Context(), time.Second) || time.Since(began) != want {
				t.Errorf("it rested for %v, want %v", time.Since(began), want)
			}
		})
	}
}
