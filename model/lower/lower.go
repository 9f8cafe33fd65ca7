package lower

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// ErrNeedsRecords refuses an edit that can only be lowered with the records of its space.
var ErrNeedsRecords = &lens.Error{Code: lens.Invalid, Reason: "the edit can only be resolved against the records of its space"}

// An Author is whoever writes an edit, with what they were looking at.
type Author struct {
	Version uint32
	// Space has the records as they are on show now. If it is nil, an edit that needs them fails with [ErrNeedsRecords].
	Space lens.Space
	// Saw has, by index, the records as they were when the author began each named op. It may be short, and have nils.
	// An op that has such a view needs no Base. For any other, only its Base can say that the author saw something older.
	Saw []lens.Space
	// Opened has, by index, when the form or the copy was made that each named op comes from, which may be before its view.
	// It may be short, and has nil for an op that is as old as its view.
	Opened []*Opening
	// Device is the author in the stamps of a device's own cells.
	Device string
	// Seed makes the ids of new items. It must be random, or a hash of something that no other edit has.
	Seed uint64
	// Cursor becomes that of each op.
	Cursor lens.Cursor
	// Present, unless it is zero, is the cursor of Space. It stands in for that of a program whose base shows all that a delete hides.
	Present lens.Cursor
	// Past is nil unless the author is a program with a cursor.
	Past *Past
	History
	// Program says that the author is not a device. It has seen only what its bases and its cursor say, and Space is read
	// only for what cannot be lowered without it. Its write to a sum with a base is an increment, unless AfterRejection is set.
	Program, AfterRejection bool
	// Writer is a program's number. Where it gives no base, it knows the entries that it has itself put in a list.
	Writer uint64
	// IsResent says that a program sends the edit again after a restore, so an entry that it had seen may have yet to return.
	IsResent bool
	// LacksSeen, unless it is nil, reports whether any of the edits up to its Cursor may have yet to return.
	LacksSeen func() bool
	// OnlyNew says that a create must never change a row. Its id is then looked for only in the record that it names.
	OnlyNew bool
	// EntryIDs, unless it is nil, is given the id that each entry of a whole list has come to have, by the list and its parent.
	EntryIDs map[lens.Key][]string
	// Import says that the program is an import, whose write of an array that equals its base is logged although it changes nothing.
	Import bool
}

// Edit returns the ops that an edit stands for, and for each the index of the named op from which it comes. They still have
// to pass [lens.Translator.Validate], and lack their homes, their parents and what they need. The same input always gives the
// same ops. The error is an [*lens.Error].
//
// Null for an object clears each of its fields. A create may hold whole lists, whose entries become creates of their own.
// An update may not, unless its version shows the list as an array or as its first entry, or a view or its base says what list was seen.
func Edit(t *lens.Translator, a *Author, named []lens.NamedOp) (ops []lens.Op, from []int, err error) {
	if !t.IsPublished(a.Version) {
		return nil, nil, lens.Invalidf("version %d is not published", a.Version)
	}
	d := draft{Translator: t, Author: a, named: named}
	created := map[lens.Key]int{} // by which named op, if a create must not update
	for i := range named {
		n := &named[i]
		if t.ShapeNamed(a.Version, n.Collection) == nil && t.Composite(a.Version, n.Collection) == nil {
			return nil, nil, lens.Invalidf("version %d has no collection %s; it has %s", a.Version, lens.Quote(n.Collection), collectionNames(t, a.Version))
		}
		if n.To != "" {
			return nil, nil, lens.Invalidf("op %d has `to`, but no op can ask for a move to another space", i+1)
		}
		if d.saw = nil; i < len(a.Saw) {
			d.saw = a.Saw[i]
		}
		if d.opening, d.isOfForm = nil, n.Base != nil; i < len(a.Opened) {
			d.opening = a.Opened[i]
		}
		err := d.add(step{NamedOp: *n}, nil)
		if rejection, ok := errors.AsType[*lens.Error](err); ok {
			return nil, nil, rejection
		} else if err != nil {
			return nil, nil, lens.Invalidf("op %d, on %s %s at version %d: %v", i+1, n.Collection, lens.Quote(n.ID), a.Version, err)
		}
		if tooLarge := d.rereads.Err(); tooLarge != nil {
			return nil, nil, tooLarge
		}
		if len(d.ops) == 0 && i == len(named)-1 { // an edit that changes nothing still gets a verdict
			d.ops = append(d.ops, d.idle)
		}
		for _, op := range d.ops[len(from):] {
			if first, isMade := created[op.Key]; op.Create && isMade && first != i {
				return nil, nil, &lens.Error{Code: lens.IDTaken, Reason: fmt.Sprintf("ops %d and %d both create %s", first+1, i+1, lens.Quote(op.ID))}
			} else if op.Create && a.OnlyNew {
				created[op.Key] = i
			}
		}
		from = append(from, slices.Repeat([]int{i}, len(d.ops)-len(from))...)
	}
	return d.ops, append(from, slices.Repeat([]int{len(named) - 1}, len(d.ops)-len(from))...), nil
}

// Resolve is [Edit] for an author who has no records and has seen nothing.
func Resolve(t *lens.Translator, version uint32, named []lens.NamedOp) ([]lens.Op, error) {
	ops, _, err := Edit(t, &Author{Version: version}, named)
	return ops, err
}

func collectionNames(t *lens.Translator, version uint32) string {
	var names []string
	for _, table := range t.Catalog().Version(version).Tables {
		names = append(names, table.Collection())
	}
	return strings.Join(slices.Compact(names), ", ")
}

// A step is a named op that is being lowered: one of the edit's own, or one that its whole list stands for.
type step struct {
	lens.NamedOp
	// byBase says that Base may be of another record, so that a cursor cannot say what its author had seen.
	byBase bool
	// inCreate says that the op is on an entry of a create's list, and so may hold whole lists itself.
	inCreate bool
	// isGuess says that the op's entry may have been taken for another.
	isGuess bool
	// needs becomes [lens.Op.Needs].
	needs lens.OpKey
	// missed is what the author is known not to have seen.
	missed []lens.Exception
}

// A draft is an edit that is being lowered.
type draft struct {
	*lens.Translator
	*Author
	named []lens.NamedOp // the whole edit
	ops   []lens.Op
	idle  lens.Op    // the last update that has turned out to write nothing
	saw   lens.Space // the view of the named op at hand, or nil
	seeds uint64
	// These two are of that op too.
	opening  *Opening
	isOfForm bool
	// rereads are counted only for a program, whose space waits for its edit to be lowered.
	rereads lens.Rereads

	// These are made once an op needs them.
	lists         *lists
	present, past layer
	awaited       map[lens.Key][]lens.Cell // see [draft.awaitedSlots]
}

// nextSeed returns another seed each time.
func (d *draft) nextSeed() uint64 {
	d.seeds++
	return d.Seed + d.seeds*0x9e3779b97f4a7c15
}

func isIdle(op *lens.Op) bool { return !op.Create && len(op.Writes) == 0 && op.Move == nil }

// push adds an op, unless it does nothing.
func (d *draft) push(op lens.Op) {
	op.Program, op.Seen.Cursor = d.Program, cmp.Or(op.Seen.Cursor, d.Cursor)
	if !isIdle(&op) {
		d.date(&op)
		d.ops = append(d.ops, op)
	} else {
		d.idle = lens.Op{Address: op.Address, Program: d.Program, Seen: lens.Sight{Cursor: d.Cursor}}
	}
}

// add lowers one named op. within is the op whose whole list it comes from, or nil.
func (d *draft) add(n step, within *lens.Op) error {
	kind := lens.ParseOpKind(n.Op)
	if kind == 0 {
		return fmt.Errorf("op must be create, update, delete or restore, not %s", lens.Quote(n.Op))
	} else if len(n.Increment)+len(n.Recount) > 0 && kind != lens.Update {
		return errors.New("only an update can increment or recount a field")
	}
	if d.saw != nil {
		n.Base = nil
	}
	sh := d.ShapeNamed(d.Version, n.Collection)
	if sh == nil {
		return d.addToComposite(d.Composite(d.Version, n.Collection), kind, n)
	} else if err := d.checkShown(sh, kind, n.ID); err != nil {
		return err
	}
	b := d.newBuilder(sh, kind, &n)
	if err := b.build(); err != nil {
		return err
	}
	if within != nil && !d.Program {
		b.op.WholeCopy = within.WholeCopy
	}
	entries, err := b.entries()
	if err != nil {
		return err
	}
	if d.push(b.op); d.Program && within == nil && isIdle(&b.op) { // only the leader can tell that its record is missing or deleted
		d.ops = append(d.ops, d.idle)
	}
	for _, e := range entries {
		e.Exact = n.Exact
		if err := d.add(e.step, &b.op); err != nil {
			return fmt.Errorf("%s: %w", e.path, err)
		}
	}
	return nil
}

// Agrees reports whether a space can be the view from which an op was made. That is so if the op's Base has each field
// that it sets, and the space shows its record with every value of that Base.
func Agrees(t *lens.Translator, version uint32, n *lens.NamedOp, src lens.Space) bool {
	doc, _ := t.Get(version, n.Collection, n.ID, src)
	return doc != nil && len(n.Base) > 0 && covers(n.Base, "", n.Set) && showsAll(doc, "", n.Base)
}

func covers(base map[string]any, prefix string, set map[string]any) bool {
	for key, v := range set {
		inner, _ := v.(map[string]any)
		if _, said := lens.LookUp(base, prefix+key); !said && (len(inner) == 0 || !covers(base, prefix+key+".", inner)) {
			return false
		}
	}
	return true
}

func showsAll(doc map[string]any, prefix string, base map[string]any) bool {
	for key, said := range base {
		if shown, ok := lens.LookUp(doc, prefix+key); ok && !equal(shown, said) {
			return false
		}
	}
	return true
}

// equal compares two values that an app may have spelled with ints.
func equal(a, b any) bool { return lens.Encoded(a) == lens.Encoded(b) }

// checkShown refuses a create or a delete of a record that a collection does not show, if the author has the records.
func (d *draft) checkShown(sh *lens.Shape, kind lens.OpKind, id string) error {
	if kind != lens.Create && kind != lens.Delete || !sh.HasConditions() || d.Space == nil {
		return nil
	}
	src := d.seen()
	if r := src.Record(sh.Slot, id); !r.Exists() || r.Deleted() && !d.Program || d.Meets(sh, lens.Subject{ID: id, Record: r, Src: src}) {
		return nil // a device leaves a deleted record to the server, which knows what the author had seen
	} else if kind == lens.Delete || sh.Part != nil {
		return &lens.Error{Code: lens.RecordMissing, Reason: fmt.Sprintf("%s does not show a record %s", sh.Name, lens.Quote(id))}
	}
	return &lens.Error{Code: lens.IDTaken, Reason: lens.TakenReason(sh, id)}
}

// text returns the string that v holds, or "" for any other value.
func text(v any) string {
	s, _ := v.(string)
	return s
}
