// Package judge checks a space against what its authors meant.
//
// It is told each edit as its device made it, and the position in its verdict. At the end it is shown the records, and the
// conflicts that each author is sent. It works out from the edits alone what must be true of those:
//
//   - The last write to a value stands, and so does the last change of each part of a value that a lens splits.
//   - A write that was replaced by somebody who had not seen it is in an open conflict, which both authors are sent, and
//     from which its value can be brought back. A write that had been seen is in none.
//   - A sum counts each difference once.
//   - A merged text has each word that one author added and nobody removed, and none that was never written.
//     It has no word twice, and none that was removed, unless a conflict says so.
//   - An array that merges has each item that was added and not removed, and each field of an item is judged as a value.
//   - A delete hides its record, and work that it had not seen is in a conflict.
//   - A rejected edit has no effect.
//
// A caller that has the log can also show it each record just before and after each op: see [Judge.Step]. That covers every write to
// every kind of field, and not only what is left of them at the end.
//
// It uses the lenses to read values, as any device does. It shares no code with the server's resolver.
package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Incomplete stands for the promise in a failure that says that something could not be judged.
const Incomplete = "incomplete"

// Config describes a space.
type Config struct {
	Space string
	// First and Last are of the catalog as the first edit and the last found it.
	First, Last *lens.Translator
	// Fail is told of each violation, by the promise that it breaks.
	Fail func(promise, format string, args ...any)
}

// A Judge is safe for concurrent use.
type Judge struct {
	Config

	mu        sync.Mutex
	edits     map[lens.Numbered]*edit
	excluded  map[lens.Key]bool
	conflicts map[lens.Key]map[lens.ConflictID]*conflict
	ops       map[lens.OpKey]*op   // of the applied edits
	refused   map[authorship][]*op // of the rejected edits
	watched   map[lens.Key]*watch
	tally     Tally
}

type edit struct {
	lens.Numbered
	author, body string
	version      uint32
	position     uint64 // 0 if it is not known
	rejected     bool
	ops          []*op // nil until it is decoded
}

// A conflict is one that some of its authors have been sent.
type conflict struct {
	lens.Conflict
	lostKnows, wonKnows bool
}

// A Tally says how much the rules have had to do.
type Tally struct {
	Edits, Conflicts int
	// Values stood last. Replaced had to be in a conflict, and so had Hidden work.
	Values, Replaced, Hidden int
	// Parts are values whose parts different authors changed without seeing each other.
	Parts, Sums, Words, Items int
	// Reported are words that a merge has kept too often, and that a conflict tells of.
	Reported int
	// Others are fields that ended in a race, and that only the rule for any field covers.
	Others int
}

// Add counts another space.
func (t *Tally) Add(u Tally) {
	*t = Tally{
		t.Edits + u.Edits, t.Conflicts + u.Conflicts, t.Values + u.Values, t.Replaced + u.Replaced, t.Hidden + u.Hidden,
		t.Parts + u.Parts, t.Sums + u.Sums, t.Words + u.Words, t.Items + u.Items, t.Reported + u.Reported, t.Others + u.Others,
	}
}

func (t Tally) String() string {
	return fmt.Sprintf("%d edits and %d conflicts: %d last values, %d replaced unseen, %d hidden by deletes, "+
		"%d merges of parts, %d sums, %d items, %d merged words (%d left to conflicts), %d other raced fields",
		t.Edits, t.Conflicts, t.Values, t.Replaced, t.Hidden, t.Parts, t.Sums, t.Items, t.Words, t.Reported, t.Others)
}

// New returns the judge of a space that has no records yet.
func New(config Config) *Judge {
	return &Judge{
		Config: config, edits: map[lens.Numbered]*edit{}, excluded: map[lens.Key]bool{}, refused: map[authorship][]*op{},
		conflicts: map[lens.Key]map[lens.ConflictID]*conflict{}, ops: map[lens.OpKey]*op{}, watched: map[lens.Key]*watch{},
	}
}

// Made takes note of an edit, as its device will send it.
func (j *Judge) Made(author string, number lens.Numbered, version uint32, body string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.edits[number] = &edit{Numbered: number, author: author, version: version, body: strings.Clone(body)}
}

// Decided takes note of the verdict on an edit. The records of an edit that has none, or has no position, are not judged.
func (j *Judge) Decided(number lens.Numbered, position uint64, rejected bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	e := j.edits[number]
	for i := 0; rejected && !e.rejected && i < len(e.decode()); i++ {
		a := authorship{e.author, e.ops[i].Key}
		j.refused[a] = append(j.refused[a], e.ops[i])
	}
	e.position, e.rejected = position, rejected
}

// Exclude leaves out a record that somebody else writes to.
func (j *Judge) Exclude(key lens.Key) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.excluded[lens.Key{Table: key.Table, ID: strings.Clone(key.ID)}] = true
}

// Authors returns everybody who has made an edit.
func (j *Judge) Authors() []string {
	j.mu.Lock()
	defer j.mu.Unlock()
	authors := map[string]bool{}
	for _, e := range j.edits {
		authors[e.author] = true
	}
	return slices.Sorted(maps.Keys(authors))
}

// Told takes note of the conflicts in an author's copy of the space, once all edits have their verdicts.
func (j *Judge) Told(author string, copied *lens.State) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for key, r := range copied.All {
		for _, c := range r.Conflicts {
			j.tell(author, key, c)
		}
	}
}

func (j *Judge) tell(author string, key lens.Key, c lens.Conflict) {
	if j.conflicts[key] == nil {
		j.conflicts[key] = map[lens.ConflictID]*conflict{}
	}
	known := j.conflicts[key][c.ID()]
	if known == nil {
		known = &conflict{Conflict: c}
		j.conflicts[key][c.ID()] = known
	}
	known.lostKnows, known.wonKnows = known.lostKnows || c.Lost.Author == author, known.wonKnows || c.Won.Author == author
}

// Judge holds the records, and the conflicts that it has been told of, to the edits. It may be called once.
func (j *Judge) Judge(records *lens.State) Tally {
	j.mu.Lock()
	defer j.mu.Unlock()
	lives := map[lens.Key][]*op{}
	for _, e := range j.inOrder() {
		if j.tally.Edits++; e.rejected {
			continue
		}
		for _, o := range e.decode() {
			if (lives[o.Key] == nil || j.restsOnRejected(o)) && e.position != 0 && OnlyPlaces(j.Last, o.Op) {
				continue
			}
			j.ops[o.key], lives[o.Key] = o, append(lives[o.Key], o)
			if e.position == 0 {
				j.excluded[o.Key] = true
			}
		}
	}
	for key := range records.All {
		if lives[key] == nil {
			j.Fail("P3", "%s: it has the record %s, which no applied edit created", j.Space, key.ID)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(lives), lens.Key.Compare) {
		if !j.excluded[key] {
			r := &record{Judge: j, t: j.Last, key: key, life: lives[key], final: records.Record(key.Table, key.ID)}
			r.judge()
		}
	}
	return j.tally
}

// OnlyPlaces reports whether an op only gives a position to an entry of a list. It is skipped if the entry is missing.
func OnlyPlaces(t *lens.Translator, op *lens.Op) bool {
	if op.Create || len(op.Writes) != 1 {
		return false
	}
	s := t.Slot(op.Writes[0].Slot)
	return s != nil && s.IsOrder()
}

// restsOnRejected reports whether an op is for a record whose create was rejected. Any record with its id is then another, as in another space.
func (j *Judge) restsOnRejected(o *op) bool {
	create := j.edits[lens.Numbered{Writer: o.Needs.Writer, Seq: o.Needs.Seq}]
	return !o.Needs.IsZero() && create != nil && create.rejected
}

// rejectedBefore returns the ops on a record that the author of another op had had rejected by then.
func (j *Judge) rejectedBefore(later *op, key lens.Key) []*op {
	return slices.DeleteFunc(slices.Clone(j.refused[authorship{later.author, key}]), func(o *op) bool { return !later.follows(o) })
}

func (j *Judge) inOrder() []*edit {
	return slices.SortedFunc(maps.Values(j.edits), func(a, b *edit) int { return cmp.Compare(a.position, b.position) })
}

func (e *edit) decode() []*op {
	if e.ops == nil {
		var made wire.Edit
		_ = made.Decode(e.body) // one that cannot be read is rejected
		for i := range made.Ops {
			e.ops = append(e.ops, &op{Op: &made.Ops[i], edit: e, key: lens.OpKey{Writer: e.Writer, Seq: e.Seq, Index: uint32(i)}})
		}
	}
	return e.ops
}

// An op is one that has been applied.
type op struct {
	*lens.Op
	*edit
	key lens.OpKey
	// These are known only if its step was judged. isStale says that some base was not the record's value, and isDoubtful that its
	// base for a sum was not the sum's figure either then or at its cursor, or that its base for a text may have words of a rejected edit.
	isStale, isDoubtful bool
}

func (o *op) String() string { return fmt.Sprintf("the edit of %s at %d", o.author, o.position) }

// follows reports whether o was made on top of another op of its author's.
func (o *op) follows(earlier *op) bool {
	isMine := func(n lens.Numbered) bool { return n.Writer == earlier.Writer && n.Seq >= earlier.Seq }
	return isMine(o.Numbered) || slices.ContainsFunc(o.Seen.Mine, isMine)
}

// saw reports whether the author of o had seen an earlier op, as far as some slots go. With no slots, it is of the whole record.
func (o *op) saw(earlier *op, slots ...*lens.Slot) bool {
	if o.follows(earlier) {
		return true
	}
	return earlier.position <= o.Seen.Cursor.Position && !slices.ContainsFunc(o.Seen.Except, func(x lens.Exception) bool {
		return x.Cursor.Position < earlier.position && cmp.Or(x.Record, o.Key) == earlier.Key &&
			(slots == nil || x.Slot == 0 || slices.ContainsFunc(slots, isSlot(x.Slot)))
	})
}

func isSlot(id schema.Slot) func(*lens.Slot) bool {
	return func(s *lens.Slot) bool { return s.ID == id }
}
