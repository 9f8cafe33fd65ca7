package store

import (
	"cmp"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Snapshot is a shard at one moment. It is for one goroutine, and must be closed.
//
// Its methods return no errors. After a failure they return empty results, and Close returns the error, so that no answer
// built from those results is used.
type Snapshot struct {
	shard    *Shard
	iterator *pebble.Iterator   // nil until it is needed, or if it could not be opened
	spares   []*pebble.Iterator // clones that are not lent out
	steps    int                // of all its scans
	holds    bool               // it keeps the store from closing
	err      error

	// Meter, if set, is called every few hundred keys. Its error fails the snapshot.
	Meter func() error
}

// meterSteps is how many keys are scanned between two calls of the meter.
const meterSteps = 256

// Snapshot returns the shard as it is now. That makes it write back, so a read of one space should use [Shard.Rows].
func (s *Shard) Snapshot() *Snapshot {
	s.writeBack()
	return s.StoredSnapshot()
}

// StoredSnapshot returns the shard as it was up to ten seconds ago. It costs the shard nothing, so it suits a poll.
func (s *Shard) StoredSnapshot() *Snapshot {
	snapshot := &Snapshot{shard: s}
	snapshot.open()
	return snapshot
}

func (s *Snapshot) open() {
	store, span := s.shard.store, shardSpan(s.shard.id)
	if !store.enter() {
		s.Fail(ErrClosed)
		return
	}
	iterator, err := store.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	s.iterator, s.holds = iterator, true
	s.Fail(err)
}

// release lets the store close without waiting for the snapshot.
func (s *Snapshot) release() {
	if s.holds {
		s.holds = false
		s.shard.store.using.Done()
	}
}

// Fail makes the snapshot fail, unless err is nil or it has failed already.
func (s *Snapshot) Fail(err error) {
	if s.err == nil && err != nil {
		if s.err = classify(err); isBadBlock(err) {
			s.shard.store.reportDamage(s.shard.id, err)
		}
	}
}

// Err returns the first failure.
func (s *Snapshot) Err() error { return s.err }

// Close lets go of the snapshot, and returns its first failure.
func (s *Snapshot) Close() error {
	if s.iterator != nil {
		for _, it := range append(s.spares, s.iterator) {
			s.Fail(it.Close())
		}
		s.iterator, s.spares = nil, nil
	}
	s.release()
	err := s.err
	s.err = cmp.Or(err, errUsedAfterClose) // and not through Fail, which takes microseconds to classify an error
	return err
}

var errUsedAfterClose = errors.New("a snapshot was used after it was closed")

// Applied returns the index of the last entry that the snapshot includes.
func (s *Snapshot) Applied() uint64 {
	index, err := decodeApplied(s.Fact(factApplied))
	s.Fail(err)
	return index
}

// Fact returns the value of a fact, or "".
func (s *Snapshot) Fact(name string) string {
	value, _ := s.get(factKey(s.shard.id, name))
	return value
}

// Facts ranges over the values of the facts whose names have a prefix, in order of name.
func (s *Snapshot) Facts(prefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, stored := range s.scan(factKey(s.shard.id, prefix), nil) {
			if !yield(string(stored)) {
				return
			}
		}
	}
}

// Spaces ranges over the names, in order, of the spaces after one that have a log.
func (s *Snapshot) Spaces(after string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for k := range s.scan(nameKey(s.shard.id, ""), nameKey(s.shard.id, after+"\x00")) {
			if !yield(string(k[kindEnd:])) {
				return
			}
		}
	}
}

// SpacesWith ranges over the spaces that have any row of a kind, in no useful order.
func (s *Snapshot) SpacesWith(kind byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		prefix := shardKey(s.shard.id, kind)
		for from := prefix; ; {
			name, ok := s.firstSpace(prefix, from)
			if !ok || !yield(name) {
				return
			}
			keys := keysOf(s.shard.id, name)
			from = keys.key(string(rune(kind))).end()
		}
	}
}

// firstSpace returns the space of the first key that has a prefix, from one on.
func (s *Snapshot) firstSpace(prefix, from key) (name string, ok bool) {
	for k := range s.scan(prefix, from) {
		if name, _, ok = k.split(); !ok {
			s.Fail(Unreadable(wire.ErrMalformed))
		}
		break
	}
	return name, ok
}

// get returns a copy of the value of k.
func (s *Snapshot) get(k key) (string, bool) {
	if s.err != nil {
		return "", false
	}
	stored, found := s.value(s.iterator, s.iterator.SeekPrefixGE(k))
	return string(stored), found
}

// value returns what an iterator has found, if anything. It is valid until the iterator moves.
func (s *Snapshot) value(it *pebble.Iterator, found bool) ([]byte, bool) {
	if s.err != nil || !found {
		s.Fail(it.Error())
		return nil, false
	}
	stored, err := it.ValueAndErr()
	s.Fail(err)
	return stored, err == nil
}

// scan ranges over the keys that start with prefix, from the key given or else from the first. A
// key and its value are valid until the next.
func (s *Snapshot) scan(prefix, from key) iter.Seq2[key, []byte] {
	if from == nil {
		from = prefix
	}
	return func(yield func(key, []byte) bool) {
		s.within(from, prefix.end(), func(it *pebble.Iterator) {
			for ok := it.First(); ok && s.Step(); ok = it.Next() {
				if stored, ok := s.value(it, true); !ok || !yield(it.Key(), stored) {
					return
				}
			}
		})
	}
}

// Step counts one more thing that a scan has looked at, and reports whether the read may go on.
func (s *Snapshot) Step() bool {
	if s.steps++; s.steps%meterSteps == 0 && s.Meter != nil {
		s.Fail(s.Meter())
	}
	return s.err == nil
}

// within lends f an iterator of its own over a span, so that scans can nest.
func (s *Snapshot) within(from, to key, f func(*pebble.Iterator)) {
	if s.err != nil || string(from) >= string(to) {
		return
	}
	it, err := s.spare()
	if s.Fail(err); err == nil {
		defer func() { s.spares = append(s.spares, it) }() // so that it is closed even after a panic
		it.SetBounds(from, to)
		f(it)
		s.Fail(it.Error())
	}
}

// spare prefers the iterator that was last used, which is often already at the right block.
func (s *Snapshot) spare() (it *pebble.Iterator, _ error) {
	last := len(s.spares) - 1
	if last < 0 {
		return s.iterator.Clone(pebble.CloneOptions{})
	}
	it, s.spares = s.spares[last], s.spares[:last]
	return it, nil
}
