package command

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Transaction changes one space, provided that the space, the catalog and the lineage of epochs are still as they were when it
// was computed. One that changes nothing only checks that, and leaves the space's revision as it is.
type Transaction struct {
	Space string
	Basis
	// Urgent says that it is not to wait for a copy of the shard.
	Urgent bool

	// Sealed are the stretches of the log whose loose entries are deleted, first of all. Rows has what replaces them.
	Sealed []Stretch
	// Rows are put or deleted. They are in order of key.
	Rows []Row
	// Entries are appended to the log.
	Entries []Entry
	// Layout, unless it is empty, replaces that of the space's header.
	Layout string
}

// A Basis identifies the state from which a transaction was computed.
type Basis struct {
	Revision uint64 // of the space: how many transactions have changed it
	Catalog  uint64 // the catalog's revision
	Epochs   uint64 // the length of the shard's lineage
}

// A Stretch is the positions after one and through another.
type Stretch struct{ After, Through uint64 }

// A Row is a key of a space, whose first byte is its kind, with its value.
type Row struct {
	Key, Value string
	Deleted    bool
}

// An Entry is one frame of a space's log. The log stores it in the bytes in which it travels.
type Entry struct {
	// Last is its last position, and End the unpacked size of all that the log has had up to there.
	Last, End uint64
	// Loose says that it is small, and waits to be packed together with its neighbours.
	Loose bool
	// Frame is what devices are sent. Note is what only the server reads.
	Frame, Note string
}

// IsEmpty reports whether the transaction changes nothing.
func (t *Transaction) IsEmpty() bool {
	return len(t.Sealed)+len(t.Rows)+len(t.Entries)+len(t.Layout) == 0
}

// Encode implements [Command]. A transaction that may be large should go through [GroupOf].
func (t *Transaction) Encode() []byte {
	const numbers = 32 // about what each part takes beside its strings
	size := numbers + len(t.Space) + len(t.Layout) + numbers*len(t.Sealed)
	for i := range t.Rows {
		size += numbers/4 + len(t.Rows[i].Key) + len(t.Rows[i].Value)
	}
	for i := range t.Entries {
		size += numbers + len(t.Entries[i].Frame) + len(t.Entries[i].Note)
	}
	b := append(make([]byte, 0, size), kindTransaction)
	if t.Urgent {
		b[0] = kindUrgentTransaction
	}
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendString(b, t.Space), t.Revision), t.Catalog), t.Epochs)
	b = wire.AppendList(wire.AppendList(b, t.Sealed, (*Stretch).append), t.Rows, (*Row).append)
	return wire.AppendString(wire.AppendList(b, t.Entries, (*Entry).Append), t.Layout)
}

func (t *Transaction) read(r *wire.Reader) {
	t.Space, t.Basis = r.Text(), Basis{r.Uint(), r.Uint(), r.Uint()}
	t.Sealed, t.Rows = wire.ReadList(r, (*Stretch).read), wire.ReadList(r, (*Row).read)
	t.Entries, t.Layout = wire.ReadList(r, (*Entry).Read), r.Text()
}

func (s *Stretch) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, s.After), s.Through)
}

func (s *Stretch) read(r *wire.Reader) { s.After, s.Through = r.Uint(), r.Uint() }

func (row *Row) append(b []byte) []byte {
	if b = wire.AppendBool(wire.AppendString(b, row.Key), row.Deleted); row.Deleted {
		return b
	}
	return wire.AppendString(b, row.Value)
}

func (row *Row) read(r *wire.Reader) {
	if row.Key, row.Deleted = r.Text(), r.Bool(); !row.Deleted {
		row.Value = r.Text()
	}
	if row.Key == "" {
		r.Fail()
	}
}

// Append appends the entry.
func (e *Entry) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendBool(b, e.Loose), e.Last), e.End)
	return wire.AppendString(wire.AppendString(b, e.Frame), e.Note)
}

// Read reads what Append wrote.
func (e *Entry) Read(r *wire.Reader) {
	e.Loose, e.Last, e.End, e.Frame, e.Note = r.Bool(), r.Uint(), r.Uint(), r.Text(), r.Text()
}

// A Part is a piece of a transaction that is too large for one command. A replica keeps the parts until the space's revision changes.
type Part struct {
	Space    string
	Revision uint64
	// Attempt tells apart the transactions that have been computed from that revision.
	Attempt uint64
	Index   uint32
	Data    string
}

// A Join installs the transaction that so many parts make up. It is [Stale] unless the replica has them all.
type Join struct {
	Space   string
	Attempt uint64
	Count   uint32
}

// Encode implements [Command].
func (p *Part) Encode() []byte {
	b := wire.AppendUint(wire.AppendString([]byte{kindPart}, p.Space), p.Revision)
	return wire.AppendString(wire.AppendUint(wire.AppendUint(b, p.Attempt), p.Index), p.Data)
}

// maxParts bounds what a replica does on the word of a count.
const maxParts = 1 << 16

func (p *Part) read(r *wire.Reader) {
	if *p = (Part{r.Text(), r.Uint(), r.Uint(), r.Uint32(), r.Text()}); p.Index >= maxParts {
		r.Fail()
	}
}

// Encode implements [Command].
func (j *Join) Encode() []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendString([]byte{kindJoin}, j.Space), j.Attempt), j.Count)
}

func (j *Join) read(r *wire.Reader) { *j = Join{r.Text(), r.Uint(), r.Uint32()} }

// Transactions returns those in a stretch of a shard's log, with large ones joined from their parts. It goes on past a command that it
// cannot read, and then also returns an error.
func Transactions(commands [][]byte) (found []*Transaction, unread error) {
	parts := map[Join]string{} // with a part's index as the count
	var take func(encoded []byte)
	take = func(encoded []byte) {
		c, err := Decode(encoded)
		if err != nil {
			unread = fmt.Errorf("some entries of the log cannot be read: %w", err)
			return
		}
		switch c := c.(type) {
		case *Transaction:
			found = append(found, c)
		case *Part:
			parts[Join{c.Space, c.Attempt, c.Index}] = c.Data
		case *Join:
			var whole []byte
			for i := range min(c.Count, maxParts) {
				whole = append(whole, parts[Join{c.Space, c.Attempt, i}]...)
			}
			take(whole)
		case *Batch:
			for _, member := range slices.Concat(*c...) {
				take(member)
			}
		}
	}
	for _, encoded := range commands {
		take(encoded)
	}
	return found, unread
}
