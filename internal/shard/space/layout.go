package space

import (
	"math/rand/v2"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Layout says how far a space has been sealed, folded and trimmed, and how large its parts are.
//
//	      Floor                Folded              head
//	trimmed | history            | tail              |
type Layout struct {
	// The log is trimmed through Floor, the pages hold it through Folded, and no entry through Sealed is loose.
	Floor, Folded, Sealed uint64
	// Newest is the latest position of any page. It is past Folded while a fold that takes several commits is unfinished.
	Newest uint64
	// FloorEnd and FoldedEnd are the unpacked bytes that the log has had through those positions.
	FloorEnd, FoldedEnd uint64
	// LogBytes is the stored size of the entries that are not loose.
	LogBytes uint64
	Sizes
	Quarantined bool
	// Converted is the position through which an upgrade wrote the log, or 0. Those entries give the values that the pages have, but
	// not their cells or their conflicts. So they serve histories and feeds, and no device is sent them.
	Converted uint64

	// version is random, and new whenever pages are written. past is new whenever what was true at some position is
	// rewritten, as it is when histories expire.
	version, past uint64
	// commands has a digest of each of the last few keys of [Tx.TakeCommand], oldest first. A leader of release 0.4 drops them.
	commands string
}

// commandsTag is that of a layout's later field.
const commandsTag = 1

// Sizes describe what has been folded.
type Sizes struct {
	Records                                 uint64 // deleted ones included
	RecordBytes, LedgerBytes, ConflictBytes uint64 // unpacked
	PageBytes                               uint64 // of the public pages, as stored
}

func (s *Sizes) numbers() [5]*uint64 {
	return [...]*uint64{&s.Records, &s.RecordBytes, &s.LedgerBytes, &s.ConflictBytes, &s.PageBytes}
}

func (l *Layout) numbers() [9]*uint64 {
	return [...]*uint64{&l.Floor, &l.Folded, &l.Sealed, &l.Newest, &l.FloorEnd, &l.FoldedEnd, &l.LogBytes, &l.version, &l.past}
}

func (l *Layout) encode() string {
	b := make([]byte, 0, 64)
	for _, n := range l.numbers() {
		b = wire.AppendUint(b, *n)
	}
	for _, n := range l.Sizes.numbers() {
		b = wire.AppendUint(b, *n)
	}
	if b = wire.AppendUint(wire.AppendBool(b, l.Quarantined), l.Converted); l.commands != "" {
		b = wire.AppendString(wire.AppendUint(b, commandsTag), l.commands)
	}
	return wire.Freeze(b)
}

// DecodeLayout decodes [store.Header.Layout].
func DecodeLayout(encoded string) (l Layout, _ error) {
	if encoded == "" {
		return l, nil
	}
	r := wire.NewReader(encoded)
	for _, n := range l.numbers() {
		*n = r.Uint()
	}
	for _, n := range l.Sizes.numbers() {
		*n = r.Uint()
	}
	l.Quarantined, l.Converted = r.Bool(), r.Uint()
	for r.More() {
		if tag, field := r.Uint(), r.Text(); tag == commandsTag {
			l.commands = strings.Clone(field)
		} else if tag == 0 {
			r.Fail()
		}
	}
	if l.Floor > l.Folded || l.Folded > l.Newest || l.FloorEnd > l.FoldedEnd {
		r.Fail()
	}
	return l, store.Unreadable(r.End())
}

// randomNumber returns one that is not zero, and that can be encoded.
func randomNumber() uint64 { return 1 + rand.Uint64N(value.MaxSafeInt) }
