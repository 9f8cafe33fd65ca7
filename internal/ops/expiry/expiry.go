// Package expiry keeps time for the shards that a node leads, and has them expire what is due.
//
// It decides nothing. It tells each shard how long it has been running, by this process's monotonic
// clock, which nobody can set. The shard works out from its own log what has expired, so every replica
// agrees. When a shard changes leaders it loses up to one tick, and things only expire later.
package expiry

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const (
	// maxTick is the longest time between two ticks.
	maxTick = time.Hour
	// timeout bounds one request to a shard.
	timeout = 10 * time.Second
	// rest is the pause between two commands for one space, which leaves the shard to its writers.
	rest = 5 * time.Millisecond
)

// Reads are the reads that this package needs every store to have.
var Reads = []space.Runner{space.Expiry}

// Cluster is what this package needs of its node.
type Cluster interface {
	Leads(shard uint32) bool
	Query(ctx context.Context, shard uint32, query []byte) ([]byte, error)
	Propose(ctx context.Context, shard uint32, command []byte) ([]byte, error)
}

type keeper struct {
	cluster         Cluster
	retention, tick time.Duration
	running         map[uint32]time.Duration // what each shard's time was at least one tick ago
}

// Run goes round the shards until ctx ends. A retention of 0 is the default one.
func Run(ctx context.Context, cluster Cluster, shards func() int, retention time.Duration, logger *slog.Logger) {
	if retention == 0 {
		retention = space.DefaultRetention
	}
	k := keeper{cluster, retention, min(retention/space.Milestones, maxTick), map[uint32]time.Duration{}}
	for pause.For(ctx, k.tick) {
		for shard := range uint32(shards()) {
			if !cluster.Leads(shard) {
				continue
			}
			if err := k.visit(ctx, shard); err != nil && ctx.Err() == nil {
				logger.Warn("expiry is put off until the next tick", "shard", shard, "error", err)
			}
		}
	}
}

func (k *keeper) visit(ctx context.Context, shard uint32) error {
	// The shard ignores this tick if another node has moved its time on meanwhile.
	if from, ok := k.running[shard]; ok {
		if _, err := k.propose(ctx, shard, space.TickCommand(from, k.tick)); err != nil {
			return err
		}
	}
	for question := (space.ExpiryQuestion{Retention: k.retention}); ; {
		answer, err := k.ask(ctx, shard, question)
		if err != nil {
			return err
		}
		k.running[shard] = answer.Running
		for _, name := range answer.Due {
			if err := k.expire(ctx, shard, name); err != nil {
				return err
			}
		}
		if question.After = answer.Next; answer.Next == "" {
			return nil
		}
	}
}

func (k *keeper) expire(ctx context.Context, shard uint32, name string) error {
	for {
		result, err := k.propose(ctx, shard, space.ExpireCommand(name, k.retention, time.Now()))
		if err != nil || result.Refusal != space.Unfinished || !pause.For(ctx, rest) {
			return err
		}
	}
}

func (k *keeper) ask(ctx context.Context, shard uint32, question space.ExpiryQuestion) (space.ExpiryAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	encoded, err := space.Expiry.Query(question)
	if err == nil {
		encoded, err = k.cluster.Query(ctx, shard, encoded)
	}
	if err != nil {
		return space.ExpiryAnswer{}, err
	}
	return space.Expiry.Answer(encoded)
}

func (k *keeper) propose(ctx context.Context, shard uint32, command []byte) (space.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	encoded, err := k.cluster.Propose(ctx, shard, command)
	if err != nil {
		return space.Result{}, err
	}
	result, err := space.DecodeResult(encoded)
	return result, cmp.Or(err, result.Err())
}
