package space

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A key is a shard, a kind and, for most kinds, a space. The shard comes first so that a replica is
// one span. The kind comes before the space so that logs, which are written all the time, are not
// compacted together with pages, which are large and mostly at rest.
//
// A space is written as the [Hash] of its group, its name and a zero byte. So the spaces in a range of
// that hash are one span of each kind, along which a shard can be split.
type key []byte

// The kinds of key: what follows the kind, and what the value is. Backups hold them too: see
// [BackupFormat].
const (
	kindRepeated   = 'A' // space, a mark -> its count
	kindDelivery   = 'E' // space, writer -> Delivery
	kindItems      = 'I' // space, table, id -> where the items of its arrays have gone
	kindLineage    = 'L' // space, position, whether it expired, parent, child -> nothing
	kindMoves      = 'M' // space, and then one of the kinds in move.go
	kindMention    = 'N' // space, position, hash, slot, table, id -> see [mention.value]
	kindFile       = 'F' // space, and then what files.go says
	kindHeld       = 'H' // space, position -> the wait of the kept edit there
	kindExcerpt    = 'R' // space, table, id -> excerptRow
	kindRetried    = 'T' // space, position of a kept edit's forwarded repeat -> the position at which it is kept
	kindAwaited    = 'W' // space, table, id -> the position of a held edit that would create or restore it
	kindErasure    = 'X' // space, and then one of the kinds in erase.go
	kindBarred     = 'Z' // -> the last few entries that the replica will never apply: see fault.go
	kindApplied    = 'a' // -> the index of the last entry applied
	kindCatalog    = 'b' // revision -> schema.Entry as JSON
	kindConflicts  = 'c' // space, last place, how many came before it there -> chunk
	kindDigests    = 'd' // space, writer, last number -> first number, digests
	kindDeleted    = 'e' // space, position, table, id -> for each delete, whether its record has begun to expire
	kindKeptBytes  = 'f' // space, subject -> the bytes of its kept edits
	kindAging      = 'g' // space -> aging
	kindHeader     = 'h' // space -> header
	kindIndexRow   = 'i' // space, a key of the index, position -> what index.go says
	kindKept       = 'j' // space, position -> a Kept edit
	kindLog        = 'l' // space, last position -> one or more loose entries of the log
	kindImport     = 'm' // -> importState
	kindName       = 'n' // a space's name alone, so that they can be listed in order -> how many records it has
	kindTombstone  = 'o' // space, table, id -> tombstone
	kindRunning    = 'p' // -> for how many milliseconds the shard has run
	kindLedger     = 'q' // space -> ledger
	kindBounds     = 'r' // -> Bounds
	kindStanding   = 's' // subject -> standing; and see [decision.spilledKey]
	kindEpoch      = 't' // -> that of the last unsafe recovery
	kindForgotten  = 'u' // space, author, subject -> forgotten
	kindDevice     = 'v' // author, subject -> its last Sighting
	kindWriter     = 'w' // space, writer -> progress
	kindRejections = 'x' // space, writer, last number -> time, version, position, rejections
	kindFilter     = 'y' // space, last position -> a filter of the records that a sealed entry touches
	kindSealed     = 'z' // space, last position -> a sealed entry of the log
	kindIndexBlock = '|' // space, the last key of the index in its range -> a block of entries
	kindPage       = '~' // space, last table and id of its range -> a wire.Page
)

// shardsOwnKinds are those that belong to no space.
var shardsOwnKinds = []byte{kindBarred, kindApplied, kindCatalog, kindImport, kindRunning, kindBounds, kindStanding, kindDevice, kindEpoch}

// keyRoom is enough for nearly every key.
const keyRoom = 96

func shardKey(shard uint32, kind byte) key {
	return append(binary.BigEndian.AppendUint32(make(key, 0, keyRoom), shard), kind)
}

func shardSpan(shard uint32) pebble.KeyRange {
	return pebble.KeyRange{Start: shardKey(shard, 0), End: shardKey(shard, 0xff)}
}

// The sizes of a key's shard and kind together, and of a number in a key.
const kindEnd, numberBytes = 5, 8

func (k key) kind() byte { return k[kindEnd-1] }

func shardOf(k key) uint32 { return binary.BigEndian.Uint32(k) }

// spaceKeys makes the keys of one space.
type spaceKeys struct {
	shard uint32
	name  string
}

// Hash returns the hash of a space's group.
func Hash(space string) uint32 { return uint32(xxh3.HashString(wire.Group(space)) >> 32) }

const hashBytes = 4

// key is short enough to be inlined, so that most keys stay on their callers' stacks.
func (s spaceKeys) key(kind byte) key { return s.appendKey(make(key, 0, keyRoom), kind) }

func (s spaceKeys) appendKey(k key, kind byte) key {
	if k = append(binary.BigEndian.AppendUint32(k, s.shard), kind); kind != kindName {
		k = binary.BigEndian.AppendUint32(k, Hash(s.name))
	}
	return append(append(k, s.name...), 0)
}

// space returns the name in a key that has a hash and a space.
func (k key) space() string {
	name, _, _ := strings.Cut(string(k[len(shardKey(0, 0))+hashBytes:]), "\x00")
	return name
}

// The methods below extend k in place, as append does.

func (k key) number(n uint64) key    { return binary.BigEndian.AppendUint64(k, n) }
func (k key) slot(s schema.Slot) key { return binary.BigEndian.AppendUint32(k, uint32(s)) }
func (k key) text(s string) key      { return wire.AppendString(k, s) }
func (k key) rest(s string) key      { return append(k, s...) }
func (k key) record(r wire.Key) key  { return k.slot(r.Table).rest(r.ID) }
func (k key) writer(w Writer) key    { return k.text(w.Author).number(w.Launch).text(w.Subject) }
func (k key) clone() key             { return append(make(key, 0, len(k)+64), k...) }
func (k key) lastNumber() uint64     { return binary.BigEndian.Uint64(k[len(k)-8:]) }
func (k key) recordKey(skip int) wire.Key {
	return wire.Key{Table: schema.Slot(binary.BigEndian.Uint32(k[skip:])), ID: string(k[skip+4:])}
}

// A string keeps its order although more follows it, if its zero bytes are escaped and two more end it.
const escapedZero, escapedEnd = "\x00\x01", "\x00\x00"

func (k key) escaped(s string) key { return k.rest(strings.ReplaceAll(s, "\x00", escapedZero)) }

func (k key) place(p place) key {
	return k.number(p.position).slot(p.record.Table).escaped(p.record.ID).rest(escapedEnd)
}

// end returns the first key after all that start with k.
func (k key) end() key {
	end := slices.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// readWriter reads what key.writer wrote.
func readWriter(s string) (Writer, error) {
	r := wire.NewReader(s)
	author, rest := r.Text(), r.Rest()
	if len(rest) < 8 {
		return Writer{}, wire.ErrMalformed
	}
	r = wire.NewReader(rest[8:])
	w := Writer{Author: author, Launch: binary.BigEndian.Uint64([]byte(rest[:8])), Subject: r.Text()}
	return w, r.Err()
}

// A header says how far a space has been sealed, folded and trimmed, and how large its parts are.
// log.go has a picture.
type header struct {
	rewrites uint64 // how often it has been written

	// The log is trimmed through floor, the pages hold it through folded, and it is sealed through
	// sealed. Each of these positions also has its offset: the unpacked bytes of the log up to it.
	floor, folded, sealed                uint64
	floorBytes, foldedBytes, sealedBytes uint64
	foldedWeight, sealedWeight           uint64 // the [weight] of the log up to those two
	foldingTo                            uint64 // if past folded, the goal of a fold that takes several commits
	lastCheckpoint                       uint64 // the weight that the last fold was asked to reach
	purgedWeight                         uint64 // the weight up to the last purge, which is folded at once
	sealedTime                           uint64 // of the change at sealed
	// The position of the last erasure that has been sealed, and those through which the space has been redacted, and then compacted.
	erased, redacted, compacted uint64

	recordBytes, conflictBytes uint64  // unpacked
	pageBytes, historyBytes    uint64  // as stored
	usage                      []Usage // through sealed
}

func (h *header) unfinished() bool { return h.foldingTo > h.folded }

// conflicted returns the position through which conflicts are stored. No page is as of a later one.
func (h *header) conflicted() uint64 { return max(h.folded, h.foldingTo) }

func (h *header) numbers() []*uint64 {
	return []*uint64{
		&h.rewrites, &h.floor, &h.folded, &h.sealed, &h.floorBytes, &h.foldedBytes, &h.sealedBytes,
		&h.foldedWeight, &h.sealedWeight, &h.foldingTo, &h.lastCheckpoint, &h.purgedWeight, &h.sealedTime,
		&h.recordBytes, &h.conflictBytes, &h.pageBytes, &h.historyBytes, &h.erased, &h.redacted, &h.compacted,
	}
}

func (h *header) append(b []byte) []byte {
	for _, n := range h.numbers() {
		b = wire.AppendUint(b, *n)
	}
	return wire.AppendList(b, h.usage, (*Usage).append)
}

func (h *header) read(r *wire.Reader) {
	for _, n := range h.numbers() {
		*n = r.Uint()
	}
	if h.usage = wire.ReadList(r, (*Usage).read); h.floor > h.folded || h.conflicted() > h.sealed {
		r.Fail()
	}
}

// progress is how far a writer has got in one space.
type progress struct {
	decided uint64 // the number of its last edit that has a verdict
	through uint64 // the position of its last edit in the log
	made    uint64 // the latest time that its device has given an edit
	credit  uint64 // bytes that the quotas have counted ahead for it
	// forwarded says that the writer is a path: see [Forwarded].
	forwarded bool
}

func (p *progress) append(b []byte) []byte {
	for _, n := range [...]uint64{p.decided, p.through, p.made, p.credit} {
		b = wire.AppendUint(b, n)
	}
	if p.forwarded {
		b = wire.AppendBool(b, true)
	}
	return b
}

func (p *progress) read(r *wire.Reader) {
	p.decided, p.through, p.made, p.credit = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	p.forwarded = r.More() && r.Bool()
}

// decode reads a whole stored value. Failure is a fault: see fault.go.
func decode(stored string, read func(*wire.Reader)) error {
	return decodeWith(new(wire.Reader), stored, read)
}

func decodeWith(r *wire.Reader, stored string, read func(*wire.Reader)) error {
	*r = wire.NewReader(stored)
	read(r)
	if err := r.Done(); err != nil {
		return unreadable(err)
	}
	return nil
}
