package story

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// SpaceName is the name of a story's only space.
const SpaceName = "story"

// A Space is a server with one space, in memory. It decides edits as a shard's leader does, and has no rules, quotas or other spaces.
type Space struct {
	// Public is what a device holds that has read the whole log.
	Public *lens.State
	Log    []Entry

	resolver *resolve.Resolver
	lineage  resolve.Lineage
	records  map[lens.Key]*resolve.Record
	receipts map[lens.Numbered]wire.Verdict
	position uint64
}

// An Entry is one position of the log, with the notes that only servers get.
type Entry struct {
	wire.Change
	Notes []string
}

// Read decodes the entry. Its ops are empty if it was rejected.
func (e *Entry) Read() *wire.Entry {
	read := new(wire.Entry)
	if err := e.Each(nil, read, func(*wire.Entry) error { return nil }); err != nil {
		panic(err) // the space has only just encoded it
	}
	return read
}

// Install makes the entry's steps on a server's records.
func (e *Entry) Install(records map[lens.Key]*resolve.Record) {
	for step := range e.Read().Steps() {
		r, note := cmp.Or(records[step.Key], new(resolve.Record)), ""
		index := step.Index
		if step.Op == nil {
			index = step.Effect.Op
		}
		if index < len(e.Notes) {
			note = e.Notes[index]
		}
		resolve.Install(r, step, e.Revision, note)
		records[step.Key] = r
	}
}

// NewSpace returns an empty space.
func NewSpace(t *lens.Translator) *Space {
	s := &Space{Public: lens.NewState(t), lineage: resolve.Lineage{1}, records: map[lens.Key]*resolve.Record{}, receipts: map[lens.Numbered]wire.Verdict{}}
	s.resolver = resolve.New(t, s.lineage)
	return s
}

// Resolver returns the resolver of the space's catalog.
func (s *Space) Resolver() *resolve.Resolver { return s.resolver }

// Translator returns the translator of the space's catalog.
func (s *Space) Translator() *lens.Translator { return s.resolver.Translator() }

// Head returns the cursor of a device that has read the whole log.
func (s *Space) Head() lens.Cursor {
	return lens.Cursor{Epoch: s.lineage[len(s.lineage)-1], Position: s.position}
}

// Keys returns those of all records, in order.
func (s *Space) Keys() []lens.Key { return slices.SortedFunc(maps.Keys(s.records), lens.Key.Compare) }

// Record implements [resolve.Space].
func (s *Space) Record(table schema.Slot, id string) *resolve.Record {
	return s.records[lens.Key{Table: table, ID: id}]
}

// Children implements [resolve.Space].
func (s *Space) Children(table, link schema.Slot, parent string) iter.Seq2[string, *resolve.Record] {
	return func(yield func(string, *resolve.Record) bool) {
		for id := range s.Public.Children(table, link, parent) {
			if !yield(id, s.Record(table, id)) {
				return
			}
		}
	}
}

// Migrate adds an entry to the catalog, and repairs the records that were resolved by a lens which it amends.
func (s *Space) Migrate(e schema.Entry) error {
	catalog, err := s.Translator().Catalog().Apply(e)
	if err != nil {
		return err
	}
	t, err := lens.New(catalog)
	if err == nil {
		s.Public.SetTranslator(t)
		s.setResolver(t)
	}
	return err
}

// BeforeRepair is shown each record that is about to be repaired, if a test has set it before any story begins.
var BeforeRepair func(*resolve.Resolver, lens.Key, *resolve.Record)

func (s *Space) setResolver(t *lens.Translator) {
	s.resolver = resolve.New(t, s.lineage)
	for _, key := range s.Keys() {
		if s.resolver.NeedsRepair(key.Table, s.records[key]) {
			if BeforeRepair != nil {
				BeforeRepair(s.resolver, key, s.records[key])
			}
			repair := s.resolver.Repair(key, s.records[key], s.position+1, func(k lens.Key) *resolve.Record { return s.records[k] })
			s.append(wire.OwnChange(repair.Effects...), []string{repair.Note}).Install(s.records)
		}
	}
}

// append gives a change the next position, and shows it to devices.
func (s *Space) append(c wire.Change, notes []string) *Entry {
	if s.position++; len(s.Log) > 0 {
		c.Skipped = s.position - s.Log[len(s.Log)-1].Position - 1
	} else {
		c.Skipped = s.position - 1
	}
	c.Space, c.Position, c.Epoch, c.Revision = SpaceName, s.position, s.Head().Epoch, s.Translator().Catalog().Revision()
	s.Log = append(s.Log, Entry{c, notes})
	e := &s.Log[len(s.Log)-1]
	for step := range e.Read().Steps() {
		s.Public.Install(step)
	}
	return e
}

// Submit returns the verdict of an edit, which it decides unless it has already. If refusal is not empty, it rejects the edit
// with that code as a rule would, once the edit has been resolved.
func (s *Space) Submit(author string, e *pending.Edit, refusal lens.Code) wire.Verdict {
	if v := s.Receipt(e); v.Count > 0 {
		return v
	}
	return s.decide(author, e, refusal, lens.Cursor{})
}

// Receipt returns the verdict of an edit, which is zero if it has none.
func (s *Space) Receipt(e *pending.Edit) wire.Verdict {
	return s.receipts[lens.Numbered{Writer: e.Writer, Seq: e.Seq}]
}

// Release decides an edit again that is held, since it was refused as [lens.RuleUndecided].
func (s *Space) Release(author string, e *pending.Edit) wire.Verdict {
	v := s.Receipt(e)
	if v.Code != lens.RuleUndecided {
		return v
	}
	released := *e
	released.Ops = slices.Clone(e.Ops)
	for i := range e.Ops { // a server logs them as repeats, so that a device can tell that a copy holds them
		released.Ops[i].Again = cmp.Or(e.Ops[i].Again, &lens.Again{Key: e.Key(i)})
	}
	return s.decide(author, &released, "", v.At)
}

func (s *Space) decide(author string, e *pending.Edit, refusal lens.Code, first lens.Cursor) wire.Verdict {
	at := s.Head()
	at.Position++
	edit := resolve.Edit{
		Stamp: lens.Stamp{Epoch: at.Epoch, Position: at.Position, Version: e.Version, Author: author, Op: lens.OpKey{Writer: e.Writer, Seq: e.Seq}, Time: e.Time},
		Ops:   e.Ops, First: first.Position, FirstEpoch: first.Epoch,
		FollowsRejection: func(op int, _ schema.Slot) bool {
			return s.hasRejected(e.Writer, e.Ops[op].Seen.Cursor) || len(e.Ops[op].Seen.Mine) > 0
		},
		Rejections: func(op *lens.Op) resolve.Rejections { return s.rejections(author, op.Seen.Cursor) },
	}
	if refusal != "" {
		edit.Judge = func(int, lens.Key, *lens.Record, *lens.Record, lens.Source) *lens.Error {
			return &lens.Error{Code: refusal, Reason: "a rule refuses the edit"}
		}
	}
	var out resolve.Outcome
	if out.Rejection, _ = errors.AsType[*lens.Error](s.Translator().Validate(e.Version, e.Ops)); out.Rejection == nil {
		out = s.resolver.Decide(s, &edit)
	}
	v := wire.Verdict{Seq: e.Seq, Count: 1, At: at, Stray: out.Stray}
	if out.Rejection != nil {
		v.Code, v.Reason = out.Rejection.Code, out.Rejection.Reason
	}
	for _, position := range out.AppliedAt {
		v.Earlier = append(v.Earlier, s.cursorAt(position))
	}
	for _, c := range out.Changed {
		s.records[c.Key] = c.Record
	}
	change := wire.Change{Author: author, Writer: e.Writer, Seq: e.Seq, Version: e.Version, Edits: wire.MakeEdits(string(e.Body()))}
	if v.Code != "" || len(out.Effects) > 0 {
		change.Results = wire.PackResults(wire.Result{Code: v.Code, Effects: out.Effects})
	}
	s.append(change, out.Notes)
	s.receipts[lens.Numbered{Writer: e.Writer, Seq: e.Seq}] = v
	return v
}

// At returns the entry at a position, or nil.
func (s *Space) At(position uint64) *Entry {
	if i, ok := slices.BinarySearchFunc(s.Log, position, func(e Entry, p uint64) int { return cmp.Compare(e.Position, p) }); ok {
		return &s.Log[i]
	}
	return nil
}

func (s *Space) cursorAt(position uint64) lens.Cursor {
	if e := s.At(position); e != nil {
		return lens.Cursor{Epoch: e.Epoch, Position: position}
	}
	return lens.Cursor{}
}

func (s *Space) hasRejected(writer uint64, since lens.Cursor) bool {
	for stamp, v := range s.receipts {
		if stamp.Writer == writer && v.Code != "" && v.At.Position > since.Position {
			return true
		}
	}
	return false
}

// rejections gives an author's rejected edits after a cursor.
func (s *Space) rejections(author string, since lens.Cursor) resolve.Rejections {
	return func(yield func(resolve.RejectedEdit) bool) {
		for i := len(s.Log) - 1; i >= 0 && s.Log[i].Position > since.Position; i-- {
			var edit wire.Edit
			e, number := s.Log[i].Read(), lens.Numbered{Writer: s.Log[i].Writer, Seq: s.Log[i].Seq}
			if s.Log[i].Author == author && e.Code != "" && s.receipts[number].Code != "" && edit.Decode(e.Body) == nil &&
				!yield(resolve.RejectedEdit{Numbered: number, Code: e.Code, IsHeld: s.receipts[number].Code == lens.RuleUndecided, Ops: edit.Ops}) {
				return
			}
		}
	}
}

// Expire forgets the ops up to a position, as the passing of the retention does. Conflicts stay open.
func (s *Space) Expire(position uint64) {
	for key, r := range s.records {
		s.resolver.Expire(key.Table, r, position)
	}
}

// Trim drops the ops up to a position from the histories, as a server does in a very busy space.
func (s *Space) Trim(position uint64) {
	for key, r := range s.records {
		s.resolver.Trim(key.Table, r, position)
	}
}

// A Backup is a space as it once was, without its catalog.
type Backup struct {
	log      []Entry
	lineage  resolve.Lineage
	receipts map[lens.Numbered]wire.Verdict
}

// BackUp returns a backup.
func (s *Space) BackUp() *Backup {
	return &Backup{slices.Clone(s.Log), s.lineage, maps.Clone(s.receipts)}
}

// Restore puts back a backup, and starts a new epoch. Positions go on rising.
func (s *Space) Restore(b *Backup) {
	t := s.Translator()
	s.Log, s.lineage, s.receipts = slices.Clone(b.log), append(slices.Clip(b.lineage), s.Head().Epoch+1), maps.Clone(b.receipts)
	s.Public, s.records = lens.NewState(t), map[lens.Key]*resolve.Record{}
	for i := range s.Log {
		s.Log[i].Install(s.records)
		for step := range s.Log[i].Read().Steps() {
			s.Public.Install(step)
		}
	}
	s.setResolver(t)
}
