package api

import (
	"cmp"
	"maps"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/api/model"
)

// Limits on one request.
const (
	MaxRequestBytes = 64 << 20
	MaxRequestEdits = 100_000
	// DefaultWait is how long a request waits for a shard, which outlasts a failover.
	DefaultWait = 10 * time.Second
	// operatorWaits is how many times longer a change to the catalog or the cluster may take.
	operatorWaits = 3

	bodyTimeout       = 2 * time.Minute  // for a request's body to arrive
	unreadBodyTimeout = 10 * time.Second // for the body of a request that was refused
	writeTimeout      = time.Minute      // for an answer, or a page of a stream, to leave
)

// Limits on one node, and on what one subject may use of it. Admins have no limits of their own,
// and so neither has anybody on a node with no auth.
const (
	DefaultRequestsPerSecond = 1000
	burstSeconds             = 2

	nodeRequests, subjectRequests = 16_384, 256 // in progress, streams included

	// forgetEvery is how often idle subjects are dropped.
	forgetEvery = time.Minute
)

// LimitUnreadBodies bounds the wait for a body that next does not read. Package http reads such a
// body before it answers, and would wait for ever on a caller that needs no token to hold it back.
func LimitUnreadBodies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(unreadBodyTimeout))
		}
		next.ServeHTTP(w, r)
	})
}

// limits counts requests. What they cost in memory and time is charged to the budget.
type limits struct {
	perSecond int

	mu        sync.Mutex
	node      account
	subjects  map[string]*account
	forgotten time.Time
}

type account struct {
	requests int
	rate     *rate.Limiter // nil for an admin, and for the node
}

func newLimits(perSecond int) *limits {
	return &limits{perSecond: cmp.Or(perSecond, DefaultRequestsPerSecond), subjects: map[string]*account{}}
}

// admit counts a request in, or returns why it must come back later.
func (l *limits) admit(grant *auth.Grant) (release func(), _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	subject := new(account)
	if !grant.Admin {
		subject = l.account(grant.Subject)
	}
	switch {
	case l.node.requests >= nodeRequests:
		return nil, model.Unavailable.With("the node has all the requests that it takes")
	case subject.requests >= subjectRequests:
		return nil, model.RateLimited.With("a subject may have %d requests open on a node", subjectRequests)
	case subject.rate != nil && !subject.rate.Allow():
		return nil, model.RateLimited.With("a subject may send a node %d requests a second", l.perSecond)
	}
	l.node.requests++
	subject.requests++
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.node.requests--
		subject.requests--
	}, nil
}

func (l *limits) account(subject string) *account {
	if time.Since(l.forgotten) > forgetEvery {
		l.forgotten = time.Now()
		maps.DeleteFunc(l.subjects, func(_ string, a *account) bool {
			return a.requests == 0 && a.rate.Tokens() >= float64(a.rate.Burst())
		})
	}
	if l.subjects[subject] == nil {
		l.subjects[subject] = &account{rate: rate.NewLimiter(rate.Limit(l.perSecond), burstSeconds*l.perSecond)}
	}
	return l.subjects[subject]
}
