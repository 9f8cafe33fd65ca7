package space

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/rules"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// meterSteps is how many keys a read looks at before it asks again whether it has become heavy.
const meterSteps = 256

// turnWait is how long a read waits for its subject's earlier ones, before the asker is told to come back.
const turnWait = 5 * time.Second

// The first byte of a query.
const (
	queryPull = iota + 1
	queryRead
	queryFault
)

// A Read is a question that runs on a replica, beside the data. Q and A travel as JSON. An error
// from Run reaches the asker only as text, so failures that it should act on belong in A.
type Read[Q, A any] struct {
	Name string
	Run  func(*Reader, Q) (A, error)
	// Stale says that a replica which is behind may answer.
	Stale bool
	// Only, if set, names the one space whose keys Run looks at. Such a read costs a busy shard less.
	Only func(Q) string
}

// PaidFor, embedded in a question, names the subject whose budget is charged on the node where the read runs.
type PaidFor struct{ Payer string }

func (p PaidFor) payer() string { return p.Payer }

// Verbatim, embedded in an answer, holds bytes that reach the asker as they are. It is for a part
// that the asker only passes on, and so need not decode and encode again.
type Verbatim struct {
	Bytes []byte `json:"-"`
	Size  int    `json:"-"` // of the whole answer, as it arrived
}

func (v *Verbatim) verbatim() *Verbatim { return v }

// verbatimOf returns the Verbatim in an answer, or else an empty one.
func verbatimOf(answer any) *Verbatim {
	if a, ok := answer.(interface{ verbatim() *Verbatim }); ok {
		return a.verbatim()
	}
	return new(Verbatim)
}

// A Runner is a [Read] of any types.
type Runner interface {
	name() string
	run(m *machine, question string) ([]byte, error)
}

// Query encodes a question for a shard.
func (read Read[Q, A]) Query(question Q) ([]byte, error) {
	encoded, err := json.Marshal(question)
	return append(wire.AppendString([]byte{queryRead}, read.Name), encoded...), err
}

// Answer decodes what a shard said to a query: a line of JSON, and then any verbatim bytes.
func (Read[Q, A]) Answer(encoded []byte) (answer A, err error) {
	verbatimOf(&answer).Size = len(encoded)
	encoded, verbatimOf(&answer).Bytes, _ = bytes.Cut(encoded, []byte("\n"))
	err = json.Unmarshal(encoded, &answer)
	return answer, err
}

func (read Read[Q, A]) name() string { return read.Name }

func (read Read[Q, A]) run(m *machine, encoded string) ([]byte, error) {
	var question Q
	if err := json.Unmarshal([]byte(encoded), &question); err != nil {
		return nil, err
	}
	var payer string
	if paid, ok := any(question).(interface{ payer() string }); ok {
		payer = paid.payer()
	}
	var only string
	if read.Only != nil {
		only = read.Only(question)
	}
	return m.answer(only, func(r *Reader) ([]byte, error) {
		return r.metered(payer, func() ([]byte, error) {
			answer, err := read.Run(r, question)
			if err != nil {
				return nil, err
			}
			line, err := json.Marshal(answer)
			return slices.Concat(line, []byte("\n"), verbatimOf(&answer).Bytes), err
		})
	})
}

func (m *machine) Query(query []byte) ([]byte, error) {
	in := wire.NewReader(string(query))
	switch kind := in.Uint(); kind {
	case queryPull:
		var pull Pull
		if pull.read(&in); in.Done() != nil {
			return nil, in.Done()
		}
		return m.answer(pull.Space, func(r *Reader) ([]byte, error) {
			v := r.Space(pull.Space)
			if v.Quarantined() {
				return nil, ErrQuarantined
			}
			return r.metered(pull.Payer, func() ([]byte, error) {
				answer := v.pull(&pull)
				if r.meter == nil {
					return answer, nil
				}
				return answer, r.meter.Answer(len(answer))
			})
		})
	case queryFault:
		return new(m.faults.about(in.Uint())).append(nil), in.Done()
	case queryRead:
		name := in.Text()
		if read := m.store.reads[name]; read != nil {
			return read.run(m, in.Rest())
		}
		return nil, fmt.Errorf("no read is named %q", name)
	default:
		return nil, fmt.Errorf("no query has kind %d", kind)
	}
}

// answer runs f under the limits of a query. Unless only is empty, f looks at no other space than that.
func (m *machine) answer(only string, f func(*Reader) ([]byte, error)) (answer []byte, err error) {
	limited := func(r *Reader) (err error) {
		if r.restoring {
			return ErrRestoring
		}
		r.bounds = r.shardBounds
		answer, err = f(r)
		return err
	}
	if only == "" {
		err = m.read(limited)
	} else {
		err = m.readSpace(only, limited)
	}
	return answer, err
}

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
	meter      *budget.Meter      // nil if nobody pays for the read
	arena      *wire.Arena        // nil until it is needed
	core       pause.Yielder
	essential  bool // it goes on even if its subject has no memory to spare
	steps      int  // of all its scans
	restoring  bool
	// A query is held to the shard's bounds. The store's own work is not.
	bounds, shardBounds Bounds
	err                 error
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

func (m *machine) readWith(newReader func() (*Reader, error), f func(*Reader) error) (err error) {
	m.swapping.RLock()
	if !m.live {
		m.swapping.RUnlock()
		return errClosed
	}
	m.store.using.Add(1)
	defer m.store.using.Done()
	r, err := newReader()
	r.restoring, r.shardBounds = m.imported.unfinished, m.bounds
	m.swapping.RUnlock()
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(r.close(), err) }()
	defer m.contain(&err)
	return f(r)
}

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
		translator: m.translator.Load(), links: m.links.Load(), book: m.book.Load(), bounds: unbounded,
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
	return classify(err)
}

// Translator returns the shard's catalog, compiled.
func (r *Reader) Translator() *lens.Translator { return r.translator }

// Book returns the rules of the shard's catalog, compiled.
func (r *Reader) Book() *rules.Book { return r.book }

// Use charges memory to whoever asked for the read. After an error the read must give up.
func (r *Reader) Use(bytes int) error {
	if r.meter == nil {
		return nil
	}
	if err := r.meter.Use(bytes); !r.essential || err != budget.ErrNoRoom {
		return err
	}
	return nil
}

// mayReplay is called before each op that a read replays. A small op can take a millisecond to merge, and use no memory.
// So a fold of many lets go of its core, and a subject's read that has become slow waits for its others.
func (r *Reader) mayReplay(t *touch) bool {
	if r.translator.MergeSlack(&t.op, t.index) > 0 {
		r.core.Yield()
	}
	if r.err == nil {
		r.err = r.Use(0)
	}
	return r.err == nil
}

// metered runs a read at a subject's expense, on this node's budget. It fails if the subject has no time left.
func (r *Reader) metered(payer string, run func() ([]byte, error)) (_ []byte, err error) {
	if payer == "" {
		return run()
	}
	ctx, cancel := context.WithTimeout(context.Background(), turnWait)
	defer cancel()
	account := r.machine.store.config.Budget.Open(payer)
	defer account.Close()
	if r.meter, err = account.Meter(ctx); err != nil {
		return nil, err
	}
	defer r.meter.Stop()
	return run()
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
			if name := string(k[len(prefix) : len(k)-1]); !r.bounds.reached(Closed, name) && !yield(name) {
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
			for ok := it.First(); ok && r.step(); ok = it.Next() {
				stored, err := it.ValueAndErr()
				if r.fail(err); err != nil || !yield(it.Key(), stored) {
					return
				}
			}
		})
	}
}

// step counts one more key that a scan has looked at, and reports whether the read may go on.
func (r *Reader) step() bool {
	if r.steps++; r.steps%meterSteps == 0 {
		r.fail(r.Use(0))
	}
	return r.err == nil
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
