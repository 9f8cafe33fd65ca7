package space

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Quotas limit what is stored, in bytes. They travel in each [Batch], so replicas whose own settings
// differ still give the same verdicts. Zero is no limit.
//
// Apply reads no record, so it cannot know how large one is. It only counts the bytes that are written
// to each space. After every few MiB it asks for the space to be measured before it decides more. The
// proposer does that with an ordinary read, and sends the [Measurement] with the batch. So an edit is
// only ever rejected for a size that was really measured, and what is full may be a few MiB over.
type Quotas struct {
	Record   uint64 // the values of a record and of the items in its lists
	Space    uint64 // see [View.Bytes]
	Subject  uint64 // what one subject may write to one shard in a day
	Rejected uint64 // the rejected edits that are kept for one subject in one space
}

func (q *Quotas) append(b []byte) []byte {
	for _, bytes := range []uint64{q.Record, q.Space, q.Subject, q.Rejected} {
		b = wire.AppendUint(b, min(bytes, value.MaxSafeInt))
	}
	return b
}

func (q *Quotas) read(r *wire.Reader) {
	q.Record, q.Space, q.Subject, q.Rejected = r.Uint(), r.Uint(), r.Uint(), r.Uint()
}

// step returns how much may be written to a space between two measurements.
func (q *Quotas) step() uint64 {
	return min(cmp.Or(q.Record, math.MaxUint64)/2, cmp.Or(q.Space, math.MaxUint64)/8)
}

const (
	// runBytes is what a run counts for besides its edits: the header of its change, and its writer's row.
	runBytes = 256
	// opBytes is what an op counts for besides its own bytes, and spaceBytes a new space: their rows, and their memory.
	opBytes    = 64
	spaceBytes = 16 << 10
	// maxCredit is the most that a writer pays ahead.
	maxCredit = 8 << 10
	// adoptionBytes is what an op counts for if it can bring an item, of any size, into a list.
	adoptionBytes = 256 << 10
	// contestBytes is what an op that may lengthen a chain of merged writes counts for towards the next measurement.
	contestBytes = 1 << 10
	// A measurement looks at a record only if it has had one part in measuredShare of a step since the last.
	measuredShare = 1024
)

// A ledger is what Apply knows of a space's size, and of its quarantine.
type ledger struct {
	written     uint64 // bytes, ever
	measured    Measurement
	freed       bool // since then, an edit may have made room
	quarantined bool
	contests    contests
}

func (l *ledger) append(b []byte) []byte {
	b = wire.AppendBool(l.measured.append(wire.AppendUint(b, l.written)), l.freed)
	return l.contests.append(wire.AppendBool(b, l.quarantined))
}

func (l *ledger) read(r *wire.Reader) {
	l.written = r.Uint()
	l.measured.read(r)
	l.freed, l.quarantined = r.Bool(), r.Bool()
	l.contests.read(r)
}

func (l *ledger) isDue(quotas *Quotas) bool { return l.written-l.measured.Written >= quotas.step() }

func (v *View) ledger() (l ledger) {
	v.reader.decode(v.key(kindLedger), l.read)
	return l
}

// A Measurement says what was over its quota in a space, at one place in the log.
type Measurement struct {
	Head, Written uint64 // of the space and of its ledger
	RecordQuota   uint64 // that it was measured against
	SpaceFull     bool
	FullRecords   []FullRecord
	LongChains    []LongChain
	Asked         []AskedRecord // which the ledger does not keep
}

// A LongChain is a record that is over its quota only by what its merged writes count for: see [lens.Size].
type LongChain struct {
	FullRecord
	Last uint64 // the position of its last write
}

func (m *Measurement) hasRecords() bool { return len(m.FullRecords)+len(m.LongChains) > 0 }

// A FullRecord is a record that is over its quota, with the items of its lists.
type FullRecord struct {
	Table schema.Slot
	ID    string
}

func (m *Measurement) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, m.Head), m.Written), m.RecordQuota)
	b = wire.AppendUint(wire.AppendBool(b, m.SpaceFull), len(m.FullRecords)+len(m.LongChains))
	for _, f := range m.FullRecords {
		b = wire.AppendString(wire.AppendUint(b, f.Table), f.ID)
	}
	for _, c := range m.LongChains { // each begins with 0, which is no table
		b = wire.AppendUint(wire.AppendString(wire.AppendUint(append(b, 0), c.Table), c.ID), c.Last)
	}
	return wire.AppendList(b, m.Asked, (*AskedRecord).append)
}

func (m *Measurement) read(r *wire.Reader) {
	m.Head, m.Written, m.RecordQuota, m.SpaceFull = r.Uint(), r.Uint(), r.Uint(), r.Bool()
	m.FullRecords, m.LongChains = nil, nil
	for range r.Count() {
		if table := schema.Slot(r.Uint32()); table != 0 {
			m.FullRecords = append(m.FullRecords, FullRecord{table, r.Text()})
		} else {
			m.LongChains = append(m.LongChains, LongChain{FullRecord{schema.Slot(r.Uint32()), r.Text()}, r.Uint()})
		}
	}
	m.Asked = wire.ReadList(r, (*AskedRecord).read)
}

// admit says why the new edits of a run cannot be decided yet, if they cannot.
func (d *decision) admit(isFirst bool) (Refusal, error) {
	l, quotas := &d.ledger, &d.of.Quotas
	fresh := d.of.Measured != nil && d.run.Space == d.of.Runs[0].Space
	// A full space is measured for every batch, since it also shrinks when deleted records expire.
	stale := l.isDue(quotas) || l.measured.SpaceFull ||
		l.measured.hasRecords() && (l.freed || l.measured.RecordQuota != quotas.Record)
	switch {
	case quotas.Subject != 0 && d.standing.written/2 >= quotas.Subject:
		return Spent, nil // even a rejection takes room
	case fresh && isFirst && d.of.Measured.Head >= l.measured.Head && d.of.Measured.Written <= l.written:
		l.measured, l.freed = *d.of.Measured, false
		d.asked, l.measured.Asked = l.measured.Asked, nil
		l.contests.answer(d.of.Measured, d.space.head)
	case stale && !fresh, l.freed && len(l.measured.LongChains) > 0:
		return Unmeasured, nil
	}
	d.subjectFull = quotas.Subject != 0 && d.standing.written >= quotas.Subject
	if !d.canKeepExcess() {
		return Spent, d.space.err
	}
	if d.count(runBytes); d.space.head == 0 {
		d.standing.written += spaceBytes
	}
	return NotRefused, nil
}

// canKeepExcess reports whether there is room to keep all that the quotas would reject of the run. If there
// is not, the run gets no verdict and waits on its device, so a quota never rejects an edit that is not kept.
func (d *decision) canKeepExcess() bool {
	if m := &d.ledger.measured; d.of.Quotas.Rejected == 0 || !d.subjectFull && !m.SpaceFull && !m.hasRecords() && d.asked == nil {
		return true
	}
	excess, all := false, d.space.keptBytes(d.writer.Subject)
	for _, body := range d.run.Edits.All {
		excess = excess || d.edit.Decode(body) == nil &&
			(slices.ContainsFunc(d.edit.Ops, adds) && d.overQuota(d.edit.Ops) != "" || d.lengthensChain(d.edit.Ops) != "")
		all += keptOverhead + uint64(len(body))
	}
	return !excess || all <= d.of.Quotas.Rejected
}

// count counts bytes against the space and the subject. A writer pays a little ahead, and that credit is in the
// row that every run writes anyway. So most live edits change neither the ledger nor the standing.
func (d *decision) count(bytes int) {
	p, quotas := &d.progress, &d.of.Quotas
	if p.credit < uint64(bytes) {
		paid := uint64(bytes) + min(4*runBytes*(1+p.decided), maxCredit, quotas.step()/measuredShare)
		d.ledger.written, d.standing.written, p.credit = d.ledger.written+paid, d.standing.written+paid, p.credit+paid
	}
	p.credit -= uint64(bytes)
}

// charge counts a valid edit of so many bytes against the quotas, or returns the reason to reject it.
// An edit that only deletes records or clears fields is never rejected, since that is how room is made.
func (d *decision) charge(ops []lens.Op, bytes int) (reason string) {
	if reason = d.overQuota(ops); reason != "" && slices.ContainsFunc(ops, adds) {
		return reason
	} else if long := d.lengthensChain(ops); long != "" {
		return long
	}
	d.count(bytes + len(ops)*opBytes)
	l, links, t := &d.ledger, d.links.Load(), d.translator.Load()
	for i := range ops {
		if l.freed = l.freed || l.measured.chainOf(&ops[i]) != nil; t.MayContest(&ops[i]) {
			l.written += contestBytes
		}
		if adopts(&ops[i], links) && !l.isDue(&d.of.Quotas) {
			l.written += adoptionBytes
		}
	}
	l.freed = l.freed || reason != ""
	return ""
}

func (d *decision) overQuota(ops []lens.Op) (reason string) {
	quotas, measured := &d.of.Quotas, &d.ledger.measured
	switch {
	case d.subjectFull:
		return fmt.Sprintf("the subject has written its quota of %d bytes for today; send the edit again tomorrow", quotas.Subject)
	case measured.SpaceFull:
		return fmt.Sprintf("%s holds its quota of %d bytes; an operator can raise it", d.run.Space, quotas.Space)
	case len(measured.FullRecords) == 0:
		return ""
	}
	for i := range ops {
		if root := rootOf(d.catalog(), &ops[i], d.space.Parent); slices.Contains(measured.FullRecords, root) {
			return fmt.Sprintf("record %.60q holds its quota of %d bytes with its lists; "+
				"delete some items, or clear a field", root.ID, quotas.Record)
		}
	}
	return ""
}

// adds reports whether an op can make a record larger.
func adds(op lens.Op) bool {
	return op.Kind == lens.Create || op.Kind == lens.Restore || slices.ContainsFunc(op.Sets, func(set lens.Set) bool { return !set.Clears() })
}

// adopts reports whether an op can bring an item that already exists into a list.
func adopts(op *lens.Op, links *links) bool {
	link, isItem := links.native[op.Table]
	return isItem && (op.Kind == lens.Restore || op.Kind == lens.Update && parentIn(op, link) != "")
}

func parentIn(op *lens.Op, link schema.Slot) string {
	for _, set := range op.Sets {
		if set.Slot == link {
			return set.Value.Text()
		}
	}
	return ""
}

// listLink returns the link of a table that began as a list, or else nil.
func listLink(catalog *schema.Catalog, table schema.Slot) *schema.Link {
	if t := catalog.Version(table.Version()).TableBySlot(table); t != nil && t.List != nil {
		return t.Link
	}
	return nil
}

// rootOf returns the record whose quota an op counts against: its own, or the one whose list it is in.
func rootOf(catalog *schema.Catalog, op *lens.Op, parentOf func(schema.Slot, string, schema.Slot) string) FullRecord {
	at, link := FullRecord{op.Table, op.ID}, listLink(catalog, op.Table)
	if link != nil && parentIn(op, link.Slot) != "" {
		at, link = FullRecord{link.Table, parentIn(op, link.Slot)}, listLink(catalog, link.Table)
	}
	for ; link != nil; link = listLink(catalog, link.Table) {
		at = FullRecord{link.Table, parentOf(at.Table, at.ID, link.Slot)}
	}
	return at
}
