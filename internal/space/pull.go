package space

import "github.com/shapeshift-sync/shapeshift/wire"

// pageBytes is about how much one pull returns.
const pageBytes = 512 << 10

// A Pull asks for the next page of what a device has missed in a space.
type Pull struct {
	Space           string
	Subject, Author string
	Cursor          uint64
	Resume          string // continues a snapshot
	Snapshot        bool   // start a snapshot, even if the log would do
	Tail            bool   // send nothing, and move the cursor to the head
	Pieces          bool   // the device can take a record in pieces
	// Lone says that the shard has one replica, so no fence would notice an older copy of its disk.
	// Cursor is then checked against Time, as in [wire.Follow], and a snapshot ends with its own.
	Lone bool
	Time uint64
}

// Query encodes p for a shard. The answer is a [Page].
func (p *Pull) Query() []byte {
	b := wire.AppendString(append(make([]byte, 0, 128), queryPull), p.Space)
	b = wire.AppendUint(wire.AppendString(wire.AppendString(b, p.Subject), p.Author), p.Cursor)
	b = wire.AppendBool(wire.AppendBool(wire.AppendString(b, p.Resume), p.Snapshot), p.Tail)
	return wire.AppendUint(wire.AppendBool(wire.AppendBool(b, p.Pieces), p.Lone), p.Time)
}

func (p *Pull) read(r *wire.Reader) {
	p.Space, p.Subject, p.Author, p.Cursor = r.Text(), r.Text(), r.Text(), r.Uint()
	p.Resume, p.Snapshot, p.Tail = r.Text(), r.Bool(), r.Bool()
	p.Pieces, p.Lone, p.Time = r.Bool(), r.Bool(), r.Uint()
}

// A Page answers a [Pull].
type Page struct {
	Frames   string // changes, or one page of a snapshot, ready for the device
	Revision uint64 // of the catalog that the frames need
	Head     uint64
	Forked   bool // the device has seen another change at its cursor than the log holds
	// Cursor and Resume are where the device stands once it has the frames.
	Cursor uint64
	Resume string
}

// DecodePage decodes the answer to a pull, which it keeps.
func DecodePage(encoded []byte) (Page, error) {
	r := wire.NewReader(wire.Freeze(encoded))
	p := Page{Revision: r.Uint(), Head: r.Uint(), Forked: r.Bool(), Cursor: r.Uint(), Resume: r.Text(), Frames: r.Rest()}
	return p, r.Err()
}

func (v *View) page(p *Pull) []byte {
	forked, unsure := v.checkCursor(p)
	start := func(cursor uint64, resume string, frameBytes int) []byte {
		b := wire.AppendUint(make([]byte, 0, 32+len(resume)+frameBytes), v.reader.translator.Catalog().Revision())
		return wire.AppendString(wire.AppendUint(wire.AppendBool(wire.AppendUint(b, v.head), forked), cursor), resume)
	}
	switch {
	case p.Tail:
		return start(v.head, "", 0)
	case forked:
		return start(p.Cursor, "", 0)
	case p.Snapshot || p.Resume != "" || unsure || !v.logSuits(p.Cursor):
		page := v.snapshotPage(p)
		if page.Resume != "" {
			return wire.AppendFrame(start(p.Cursor, page.Resume, pageBytes+pageBytes/4), page)
		}
		return wire.AppendFrame(start(page.Cursor, "", 0), page)
	case p.Cursor == v.head:
		return start(v.head, "", 0)
	}
	var frames []byte
	cursor := p.Cursor
	for k, frame := range v.frames(p.Cursor) {
		if frames, cursor = append(frames, frame...), k.lastNumber(); len(frames) >= pageBytes {
			break
		}
	}
	return append(start(cursor, "", len(frames)), frames...)
}

// checkCursor compares the change at a device's cursor with the one that it has seen there. It is
// unsure if the log no longer holds that change.
func (v *View) checkCursor(p *Pull) (forked, unsure bool) {
	if !p.Lone || p.Time == 0 {
		return false, false
	}
	if p.Cursor <= v.floor {
		return false, true
	}
	return v.timeAt(p.Cursor) != p.Time, false
}

// timeAt returns the time of the change that holds a position, or 0 if the log does not.
func (v *View) timeAt(position uint64) uint64 {
	if position > v.floor {
		for change := range v.Log(position - 1) {
			return change.Time
		}
	}
	return 0
}

// logSuits reports whether the log reaches back to cursor, and is not much larger than a snapshot.
func (v *View) logSuits(cursor uint64) bool {
	if cursor < v.floor || cursor > v.head {
		return false
	}
	return cursor >= v.folded || (v.folded-cursor)*(v.logBytes/(v.folded-v.floor)) <= v.recordBytes+pageBytes
}
