package space

import (
	"cmp"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/rules"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A Reader sees one shard at one moment. It is for one goroutine.
//
// Its methods, and those of its views, return no errors. After a failure they return empty results, and the read as a
// whole then fails, so that no answer built from those results is used.
type Reader struct {
	machine    *machine
	shard      uint32
	loading    uint64
	translator *lens.Translator
	links      *links
	book       *rules.Book
	iterator   *pebble.Iterator
	overlay    *pebble.Batch      // the pending rows that the iterator shows, if any
	spares     []*pebble.Iterator // clones that are not lent out
	arena      *wire.Arena        // nil until it is needed
	err        error
}

// read runs f on the shard as Apply has last committed it.
func (m *machine) read(f func(*Reader) error) error { return m.readWith(m.newReader, f) }

// readSpace is a cheaper read, for an f that looks only at the keys of one space. All others may be out of date.
func (m *machine) readSpace(name string, f func(*Reader) error) error {
	return m.readWith(func() (*Reader, error) {
		iterator, overlay, err := m.iterateSpace(name, m.span())
		return m.readerOf(iterator, overlay), err
	}, f)
}

// readStored runs f on the shard as it was when it was last written back.
func (m *machine) readStored(f func(*Reader) error) error { return m.readWith(m.newStoredReader, f) }

func (m *machine) newReader() (*Reader, error) {
	m.writeBack()
	return m.newStoredReader()
}

func (m *machine) newStoredReader() (*Reader, error) {
	iterator, err := m.store.db.NewIter(m.span())
	return m.readerOf(iterator, nil), err
}

func (m *machine) span() *pebble.IterOptions {
	span := shardSpan(m.shard)
	return &pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End}
}

func (m *machine) readerOf(iterator *pebble.Iterator, overlay *pebble.Batch) *Reader {
	return &Reader{
		machine: m, shard: m.shard, loading: m.loading, iterator: iterator, overlay: overlay,
		translator: m.translator.Load(), links: m.links.Load(), book: m.book.Load(),
	}
}

// memory returns an arena that lasts until the read ends.
func (r *Reader) memory() *wire.Arena {
	if r.arena == nil {
		r.arena = wire.NewArena()
	}
	return r.arena
}

func (r *Reader) close() error {
	r.arena.Release()
	for _, it := range r.spares {
		r.fail(it.Close())
	}
	err := errors.Join(r.err, r.iterator.Close())
	if r.overlay != nil {
		err = errors.Join(err, r.overlay.Close())
	}
	return err
}

func (r *Reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// Spaces ranges over the names, in order, of the shard's spaces after the one given.
func (r *Reader) Spaces(after string) iter.Seq[string] {
	prefix := shardKey(r.shard, kindName)
	return func(yield func(string) bool) {
		for k := range r.scan(prefix, prefix.clone().rest(after).rest("\x01")) {
			if name := string(k[len(prefix) : len(k)-1]); !yield(name) {
				return
			}
		}
	}
}

// get returns a copy of the value of k.
func (r *Reader) get(k key) (string, bool) {
	stored, found := r.value(r.iterator, r.iterator.SeekPrefixGE(k))
	return string(stored), found
}

// value returns what an iterator has found, if anything. It is valid until the iterator moves.
func (r *Reader) value(it *pebble.Iterator, found bool) ([]byte, bool) {
	if r.err != nil || !found {
		r.fail(it.Error())
		return nil, false
	}
	stored, err := it.ValueAndErr()
	r.fail(err)
	return stored, err == nil
}

// decode reads the value of k, if it has one.
func (r *Reader) decode(k key, read func(*wire.Reader)) bool {
	stored, found := r.get(k)
	if found {
		r.fail(decode(stored, read))
	}
	return found
}

// scan ranges over the keys that start with prefix, from the key given or else from the first. A
// key and its value are valid until the next.
func (r *Reader) scan(prefix, from key) iter.Seq2[key, []byte] {
	if from == nil {
		from = prefix
	}
	return func(yield func(key, []byte) bool) {
		r.within(from, prefix.end(), func(it *pebble.Iterator) {
			for ok := it.First(); ok && r.err == nil; ok = it.Next() {
				stored, err := it.ValueAndErr()
				if r.fail(err); err != nil || !yield(it.Key(), stored) {
					return
				}
			}
		})
	}
}

// within lends f an iterator of its own over a span, so that scans can nest.
func (r *Reader) within(from, to key, f func(*pebble.Iterator)) {
	it, err := r.spare()
	if r.fail(err); err == nil {
		defer func() { r.spares = append(r.spares, it) }() // so that it is closed even after a panic
		it.SetBounds(from, to)
		f(it)
		r.fail(it.Error())
	}
}

// spare prefers the iterator that was last used, which is often already at the right block.
func (r *Reader) spare() (it *pebble.Iterator, _ error) {
	last := len(r.spares) - 1
	if last < 0 {
		return r.iterator.Clone(pebble.CloneOptions{})
	}
	it, r.spares = r.spares[last], r.spares[:last]
	return it, nil
}

func (m *machine) readWith(newReader func() (*Reader, error), f func(*Reader) error) (err error) {
	r, err := newReader()
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(r.close(), err) }()
	return f(r)
}
