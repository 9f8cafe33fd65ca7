package session

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device goes first to the node that it was last steered to, since that most likely still leads its shard. journal/homing.md has the measurements.

const (
	// maxMisses is how many connections in a row may bring nothing before that node is given up. One or two say more about the link.
	maxMisses = 3
	// noteDays is how long a stored note is good for after the node's last Welcome. Its name may pass to somebody else in the end.
	noteDays = 30
)

// A NodeKeeper is a [Device] that stores a short note of the node that it was steered to, so that its next launch goes there first.
// Losing the note costs only time.
type NodeKeeper interface {
	KeptNode() string
	// KeepNode replaces the note. It is called only when that changes, which is about once a day.
	KeepNode(note string)
}

// steered is the node that a device was last sent to. The zero value is none.
type steered struct {
	url     string
	isFresh bool // the cluster has only just named it, so the device does not offer to move on
	misses  int  // connections in a row that opened and were of no use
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
	if s.url == "" || isSentAway || anotherAnswered || s.misses >= maxMisses {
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

// NoteOf returns what a [NodeKeeper] on this network is given once the node at url, to which it was steered, has welcomed it.
func (n *Network) NoteOf(url string) string { return fmt.Sprint(n.digest(), " ", today(), " ", url) }

// digest changes with the app's URLs, in whatever order they come, and with its home.
func (n *Network) digest() uint32 {
	return crc32.ChecksumIEEE([]byte(strings.Join(append(slices.Sorted(slices.Values(n.URLs)), n.Home), " ")))
}

func today() int64 { return time.Now().Unix() / (24 * 60 * 60) }

// nodeIn returns the URL in a note, or "" unless the note is recent and the device could be moved there now.
func (n *Network) nodeIn(note string) (url string) {
	var digest uint32
	var day int64
	if _, err := fmt.Sscan(note, &digest, &day, &url); err != nil || digest != n.digest() || n.Home == "" {
		return ""
	}
	isRecent := max(today()-day, day-today()) <= noteDays
	if !isRecent || !wire.IsSecure(url) && slices.ContainsFunc(n.URLs, wire.IsSecure) {
		return ""
	}
	return url
}

// recallNode reads the note as the session starts. A move that was under way when it stopped is only a memory now.
func (s *Session) recallNode() {
	s.route.steered.isFresh = false
	if keeper, ok := s.device.(NodeKeeper); ok && s.route.steered.url == "" {
		s.kept = keeper.KeptNode()
		s.route.steered.url = s.route.nodeIn(s.kept)
	}
}

// keepWelcomingNode is called at a connection's first Welcome.
func (s *Session) keepWelcomingNode() {
	if url := s.route.steered.url; url != "" {
		s.keep(s.route.NoteOf(url))
	}
	s.dropStaleNote()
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
