package store

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A key is a shard, a kind and, for most kinds, a space and whatever follows the kind in the key of a row. The shard comes first
// so that a replica is one span. The kind comes before the space so that logs, which are written all the time, are not
// compacted together with pages, which are large and mostly at rest.
//
// A space is written as the [Hash] of its group, its name and a zero byte. So the spaces in a range of
// that hash are one span of each kind, along which a shard can be split.
type key []byte

// The kinds of key that the store itself reads: what follows the kind, and what the value is. Package space has the others.
const (
	kindFact   = '!' // a name -> one of the shard's own facts
	kindHeader = 'h' // space -> Header
	kindName   = 'n' // the name alone of a space that has a log, so that they can be listed in order -> nothing
	kindPart   = 'p' // space, index -> attempt, a part of a large transaction
	// KindLog has a space and a last position, and the value is one entry of the log or several loose ones.
	KindLog = 'x'
	// The kinds from KindLog to KindLast hold nearly all of the bytes, and each has tables of its own.
	KindLast = 'z'
)

// factApplied is the index of the last entry that has been applied.
const factApplied = "applied"

// IsRowKind reports whether a transaction may write rows of a kind.
func IsRowKind(kind byte) bool {
	return kind > kindFact && kind <= KindLast && kind != kindHeader && kind != kindName && kind != kindPart
}

// The sizes of a key's shard and kind together, of a hash, and of nearly every key.
const kindEnd, hashBytes, keyRoom = 5, 4, 96

func shardKey(shard uint32, kind byte) key {
	return append(binary.BigEndian.AppendUint32(make(key, 0, keyRoom), shard), kind)
}

func shardSpan(shard uint32) pebble.KeyRange {
	return pebble.KeyRange{Start: shardKey(shard, 0), End: shardKey(shard, 0xff)}
}

func shardOf(k key) uint32 { return binary.BigEndian.Uint32(k) }

func factKey(shard uint32, name string) key  { return append(shardKey(shard, kindFact), name...) }
func nameKey(shard uint32, space string) key { return append(shardKey(shard, kindName), space...) }

// Hash returns the hash of a space's group. That of the empty name is 0, so no split ever takes it from its shard.
func Hash(space string) uint32 {
	if space == "" {
		return 0
	}
	return uint32(xxh3.HashString(wire.Group(space)) >> 32)
}

// annexSuffix has a character that the name of no user's space has.
const annexSuffix = "/annex"

// AnnexOf names the annex of a space. That has rows but no log, and a revision of its own, so writing to it disturbs no transaction on
// the space. It is in the same group, so splits and backups take the two together.
func AnnexOf(space string) string { return space + annexSuffix }

// CheckName returns an error unless a name is that of a space, of its annex, or of the shard's own space.
func CheckName(name string) error {
	if name == "" {
		return nil
	}
	return wire.CheckSpace(strings.TrimSuffix(name, annexSuffix))
}

// spaceKeys makes the keys of one space.
type spaceKeys struct {
	shard, hash uint32
	name        string
}

func keysOf(shard uint32, name string) spaceKeys { return spaceKeys{shard, Hash(name), name} }

// key returns the whole key of a row.
func (s *spaceKeys) key(row string) key { return s.appendKey(make(key, 0, keyRoom), row) }

func (s *spaceKeys) appendKey(k key, row string) key {
	k = binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint32(k, s.shard), row[0]), s.hash)
	return append(append(append(k, s.name...), 0), row[1:]...)
}

// split takes apart a key that has a space.
func (k key) split() (space, row string, ok bool) {
	if len(k) < kindEnd+hashBytes {
		return "", "", false
	}
	space, rest, ok := strings.Cut(string(k[kindEnd+hashBytes:]), "\x00")
	return space, string(k[kindEnd-1:kindEnd]) + rest, ok && binary.BigEndian.Uint32(k[kindEnd:]) == Hash(space)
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

// Number returns eight bytes that sort as the number does, for a key.
func Number(n uint64) string { return wire.Freeze(binary.BigEndian.AppendUint64(nil, n)) }

// LogKey returns the key of the entry that ends at a position.
func LogKey(last uint64) string {
	return wire.Freeze(binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), KindLog), last))
}

const headerRow = string(rune(kindHeader))

func partRow(index uint32) string { return string(rune(kindPart)) + Number(uint64(index)) }

// A Header sums up a space. It is zero for one that nobody has written to.
type Header struct {
	// Revision counts the transactions that have changed the space.
	Revision uint64
	// Head is the last position in the log, and End the unpacked size of all that the log has ever had.
	Head, End uint64
	// Loose is how many bytes of the log wait to be sealed.
	Loose uint64
	// Layout is what package space says of the pages and the log.
	Layout string

	parts uint32 // no part of a large transaction has this index or a higher one
}

func (h *Header) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, h.Revision), h.Head), h.End), h.Loose)
	return wire.AppendString(wire.AppendUint(b, h.parts), h.Layout)
}

// decodeHeader takes "" for the header of a space that has none.
func decodeHeader(stored string) (h Header, _ error) {
	if stored == "" {
		return h, nil
	}
	r := wire.NewReader(stored)
	h.Revision, h.Head, h.End, h.Loose, h.parts, h.Layout = r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint32(), r.Text()
	return h, Unreadable(r.End())
}
