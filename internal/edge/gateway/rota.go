package gateway

import (
	"cmp"
	"container/list"
	"context"
	"sync"
)

// A rota is a semaphore with a hierarchical round-robin queue. For example, groups take turns for its places, the
// spaces of a group take turns within that group's share, and each space's waiters are served in order of arrival.
// Each such group or space is a party. A party gains no turns by queueing more, and none starves, because a newcomer
// joins at the back at every level.
type rota struct {
	mu   sync.Mutex
	free int // places; 0 if anybody waits
	all  party
}

// A party is one waiter, or a circle of parties. It leaves its own circle once nobody in it waits.
type party struct {
	name   string
	within *party
	seat   *list.Element // in within.circle

	circle list.List // of *party, the next to be served first
	named  map[string]*party
	given  chan struct{} // a waiter's, which is closed to give it a place
}

// take waits for a place, which must be released, or fails once either context has ended. The names
// are those of the waiter's parties, the outermost first.
func (r *rota) take(ctx, moving context.Context, names ...string) error {
	if waiter := r.join(names); waiter != nil {
		return r.await(ctx, moving, waiter)
	}
	return nil
}

// await is [rota.take] for a waiter that has joined.
func (r *rota) await(ctx, moving context.Context, waiter *party) error {
	select {
	case <-waiter.given:
		return nil
	case <-ctx.Done():
	case <-moving.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case <-waiter.given: // just now
		r.pass()
	default:
		waiter.leave()
	}
	return cmp.Or(ctx.Err(), moving.Err())
}

// join returns a new waiter, or nil if it could take a free place.
func (r *rota) join(names []string) *party {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.free > 0 {
		r.free--
		return nil
	}
	p := &r.all
	for _, name := range names {
		if p.named == nil {
			p.named = map[string]*party{}
		}
		if p.named[name] == nil {
			p.named[name] = p.add(&party{name: name})
		}
		p = p.named[name]
	}
	return p.add(&party{given: make(chan struct{})})
}

func (r *rota) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pass()
}

// pass gives a place to the next waiter, and sends each of its parties to the back.
func (r *rota) pass() {
	if r.all.circle.Len() == 0 {
		r.free++
		return
	}
	p := &r.all
	for p.given == nil {
		next := p.circle.Front()
		p.circle.MoveToBack(next)
		p = next.Value.(*party)
	}
	close(p.given)
	p.leave()
}

func (p *party) add(member *party) *party {
	member.within, member.seat = p, p.circle.PushBack(member)
	return member
}

func (p *party) leave() {
	for ; p.within != nil && p.circle.Len() == 0; p = p.within {
		p.within.circle.Remove(p.seat)
		delete(p.within.named, p.name)
	}
}
