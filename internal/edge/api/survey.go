package api

import (
	"context"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/contain"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

const (
	// A survey of the shards waits for this part of [Options.Wait], and reports what it has by then.
	surveyShare = 5
	// surveyAtOnce is how many shards it asks at a time.
	surveyAtOnce = 16
)

// survey asks every shard one question, in random order, and reports whether all answered in time.
// It gives take one answer at a time.
func survey[Q, A any](ctx context.Context, s *Server, read query.Read[Q, A], question Q, take func(A)) (complete bool) {
	ctx, cancel := s.surveyContext(ctx)
	defer cancel()
	return len(askEach(ctx, s, rand.Perm(s.Shards.Count()), read, question, take)) == 0
}

// askEach asks some shards one question, and returns those that did not answer.
func askEach[Q, A any](ctx context.Context, s *Server, shards []int, read query.Read[Q, A], question Q, take func(A)) (silent []int) {
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(surveyAtOnce)
	for _, shard := range shards {
		ask := func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			answer, err := routing.Ask(ctx, s.Shards, uint32(shard), read, question)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				take(answer)
			}
			return err
		}
		asking.Go(func() error {
			if contain.Run(s.Logger, ask) != nil {
				mu.Lock()
				defer mu.Unlock()
				silent = append(silent, shard)
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return silent
}

func (s *Server) surveyContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, s.Wait/surveyShare)
}
