// Package replica holds a device's copy of one space: the server's cells as of a cursor, and the open conflicts that concern the device.
//
// It installs what the leader decided, and merges nothing. It sets a download's steps aside until the last has come, so a
// reader never sees half of one. It knows nothing of pending edits or of storage, and is not locked.
package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Replica is one space.
type Replica struct {
	Store
	// Author is the device's id. The replica keeps only the conflicts in which that made a side, or all if it is empty.
	Author string
	Cursor uint64
	Time   uint64 // of the change at the cursor: see [wire.Follow]
	// Download is the one that is on its way, if its Resume is not empty.
	Download Download
}

// News is what a stretch of the log has brought.
type News struct {
	// Touched are the records that have changed, perhaps with repeats.
	Touched []lens.Key
	// Conflicts are those that have been opened, changed or closed, in order.
	Conflicts []ConflictNews
	// Notices are the device's own. Ended are its conflicts that have closed, and of which it needs none from any space.
	Notices, Ended []Notice
	// Closed are conflicts that have closed, of which a part can only have had notices.
	Closed []ConflictNews
	// HasRelease says that a part has been told that a held edit may have been applied.
	HasRelease bool
	// Applied are the device's own edits.
	Applied []Applied
	// Erased are records, fields and files, as an effect of kind [lens.Erase] names them.
	Erased []lens.Address
}

// ConflictNews is about one conflict of a record.
type ConflictNews struct {
	Record lens.Key
	ID     lens.ConflictID
	// Open is nil if the replica no longer has the conflict.
	Open *lens.Conflict
}

// A Notice is a conflict in which the device made a side, and that its space no longer has.
type Notice struct {
	Record lens.Address
	lens.Conflict
}

// Applied says that the log has applied an edit of the device.
type Applied struct {
	lens.Stamp
	// First is the key of the edit's first op. If that was retried, it is not the key in the stamp.
	First lens.OpKey
	Stray bool   // as in a [wire.Verdict]
	Via   string // as in a [wire.Change]
}

// New returns an empty replica for a device, in memory.
func New(t *lens.Translator, author string) *Replica {
	return &Replica{Store: memory{lens.NewState(t)}, Author: author}
}

// Advance installs a change that directly follows the cursor, and keeps none of its memory. After an error nothing has changed.
func (r *Replica) Advance(change *wire.Change) (news News, err error) {
	if change.Position <= r.Cursor || change.Previous() > r.Cursor {
		return news, fmt.Errorf("a change at %d does not follow %d", change.Position, r.Cursor)
	}
	own := *change
	own.Subject, own.Author, own.Results.Data = strings.Clone(own.Subject), strings.Clone(own.Author), strings.Clone(own.Results.Data)
	if own.Edits, err = own.Edits.Unpack(); err == nil {
		err = own.Each(nil, new(wire.Entry), func(*wire.Entry) error { return nil })
	}
	if err != nil {
		return news, fmt.Errorf("the change at %d: %w", change.Position, err)
	}
	r.Cursor, r.Time = change.Last(), change.Time
	err = r.read(&own, &news, func(*lens.Step) bool { return true })
	return news, err
}

// read installs the steps of a change that are wanted.
func (r *Replica) read(change *wire.Change, news *News, isWanted func(*lens.Step) bool) error {
	return change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
		if len(e.Ops) > 0 { // so that no cell keeps a whole run in memory
			if err := e.Decode(strings.Clone(e.Body)); err != nil {
				return err
			}
		}
		if len(e.Ops) > 0 && change.Author == r.Author {
			news.Applied = append(news.Applied, Applied{e.Stamp, e.Stamp.Of(&e.Ops[0], 0).Op, slices.ContainsFunc(e.Effects, opensStray), change.Via})
		}
		for step := range e.Steps() {
			if step.Effect != nil && len(step.Effect.Notices)+len(step.Effect.Closed) > 0 {
				r.takeNotices(step, news)
			}
			if step.Effect != nil && step.Effect.Kind == lens.Erase {
				r.erase(step.Effect.Record, news)
			} else if step.Effect != nil && step.Effect.Kind == lens.Release {
				news.HasRelease = true
			} else if isWanted(step) {
				r.install(step, news)
			}
		}
		return nil
	})
}

// takeNotices comes before a step is installed, while the record may still have the values that a notice lacks.
func (r *Replica) takeNotices(step *lens.Step, news *News) {
	e, address, record := step.Effect, step.Effect.Record, cmp.Or(r.Record(step.Key.Table, step.Key.ID), new(lens.Record))
	if step.Op != nil {
		address = step.Op.Address
	}
	for _, notice := range e.Notices {
		if !notice.Concerns(r.Author) {
			continue
		} else if notice.Settled && notice.Lost.Author != r.Author {
			news.Ended = append(news.Ended, Notice{address, notice})
			continue
		} else if i := slices.IndexFunc(record.Conflicts, func(c lens.Conflict) bool { return c.ID() == notice.ID() && c.Digest == notice.Digest }); i >= 0 {
			notice.Lost, notice.Won = record.Conflicts[i].Lost, record.Conflicts[i].Won
		}
		news.Notices = append(news.Notices, Notice{address, notice})
	}
	for i := 0; step.Stamp.Author == "" && len(e.Notices) == 0 && i < len(e.Closed); i++ {
		news.Closed = append(news.Closed, ConflictNews{Record: step.Key, ID: e.Closed[i]})
	}
	for i := 0; record.Arrived != 0 && len(e.Notices) == 0 && i < len(record.Conflicts); i++ {
		if c := &record.Conflicts[i]; c.Concerns(r.Author) && slices.Contains(e.Closed, c.ID()) {
			news.Ended = append(news.Ended, Notice{lens.Address{Key: step.Key}, *c})
		}
	}
}

func opensStray(e lens.Effect) bool {
	return slices.ContainsFunc(e.Opened, func(c lens.Conflict) bool { return c.Kind == lens.Stray })
}

func (r *Replica) install(step *lens.Step, news *News) {
	key, e := step.Key, step.Effect
	news.Touched = append(news.Touched, key)
	if e == nil {
		r.Store.Install(step)
		return
	}
	kept := 0
	if before := r.Record(key.Table, key.ID); before != nil {
		kept = len(before.Conflicts)
		for i := 0; i < len(before.Conflicts) && (len(e.Closed) > 0 || replaces(e)); i++ {
			if id := before.Conflicts[i].ID(); replaces(e) || slices.Contains(e.Closed, id) {
				kept, news.Conflicts = kept-1, append(news.Conflicts, ConflictNews{Record: key, ID: id})
			}
		}
	}
	record := r.Store.Install(step)
	if record == nil {
		return
	}
	for kept > 0 && record.Conflicts[kept-1].Position() == step.Stamp.Position { // a later op of an edit may add to its conflicts
		kept--
	}
	opened := slices.DeleteFunc(record.Conflicts[kept:], func(c lens.Conflict) bool { return r.Author != "" && !c.Concerns(r.Author) })
	record.Conflicts = record.Conflicts[:kept+len(opened)]
	for _, c := range opened {
		news.Conflicts = append(news.Conflicts, ConflictNews{key, c.ID(), &c})
	}
}

// replaces reports whether an effect takes away all that its record had.
func replaces(e *lens.Effect) bool {
	return e.Kind == lens.Put || e.Kind == lens.Drop || e.Kind == lens.Erase
}

// Forget drops the copies of some erased records, and the values of some erased fields. space is the replica's own,
// and the addresses have their homes spelled out. A copy that a newer one has outranked stays with no values, to hide its children.
func (r *Replica) Forget(space string, erased []lens.Address, isOutranked func(lens.Key) bool) (news News) {
	for _, a := range erased {
		if a.Home == space {
			a.Home = ""
		}
		old := r.Record(a.Table, a.ID)
		if !old.Exists() || old.Home != a.Home || !isOutranked(a.Key) {
			r.erase(a, &news)
			continue
		}
		emptied := &lens.Record{Home: old.Home, Born: old.Born, FirstBorn: old.FirstBorn, Arrived: old.Arrived, Frozen: old.Frozen}
		news.Erased = append(news.Erased, a)
		r.install(&lens.Step{Key: a.Key, Effect: &lens.Effect{Kind: lens.Put, Record: a, Whole: emptied}}, &news)
	}
	return news
}

// Redact takes the erased fields of items out of every record.
func (r *Replica) Redact(x *lens.Redactor) (touched []lens.Key) {
	if len(x.Fields) == 0 {
		return nil
	}
	for key, record := range r.All {
		if x.Record(record) {
			r.Put(key, record)
			touched = append(touched, key)
		}
	}
	return touched
}

func (r *Replica) erase(erased lens.Address, news *News) {
	news.Erased = append(news.Erased, erased)
	if erased.ID != "" {
		if record := r.Record(erased.Table, erased.ID); record != nil && record.Home == erased.Home {
			r.install(&lens.Step{Key: erased.Key, Effect: &lens.Effect{Kind: lens.Erase, Record: erased}}, news)
		}
		return
	}
	for key, record := range r.All {
		closed, isChanged := record.EraseSlot(erased.Table)
		for _, id := range closed {
			news.Conflicts = append(news.Conflicts, ConflictNews{Record: key, ID: id})
		}
		if isChanged || len(closed) > 0 {
			r.Put(key, record)
			news.Touched = append(news.Touched, key)
		}
	}
}
