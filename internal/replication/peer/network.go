// Package peer carries all traffic between nodes over one listening port each.
//
// Two nodes normally share one TCP connection, a link, whichever of them dialled it. Three kinds
// of traffic travel on it: posts, which are one-way and may be lost; calls, which get one answer;
// and streams, which are ordered and reliable until they break.
//
// What the package guarantees:
//
//   - Every frame is checksummed. A bad frame closes its link.
//   - No sender ever blocks. Queues have byte limits, and overflow is an error.
//   - Large messages are cut into pieces, and small ones pass between the pieces. Of the large answers of one
//     method, only one is ever ahead of a message that is not among them.
//   - A link that hears nothing for about 1.5 s is closed, and its calls and streams fail.
//   - Nodes of different clusters, or with no protocol in common, never talk. A node that has no cluster yet, or is
//     in another era of it, can reach only the methods registered with HandleGuest.
//   - Once anything from a restarted peer has been delivered, no post from its earlier process
//     ever is, even if that process still runs. The fence in package replica relies on this. See succession.go.
//
// It leaves out retries, discovery and any meaning of the bytes.
package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// MaxMessageBytes bounds one post, request, answer or stream message.
	MaxMessageBytes = 128 << 20

	// LocalAddress is the address of a network that does not listen.
	LocalAddress = "local"

	// redialDelay is how long sends to a peer fail at once after a dial to it has failed.
	redialDelay = 100 * time.Millisecond
	// refusalLogInterval is the least time between two reports of a node of another protocol.
	refusalLogInterval = 10 * time.Second
	// defaultPace is the default of Config.Pace.
	defaultPace = 2 * time.Millisecond
)

var (
	// ErrUnreachable wraps every failure of the network itself. A call that fails with it may
	// or may not have run.
	ErrUnreachable = errors.New("peer unreachable")
	// ErrOverflow reports that a queue's limit was reached.
	ErrOverflow = errors.New("peer queue is full")
	// ErrClosed reports use of a closed network or stream.
	ErrClosed = errors.New("closed")
)

// OtherClusterError reports a peer that belongs to a different cluster.
type OtherClusterError struct{ Cluster uint64 }

func (e OtherClusterError) Error() string {
	return fmt.Sprintf("peer belongs to another cluster, %d", e.Cluster)
}

// Config describes one node's end of the network.
type Config struct {
	// Listen is the TCP address to listen on. If it and Listener are empty, the node can reach
	// only itself.
	Listen string
	// Listener, if set, is used instead of Listen, and is closed with the network.
	Listener net.Listener
	// Advertise is the address that other nodes dial. It defaults to the listening address.
	Advertise string
	// TLS, if set, secures both directions, and both ends must present a certificate.
	TLS *tls.Config
	// Dial, if set, replaces TCP dialling. Network faults go in through it.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Protocols are ThisRelease unless a test plays another.
	Protocols Protocols
	// Store, if set, is called before a peer is listened to. It returns once [Network.Succession] is on the disk.
	Store func()
	// Pace is the least average time between two writes to a busy link. The default is 2 ms.
	Pace time.Duration
	// IsCrowded, if set, reports whether the node is so busy that unhurried messages should wait longer for company.
	IsCrowded func() bool
	Logger    *slog.Logger
}

// A Network is one node's end of the network. It is safe for concurrent use.
type Network struct {
	config   Config
	listener net.Listener
	process  uint64 // random: tells this process from earlier ones at the same address
	cluster  atomic.Uint64
	era      atomic.Uint64
	handlers sync.Map // method name -> handler
	traffic  traffic
	// These log the callers of another protocol, and those that are not at their addresses. Both dial again and again.
	refusals, strangers rate.Sometimes
	replaced            chan struct{} // closed once this process is known to be superseded
	replacedOnce        sync.Once

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu      sync.RWMutex
	clock   uint64 // orders the births of links against the arrivals of new processes
	remotes map[string]*remote
	links   map[*link]struct{}
	callers map[string]bool
	// superseded are the processes that have lost their addresses.
	superseded        map[uint64]bool
	supersededInOrder []uint64
	successions       uint64 // counts the changes to those, and to the process of any remote
}

// remote is what is known of one address. Network.mu guards it.
type remote struct {
	link     *link  // new traffic goes here; older links finish what they carry
	process  uint64 // the last that answered there
	since    uint64 // Network.clock when process was first heard
	failure  error  // why the last link failed; nil once another is established
	redialAt time.Time
}

type traffic struct{ writes, sentBytes, receivedBytes atomic.Uint64 }

// Listen opens the node's port and starts serving.
func Listen(config Config) (*Network, error) {
	n := &Network{
		listener: config.Listener,
		process:  rand.Uint64() | 1,
		refusals: rate.Sometimes{Interval: refusalLogInterval},
		remotes:  map[string]*remote{},
		links:    map[*link]struct{}{},

		strangers:  rate.Sometimes{Interval: refusalLogInterval},
		replaced:   make(chan struct{}),
		callers:    map[string]bool{},
		superseded: map[uint64]bool{},
	}
	if n.listener == nil && config.Listen != "" {
		var err error
		if n.listener, err = net.Listen("tcp", config.Listen); err != nil {
			return nil, fmt.Errorf("listen for peers: %w", err)
		}
	}
	n.config = withDefaults(config, n.listener)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.workers.Go(n.watchLinks)
	if n.listener != nil {
		n.workers.Go(n.acceptLinks)
	}
	return n, nil
}

func withDefaults(c Config, listener net.Listener) Config {
	if c.Advertise == "" {
		c.Advertise = LocalAddress
		if listener != nil {
			c.Advertise = listener.Addr().String()
		}
	}
	if c.Dial == nil {
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	if c.Protocols == (Protocols{}) {
		c.Protocols = ThisRelease
	}
	if c.Pace == 0 {
		c.Pace = defaultPace
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	return c
}

// Address returns the address at which other nodes reach this one.
func (n *Network) Address() string { return n.config.Advertise }

// SetCluster names the cluster that this node belongs to. Links made before it are closed, so
// that both ends check each other again.
func (n *Network) SetCluster(id uint64) {
	if n.cluster.Swap(id) != id {
		n.closeLinks(errRenewed)
	}
}

// SetEra names the stretch of its cluster's history that this node is in. Links made before it are
// closed, so nothing that is sent after it reaches a node of another era, but as a guest.
func (n *Network) SetEra(era uint64) {
	if n.era.Swap(era) != era {
		n.closeLinks(errRenewed)
	}
}

// Era returns what SetEra was last given, or zero.
func (n *Network) Era() uint64 { return n.era.Load() }

// Down reports whether the last link to addr failed and none has been made since.
func (n *Network) Down(addr string) bool { return n.failure(addr) != nil }

// Refusing returns the addresses whose machines answered the last dial by saying that nothing listens there.
// Unlike silence, that cannot be a slow peer or a lossy link.
func (n *Network) Refusing() (addrs []string) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for addr, r := range n.remotes {
		if r.failure != nil && errors.Is(r.failure, syscall.ECONNREFUSED) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// Foreign reports whether addr is down because it belongs to another cluster.
func (n *Network) Foreign(addr string) bool {
	return errors.As(n.failure(addr), new(OtherClusterError))
}

func (n *Network) failure(addr string) error {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if r := n.remotes[addr]; r != nil {
		return r.failure
	}
	return nil
}

// Traffic holds totals over all of a network's links.
type Traffic struct{ Writes, SentBytes, ReceivedBytes uint64 }

// Traffic returns the totals so far.
func (n *Network) Traffic() Traffic {
	return Traffic{n.traffic.writes.Load(), n.traffic.sentBytes.Load(), n.traffic.receivedBytes.Load()}
}

// Close closes the port and every link, and cancels the contexts of running handlers.
func (n *Network) Close() error {
	n.mu.Lock()
	closed := n.ctx.Err() != nil
	n.cancel()
	n.mu.Unlock()
	var err error
	if n.listener != nil && !closed {
		err = n.listener.Close()
	}
	n.closeLinks(ErrClosed)
	n.workers.Wait()
	return err
}

func (n *Network) closeLinks(why error) {
	for _, l := range n.allLinks() {
		l.close(why)
	}
}

func (n *Network) allLinks() []*link {
	n.mu.RLock()
	defer n.mu.RUnlock()
	links := make([]*link, 0, len(n.links))
	for l := range n.links {
		links = append(links, l)
	}
	return links
}

// linkTo returns the link to addr, dialling if there is none. A link queues what it is given
// until its handshake ends.
func (n *Network) linkTo(addr string) (*link, error) {
	n.mu.RLock()
	var l *link
	if r := n.remotes[addr]; r != nil {
		l = r.link
	}
	n.mu.RUnlock()
	if l != nil {
		return l, nil
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.remoteLocked(addr)
	switch {
	case n.ctx.Err() != nil:
		return nil, unreachable(addr, ErrClosed)
	case r.link != nil:
		return r.link, nil
	case r.failure != nil && time.Now().Before(r.redialAt):
		return nil, unreachable(addr, r.failure)
	}
	l = n.newLinkLocked(addr, true)
	r.link = l
	n.workers.Go(l.dial)
	return l, nil
}

func (n *Network) remoteLocked(addr string) *remote {
	r := n.remotes[addr]
	if r == nil {
		r = &remote{}
		n.remotes[addr] = r
	}
	return r
}

// forget is the last step of closing a link.
func (n *Network) forget(l *link, why error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.links, l)
	r := n.remotes[l.addr]
	if r == nil || r.link != l {
		return
	}
	r.link = nil
	if why == errRenewed || why == errIdle {
		return
	}
	if r.failure == nil && n.ctx.Err() == nil {
		n.config.Logger.Debug("link to peer closed", "peer", l.addr, "reason", why)
	}
	r.failure = why
	if l.process == 0 {
		r.redialAt = time.Now().Add(redialDelay)
	}
}

func unreachable(addr string, why error) error {
	return fmt.Errorf("%w: %s: %w", ErrUnreachable, addr, why)
}
