package client

import (
	"context"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Live is a query that follows its result. It does no work between calls of Next, so a slow reader skips results and holds up nothing.
type Live[T any] struct {
	space  *Space
	closed chan struct{}

	// The rest is guarded by client.mu.
	watcher
	planner planner
	plan    *query.Plan
	indexer *query.Indexer // that made the plan
	// next returns the present result, and whether it differs from the last.
	next   func(*query.Plan, *watcher) (T, bool)
	isRead bool
}

// An Update is the result of a live query, with how it differs from the last. A record that has not changed is the very same, so do not change one.
type Update struct {
	Records []Record `json:"records"`
	// These have ids. All are empty if only the order has changed.
	Added   []string `json:"added,omitempty"`
	Changed []string `json:"changed,omitempty"`
	Removed []string `json:"removed,omitempty"`
}

// maxWatchedChanges is how many changed records a live query tells apart.
const maxWatchedChanges = 4096

// A watcher has what may have changed since a live query was last run.
type watcher struct {
	// table is the one whose records alter only their own documents, or 0.
	table schema.Slot
	ids   map[string]bool
	isAll bool
}

func (w *watcher) note(key lens.Key) {
	if w.isAll = w.isAll || key.Table == 0 || key.Table != w.table || len(w.ids) >= maxWatchedChanges; !w.isAll {
		w.ids[key.ID] = true
	}
}

// Watch returns a live query. It reads again only the records that may have changed.
func (s *Space) Watch(collection string, q query.Query) (*Live[Update], error) {
	q, err := copyOf(q)
	if err != nil {
		return nil, err
	}
	var last []Record
	return watch(s, planning(collection, q), func(p *query.Plan, w *watcher) (Update, bool) {
		before := make(map[string]Record, len(last))
		for _, r := range last {
			before[r.ID()] = r
		}
		isUntouched := func(id string) bool { return before[id].Fields != nil && !w.isAll && !w.ids[id] }
		update := Update{Records: runPlan(s, p, func(p *query.Plan) []Record {
			return s.find(collection, p, q.Deleted, func(id string) (Record, bool) { return before[id], isUntouched(id) })
		})}
		for i, r := range update.Records {
			old, wasThere := before[r.ID()]
			switch update.Records[i].View = pending.Shared(r.View); {
			case !wasThere:
				update.Added = append(update.Added, r.ID())
			case isUntouched(r.ID()) || reflect.DeepEqual(old.Fields, r.Fields) && reflect.DeepEqual(old.With, r.With):
				update.Records[i] = old
			default:
				update.Changed = append(update.Changed, r.ID())
			}
			delete(before, r.ID())
		}
		for _, r := range last {
			if _, isGone := before[r.ID()]; isGone {
				update.Removed = append(update.Removed, r.ID())
			}
		}
		hasSameOrder := slices.EqualFunc(last, update.Records, func(a, b Record) bool { return a.ID() == b.ID() })
		last = slices.Clone(update.Records)
		return update, !hasSameOrder || len(update.Changed) > 0
	})
}

// WatchCount is [Space.Count] as a live query.
func (s *Space) WatchCount(collection string, q query.Query) (*Live[int], error) {
	q, err := copyOf(q)
	if err != nil {
		return nil, err
	}
	return watch(s, planning(collection, q), comparing(s, s.count))
}

// WatchAggregate is [Space.Aggregate] as a live query. Do not change its results.
func (s *Space) WatchAggregate(collection string, a query.Aggregation) (*Live[[]query.Group], error) {
	a, err := copyOf(a)
	if err != nil {
		return nil, err
	}
	return watch(s, planningGroups(collection, a), comparing(s, s.groups))
}

// copyOf returns a query that the app cannot change.
func copyOf[T any](q T) (copied T, err error) {
	err = convert(q, &copied)
	return copied, err
}

func comparing[T any](s *Space, run func(*query.Plan) T) func(*query.Plan, *watcher) (T, bool) {
	var last T
	return func(p *query.Plan, _ *watcher) (T, bool) {
		before := last
		last = runPlan(s, p, run)
		return last, !reflect.DeepEqual(before, last)
	}
}

func watch[T any](s *Space, plan planner, next func(*query.Plan, *watcher) (T, bool)) (*Live[T], error) {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	l := &Live[T]{space: s, closed: make(chan struct{}), planner: plan, next: next}
	if err := l.replan(); err != nil {
		return nil, err
	} else if s.watchers == nil {
		s.watchers = map[*watcher]bool{}
	}
	s.watchers[&l.watcher] = true
	return l, nil
}

func (l *Live[T]) replan() (err error) {
	if x := l.space.client.indexer; x != l.indexer {
		if l.plan, err = l.planner(x); err == nil {
			l.indexer, l.watcher = x, watcher{table: l.plan.OwnTable(), isAll: true}
		}
	}
	return err
}

// Next returns the result. The first call does so at once, and each later one waits until the result has changed.
// It fails with [ErrClosed] once the query or its client is closed.
func (l *Live[T]) Next(ctx context.Context) (none T, _ error) {
	c := l.space.client
	for {
		changed := c.Changed()
		if result, isNews, err := l.poll(); isNews || err != nil {
			return result, err
		}
		select {
		case <-changed:
		case <-l.closed:
		case <-c.closed.Done():
		case <-ctx.Done():
			return none, context.Cause(ctx)
		}
	}
}

func (l *Live[T]) poll() (result T, isNews bool, err error) {
	c := l.space.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if err = context.Cause(c.closed); err != nil {
		return result, false, err
	} else if !l.space.watchers[&l.watcher] {
		return result, false, ErrClosed
	} else if err = l.replan(); err != nil {
		return result, false, err
	}
	if c.shown.Refresh(); l.isAll || len(l.ids) > 0 {
		result, isNews = l.next(l.plan, &l.watcher)
		isNews, l.isRead, l.isAll, l.ids = isNews || !l.isRead, true, false, map[string]bool{}
	}
	return result, isNews, nil
}

// Close ends the query, and any call of Next that waits.
func (l *Live[T]) Close() {
	l.space.client.mu.Lock()
	defer l.space.client.mu.Unlock()
	if l.space.watchers[&l.watcher] {
		delete(l.space.watchers, &l.watcher)
		close(l.closed)
	}
}
