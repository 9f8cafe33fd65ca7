package space

import (
	"cmp"
	"iter"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A Reader sees one shard at one moment. It is for one goroutine.
//
// Its methods, and those of its views, return no errors. After a failure they return empty results, and the read as a
// whole then fails, so that no answer built from those results is used.
type Reader struct {
	replica  *Replica
	facts    *Facts
	snapshot *store.Snapshot
	only     *View         // the one space that is up to date, if the others are not
	meter    *budget.Meter // nil if nobody pays for the read
}

// Read runs f on the shard as it is now, once the spaces that are staged have been released. The replica may be nil, which fails as
// a closed one does.
func (r *Replica) Read(f func(*Reader) error) error {
	return r.ReadSome(func(string) bool { return true }, f)
}

// ReadSome is [Replica.Read], but waits only for the staged spaces that concern f.
func (r *Replica) ReadSome(concerns func(name string) bool, f func(*Reader) error) error {
	if err := r.Settle(concerns); err != nil {
		return err
	}
	return r.read(func(reader *Reader) { reader.snapshot = r.Shard.Snapshot() }, f)
}

// ReadSpace is a cheaper read, for an f that looks at only one space. All others may be out of date.
func (r *Replica) ReadSpace(name string, f func(*Reader) error) error {
	if err := r.Settle(func(staged string) bool { return staged == name }); err != nil {
		return err
	}
	return r.read(func(reader *Reader) { reader.openSpace(name, r.Shard.Rows(name)) }, f)
}

// ReadStored runs f on the shard as it was up to ten seconds ago. It costs the shard nothing, so it suits a poll for work.
func (r *Replica) ReadStored(f func(*Reader) error) error {
	return r.read(func(reader *Reader) { reader.snapshot = r.Shard.StoredSnapshot() }, f)
}

func (r *Replica) read(open func(*Reader), f func(*Reader) error) (err error) {
	reader, err := r.newReader(open)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(reader.snapshot.Close(), err) }()
	defer r.Contain(&err)
	return f(reader)
}

// newReader has open take a snapshot, again if the facts change meanwhile.
func (r *Replica) newReader(open func(*Reader)) (*Reader, error) {
	for {
		reader := &Reader{replica: r, facts: r.Facts()}
		if reader.facts == nil {
			return nil, store.ErrClosed
		} else if reader.facts.Importing {
			return nil, ErrRestoring
		} else if open(reader); r.Facts() == reader.facts {
			return reader, nil
		}
		_ = reader.snapshot.Close() // nothing has been read
	}
}

func (r *Reader) openSpace(name string, rows *store.Rows) {
	r.snapshot = rows.Snapshot
	r.only = r.view(name, rows)
}

// Space returns a view of the named space, which is empty if nobody has written to it.
func (r *Reader) Space(name string) *View {
	if r.only != nil && r.only.name == name {
		return r.only
	}
	return r.view(name, r.pinned().Space(name))
}

// pinned returns the snapshot, which a transaction may have yet to take.
func (r *Reader) pinned() *store.Snapshot {
	if r.only != nil {
		r.only.rows.Pin()
	}
	return r.snapshot
}

func (r *Reader) view(name string, rows *store.Rows) *View {
	if r.facts.Bounds.Reached(command.Closed, name) {
		r.Fail(ErrMoved)
	}
	layout, err := DecodeLayout(rows.Layout)
	r.Fail(err)
	return &View{Reader: r, name: name, rows: rows, layout: layout, committed: layout, head: rows.Head, end: rows.End}
}

// Spaces ranges over the names, in order, of the shard's spaces after the one given. Only a space with a log counts.
func (r *Reader) Spaces(after string) iter.Seq[string] {
	return r.answeredFor(r.pinned().Spaces(after))
}

// SpacesWith ranges over the spaces that have any row of a kind, in no useful order.
func (r *Reader) SpacesWith(kind Kind) iter.Seq[string] {
	return r.answeredFor(r.pinned().SpacesWith(kind.letter[0]))
}

func (r *Reader) answeredFor(names iter.Seq[string]) iter.Seq[string] {
	return func(yield func(string) bool) {
		for name := range names {
			if !r.facts.Bounds.Reached(command.Closed, name) && !yield(name) {
				return
			}
		}
	}
}

// Applied returns the index of the last Raft entry that a read of the whole shard sees.
func (r *Reader) Applied() uint64 { return r.pinned().Applied() }

// SpacesSince returns, in order, names that include every space whose log has grown since some
// replica of the shard gave this index. It is not ok if this replica was loaded after that.
func (r *Reader) SpacesSince(applied uint64) (names []string, ok bool) {
	return r.replica.SpacesSince(applied)
}

// Covers returns ErrMoved unless the shard answers for every hash of its range before end.
func (r *Reader) Covers(end uint64) error {
	if r.facts.Bounds[command.Closed] < end {
		return ErrMoved
	}
	return nil
}

// Facts returns what is true of the whole shard.
func (r *Reader) Facts() *Facts { return r.facts }

// Translator returns the shard's catalog, compiled.
func (r *Reader) Translator() *lens.Translator { return r.facts.Translator }

// Epochs returns the lineage, oldest first. Nothing may change it.
func (r *Reader) Epochs() []uint64 { return r.facts.Epochs }

// Epoch returns the last of the lineage, or 0. In a transaction it is the cluster's present epoch.
func (r *Reader) Epoch() uint64 {
	if n := len(r.facts.Epochs); n > 0 {
		return r.facts.Epochs[n-1]
	}
	return 0
}

// Fail makes the read or the transaction fail, unless err is nil.
func (r *Reader) Fail(err error) { r.snapshot.Fail(err) }

// Unreadable is Fail for the error of decoding something that the shard has stored.
func (r *Reader) Unreadable(err error) { r.Fail(store.Unreadable(err)) }

// Err returns the first failure.
func (r *Reader) Err() error { return r.snapshot.Err() }

// ChargeTo has a meter pay for the rest of the read.
func (r *Reader) ChargeTo(meter *budget.Meter) {
	r.meter, r.snapshot.Meter = meter, func() error { return meter.Use(0) }
}

// Meter returns what pays for the read, or nil.
func (r *Reader) Meter() *budget.Meter { return r.meter }

// Use charges memory to whoever asked for the read. After an error the read must give up.
func (r *Reader) Use(bytes int) error {
	if r.meter == nil {
		return nil
	}
	return r.meter.Use(bytes)
}
