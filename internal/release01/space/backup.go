package space

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// BackupFormat numbers the keys and values in a shard's backup, which are those of keys.go. Any
// change to them needs a new number.
const BackupFormat = 18

// ErrStale says that a replica has yet to apply what a backup must include.
var ErrStale = errors.New("the replica is behind")

func (r *Reader) applied() (index uint64) {
	r.decode(shardKey(r.shard, kindApplied), func(r *wire.Reader) { index = r.Uint() })
	return index
}

var errSlowBackup = errors.New("the backup takes so long over one group that it would keep values which have been erased: take it over a faster link")

// Backup writes this node's replica of a shard in the form of a [transfer], provided that it has applied the entry at index.
//
// It goes a space at a time, and each group is as it is at one moment. So a slow backup need not keep erased values on the disk:
// it takes the groups that are left from a later moment, as it would if they were in another shard.
func (s *Store) Backup(shard uint32, index uint64, w io.Writer) error {
	b := backup{transferWriter: transferWriter{out: bufio.NewWriterSize(w, transferBufferBytes)}}
	for done := false; !done; {
		next := s.nextCompaction.Load()
		err := s.read(shard, func(r *Reader) (err error) {
			if r.applied() < index {
				return ErrStale
			}
			done, err = b.write(moment{r, next})
			return err
		})
		if err != nil {
			return err
		}
	}
	return b.end()
}

type backup struct {
	transferWriter
	loading uint64 // of the replica, or 0 before the first moment
	bounds  Bounds
	from    key // what follows the kind in the keys of the spaces that are left, at the least
}

// write goes on until there is no more, or until a group ends and the moment is too old.
func (b *backup) write(m moment) (done bool, _ error) {
	if b.loading == 0 {
		b.loading, b.bounds = m.loading, m.shardBounds
		for _, kind := range shardsOwnKinds {
			if err := b.putAll(m, shardKey(m.shard, kind)); err != nil {
				return false, err
			}
		}
	} else if b.loading != m.loading || b.bounds != m.shardBounds {
		return false, errors.New("the replica was replaced or split during the backup")
	}
	next := map[byte]key{} // for each kind, the first space that is left and has it
	look := func(kind byte) {
		prefix := shardKey(m.shard, kind)
		delete(next, kind)
		for k := range m.scan(prefix, append(prefix.clone(), b.from...)) {
			next[kind] = slices.Clone(k[kindEnd : kindEnd+hashBytes+len(k.space())+1])
			break
		}
	}
	for kind := range byte(0xff) {
		if kind != kindName && !slices.Contains(shardsOwnKinds, kind) {
			look(kind)
		}
	}
	for group := key(nil); len(next) > 0 && m.err == nil; {
		space := slices.MinFunc(slices.Collect(maps.Values(next)), func(a, b key) int { return bytes.Compare(a, b) })
		if !bytes.HasPrefix(space, group) && m.hasOutlasted(1) {
			b.from = group.end() // the group may have more spaces by then
			return false, nil
		}
		group, b.from = space[:hashBytes], space.clone().end()
		err := b.putAll(m, append(shardKey(m.shard, kindName), space[hashBytes:]...))
		for _, kind := range slices.Sorted(maps.Keys(next)) {
			if err == nil && bytes.Equal(next[kind], space) {
				err = b.putAll(m, append(shardKey(m.shard, kind), space...))
				look(kind)
			}
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

func (b *backup) putAll(m moment, prefix key) error {
	for k, stored := range m.scan(prefix, nil) {
		if m.hasOutlasted(3) {
			return errSlowBackup
		} else if err := b.put(k, stored); err != nil {
			return err
		}
	}
	return nil
}

// An Item is one key of a space, without its shard, and its value.
type Item struct{ Key, Value string }

// Space returns the name of the space that the item belongs to.
func (item *Item) Space() string {
	rest := item.Key[1:]
	if item.Key[0] != kindName {
		rest = rest[min(hashBytes, len(rest)):]
	}
	name, _, _ := strings.Cut(rest, "\x00")
	return name
}

// ReadBackup calls f with each item of each space in what [Store.Backup] wrote. An item that no
// replica could have held is an error: once imported, it would look like damage to all of them.
func ReadBackup(r io.Reader, f func(Item) error) error {
	return ReadBackupWithSightings(r, f, func(Item, *Sighting) error { return nil })
}

// ReadBackupWithSightings is [ReadBackup], and also calls sighted with the item of each device. That belongs to no space.
func ReadBackupWithSightings(r io.Reader, f func(Item) error, sighted func(Item, *Sighting) error) error {
	return readTransfer(bufio.NewReaderSize(r, transferBufferBytes), func(k, stored []byte) error {
		prefix := len(shardKey(0, 0))
		if len(k) < prefix {
			return wire.ErrMalformed
		}
		if k[prefix-1] == kindDevice {
			var s Sighting
			if err := decode(string(stored), s.read); err != nil {
				return fmt.Errorf("the sighting of a device: %w", wire.ErrMalformed)
			}
			return sighted(Item{string(s.key(0)[prefix-1:]), string(stored)}, &s)
		} else if slices.Contains(shardsOwnKinds, k[prefix-1]) {
			return nil
		}
		item := Item{string(k[prefix-1:]), string(stored)}
		if err := item.check(); err != nil {
			return fmt.Errorf("key %.80q: %w", item.Key, err)
		}
		return f(item)
	})
}

func (item *Item) check() error {
	const number, slot = 8, 4
	name := item.Space()
	rest, found := strings.CutPrefix(item.Key, string(spaceKeys{0, name}.key(item.Key[0])[len(shardKey(0, 0))-1:]))
	if !found || wire.CheckSpace(name) != nil {
		return wire.ErrMalformed
	}
	r, sound := wire.NewReader(item.Value), false
	switch item.Key[0] {
	case kindHeader:
		new(header).read(&r)
		sound = rest == ""
	case kindName:
		r.Uint()
		sound = rest == ""
	case kindLog, kindSealed:
		sound = len(rest) == number && isEntry(r.Rest(), name, binary.BigEndian.Uint64([]byte(rest)))
	case kindFilter:
		sound = len(rest) == number && len(r.Rest())%4 == 0
	case kindPage:
		sound = len(rest) >= slot && isPage(r.Rest(), key(rest).recordKey(0))
	case kindIndexRow:
		entry, _, ok := readIndexRow(key(rest))
		value := r.Rest()
		sound = ok && (value == "" || soundIndexEntry(entry, value[1:]))
	case kindIndexBlock:
		sound = eachInBlock(&r, func(entry, value string) bool { return entry <= rest && soundIndexEntry(entry, value) })
	case kindDeleted:
		sound = len(rest) >= number+slot && len(r.Rest()) <= 1
	case kindTombstone:
		new(tombstone).read(&r)
		sound = len(rest) >= slot
	case kindAging:
		new(aging).read(&r)
		sound = rest == ""
	case kindForgotten:
		new(forgotten).read(&r)
		sound = true
	case kindConflicts:
		var kept chunk
		kept.read(&r)
		sound = len(rest) >= number+slot && soundConflicts(kept.common) && soundConflicts(kept.all)
	case kindWriter:
		new(progress).read(&r)
		sound = isWriter(rest, 0)
	case kindDigests:
		r.Uint()
		wire.ReadList(&r, readDigest)
		sound = isWriter(rest, number)
	case kindRejections:
		readReceipt(&r, Writer{})
		sound = isWriter(rest, number)
	case kindKept:
		new(Kept).read(&r)
		sound = len(rest) == number
	case kindRepeated:
		r.Uint()
		sound = len(rest) > slot+2*number
	case kindHeld:
		new(wait).read(&r)
		sound = len(rest) == number
	case kindRetried:
		r.Uint()
		sound = len(rest) == number
	case kindAwaited:
		r.Uint()
		sound = len(rest) >= slot
	case kindItems:
		new(itemDepartures).read(&r)
		sound = len(rest) >= slot
	case kindExcerpt:
		new(excerptRow).read(&r)
		sound = len(rest) >= slot
	case kindKeptBytes:
		r.Uint()
		sound = true
	case kindMoves:
		sound = checkMoves(rest, &r)
	case kindErasure:
		sound = checkErasure(rest, &r)
	case kindDelivery:
		new(Delivery).read(&r)
		sound = isWriter(rest, 0)
	case kindFile:
		sound = checkFileItem(rest, &r)
	case kindMention:
		readMention(&r)
		sound = isMention(rest)
	case kindLineage:
		_, sound = readLineage(rest)
	case kindLedger:
		new(ledger).read(&r)
		sound = rest == ""
	}
	if !sound {
		r.Fail()
	}
	return r.Done()
}

// isWriter reports whether s is a writer and then a suffix of so many bytes.
func isWriter(s string, suffix int) bool {
	w, err := readWriter(s)
	return err == nil && len(key(nil).writer(w))+suffix == len(s)
}

func isEntry(frame, space string, last uint64) bool {
	var edit wire.Edit
	var through uint64
	err := wire.EachChange(frame, func(change *wire.Change) error {
		if change.Space != space || through != 0 && change.Position != through+1 || change.Edits.Check() != nil {
			return wire.ErrMalformed
		}
		through = change.Last()
		for _, body := range change.Edits.All {
			if body != "" && edit.Decode(body) != nil {
				return wire.ErrMalformed
			}
		}
		return nil
	})
	return err == nil && through == last
}

func isPage(encoded string, through wire.Key) bool {
	page, err := wire.DecodePage(encoded)
	if err != nil || page.Through != through {
		return false
	}
	records, err := page.Unpack()
	var scratch lens.Record
	return err == nil && !slices.ContainsFunc(records, func(r wire.KeyedRecord) bool {
		return wire.DecodeRecord(r.Body, &scratch) != nil
	})
}
