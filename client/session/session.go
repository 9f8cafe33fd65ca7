// Package session keeps one device connected, as spec/protocol.md describes.
//
// A session holds no records and no queue. It finds a node, says hello, keeps the token fresh,
// checks each feed for gaps, and cuts the queue into pushes that suit the link. What to send and what to do with
// the answers is up to a [Device]. The Go client is one; the load generator's devices are another,
// which is how a load test comes to exercise the code that apps use.
package session

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ErrProtocol is wrapped by errors that mean the server broke the protocol.
var ErrProtocol = errors.New("the server broke the protocol")

// Network says how to reach a cluster.
type Network struct {
	// URLs are the base URLs of nodes. The session starts with the first, and moves on when one fails.
	URLs []string
	// Token is called before each connection, and again before the token expires. It may be nil.
	Token func(context.Context) (string, error)
	// Home, unless empty, offers to move to a node that holds this space.
	Home string
	// Dial opens connections, if it is set.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	TLS  *tls.Config
	// Proxy, if it is set, chooses the proxy for a request. A client that has neither this nor Dial takes the system's: see [http.ProxyFromEnvironment].
	Proxy func(*http.Request) (*url.URL, error)
	// Fallback, if it is set, lets connections be made of ordinary requests where WebSockets are blocked. A client always has one.
	Fallback *Fallback
	// Patience, if it is set, is the least time for which a node that owes an answer may say nothing.
	Patience time.Duration
	// KeepPacked leaves it to the device to unpack the edits of a change, and to fail if they are damaged.
	KeepPacked bool
	// Trace, if it is set, sees every frame once it is whole. It must not keep one, or call the session.
	Trace func(sent bool, f wire.Frame)
}

// A Device is the state behind a session. Its methods are called from two goroutines, one that
// sends and one that receives. An error from any of them ends the connection.
//
// The session may hold its lock while it calls a device, so a device must not hold its own while it
// calls any method of the session but [Session.Wake].
type Device interface {
	// Hello fills in the author, the version and fingerprint, the cluster, the epoch and the revision.
	Hello(*wire.Hello)
	// Follow fills in where the feed of its Space is to start.
	Follow(*wire.Follow)
	// Fill offers an empty batch the queue, from the first edit that has no verdict, until it wants no more.
	// It is called before Welcome too.
	Fill(*Batch)

	Welcome(*wire.Welcome) error
	Catalog(entry string) error
	// Change is given the edits that directly follow the cursor. Their memory is reused afterwards.
	Change(*wire.Change) error
	Snapshot(*wire.Snapshot) error
	CaughtUp(*wire.CaughtUp) error
	Denied(*wire.Denied) error
	// Outcome is called for each run that was answered, in order. A stretch of a [wire.Weave] counts as a run, and has no bodies.
	Outcome(*wire.Run, *wire.Outcome) error
	// Restored says that the cluster has a new epoch.
	Restored(epoch uint64) error
	Status(Status)
}

// A Leaver is a [Device] that may have edits to spaces which it has left.
type Leaver interface {
	// Cursors returns a [wire.Cursor] for each, to be sent ahead of the first push.
	Cursors() []wire.Frame
}

// A Deferrer is a [Device] that may want verdicts before a feed starts.
type Deferrer interface {
	// Defers reports whether the feed of a space is to wait for the queue.
	Defers(space string) bool
	// Stalled says that the server has answered a push, and decided none of it. No feed of this connection should wait any longer.
	Stalled()
}

// A Joiner is a [Device] that saves several frames at once.
type Joiner interface {
	// EndDownloads takes the last steps of several downloads, in place of Snapshot, since a record may have moved between their spaces.
	EndDownloads([]*wire.Snapshot) error
	// Changes takes changes that came together, in place of Change, so that they can share a commit.
	Changes([]*wire.Change) error
	// Outcomes takes those of a push's first runs, in place of Outcome, for the same reason.
	Outcomes([]wire.Run, []wire.Outcome) error
}

// An Asker is a [Device] that sends edits again only to ask for their present verdicts.
type Asker interface {
	// Postpone is given the first run of a push that the server has put off. It reports whether that begins with such a question.
	// If so, the session forgets its pushes, and Fill should offer the queue first.
	Postpone(*wire.Run) bool
}

// State is what a device can tell its user about its connection.
type State string

// The states. In every one a device can read and edit.
const (
	Offline         State = "offline" // not trying to connect
	Connecting      State = "connecting"
	Online          State = "online"
	NeedsAuth       State = "needs_auth"
	Held            State = "held"
	UpgradeRequired State = "upgrade_required"
	// DifferentCluster: the device's data is not from the cluster at its URL, so nothing is synced.
	DifferentCluster State = "different_cluster"
)

// A Status is a state, and the reason that the last connection ended, if that is why.
type Status struct {
	State State
	Err   error
}

// A Session is safe for concurrent use, except that it must be stopped before it is started again.
type Session struct {
	device Device
	route  route
	wake   chan struct{}
	kept   string // what a [NodeKeeper] has in its store
	// savesSingly lasts from a failure to save changes together until the next barrier. A storage that is nearly full may take some of them.
	savesSingly bool

	mu       sync.Mutex
	feeds    []*feed
	pushes   pushes
	inbox    flow.Inbox
	received Amount        // since a feed was first found to be behind
	asked    uint64        // calls of Sync
	answered uint64        // how many of them a barrier has covered
	progress chan struct{} // closed when answered rises; nil if nobody waits
	// goalsFor is how many calls of Sync are covered once each feed has reached its goal. Each connection's own barrier
	// is at the end of the log as it then is, which short connections may never reach.
	goalsFor uint64

	early []*earlySync

	questions []*question
}

// A feed is one space, as the current connection knows it.
type feed struct {
	space    string
	wanted   bool    // this, goal and behind are the only fields that outlive a connection
	goal     *uint64 // where the log ended, as of some time after the calls in goalsFor
	askedAt  uint64  // how many calls of Sync had come before its Follow
	behind   *lag    // nil unless it has much to catch up on
	open     bool    // Follow was sent, so frames are for us
	leaving  bool    // Leave is still to be sent
	denied   bool    // not to be followed again with this token
	barrier  uint64  // the Sync that must be answered before the next Follow
	tail     bool    // the cursor is whatever the server says first
	caughtUp bool
	cursor   uint64
}

// New returns a session that follows these spaces once it runs.
func New(network Network, device Device, spaces ...string) *Session {
	if network.TLS == nil || network.TLS.ClientSessionCache == nil {
		network.TLS = cmp.Or(network.TLS, new(tls.Config)).Clone()
		network.TLS.ClientSessionCache = new(lastTicket)
	}
	s := &Session{device: device, route: route{Network: network}, wake: make(chan struct{}, 1)}
	for _, space := range spaces {
		s.Follow(space)
	}
	return s
}

// Wake says that the device's queue has grown. It never blocks.
func (s *Session) Wake() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Follow starts the feed of a space.
func (s *Session) Follow(space string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.feed(space)
	if f == nil {
		f = &feed{space: space}
		s.feeds = append(s.feeds, f)
	}
	f.wanted = true
	s.Wake()
}

// Leave ends the feed of a space. One frame that was already on its way may still be delivered.
func (s *Session) Leave(space string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.feed(space); f != nil {
		f.leaving = f.leaving || f.open
		f.wanted, f.open, f.denied, f.behind = false, false, false, nil
		s.inbox.Reached(space, math.MaxUint64)
		s.Wake()
	}
}

// Sync waits, across any number of connections, until the device has been given everything that
// was acknowledged in its spaces before the call.
func (s *Session) Sync(ctx context.Context) error {
	s.mu.Lock()
	s.asked++
	ticket := s.asked
	s.Wake()
	for s.answered < ticket {
		if s.progress == nil {
			s.progress = make(chan struct{})
		}
		progress := s.progress
		s.mu.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		s.mu.Lock()
	}
	s.mu.Unlock()
	return nil
}

// An earlySync is a call of SyncSpaces that has no answer yet.
type earlySync struct {
	spaces []string
	id     uint64 // of its Sync on this connection, or 0
	done   chan struct{}
}

// SyncSpaces is Sync for only some of the spaces, so that no other can hold it up.
func (s *Session) SyncSpaces(ctx context.Context, spaces []string) error {
	call := &earlySync{spaces: spaces, done: make(chan struct{})}
	s.mu.Lock()
	s.early = append(s.early, call)
	s.Wake()
	s.mu.Unlock()
	select {
	case <-call.done:
		return nil
	case <-ctx.Done():
		s.mu.Lock()
		defer s.mu.Unlock()
		s.early = slices.DeleteFunc(s.early, func(other *earlySync) bool { return other == call })
		return context.Cause(ctx)
	}
}

// noteHead takes in where a space's log ended when the server had its Follow. The caller holds s.mu, as for the next two.
func (s *Session) noteHead(space string, head uint64, moving bool) {
	if f := s.feed(space); f != nil && f.open && f.goal == nil && f.askedAt >= s.goalsFor && !moving {
		f.goal = &head
	}
}

// checkGoals answers the calls of Sync whose goals have been reached.
func (s *Session) checkGoals() {
	short := func(f *feed) bool { return f.wanted && !f.denied && (!f.open || f.goal == nil || f.cursor < *f.goal) }
	if s.goalsFor > s.answered && len(s.feeds) > 0 && !slices.ContainsFunc(s.feeds, short) {
		s.answer(s.goalsFor)
	}
}

func (s *Session) answer(calls uint64) {
	if s.answered = calls; s.progress != nil {
		close(s.progress)
		s.progress = nil
	}
}

func (s *Session) feed(space string) *feed {
	for _, f := range s.feeds {
		if f.space == space {
			return f
		}
	}
	return nil
}

// reconnect forgets what only the last connection knew, and returns the frames that tell the next what the
// device has of its work.
func (s *Session) reconnect(brief bool) []wire.Frame {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.feeds = slices.DeleteFunc(s.feeds, func(f *feed) bool { return !f.wanted })
	for _, f := range s.feeds {
		*f = feed{space: f.space, wanted: true, goal: f.goal, behind: f.behind}
	}
	for _, call := range s.early {
		call.id = 0
	}
	for _, q := range s.questions {
		q.isSent = false
	}
	s.pushes.reconnect()
	return s.inbox.Reconnect(brief)
}

// Forget drops all that is half sent or half received, as it must before another user connects. The session must be stopped.
func (s *Session) Forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pushes, s.inbox, s.received = pushes{}, flow.Inbox{}, Amount{}
	for _, f := range s.feeds {
		f.goal, f.behind = nil, nil
	}
}

// forgetPushes makes the next connection ask the device for its queue again.
func (s *Session) forgetPushes() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pushes.flights = nil
}

// NewWriter returns a random number for a writer.
func NewWriter() uint64 { return 1 + rand.Uint64N(value.MaxSafeInt) }
