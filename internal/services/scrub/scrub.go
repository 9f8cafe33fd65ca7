// Package scrub compares the replicas of each shard in the background, a space at a time.
//
// Checksums find bytes that changed on a disk. They cannot find a row that was wrong when one replica
// wrote it, through bad memory or a bug. So the leader of a shard asks every replica for a digest of
// each space in turn. A replica that a majority contradicts is thrown away and rebuilt. Without such
// a majority nothing is thrown away, since the odd one out may be the right one.
package scrub

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

const (
	// After each space the scrubber rests for restFactor times as long as it took, within these
	// bounds. So it takes about 1% of a core, and less when the node is busy.
	restFactor = 100
	minRest    = 200 * time.Millisecond
	maxRest    = 5 * time.Minute
	// In a storm it rests stormRests times as long. What it reads is garbage, and each collection holds up the devices that are returning.
	stormRests = 10
	// timeout bounds the comparison of one space.
	timeout = time.Minute

	rebuildMethod = "rebuild"
)

// Cluster is what a scrubber needs of its node.
type Cluster interface {
	Peers() *peer.Network
	Leads(shard uint32) bool
	Route(shard uint32) (leader string, replicas []string)
	QueryReplica(ctx context.Context, address string, shard uint32, question []byte) ([]byte, error)
	Overrule(shard uint32) error
}

// A Digest stands for what one replica holds of a space.
type Digest struct{ Head, Revision, Hash uint64 }

var (
	nextSpace = query.Read[string, string]{Name: "next space", Run: func(r *space.Reader, after string) (string, error) {
		for name := range r.Spaces(after) {
			return name, nil
		}
		return "", nil
	}}
	digestOf = query.Read[string, Digest]{Name: "digest", Only: func(name string) string { return name }, Run: func(r *space.Reader, name string) (Digest, error) {
		v := r.Space(name)
		return Digest{v.Head(), v.Revision(), v.Digest()}, nil
	}}
)

// Reads are the reads that a scrubber needs every store to have.
var Reads = []query.Runner{nextSpace, digestOf}

// A Scrubber checks the shards that its node leads.
type Scrubber struct {
	// IsStorm, if it is set, reports whether many devices are sending backlogs.
	IsStorm func() bool

	cluster           Cluster
	logger            *slog.Logger
	compared, differs prometheus.Counter
	reached           map[uint32]string // the last space checked in each shard
}

// New returns a scrubber, and lets others ask this node to rebuild a replica. It needs [Scrubber.Run].
func New(cluster Cluster, logger *slog.Logger, metrics prometheus.Registerer) *Scrubber {
	cluster.Peers().Handle(rebuildMethod, func(_ context.Context, request []byte) ([]byte, error) {
		var shard uint32
		if err := json.Unmarshal(request, &shard); err != nil {
			return nil, err
		}
		return nil, cluster.Overrule(shard)
	})
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Scrubber{
		cluster: cluster, logger: logger, reached: map[uint32]string{},
		compared: counter("shapeshift_scrubbed_spaces_total", "Spaces whose replicas were asked for digests."),
		differs: counter("shapeshift_scrub_mismatches_total",
			"Times that two replicas held different bytes at one revision of a space."),
	}
}

// Run goes round the shards until ctx ends.
func (s *Scrubber) Run(ctx context.Context, shards func() int) {
	for shard := uint32(0); ; shard = (shard + 1) % uint32(shards()) {
		if !s.cluster.Leads(shard) && shard != 0 { // one rest a round, even if it leads nothing
			continue
		}
		began := time.Now()
		if s.cluster.Leads(shard) {
			s.step(ctx, shard)
		}
		if !s.rest(ctx, min(max(restFactor*time.Since(began), minRest), maxRest)) {
			return
		}
	}
}

// rest reports whether ctx is still live.
func (s *Scrubber) rest(ctx context.Context, usual time.Duration) bool {
	for rests := 1; pause.For(ctx, usual); rests++ {
		if rests == stormRests || s.IsStorm == nil || !s.IsStorm() {
			return true
		}
	}
	return false
}

// step checks the next space of a shard. What fails is left for the next round.
func (s *Scrubber) step(ctx context.Context, shard uint32) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	leader, replicas := s.cluster.Route(shard)
	if len(replicas) < 2 {
		return // there is nothing to compare, and a bad block that it read would stop the only copy
	}
	name, err := ask(ctx, s.cluster, leader, shard, nextSpace, s.reached[shard])
	if err != nil {
		return
	}
	if s.reached[shard] = name; name == "" {
		return
	}
	s.compared.Inc()
	answers, faulty := make([]*Digest, len(replicas)), make([]bool, len(replicas))
	var asking sync.WaitGroup
	for i, address := range replicas {
		asking.Go(func() {
			d, err := Ask(ctx, s.cluster, address, shard, name)
			if faulty[i] = space.Is(err, space.ErrFault) || space.Is(err, store.ErrUnreadable); err == nil {
				answers[i] = &d
			}
		})
	}
	asking.Wait()
	for i, address := range replicas {
		differs, outvoted := judge(answers, i)
		if faulty[i] { // it cannot read the space, and is rebuilt if a majority can
			sound := slices.DeleteFunc(slices.Clone(answers), func(d *Digest) bool { return d == nil })
			differs, outvoted = true, len(sound) > len(replicas)/2
		}
		if !differs {
			continue
		}
		s.differs.Inc()
		s.logger.Error("replicas hold different records",
			"space", name, "shard", shard, "replica", address, "rebuilding", outvoted)
		if outvoted {
			request, _ := json.Marshal(shard)
			_, _ = s.cluster.Peers().Call(ctx, address, rebuildMethod, request)
		}
	}
}

// judge says whether replica i is contradicted by one with the same revision, and whether by a
// majority that agrees. A replica that is in such a majority does not count as differing.
func judge(answers []*Digest, i int) (differs, outvoted bool) {
	own := answers[i]
	votes := map[uint64]int{}
	for _, other := range answers {
		if own != nil && other != nil && other.Revision == own.Revision {
			votes[other.Hash]++
		}
	}
	for hash, n := range votes {
		if n > len(answers)/2 {
			return hash != own.Hash, hash != own.Hash
		}
	}
	return len(votes) > 1, false
}

// Ask returns the digest of a space on the replica at an address, however far behind that is.
func Ask(ctx context.Context, c Cluster, address string, shard uint32, name string) (Digest, error) {
	return ask(ctx, c, address, shard, digestOf, name)
}

func ask[A any](
	ctx context.Context, c Cluster, address string, shard uint32, read query.Read[string, A], name string,
) (answer A, err error) {
	question, err := read.Query(name)
	if err != nil {
		return answer, err
	}
	encoded, err := c.QueryReplica(ctx, address, shard, question)
	if err != nil {
		return answer, err
	}
	return read.Answer(encoded)
}
