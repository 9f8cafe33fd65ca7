package space

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// This file lets the upgrade to a later release read all that a replica holds, and nothing else uses it.

// An Export is one replica of a [Config.Stepped] store, opened with no network.
type Export struct{ m *machine }

// Export opens a shard, after filling it from a part of a backup if there is one.
func (s *Store) Export(shard uint32, part io.Reader) (_ Export, applied uint64, err error) {
	if part != nil {
		err = readTransfer(bufio.NewReader(part), func(k, stored []byte) error {
			if len(k) < kindEnd || shardOf(k) != shard {
				return wire.ErrMalformed
			}
			return s.db.Set(k, stored, pebble.NoSync)
		})
		if err != nil {
			return Export{}, 0, err
		}
	}
	m := s.Machine(shard).(*machine)
	applied, err = m.Open()
	return Export{m}, applied, err
}

// Apply applies entries of the shard's Raft log.
func (e Export) Apply(entries []cluster.Entry) error { return e.m.Apply(entries) }

// Close closes the replica.
func (e Export) Close() error { return e.m.Close() }

// Read runs f on the shard, once no erased value is left in it. f is also given the kinds of row that each space has.
func (e Export) Read(f func(r *Reader, kinds map[string][]byte) error) error {
	for isRedacted, worked := false, true; !isRedacted; {
		err := e.m.read(func(r *Reader) error {
			isRedacted = !slices.ContainsFunc(slices.Collect(r.Spaces("")), func(name string) bool {
				v := r.Space(name)
				return v.ErasedAfter(v.redacted)
			})
			return nil
		})
		if err == nil && !isRedacted && !worked {
			err = errors.New("an erasure is under way")
		} else if err == nil && !isRedacted {
			worked, err = e.m.store.Step()
		}
		if err != nil {
			return err
		}
	}
	return e.m.read(func(r *Reader) error {
		if r.restoring {
			return errors.New("a restore or a split is under way")
		} else if r.shardBounds[Frozen] != r.shardBounds[Purged] {
			return errors.New("a split is under way")
		}
		return f(r, r.kindsBySpace())
	})
}

func (r *Reader) kindsBySpace() map[string][]byte {
	kinds := map[string][]byte{}
	for kind := range byte(0xff) {
		prefix := shardKey(r.shard, kind)
		for from := prefix; from != nil && kind != kindName && !slices.Contains(shardsOwnKinds, kind); {
			var next key
			for k := range r.scan(prefix, from) {
				name := k.space()
				kinds[name], next = append(kinds[name], kind), spaceKeys{r.shard, name}.key(kind).end()
				break
			}
			from = next
		}
	}
	return kinds
}

// Unexported names something in a space, which has rows of these kinds, that no export gives. It returns "" if there is nothing.
func (v *View) Unexported(kinds []byte) string {
	if slices.Contains(kinds, kindDelivery) {
		return "a move, or an edit that follows one, is under way"
	}
	for range v.reader.scan(v.erasureKey(erasureOpen), nil) {
		return "an erasure is under way"
	}
	for range v.reader.scan(v.movesKey(movesOrigin), nil) {
		return "it has records whose creates followed a moved record through several spaces"
	}
	prefix, tenures := v.movesKey(movesAddress), v.Tenures()
	for k := range v.reader.scan(prefix, nil) {
		if record := k.recordKey(len(prefix)); tenures[record] == nil {
			return fmt.Sprintf("the create of %q has followed a moved record out of it", record.ID)
		}
	}
	return ""
}

// Records ranges over every record as of the head, in order of key. Each is the caller's to keep.
func (v *View) Records() iter.Seq2[wire.Key, *lens.Record] {
	return func(yield func(wire.Key, *lens.Record) bool) {
		var tail touches
		for _, frame := range v.entries(v.folded) {
			tail = v.appendTouches(tail, frame)
		}
		tail.sort()
		for page := range v.pagesFrom(successor(wire.Key{})) {
			var own touches
			own, tail = tail.cut(page.Through)
			for _, stored := range v.mergePage(v.unpack(page), own, nil) {
				record := new(lens.Record)
				if v.reader.fail(wire.DecodeRecord(stored.Body, record)); !yield(stored.Key, record) {
					return
				}
			}
		}
	}
}

// A Progress is how far one writer has got in a space.
type Progress struct {
	Writer
	Decided uint64
	// HasWritten says that it has an edit in the log.
	HasWritten bool
	// Digests are those of an HTTP writer's latest edits, in rows, by the first number of each.
	Digests map[uint64][]uint64
}

// Writers returns that of each writer that has sent its edits to the space itself.
func (v *View) Writers() (all []Progress) {
	prefix := v.key(kindWriter)
	for k, stored := range v.reader.scan(prefix, nil) {
		var p progress
		w, err := readWriter(string(k[len(prefix):]))
		if v.reader.fail(errors.Join(err, decode(string(stored), p.read))); p.forwarded {
			continue
		}
		digests := map[uint64][]uint64{}
		for _, row := range v.reader.scan(v.key(kindDigests).writer(w), nil) {
			v.reader.fail(decode(string(row), func(r *wire.Reader) {
				first := r.Uint()
				digests[first] = wire.ReadList(r, readDigest)
			}))
		}
		all = append(all, Progress{w, p.decided, p.through > 0, digests})
	}
	return all
}

// A Forgotten is what is left of a device's launches that have expired. Each of their edits had seen less of the log than Through,
// and was made no later than Made.
type Forgotten struct {
	Author, Subject string
	Through, Made   uint64
}

// Forgotten returns that of each device which has any.
func (v *View) Forgotten() (all []Forgotten) {
	prefix := v.key(kindForgotten)
	for k, stored := range v.reader.scan(prefix, nil) {
		var f forgotten
		r := wire.NewReader(string(k[len(prefix):]))
		v.reader.fail(decode(string(stored), f.read))
		all = append(all, Forgotten{r.Text(), r.Text(), f.through, f.made})
	}
	return all
}

// ErasedItems returns the hashes of the ids of the items that were erased with a record.
func (v *View) ErasedItems(root wire.Key) []string { return v.itemsErasedWith(root) }

// Retried reports whether any part of an op of a kept edit has been applied by a retry, and whether all of it has.
func (v *View) Retried(kept *Kept, op *lens.Op) (some, all bool) {
	d, ticket := &decision{machine: v.reader.machine}, kept.Ticket(v.name)
	has := func(k mark) bool {
		_, found := v.reader.get(v.markKey(k))
		return found
	}
	if len(op.Sets) == 0 {
		return has(opMark(op, ticket)), has(opMark(op, ticket))
	}
	all = true
	for i := range op.Sets {
		set := &op.Sets[i]
		if set.Value.Check() != nil || set.Base.Check(set.Value) != nil { // so it can never have been applied
			return false, false
		}
		done := has(d.setMark(op, set, ticket, markPlain)) || has(d.setMark(op, set, ticket, markAnyBase)) ||
			set.Base != "" && has(d.setMark(op, set, ticket, markBased))
		some, all = some || done, all && done
	}
	return some, all
}

// Tickets returns, by its ticket, the records that have any mark of each rejected edit.
func (v *View) Tickets() map[uint64]map[wire.Key]bool {
	all, prefix := map[uint64]map[wire.Key]bool{}, v.key(kindRepeated)
	for k := range v.reader.scan(prefix, nil) {
		if ticket := k.lastNumber(); ticket != 0 {
			if all[ticket] == nil {
				all[ticket] = map[wire.Key]bool{}
			}
			record := k.recordKey(len(prefix))
			record.ID = new(wire.NewReader(record.ID)).Text()
			all[ticket][record] = true
		}
	}
	return all
}

// Via returns the space that has forwarded the edit, or "".
func (k *Kept) Via() string { return k.via }

// A Tenure is the time for which a record that has moved had its id in a space.
type Tenure struct {
	// Identity is the same in every space that has had the record. It is 0 if it is not known.
	Identity uint64
	// Until is the position at which it ended, or 0 if the record is still here.
	Until uint64
	// Arrived is the position before the record last arrived, or 0.
	Arrived uint64
	Erased  bool
	// To is where the record went, if it has left and the space still knows. Reached is 0 unless late edits still follow it,
	// and then the position at which it arrived there.
	To      string
	Reached uint64
}

// Tenures returns those of each id that has come or gone, in order.
func (v *View) Tenures() map[wire.Key][]Tenure {
	type departed struct {
		wire.Key
		position uint64
	}
	destinations, prefix := map[departed]string{}, v.movesKey(movesGone)
	for k, stored := range v.reader.scan(prefix, nil) {
		r := wire.NewReader(string(k[len(prefix):]))
		to := r.Text()
		destinations[departed{key(r.Rest()).recordKey(0), new(wire.NewReader(string(stored))).Uint()}] = to
	}
	all, prefix := map[wire.Key][]Tenure{}, v.movesKey(movesTenures)
	for k, stored := range v.reader.scan(prefix, nil) {
		var own tenures
		record := k.recordKey(len(prefix))
		v.reader.fail(decode(string(stored), own.read))
		for _, t := range own {
			out := Tenure{Identity: t.identity, Arrived: t.arrived, Erased: t.erased}
			if t.until != forEver {
				out.Until = t.until
			}
			if went := v.departureAt(t.until); !t.died && went.To != "" {
				out.To, out.Reached = went.To, went.Arrived
			} else if !t.died {
				out.To = destinations[departed{record, t.until}]
			}
			all[record] = append(all[record], out)
		}
	}
	return all
}

// Announced returns the erasures that the space has announced, in order.
func (v *View) Announced() []Erasure { return v.erasuresIn(0, v.head) }

// Reserved returns the ids that erasures have reserved for ever.
func (v *View) Reserved() (records []wire.Key) {
	prefix := v.erasureKey(erasureID)
	for k := range v.reader.scan(prefix, nil) {
		if record := k.recordKey(len(prefix)); record.Table != 0 {
			records = append(records, record)
		}
	}
	return records
}

// FileRows returns the rows of the space's files, and the generations whose bytes are yet to be deleted.
func (v *View) FileRows() (rows, trash []File) {
	prefix := v.fileKey(fileRowKey)
	for k, stored := range v.reader.scan(prefix, nil) {
		rows = append(rows, File{Hash: string(k[len(prefix):])})
		v.reader.fail(decode(string(stored), rows[len(rows)-1].read))
	}
	for k := range v.reader.scan(v.fileKey(fileTrashKey), nil) {
		trash = append(trash, File{Hash: string(k[len(prefix) : len(k)-numberBytes]), Generation: k.lastNumber()})
	}
	return rows, trash
}
