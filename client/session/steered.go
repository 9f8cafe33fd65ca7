package session

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device goes first to the node that it was last steered to, since that most likely still leads its shard. journal/homing.md has the measurements.
//
// It sends its token and its edits before the node has said a word. So it goes to one that is not among the app's own URLs only while it has
// just heard from that, or of it. The name may since have passed to a stranger, or the app's URLs to a cluster that replaces the node's.

const (
	// maxMisses is how many connections in a row may bring nothing before that node is given up. One or two say more about the link.
	maxMisses = 3
	// trustTime is how lately that must have been. It covers a link that drops, and no absence.
	trustTime = 2 * time.Minute
	// The app's URLs may come to name another cluster, so their word for a node holds for maxLease at most. The device may then still use the node
	// for a grace before it comes in by those URLs again. Both vary, so that devices do not come together.
	maxLease           = time.Hour
	minGrace, maxGrace = time.Minute, 5 * time.Minute
	// Even a URL that the device has dialled itself may come to name another cluster. A connection lasts up to half as long again as minStay.
	minStay = 70 * time.Minute
)

// A NodeKeeper is a [Device] that stores a short note of the node that it was steered to, so that its next launch goes there first.
// It is told only of a node among the app's own URLs.
// Losing the note costs only time.
type NodeKeeper interface {
	KeptNode() string
	// KeepNode replaces the note. It is called only when that changes.
	KeepNode(note string)
}

// steered is the node that a device was last sent to. The zero value is none.
type steered struct {
	url     string
	isFresh bool // the cluster has only just named it, so the device does not offer to move on
	misses  int  // connections in a row that opened and were of no use
	// heard is when the device last heard from the node, or was sent there, by a clock that runs while the device sleeps.
	heard time.Time
	// leaseEnd is set by a move from one of the app's own URLs. Nothing that another node says extends it.
	leaseEnd time.Time
	graceEnd time.Time // zero until a connection has found the lease over
}

var errLeaseOver = errors.New("it is time to come in by the app's own URLs again")

func newLease() time.Time { return time.Now().Add(maxLease - rand.N(maxLease/2)).Round(0) }

// isOverdue reports whether the device relies on a node for which the app's URLs have not lately spoken. A clock that was set back counts too.
func (r *route) isOverdue() bool {
	left := time.Until(r.steered.leaseEnd)
	return r.steered.url != "" && (left <= 0 || left > maxLease) && !slices.Contains(r.URLs, r.steered.url)
}

var errUntrusted = errors.New("the device has not heard from its node for too long")

// trusts reports whether the device may send its token to a URL that it has dialled, or would.
func (r *route) trusts(url string) bool {
	return slices.Contains(r.URLs, url) || time.Since(r.steered.heard).Abs() <= trustTime
}

// forgetUntrusted comes before each connection.
func (r *route) forgetUntrusted() {
	if !r.trusts(r.url()) {
		r.steered = steered{}
	}
}

func (s steered) isGraceOver() bool { return !s.graceEnd.IsZero() && !time.Now().Before(s.graceEnd) }

// planReturn ends a connection whose grace or stay is over, once one of the app's own URLs opens. While none does, the node is the best that there is.
func (c *connection) planReturn(ctx context.Context, now time.Time) {
	s := &c.route.steered
	if s.graceEnd.IsZero() && c.route.isOverdue() {
		s.graceEnd = now.Add(minGrace + rand.N(maxGrace-minGrace))
	}
	if c.stayEnd.IsZero() {
		c.stayEnd = now.Add(minStay + rand.N(minStay/2))
	}
	if isDue := s.isGraceOver() || now.After(c.stayEnd); !isDue || now.Sub(c.triedReturn) < minGrace {
		return
	}
	c.triedReturn = now
	own, step := c.route.candidates(), c.route.doubt()
	if !slices.Contains(c.route.URLs, own[0]) {
		own = own[1:]
	}
	c.checks.Go(func() {
		defer panics.Catch()
		if a, ok := c.route.firstToOpen(ctx, own, step, func() bool { return true }); ok {
			a.close()
			c.end(errLeaseOver)
		}
	})
}

// isRecalled reports whether the device goes to the node on the strength of its own memory.
func (s steered) isRecalled() bool { return s.url != "" && !s.isFresh }

// after returns what is left of the memory after a connection. It outlasts whatever may be the link's fault.
func (s steered) after(e ending, anotherAnswered bool) steered {
	s.isFresh = false
	switch {
	case !e.opened:
		return s
	case e.useful:
		s.misses = 0
	default:
		s.misses++
	}
	isSentAway := e.Cause != "" && e.Cause != wire.NeedsAuth
	if s.url == "" || isSentAway || anotherAnswered || s.misses >= maxMisses || s.isGraceOver() {
		return steered{}
	}
	return s
}

// isRefusedByRecalled reports whether a remembered node has turned the device away for a reason that it would act on, or show its user.
// The address may belong to another cluster by now, so only the device's own URLs are believed.
func (c *connection) isRefusedByRecalled(err error) bool {
	closed, ok := errors.AsType[*wire.Close](err)
	if !ok || !c.route.steered.isRecalled() || c.opened.IsZero() || !c.welcomed.IsZero() {
		return false
	}
	return closed.Cause != wire.Busy
}

// NoteOf returns what a [NodeKeeper] on this network is given once the node at url, to which it has just been steered, has welcomed it.
// A later note may also name the node that would take its place.
func (n *Network) NoteOf(url string) string {
	if !slices.Contains(n.URLs, url) {
		return ""
	}
	return fmt.Sprint(n.digest(), " ", url)
}

// digest changes with the app's URLs, in whatever order they come, and with its home.
func (n *Network) digest() uint32 {
	return crc32.ChecksumIEEE([]byte(strings.Join(append(slices.Sorted(slices.Values(n.URLs)), n.Home), " ")))
}

// nodesIn returns the node in a note and its spare, or none unless that is what this network would have noted.
func (n *Network) nodesIn(note string) (_ steered, spare string) {
	note, spare, _ = strings.Cut(note, "\n")
	_, url, _ := strings.Cut(note, " ")
	if n.Home == "" || note == "" || note != n.NoteOf(url) {
		return steered{}, ""
	} else if !slices.Contains(n.URLs, spare) {
		spare = ""
	}
	return steered{url: url}, spare
}

// recallNode reads the note as the session starts. A move that was under way when it stopped is only a memory now.
func (s *Session) recallNode() {
	s.route.steered.isFresh = false
	if keeper, ok := s.device.(NodeKeeper); ok && s.route.steered.url == "" {
		s.kept = keeper.KeptNode()
		s.route.steered, s.route.spare = s.route.nodesIn(s.kept)
	}
}

// keepWelcomingNode is called at a connection's first Welcome, and when the node names another spare.
func (s *Session) keepWelcomingNode() {
	note := s.route.NoteOf(s.route.steered.url)
	if note != "" && s.route.spare != "" {
		note += "\n" + s.route.spare
	}
	s.keep(note)
}

// dropStaleNote has the store forget a node that the session has given up.
func (s *Session) dropStaleNote() {
	if s.route.steered.url == "" {
		s.keep("")
	}
}

func (s *Session) keep(note string) {
	if keeper, ok := s.device.(NodeKeeper); ok && note != s.kept {
		s.kept = note
		keeper.KeepNode(note)
	}
}
