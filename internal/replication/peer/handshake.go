package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"time"
)

// Protocols are the versions that a release can speak. A version numbers the frames and all that they carry: a shard's
// commands and queries too. Two nodes talk if they have one in common.
type Protocols struct{ Oldest, Newest uint64 }

// ThisRelease is what this release speaks. One that adds anything which the last cannot ignore raises Newest, and
// puts the addition behind a gate of package cluster. It may raise Oldest as far as the Newest of the release before.
// Release 0.1 spoke 18, release 0.2 spoke 19, release 0.3 spoke 19 and 20, and release 0.4 spoke 20 and 21.
var ThisRelease = Protocols{Oldest: 21, Newest: 22}

// Includes reports whether a version is one of them.
func (p Protocols) Includes(version uint64) bool { return p.Oldest <= version && version <= p.Newest }

const (
	// handshakeTimeout bounds dialling, TLS and the exchange of hellos together.
	handshakeTimeout = 1500 * time.Millisecond
	// acceptRetryDelay is the pause after a failed accept, such as for want of descriptors.
	acceptRetryDelay = 50 * time.Millisecond
	// readBufferBytes is each link's read buffer.
	readBufferBytes = 32 << 10
)

var (
	errRenewed   = errors.New("link replaced")
	errRestarted = errors.New("peer restarted")
	errProtocol  = errors.New("another release")
)

// hello is the first frame in each direction. The dialler speaks first. Later releases may add to its end, and
// must keep the rest as it is.
type hello struct {
	protocols Protocols
	cluster   uint64 // zero for a guest
	era       uint64
	process   uint64
	addr      string
	// dialled is the checksum of the address that the dialler called. It need not be the one that the other end goes by.
	dialled    uint64
	superseded []uint64
}

func addressSum(addr string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(addr))) }

func (h hello) frame() []byte {
	body := binary.BigEndian.AppendUint64(nil, h.cluster)
	body = binary.BigEndian.AppendUint64(body, h.era)
	body = binary.BigEndian.AppendUint64(body, h.process)
	body = binary.BigEndian.AppendUint64(body, h.protocols.Oldest)
	body = binary.BigEndian.AppendUint64(body, h.dialled)
	body = binary.BigEndian.AppendUint64(body, uint64(len(h.superseded)))
	for _, process := range h.superseded {
		body = binary.BigEndian.AppendUint64(body, process)
	}
	return appendFrame(nil, message{kind: kindHello, id: h.protocols.Newest, method: h.addr, body: body})
}

func readHello(r *frameReader, ours Protocols) (hello, error) {
	m, err := r.readFrame()
	if err != nil {
		return hello{}, err
	} else if m.kind != kindHello || len(m.body) < 32 {
		return hello{}, errMalformed
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(m.body[8*i:]) }
	theirs := Protocols{Oldest: number(3), Newest: m.id}
	if theirs.Newest < ours.Oldest || ours.Newest < theirs.Oldest {
		return hello{}, fmt.Errorf("%w: %.80q speaks protocols %d to %d, and this node %d to %d",
			errProtocol, m.method, theirs.Oldest, theirs.Newest, ours.Oldest, ours.Newest)
	}
	const listAt = 6
	if len(m.body) < 8*listAt || number(listAt-1) > uint64(len(m.body)/8-listAt) {
		return hello{}, errMalformed
	}
	h := hello{protocols: theirs, cluster: number(0), era: number(1), process: number(2), addr: m.method, dialled: number(4)}
	for i := range int(number(listAt - 1)) {
		h.superseded = append(h.superseded, number(listAt+i))
	}
	return h, nil
}

func (n *Network) acceptLinks() {
	for n.ctx.Err() == nil {
		conn, err := n.listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) {
				return
			}
			time.Sleep(acceptRetryDelay)
			continue
		}
		n.mu.Lock()
		l := n.newLinkLocked("", false)
		n.mu.Unlock()
		n.workers.Go(func() { l.close(l.serve(conn, time.Now().Add(handshakeTimeout))) })
	}
}

func (l *link) dial() {
	deadline := time.Now().Add(handshakeTimeout)
	ctx, cancel := context.WithDeadline(l.ctx, deadline)
	conn, err := l.network.config.Dial(ctx, l.addr)
	cancel()
	if err == nil {
		err = l.serve(conn, deadline)
	}
	l.close(err)
}

// serve shakes hands on raw, then reads from it until the link ends.
func (l *link) serve(raw net.Conn, deadline time.Time) error {
	context.AfterFunc(l.ctx, func() { raw.Close() })
	limitUnsent(raw)
	conn := l.secure(raw)
	reader := &frameReader{in: bufio.NewReaderSize(listening{conn, l}, readBufferBytes)}
	if err := conn.SetDeadline(deadline); err != nil {
		return err
	}
	theirs, err := l.exchangeHellos(conn, reader)
	if err != nil {
		return err
	}
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	// A caller that has no cluster, or that has called an alias, only has its calls answered. It speaks for no address.
	if l.dialled || theirs.cluster != 0 && theirs.dialled == addressSum(l.network.Address()) {
		if err := l.establish(theirs); err != nil {
			return err
		}
	}
	close(l.established)
	l.network.workers.Go(func() { l.close(l.write(conn)) })
	return l.read(reader)
}

func (l *link) secure(raw net.Conn) net.Conn {
	if l.network.config.TLS == nil {
		return raw
	}
	config := l.network.config.TLS.Clone()
	if l.dialled {
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(l.addr)
		}
		return tls.Client(raw, config)
	}
	if config.ClientAuth == tls.NoClientCert {
		config.ClientAuth = tls.RequireAndVerifyClientCert
	}
	if config.ClientCAs == nil {
		config.ClientCAs = config.RootCAs
	}
	return tls.Server(raw, config)
}

func (l *link) exchangeHellos(conn net.Conn, reader *frameReader) (theirs hello, err error) {
	n := l.network
	ours := hello{protocols: n.config.Protocols, cluster: n.cluster.Load(), era: n.Era(), process: n.process, addr: n.Address()}
	if l.dialled {
		if ours.superseded = n.supersededFor(0); !l.probes {
			ours.dialled = addressSum(l.addr)
		}
		if _, err = conn.Write(ours.frame()); err == nil {
			theirs, err = readHello(reader, ours.protocols)
		}
	} else if theirs, err = readHello(reader, ours.protocols); err == nil {
		ours.superseded = n.supersededFor(theirs.process)
		_, err = conn.Write(ours.frame())
	} else if errors.Is(err, errProtocol) {
		_, _ = conn.Write(ours.frame()) // so that the caller too can say why it is refused
	}
	if errors.Is(err, errProtocol) {
		n.refusals.Do(func() { n.config.Logger.Error("a node is refused: its release is too far from this one", "error", err) })
	}
	if err != nil {
		return theirs, fmt.Errorf("handshake: %w", err)
	}
	l.guest = ours.cluster == 0 || theirs.cluster == 0
	if !l.guest && ours.cluster != theirs.cluster {
		return theirs, OtherClusterError{theirs.cluster}
	}
	alias := l.dialled && theirs.addr != l.addr || !l.dialled && theirs.dialled != addressSum(ours.addr)
	l.guest = l.guest || ours.era != theirs.era || alias
	return theirs, nil
}

// establish files l under its peer's address. It first ends the links of every process that turns out to be
// superseded, and waits until they can deliver no more.
func (l *link) establish(theirs hello) error {
	n := l.network
	if !l.dialled {
		if err := l.confirm(theirs); err != nil {
			return err
		}
	}
	n.mu.Lock()
	if !l.dialled {
		l.addr = theirs.addr
	}
	for _, process := range theirs.superseded {
		n.supersedeLocked(process)
	}
	err := l.fileLocked(theirs)
	var stale []*link
	for other := range n.links {
		if n.superseded[other.process] || err == nil && other.addr == l.addr && other.process != 0 && other.process != l.process {
			stale = append(stale, other)
		}
	}
	n.mu.Unlock()

	for _, other := range stale {
		other.close(errRestarted)
	}
	if err == nil && !l.guest && !l.probes && n.config.Store != nil {
		n.config.Store()
	}
	return err
}

func (l *link) fileLocked(theirs hello) error {
	n := l.network
	r := n.remoteLocked(l.addr)
	switch {
	case n.superseded[theirs.process]:
		return errSuperseded
	case r.process == theirs.process || theirs.addr != l.addr:
	case !l.dialled || l.born < r.since || l.ctx.Err() != nil:
		return errRestarted // this handshake began before another process was heard, so it may be the older
	default:
		n.supersedeLocked(r.process)
		n.clock++
		n.successions++
		r.process, r.since = theirs.process, n.clock
	}
	l.process = theirs.process
	if l.ctx.Err() == nil && !l.probes && n.prefers(l, r.link) {
		r.link = l
	}
	r.failure = nil
	return nil
}

// prefers reports whether new traffic should move from current to l. When two nodes dial each
// other at once, both settle on the link that the lower address dialled.
func (n *Network) prefers(l, current *link) bool {
	switch {
	case current == nil || current.process != 0 && current.process != l.process:
		return true
	case current.dialled == l.dialled:
		return l.born > current.born
	}
	return l.dialled == (n.Address() < l.addr)
}
