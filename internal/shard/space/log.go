package space

import (
	"iter"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const logRows = string(rune(store.KindLog))

// A Note is what only the server knows of one op of a change. Package resolve owns its text.
type Note struct {
	// Edit is the edit's index in its change, and Op the op's in its edit. For an effect of the server's own, Op is [lens.Effect.Op].
	Edit, Op int
	Text     string
}

// Notes are those of one change, in order of edit and op.
type Notes []Note

// Of returns the note for a step of the edit at an index, or "".
func (notes Notes) Of(edit int, step *lens.Step) string {
	op := step.Index
	if step.Op == nil {
		op = step.Effect.Op
	}
	i, found := slices.BinarySearchFunc(notes, Note{Edit: edit, Op: op}, func(a, b Note) int {
		if a.Edit != b.Edit {
			return a.Edit - b.Edit
		}
		return a.Op - b.Op
	})
	if !found {
		return ""
	}
	return notes[i].Text
}

func encodeNotes(notes Notes) string {
	var b []byte
	for _, n := range notes {
		if n.Text != "" {
			b = wire.AppendString(wire.AppendUint(wire.AppendUint(b, n.Edit), n.Op), n.Text)
		}
	}
	return wire.Freeze(b)
}

func decodeNotes(encoded string) (notes Notes, _ error) {
	r := wire.NewReader(encoded)
	for r.More() {
		notes = append(notes, Note{int(r.Uint32()), int(r.Uint32()), r.Text()})
	}
	return notes, r.Err()
}

// Entries ranges over the entries of the log that end after a position, as they are stored. Each is valid until the next.
func (v *View) Entries(after uint64) iter.Seq[*command.Entry] {
	return func(yield func(*command.Entry) bool) {
		if after < v.rows.Head {
			for e := range v.snapshot.Entries(v.scan(logRows, store.LogKey(max(after, v.layout.Floor)+1)), after) {
				if !yield(e) {
					return
				}
			}
		}
		v.awaitPacking()
		for _, e := range v.appended {
			if v.Err() != nil || e.Last > after && !yield(&e) {
				return
			}
		}
	}
}

// Log ranges over the changes that end after a position, as far as they have not been trimmed, each with its notes.
// The first may begin at or before that position.
func (v *View) Log(after uint64) iter.Seq2[*wire.Change, Notes] {
	return func(yield func(*wire.Change, Notes) bool) {
		for e := range v.Entries(after) {
			for _, c := range v.open(e) {
				if c.Last() > after && !yield(c.Change, c.notes) {
					return
				}
			}
		}
	}
}

type notedChange struct {
	*wire.Change
	notes Notes
}

// open decodes an entry, and keeps none of its memory.
func (v *View) open(e *command.Entry) []notedChange {
	changes, err := openEntry(strings.Clone(e.Frame), strings.Clone(e.Note))
	v.Unreadable(err)
	return changes
}

// openEntry decodes a change with its notes, or a segment, whose note is empty or else packs one string for each change.
func openEntry(frame, note string) (changes []notedChange, err error) {
	isSegment := !wire.IsChange(frame)
	if isSegment && note != "" {
		var packed wire.Packed
		packed.Read(new(wire.NewReader(note)))
		if note, err = packed.Unpack(wire.MaxUnpackedBytes); err != nil {
			return nil, err
		}
	}
	each := wire.NewReader(note)
	err = wire.EachChange(frame, func(change *wire.Change) error {
		own := note
		if isSegment && note != "" {
			own = each.Text()
		}
		notes, err := decodeNotes(own)
		changes = append(changes, notedChange{change, notes})
		return err
	})
	if err != nil || each.Err() != nil {
		return nil, wire.ErrMalformed
	}
	return changes, nil
}

// TimeAt returns the time of the change that holds a position, or 0 if the log does not.
func (v *View) TimeAt(position uint64) uint64 {
	if position > v.layout.Floor {
		for change := range v.Log(position - 1) {
			if change.Position <= position {
				return change.Time
			}
			break
		}
	}
	return 0
}

// Trim drops the oldest history until its unpacked size is within one limit, and the stored size of the whole log within another.
// It never drops the last entry that has been folded, by which a cursor there can be checked.
func (tx *Tx) Trim(maxUnpacked, maxStored uint64) {
	l := &tx.layout
	if l.FoldedEnd-l.FloorEnd <= maxUnpacked && l.LogBytes <= maxStored {
		return
	}
	for e := range tx.Entries(l.Floor) {
		if e.Loose || e.Last >= l.Folded || l.FoldedEnd-e.End < maxUnpacked && l.LogBytes <= maxStored {
			return
		}
		tx.noteAmendmentIn(e)
		tx.write(command.Row{Key: store.LogKey(e.Last), Deleted: true})
		l.Floor, l.FloorEnd, l.LogBytes = e.Last, e.End, l.LogBytes-min(storedSize(e), l.LogBytes)
	}
}

func storedSize(e *command.Entry) uint64 { return uint64(len(e.Frame) + len(e.Note)) }

// A Usage counts the applied edits that one version wrote to a space.
type Usage struct {
	Version uint32
	Edits   uint64
}

var usageRow = NewKind('u', "counts of edits by version")

type usages []Usage

func (all *usages) add(version uint32, edits uint64) {
	i, found := slices.BinarySearchFunc(*all, version, func(u Usage, version uint32) int { return int(u.Version) - int(version) })
	if !found {
		*all = slices.Insert(*all, i, Usage{Version: version})
	}
	(*all)[i].Edits += edits
}

func (all *usages) encode() string {
	return wire.Freeze(wire.AppendList(nil, *all, func(u *Usage, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(b, u.Version), u.Edits)
	}))
}

func (all *usages) read(r *wire.Reader) {
	*all = wire.ReadList(r, func(u *Usage, r *wire.Reader) { u.Version, u.Edits = r.Uint32(), r.Uint() })
}

// Usage counts every edit ever applied to the space, in order of version. Folds keep the counts, so trimming the log loses nothing.
func (v *View) Usage() []Usage {
	return v.usageWith(v.readTail(v.layout.Folded, func(*command.Entry) bool { return true }))
}

func (v *View) usageWith(t *tail) (all usages) {
	v.Decode(usageRow, "", all.read)
	for _, u := range t.usage {
		all.add(u.Version, u.Edits)
	}
	return all
}
