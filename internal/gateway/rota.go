package gateway

import (
	"cmp"
	"container/list"
	"context"
	"sync"
)

// A rota shares a few places among parties. The parties that are waiting take turns, and each serves
// its own in order of arrival. So the first of a party waits for at most one of each other party,
// however many they have queued, and nobody starves.
type rota struct {
	mu      sync.Mutex
	free    int                      // places; 0 if anybody waits
	order   list.List                // of *party, the next to be served first
	parties map[string]*list.Element // in order, by name
}

type party struct {
	name    string
	waiters list.List // of chan struct{}, which is closed to give a place; never empty
}

func newRota(places int) *rota { return &rota{free: places, parties: map[string]*list.Element{}} }

// take waits for a place, which must be released, or fails once ctx or moving has ended.
func (r *rota) take(ctx, moving context.Context, name string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.free > 0 {
		r.free--
		return nil
	}
	if r.parties[name] == nil {
		r.parties[name] = r.order.PushBack(&party{name: name})
	}
	p, given := r.parties[name].Value.(*party), make(chan struct{})
	waiter := p.waiters.PushBack(given)

	r.mu.Unlock()
	select {
	case <-given:
	case <-ctx.Done():
	case <-moving.Done():
	}
	r.mu.Lock()

	ended := cmp.Or(ctx.Err(), moving.Err())
	select {
	case <-given:
		if ended != nil {
			r.pass()
		}
	default:
		r.remove(p, waiter)
	}
	return ended
}

func (r *rota) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pass()
}

// pass gives a place to the party whose turn it is, and sends that party to the back.
func (r *rota) pass() {
	next := r.order.Front()
	if next == nil {
		r.free++
		return
	}
	r.order.MoveToBack(next)
	p := next.Value.(*party)
	first := p.waiters.Front()
	close(first.Value.(chan struct{}))
	r.remove(p, first)
}

func (r *rota) remove(p *party, waiter *list.Element) {
	if p.waiters.Remove(waiter); p.waiters.Len() == 0 {
		r.order.Remove(r.parties[p.name])
		delete(r.parties, p.name)
	}
}
