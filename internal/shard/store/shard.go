package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Shard is this node's replica of one shard. Any goroutine may read it. Only one at a time may call the methods that take
// the index of a Raft entry, or [Shard.Restore].
type Shard struct {
	store     *Store
	id        uint32
	stopScrub context.CancelFunc
	changed   atomic.Int64 // the bytes that it has been given to write: see transfer.go

	mu sync.Mutex
	buffer
}

// Shard opens a shard, which is empty if the store has nothing of it.
func (s *Store) Shard(id uint32) (*Shard, error) {
	shard := &Shard{store: s, id: id}
	if err := shard.load(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[id] = shard
	var ctx context.Context
	ctx, shard.stopScrub = context.WithCancel(s.ctx)
	s.using.Go(func() { s.scrub(ctx, id) })
	return shard, nil
}

// load forgets all that is in memory, and reads the applied index.
func (s *Shard) load() error {
	stored, _, err := s.store.get(factKey(s.id, factApplied))
	if err != nil {
		return err
	}
	applied, err := decodeApplied(stored)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.buffer = buffer{applied: applied, stored: applied, spaces: map[string]*bufferedSpace{}}
	return err
}

func decodeApplied(stored string) (index uint64, _ error) {
	if r := wire.NewReader(stored); r.More() {
		if index = r.Uint(); r.Done() != nil {
			return 0, Corrupt(r.Done())
		}
	}
	return index, nil
}

// get reads one key as Pebble has it now.
func (s *Store) get(k key) (value string, found bool, _ error) {
	if !s.enter() {
		return "", false, ErrClosed
	}
	defer s.using.Done()
	stored, closer, err := s.db.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return "", false, nil
	} else if err != nil {
		return "", false, classify(err)
	}
	defer closer.Close()
	return string(stored), true, nil
}

// Close writes back what the shard holds in memory. Its snapshots stay usable.
func (s *Shard) Close() {
	s.stopScrub()
	s.writeBack()
	s.store.mu.Lock()
	defer s.store.mu.Unlock()
	if s.store.open[s.id] == s {
		delete(s.store.open, s.id)
	}
}

// Applied returns the index of the last entry that the shard includes.
func (s *Shard) Applied() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.applied
}

// Pass notes an entry that changes nothing.
func (s *Shard) Pass(index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.applied = index
}

// Header returns the header of a space as it is now.
func (s *Shard) Header(space string) (Header, error) {
	if h, ok := s.knownHeader(space); ok {
		return h, nil
	}
	keys := keysOf(s.id, space)
	stored, _, err := s.store.get(keys.key(headerRow))
	if err != nil {
		return Header{}, err
	}
	return decodeHeader(stored)
}

func (s *Shard) knownHeader(space string) (h Header, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.spaces[space]; b != nil {
		return b.Header, true
	}
	return h, false
}

// A Checked is a transaction that can be installed.
type Checked struct {
	*command.Transaction
	// Header is that of its space, which [Shard.Install] brings up to date.
	Header Header
	sealed []string // the keys of the loose entries that it seals
}

// Check prepares to install a transaction, and reports whether its space still has the revision that it names.
func (s *Shard) Check(t *command.Transaction) (c Checked, isCurrent bool, err error) {
	c.Transaction = t
	if c.Header, err = s.Header(t.Space); err != nil || c.Header.Revision != t.Revision {
		return c, false, err
	} else if t.IsEmpty() {
		return c, true, nil
	} else if err := check(t, c.Header); err != nil {
		return c, false, err
	}
	c.sealed, err = s.looseKeys(t)
	return c, err == nil, err
}

// Install makes the writes of all the transactions of an entry, which have just been checked and are on different spaces. No reader
// sees some without the others, and neither does the disk. It keeps their strings for some seconds.
func (s *Shard) Install(index uint64, all []Checked) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range all {
		if !all[i].IsEmpty() {
			s.install(&all[i])
		}
	}
	s.finish(index)
}

func (s *Shard) install(t *Checked) {
	b := s.touch(t.Space, t.Header)
	for ; b.parts > 0; b.parts-- {
		s.write(b, command.Row{Key: partRow(b.parts - 1), Deleted: true})
	}
	for _, k := range t.sealed {
		s.dropLoose(b, k)
		b.Loose = 0
	}
	for _, row := range t.Rows {
		s.write(b, row)
	}
	for i := range t.Entries {
		e := &t.Entries[i]
		const numbers = 24
		value := wire.Freeze(e.Append(make([]byte, 0, numbers+len(e.Frame)+len(e.Note))))
		if s.write(b, command.Row{Key: LogKey(e.Last), Value: value}); e.Loose {
			b.Loose += e.End - b.End
		}
		b.Head, b.End, b.isNew = e.Last, e.End, b.isNew || b.Head == 0
	}
	if b.Revision++; t.Layout != "" {
		b.Layout = strings.Clone(t.Layout)
	}
	t.Header = b.Header
}

// ErrInvalid is the error of a command that no leader should have proposed. Every replica finds the same, and nothing has changed.
var ErrInvalid = errors.New("the command is not valid")

func check(t *command.Transaction, h Header) error {
	if strings.IndexByte(t.Space, 0) >= 0 {
		return fmt.Errorf("%w: the name of its space has a zero byte", ErrInvalid)
	}
	for i := range t.Rows {
		if !IsRowKind(t.Rows[i].Key[0]) {
			return fmt.Errorf("%w: it writes a row of kind %q", ErrInvalid, t.Rows[i].Key[0])
		}
	}
	for i := range t.Entries {
		e := &t.Entries[i]
		if e.Last <= h.Head || e.End < h.End {
			return fmt.Errorf("%w: it appends position %d after %d", ErrInvalid, e.Last, h.Head)
		}
		h.Head, h.End = e.Last, e.End
	}
	return nil
}

// looseKeys returns the keys under which this replica has the loose entries that a transaction seals.
func (s *Shard) looseKeys(t *command.Transaction) ([]string, error) {
	if len(t.Sealed) == 0 {
		return nil, nil
	} else if keys, ok := s.knownLooseKeys(t); ok {
		return keys, nil
	}
	return s.readLooseKeys(t)
}

func (s *Shard) readLooseKeys(t *command.Transaction) (keys []string, _ error) {
	rows := s.Rows(t.Space)
	for _, stretch := range t.Sealed {
		last := LogKey(stretch.Through)
		for k := range rows.Scan(last[:1], LogKey(stretch.After+1)) {
			if k <= last {
				keys = append(keys, strings.Clone(k))
			}
			if k >= last {
				break
			}
		}
	}
	return keys, rows.Close()
}

// KeepPart stores a part of a large transaction, and reports false if that is already out of date.
func (s *Shard) KeepPart(index uint64, p *command.Part) (bool, error) {
	h, err := s.Header(p.Space)
	if err != nil || h.Revision != p.Revision || strings.IndexByte(p.Space, 0) >= 0 {
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.touch(p.Space, h)
	s.write(b, command.Row{Key: partRow(p.Index), Value: Number(p.Attempt) + p.Data})
	b.parts = max(b.parts, p.Index+1)
	s.finish(index)
	return true, nil
}

// Join returns the command that some parts make up, or nil if one of them is missing.
func (s *Shard) Join(j *command.Join) (whole []byte, _ error) {
	rows := s.Rows(j.Space)
	for i := range j.Count {
		stored, _ := rows.Get(partRow(i))
		data, ok := strings.CutPrefix(stored, Number(j.Attempt))
		if !ok {
			return nil, rows.Close()
		} else if i == 0 { // no part is longer
			whole = make([]byte, 0, len(data)*int(j.Count))
		}
		whole = append(whole, data...)
	}
	return whole, rows.Close()
}

// A Fact is a row of the shard's own, which belongs to no space.
type Fact struct{ Name, Value string }

// SetFacts writes facts.
func (s *Shard) SetFacts(index uint64, facts ...Fact) error {
	return s.commit(index, facts, func(*pebble.Batch) {})
}

// commit goes past the buffer, for a rare command. What it writes is atomic with the index.
func (s *Shard) commit(index uint64, facts []Fact, write func(*pebble.Batch)) error {
	batch := s.store.db.NewBatch()
	defer batch.Close()
	write(batch)
	for _, f := range facts {
		set(batch, factKey(s.id, f.Name), f.Value)
	}
	s.changed.Add(int64(batch.Len()))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeBackLocked()
	s.applied = index
	return s.commitLocked(batch)
}

func (s *Shard) commitLocked(batch *pebble.Batch) error {
	set(batch, factKey(s.id, factApplied), wire.Freeze(wire.AppendUint(nil, s.applied)))
	s.stored = s.applied
	return batch.Commit(pebble.NoSync)
}

// set cannot fail: only an indexed batch returns errors. The same goes for deletes.
func set(batch *pebble.Batch, k key, value string) {
	op := batch.SetDeferred(len(k), len(value))
	copy(op.Key, k)
	copy(op.Value, value)
	_ = op.Finish()
}
