package reads

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxSearched is how many records that have moved away are searched for an item whose id does not say which holds it.
const maxSearched = 1 << 16

// A NamedEdit is an HTTP writer's edit, before it has been put into slots.
type NamedEdit struct {
	Writer space.Writer
	Seq    uint64
	Seen   uint64
	Ops    []lens.NamedOp
	// OnlyNew is that of [space.Batch]. To a shard, a new item of an array is only a write to that.
	OnlyNew bool `json:",omitempty"`
	// Sought is what [Fetch] is to find, and Holders what it is to return only if it holds an item that an op names.
	Sought, Holders []space.Sought
	// Fetched is what [Lower] is to take as part of its space.
	Fetched []Fetched
	// Searched says that the other spaces have been asked for those.
	Searched bool `json:",omitempty"`
}

// Fetched is a record that has moved, or an item of its lists, as it is in the space that has it now.
type Fetched struct {
	Key    wire.Key
	Record []byte
	Seen   uint64 // see [space.Sought]
	Space  string
}

// Lowered is an edit in slots, with a position that its author can be said to have seen, or why it is refused.
type Lowered struct {
	Body    []byte // of a [wire.Edit]
	Refused *lens.Error
	Next    uint64 // the writer's next number
	// Taken are the records that it would create, but whose ids are those of records which their collections do not show.
	Taken []lens.Name
	// Sought are records that it needs, and that have moved. Holders are those that may hold an item which it names.
	Sought, Holders []space.Sought
	// Items is that of [space.Draft], if the edit may be kept as it was sent.
	Items []byte
}

// Lower resolves an edit that needs the records of its space. A device does that against its own copy.
var Lower = define("lower", func(s *scene) (lowered Lowered, _ *model.Problem) {
	// The records must hold the writer's earlier edits, or this one could undo them.
	if problem := s.checkGap(s.Edit.Writer, s.Edit.Seq); problem != nil {
		return lowered, problem
	}
	l, next := s.lowering(), s.Next(s.Edit.Writer)
	lowered.Next = next
	ops, err := l.resolveEdit()
	refusal, _ := errors.AsType[*lens.Error](err)
	isMissing := refusal != nil && refusal.Code == lens.RecordMissing
	if isMissing {
		ops, err = s.t.ResolveAmongDeleted(s.Version, s.Edit.Ops, l)
	}
	if isMissing && s.Edit.Seq == next && !s.Edit.Searched {
		lowered.Holders = l.seekHolders()
	}
	if isMissing && err != nil && (s.Edit.Searched || len(lowered.Holders)+len(l.sought) == 0) {
		ops, err = s.t.ResolveAmongRemoved(s.Version, s.Edit.Ops, l)
	}
	if lowered.Refused, _ = errors.AsType[*lens.Error](err); err == nil {
		edit := wire.Edit{Ops: ops, Seen: s.sightOf(s.Edit.Writer).next(s.Version, ops)}
		lowered.Body = edit.Append(nil)
	} else {
		lowered.Taken = s.t.Taken(s.Version, s.Edit.Ops, l)
	}
	if s.Edit.Seq == next && (err != nil || s.Edit.Fetched != nil) {
		lowered.Items = space.NoteItems(l.findItems())
	}
	if s.Edit.Seq < next || s.Edit.Searched { // it has its verdict, or this is the second try
		return lowered, nil
	}
	lowered.Sought = slices.Collect(maps.Values(l.sought))
	return lowered, nil
})

// A lowering is a space with the records that have been fetched for an edit. It notes any others that the edit needs.
type lowering struct {
	*scene
	fetched *lens.State
	found   map[wire.Key]Fetched // each of those
	sought  map[wire.Key]space.Sought
}

func (s *scene) lowering() *lowering {
	l := &lowering{s, lens.NewState(s.t), map[wire.Key]Fetched{}, map[wire.Key]space.Sought{}}
	for _, f := range s.Edit.Fetched {
		if record := new(lens.Record); wire.DecodeRecord(string(f.Record), record) == nil && s.View.Record(f.Key.Table, f.Key.ID) == nil {
			l.fetched.Put(f.Key.Table, f.Key.ID, record)
			l.found[f.Key] = f
		}
	}
	return l
}

func (l *lowering) resolveEdit() ([]lens.Op, error) {
	for i := 0; i < len(l.Edit.Ops) && l.Edit.OnlyNew; i++ {
		if op := &l.Edit.Ops[i]; l.t.CreatesOverItem(l.Version, op, l) {
			return nil, &lens.Error{Code: lens.IDTaken, Reason: fmt.Sprintf("%s %.80q exists already", op.Collection, op.ID)}
		}
	}
	return l.t.ResolveIn(l.Version, l.Edit.Ops, l, true)
}

func (l *lowering) Record(table schema.Slot, id string) *lens.Record {
	record, key := cmp.Or(l.scene.Record(table, id), l.fetched.Record(table, id)), wire.Key{Table: table, ID: id}
	if record == nil {
		if sought, left := l.seek(key); left {
			l.sought[key] = sought
		} else if l.heldItsID(key) {
			return &lens.Record{Born: 1}
		}
	}
	return record
}

// Home makes l a [lens.ScatteredSpace].
func (l *lowering) Home(table schema.Slot, id string) string {
	return l.found[wire.Key{Table: table, ID: id}].Space
}

// heldItsID reports whether a record of a union has been erased since the edit's author read it. The edit is then taken to be
// for that record, and not for a namesake in another source, which now shows under its id.
func (l *lowering) heldItsID(record wire.Key) bool {
	table := l.t.Catalog().Version(l.Version).TableBySlot(record.Table)
	return l.Edit.Seen != 0 && table != nil && table.Source != nil && table.Source.Kind == schema.Union && l.ErasedSince(record, l.Edit.Seen)
}

func (l *lowering) seek(record wire.Key) (space.Sought, bool) {
	creates := func(op lens.NamedOp) bool {
		table := l.t.Catalog().Version(l.Version).Table(op.Collection)
		return op.Op == lens.Create.String() && op.ID == record.ID && table != nil && table.Slot == record.Table && table.Link == nil
	}
	if left := l.Departure(record).Left; left != 0 && l.Edit.Seen >= left && slices.ContainsFunc(l.Edit.Ops, creates) {
		return space.Sought{}, false // its author has heard of the move, so this is a new record with the same id
	} else if l.Admin {
		return l.Seek(record, "", l.Edit.Seen)
	}
	return l.Seek(record, l.Edit.Writer.Subject, l.Edit.Seen)
}

func (l *lowering) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	return concat(l.scene.Children(table, link, parent), l.fetched.Children(table, link, parent))
}

// Scan is in order of id only within each of the two parts. Lowering needs no order.
func (l *lowering) Scan(table schema.Slot, after string) iter.Seq2[string, *lens.Record] {
	return concat(l.scene.Scan(table, after), l.fetched.Scan(table, after))
}

func (l *lowering) Sweep(table schema.Slot) iter.Seq2[string, *lens.Record] {
	return concat(l.scene.Sweep(table), l.fetched.Scan(table, ""))
}

func concat(parts ...iter.Seq2[string, *lens.Record]) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		for _, part := range parts {
			for id, record := range part {
				if !yield(id, record) {
					return
				}
			}
		}
	}
}

// Sight makes l a [lens.SightedSpace]. Nobody here has seen an item that was made after its parent had left.
func (l *lowering) Sight(table schema.Slot, id string, placed *lens.Stamp) lens.Sight {
	key, writer := wire.Key{Table: table, ID: id}, l.Edit.Writer
	found, moved := l.found[key]
	seen := found.Seen
	if !moved {
		seen = l.Edit.Seen
	}
	switch {
	case moved && l.Departure(key).To == "":
		return lens.Unseen
	case placed.Position <= seen || placed.Launch == 0 && placed.Subject == writer.Subject && placed.Author == writer.Author:
		return lens.Seen
	case seen == 0:
		return lens.Unsure
	}
	return lens.Unseen
}

// OnlyCreates is for [lens.SightedSpace].
func (l *lowering) OnlyCreates() bool { return l.Edit.OnlyNew }

// Held is for [lens.SightedSpace].
func (l *lowering) Held(table schema.Slot, id string) []lens.Set {
	return l.heldSets(l.Edit.Writer, table, id)
}

// AsSeen is for [lens.SightedSpace].
func (l *lowering) AsSeen() lens.Space {
	if l.Edit.Seen == 0 || l.Edit.Seen >= l.Head() {
		return nil
	}
	return asSeen{l.scene}
}

// asSeen is a space as it was at the cursor of an edit. A record that only its writer has changed since is as it is now.
type asSeen struct{ *scene }

func (s asSeen) then(table schema.Slot, id string, now *lens.Record) *lens.Record {
	isOwn := func(by *lens.Stamp) bool {
		return by.Launch == 0 && by.Subject == s.Edit.Writer.Subject && by.Author == s.Edit.Writer.Author
	}
	isMissed := func(by *lens.Stamp) bool { return by.Position > s.Edit.Seen && !isOwn(by) }
	if now == nil || !slices.ContainsFunc(now.Cells, func(c lens.Cell) bool { return isMissed(&c.Stamp) || c.Merge != nil && isMissed(&c.Merge.With) }) {
		return now
	}
	p := s.pastOf(now)
	s.replay(map[recordKey]*past{{table, id}: p}, s.Edit.Seen)
	return s.withoutErased(p.then)
}

func (s asSeen) Record(table schema.Slot, id string) *lens.Record {
	return s.then(table, id, s.scene.Record(table, id))
}

func (s asSeen) Sweep(table schema.Slot) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		for id, now := range s.scene.Sweep(table) {
			if !yield(id, s.then(table, id, now)) {
				return
			}
		}
	}
}

// seekHolders tries each op alone, so that all which has moved is noted at once. It returns the records that have
// left with an array, if an op names an item that is in none here.
func (l *lowering) seekHolders() (holders []space.Sought) {
	version, searched := l.t.Catalog().Version(l.Version), map[schema.Slot]bool{}
	if !slices.ContainsFunc(version.Tables, func(table schema.Table) bool { return l.hasDeparted(table.Slot) }) {
		return nil
	}
	for i, op := range l.Edit.Ops {
		_, err := l.t.ResolveIn(l.Version, l.Edit.Ops[i:i+1], l, true)
		refusal, _ := errors.AsType[*lens.Error](err)
		sources := version.Sources(op.Collection)
		if refusal == nil || refusal.Code != lens.RecordMissing || len(sources) == 0 || sources[0].Source.Kind != schema.Items || searched[sources[0].Slot] {
			continue
		}
		table := sources[0].Slot
		searched[table] = true
		for id := range l.Departed(table) {
			if len(holders) == maxSearched {
				break
			} else if sought, left := l.seek(wire.Key{Table: table, ID: id}); left && l.View.Record(table, id) == nil {
				l.use(len(id) + len(sought.Space))
				holders = append(holders, sought)
			}
		}
	}
	return holders
}

// HolderTable returns the table of the records whose arrays may have the item that an op names, or 0 if it names none.
func HolderTable(version *schema.Version, op *lens.NamedOp) schema.Slot {
	sources := version.Sources(op.Collection)
	if len(sources) == 0 || sources[0].Source.Kind != schema.Items {
		return 0
	} else if op.Op == lens.Create.String() && (op.Parent != "" || op.Set[sources[0].Source.Parent] != nil) {
		return 0 // it says whose item it is
	}
	return sources[0].Slot
}

// findItems returns the items that the edit names, by their record's table and the id that it gives them. It leaves out one that
// may be in either of two records. A deleted record counts only if no other has the item, as when the edit is resolved.
func (l *lowering) findItems() map[wire.Key]space.FoundItem {
	version, named, tables := l.t.Catalog().Version(l.Version), map[wire.Key]bool{}, map[schema.Slot]bool{}
	for i := range l.Edit.Ops {
		if table := HolderTable(version, &l.Edit.Ops[i]); table != 0 {
			named[wire.Key{Table: table, ID: l.Edit.Ops[i].ID}], tables[table] = true, true
		}
	}
	live, deleted := map[wire.Key]space.FoundItem{}, map[wire.Key]space.FoundItem{}
	for table := range tables {
		for id, record := range l.Sweep(table) {
			found := live
			if record.Deleted {
				found = deleted
			}
			for _, item := range l.t.ItemIDs(table, id, record) {
				for _, name := range []wire.Key{{Table: table, ID: item}, {Table: table, ID: item + "@" + id}} {
					if _, isSecond := found[name]; isSecond {
						found[name] = space.FoundItem{}
					} else if named[name] {
						found[name] = l.foundIn(wire.Key{Table: table, ID: strings.Clone(id)}, item)
					}
				}
			}
		}
	}
	maps.Copy(deleted, live)
	maps.DeleteFunc(deleted, func(_ wire.Key, item space.FoundItem) bool { return item.ID == "" })
	return deleted
}

func (l *lowering) foundIn(record wire.Key, item string) space.FoundItem {
	position := l.Head()
	if _, moved := l.found[record]; moved {
		position = max(l.Departure(record).Left, 1) - 1
	}
	return space.FoundItem{Record: record, ID: item, Position: position}
}

func (l *lowering) hasDeparted(table schema.Slot) bool {
	for range l.Departed(table) {
		return true
	}
	return false
}

// Found is what one space has of the records that an edit needs, and where the others have gone.
type Found struct {
	Records         []Fetched
	Sought, Holders []space.Sought
}

// Fetch reads records that have moved to a space, for [Lower] to use in the one that they left.
var Fetch = define("fetch", func(s *scene) (found Found, _ *model.Problem) {
	for _, sought := range s.Edit.Sought {
		if onward, left := s.Onward(sought); left {
			found.Sought = append(found.Sought, onward)
		} else {
			found.Records = s.withItems(found.Records, sought.Record, sought.Seen)
		}
	}
	for _, sought := range s.Edit.Holders {
		if onward, left := s.Onward(sought); left {
			found.Holders = append(found.Holders, onward)
		} else if s.holdsNamedItem(sought.Record) {
			found.Records = s.withItems(found.Records, sought.Record, sought.Seen)
		}
	}
	return found, nil
})

// withItems appends a record, if it is here, and the items of its lists.
func (s *scene) withItems(all []Fetched, key wire.Key, seen uint64) []Fetched {
	record, version := s.Record(key.Table, key.ID), s.t.Catalog().Version(s.Version)
	if record == nil || s.stopped != nil {
		return all
	}
	all = append(all, Fetched{key, wire.AppendRecord(nil, record), seen, s.Question.Space})
	lists := map[schema.Slot]schema.Slot{}
	for _, table := range version.Tables {
		if table.List != nil && table.Link.Table == key.Table {
			lists[table.Slot] = table.Link.Slot
		}
	}
	for table, link := range lists {
		var ids []string
		for id, item := range s.Children(table, link, key.ID) {
			if item.Text(link) == key.ID {
				ids = append(ids, id)
			}
		}
		for _, id := range ids {
			all = s.withItems(all, wire.Key{Table: table, ID: id}, seen)
		}
	}
	return all
}

// holdsNamedItem reports whether an op of the edit names an item of one of a record's arrays.
func (s *scene) holdsNamedItem(key wire.Key) bool {
	alone, record := lens.NewState(s.t), s.View.Record(key.Table, key.ID)
	if record == nil || s.stopped != nil {
		return false
	}
	s.use(record.Weight())
	if record.Deleted { // an edit to its items is then rejected as record_deleted
		record = &lens.Record{Born: record.Born, Cells: record.Cells}
	}
	alone.Put(key.Table, key.ID, record)
	rows := map[string][]lens.Row{}
	return slices.ContainsFunc(s.Edit.Ops, func(op lens.NamedOp) bool {
		if _, read := rows[op.Collection]; !read {
			rows[op.Collection] = s.t.Rows(s.Version, op.Collection, alone)
		}
		_, named := slices.BinarySearchFunc(rows[op.Collection], op.ID, func(row lens.Row, id string) int { return cmp.Compare(row.ID, id) })
		return named
	})
}
