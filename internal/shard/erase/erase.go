// Package erase keeps each space's part of the list of erasures, and notes when the space must be searched for erased values.
// Package erasure does that search, and docs/erasure.md is the guide.
package erase

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The list outlasts the log, so a download can tell a device of an erasure whose entry has been trimmed.
var listRows = space.NewKind('R', "erasures") // the position that announced it, an address -> the rest of an Erasure

// DueRows is the kind of row that a space has only while an erasure is unfinished there, or may be.
var DueRows = space.NewKind('S', "unfinished erasures")

// The rows of that kind.
const (
	searchRow  = "s" // the head at the time -> the position after which the log and the kept edits may hold erased values
	untoldRow  = "u" // an address of which other spaces may have values -> nothing
	unaskedRow = "w" // an address whose seat, in another space, has yet to be asked whether it is erased -> nothing
)

// These may follow the head in the name of a search, in this order.
const (
	forNew    = "new"   // it is for an erasure that [Origin.IsNew]
	onlyEdits = "edits" // see [SearchFor]
)

// StateRows is the kind of row that a space has once anything has been erased there.
var StateRows = space.NewKind('T', "state of erasure")

// A State is that row.
type State struct {
	Last   uint64 // the position of the last erasure
	Fields uint64 // how many of the catalog's erased slots the space has announced
	// Rewrites rises whenever erased values have been replaced, so that each replica compacts its tables, and a continuous backup
	// gives up its earlier restore points.
	Rewrites uint64
	// Torn is the last position at which the log puts a surviving record below an erased one, or 0. A device that is before it
	// may lack that parent, so it is sent pages instead. Programs are still sent the log.
	Torn uint64
}

// tornField is the tag of that later field. A node of release 0.3 passes over it.
const tornField = 1

// ReadState returns the state of a space.
func ReadState(v *space.View) (s State) {
	v.Decode(StateRows, "", s.read)
	return s
}

// DecodeState returns the state that such a row holds.
func DecodeState(stored string) (s State) {
	s.read(new(wire.NewReader(stored)))
	return s
}

func (s *State) read(r *wire.Reader) {
	*s = State{Last: r.Uint(), Fields: r.Uint(), Rewrites: r.Uint()}
	for r.More() {
		if tag, field := r.Uint(), wire.NewReader(r.Text()); tag == tornField {
			s.Torn = field.Uint()
		}
	}
}

func (s State) put(tx *lead.Tx) {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, s.Last), s.Fields), s.Rewrites)
	if s.Torn != 0 {
		b = wire.AppendString(wire.AppendUint(b, tornField), wire.Freeze(wire.AppendUint(nil, s.Torn)))
	}
	tx.Put(StateRows, "", wire.Freeze(b))
}

// NoteTorn raises [State.Torn] to a position. It must come before the log is blanked.
func NoteTorn(tx *lead.Tx, position uint64) {
	if s := ReadState(tx.View); s.Torn < position {
		s.Torn = position
		s.put(tx)
	}
}

// NoteRewrite records that a transaction, or any before it, has replaced erased values.
func NoteRewrite(tx *lead.Tx) {
	s := ReadState(tx.View)
	s.Rewrites++
	s.put(tx)
}

// EntryEffects is the most erasures that one entry of the log announces.
const EntryEffects = 1024

// An Erasure is one line of the list.
type Erasure struct {
	// Address names a record, a field or a file, as an effect of the kind [lens.Erase] does.
	lens.Address
	Position uint64
	Subject  string
	Time     uint64 // Unix milliseconds
	// Items has a hash of the id of each item in the record's arrays. Spared has those of the items that it had given to others.
	Items, Spared []string
}

// IsRecord reports whether it is neither a field nor a file.
func (e *Erasure) IsRecord() bool { return e.Table != 0 && e.ID != "" }

// Announce logs that some records, fields or files have been erased, and adds them to the list. It fills in when, and who asked.
func Announce(tx *lead.Tx, subject string, erased []Erasure) {
	for some := range slices.Chunk(erased, EntryEffects) {
		change := Change(some)
		change.Subject, change.Time = subject, uint64(max(time.Now().UnixMilli(), 1))
		tx.SetUrgent()
		tx.Append(&change)
		List(tx, subject, tx.Head(), change.Time, some)
	}
}

// List adds to the list some erasures that the log has announced at a position and a time.
func List(tx *lead.Tx, subject string, position, time uint64, erased []Erasure) {
	state := ReadState(tx.View)
	for _, e := range erased {
		b := wire.AppendUint(wire.AppendString(nil, subject), time)
		b = wire.AppendList(wire.AppendList(b, e.Items, appendText), e.Spared, appendText)
		if tx.Put(listRows, space.Number(position)+rowOf(e.Address), wire.Freeze(b)); e.ID == "" {
			state.Fields++
		}
	}
	state.Last = position
	state.put(tx)
}

// Change returns the change that announces some erasures.
func Change(erased []Erasure) wire.Change {
	effects := make([]lens.Effect, len(erased))
	for i := range erased {
		effects[i] = lens.Effect{Kind: lens.Erase, Record: erased[i].Address}
	}
	return wire.OwnChange(effects...)
}

func appendText(s *string, b []byte) []byte { return wire.AppendString(b, *s) }
func readText(s *string, r *wire.Reader)    { *s = r.Text() }

func rowOf(a lens.Address) string { return wire.Freeze(wire.AppendAddress(&a, nil)) }

// After ranges over the erasures that were announced after a position, in order.
func After(v *space.View, position uint64) iter.Seq[*Erasure] {
	return func(yield func(*Erasure) bool) {
		for row, stored := range v.Rows(listRows, "", space.Number(position+1)) {
			r := wire.NewReader(row[8:] + stored)
			e := &Erasure{wire.ReadAddress(&r), binary.BigEndian.Uint64([]byte(row)), r.Text(), r.Uint(), wire.ReadList(&r, readText), wire.ReadList(&r, readText)}
			if v.Unreadable(r.End()); v.Err() != nil || !yield(e) {
				return
			}
		}
	}
}

// Search asks for the log and the kept edits after a position to be searched for erased values.
func Search(tx *lead.Tx, after uint64) {
	row := searchRow + space.Number(tx.Head())
	tx.Decode(DueRows, row, func(r *wire.Reader) { after = min(after, r.Uint()) })
	tx.Put(DueRows, row, wire.Freeze(wire.AppendUint(nil, after)))
}

// SearchFor asks for a [Search] from 0, on behalf of the erasure that has just been announced, or of some fields.
// isOnlyEdits says that no record of the space has ever had the values.
func SearchFor(tx *lead.Tx, isNew, isOnlyEdits bool) {
	row := searchRow + space.Number(tx.Head())
	if isNew {
		row += forNew
	}
	if isOnlyEdits {
		row += onlyEdits
	}
	tx.Put(DueRows, row, wire.Freeze(wire.AppendUint(nil, 0)))
}

// A Stage is some consecutive erasures, of which either all or none are new.
type Stage struct {
	// Through is the position by which they had been announced.
	Through uint64
	IsNew   bool
}

// A Due is the searches that had been asked for at one moment.
type Due struct {
	// After is the earliest of their positions.
	After uint64
	// IsOfRecords says that records may have had the values, now or in the past.
	IsOfRecords bool
	// Stages divide the erasures that they are for. There is at least one, and the last ends at the head.
	// A later erasure may be of the other kind, and has a search of its own.
	Stages []Stage
	rows   map[string]string
}

// IsEmpty reports whether there were none.
func (d *Due) IsEmpty() bool { return len(d.rows) == 0 }

// Searches returns those that are due.
func Searches(v *space.View) Due {
	due, last := Due{After: v.Head(), rows: map[string]string{}}, Stage{}
	for row, stored := range v.Rows(DueRows, searchRow, "") {
		after := new(wire.NewReader(stored)).Uint()
		due.After, due.rows[row] = min(due.After, after), stored
		due.IsOfRecords = due.IsOfRecords || after == 0 && !strings.HasSuffix(row, onlyEdits)
		if after == 0 {
			name := row[len(searchRow):]
			stage := Stage{binary.BigEndian.Uint64([]byte(name)), strings.HasPrefix(name[8:], forNew)}
			if last.Through > 0 && last.IsNew != stage.IsNew {
				due.Stages = append(due.Stages, last)
			}
			last = stage
		}
	}
	due.Stages = append(due.Stages, Stage{v.Head(), last.IsNew || last.Through == 0}) // a search for late edits alone repeats nothing
	return due
}

// Done records that the searches have been made. Any that has been asked for since stays due.
func (d *Due) Done(tx *lead.Tx) {
	for row, read := range d.rows {
		if stored, _ := tx.Get(DueRows, row); stored == read {
			tx.Delete(DueRows, row)
		}
	}
}

// Tell notes that other spaces have yet to hear of an erased address.
func Tell(tx *lead.Tx, a lens.Address) { tx.Put(DueRows, untoldRow+rowOf(a), "") }

// Told undoes Tell.
func Told(tx *lead.Tx, a lens.Address) { tx.Delete(DueRows, untoldRow+rowOf(a)) }

// Untold returns the erasures of those addresses.
func Untold(v *space.View) (untold []Erasure) {
	isUntold := map[string]bool{}
	for row := range v.Rows(DueRows, untoldRow, "") {
		isUntold[row[len(untoldRow):]] = true
	}
	if len(isUntold) > 0 {
		for e := range After(v, 0) {
			if isUntold[rowOf(e.Address)] {
				untold = append(untold, *e)
			}
		}
	}
	return untold
}

// Ask notes that the space has a new row for a seat in another, which may have been erased before that.
func Ask(tx *lead.Tx, a lens.Address) { tx.Put(DueRows, unaskedRow+rowOf(a), "") }

// Asked undoes Ask.
func Asked(tx *lead.Tx, a lens.Address) { tx.Delete(DueRows, unaskedRow+rowOf(a)) }

// Unasked returns those addresses.
func Unasked(v *space.View) (all []lens.Address) {
	for row := range v.Rows(DueRows, unaskedRow, "") {
		all = append(all, wire.ReadAddress(new(wire.NewReader(row[len(unaskedRow):]))))
	}
	return all
}
