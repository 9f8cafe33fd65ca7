package erasure

import (
	"context"
	"sync"
)

// turns let one caller at a time finish the erasures of a space. A turn does all that was due when it began, so those who were waiting by
// then share its result. A restore repeats thousands of erasures in one space, and would otherwise take a turn for each.
type turns struct {
	mu      sync.Mutex
	bySpace map[string]*line
}

// A line is the callers for one space.
type line struct {
	place chan struct{} // is full during a turn
	// turns.mu guards these.
	callers, begun int
	// The place guards these, which are about the last turn that has succeeded.
	number int
	shard  uint32
	marked []string
}

// take returns the result of a turn on a shard that has begun after the call, and runs work for that unless another's has succeeded.
func (t *turns) take(ctx context.Context, shard uint32, name string, work func() ([]string, error)) (marked []string, err error) {
	l, missed := t.join(name)
	defer t.leave(name, l)
	select {
	case l.place <- struct{}{}:
		defer func() { <-l.place }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if l.number > missed && l.shard == shard {
		return l.marked, nil
	}
	t.mu.Lock()
	l.begun++
	number := l.begun
	t.mu.Unlock()
	if marked, err = work(); err == nil {
		l.number, l.shard, l.marked = number, shard, marked
	}
	return marked, err
}

// join also returns how many turns have begun without the caller.
func (t *turns) join(name string) (_ *line, missed int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.bySpace == nil {
		t.bySpace = map[string]*line{}
	}
	l := t.bySpace[name]
	if l == nil {
		l = &line{place: make(chan struct{}, 1)}
		t.bySpace[name] = l
	}
	l.callers++
	return l, l.begun
}

func (t *turns) leave(name string, l *line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.callers--; l.callers == 0 {
		delete(t.bySpace, name)
	}
}
