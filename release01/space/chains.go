package space

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Each write to a chain of merged writes costs every device in proportion to the chain's length, and each read in proportion
// to its length times its value. So a few small edits could stall a whole crew long before they came to the bytes after which
// a space is measured. Apply therefore also counts the writes to each record that may lengthen a chain. It stops for a
// measurement when a record has had so many, even in the middle of a run, and before any edit that has that many by itself.

const (
	// unmeasuredContests is that many.
	unmeasuredContests = 128
	// contestCounts is how many counts the records of a space share. To share one only brings a measurement forward.
	contestCounts = 32
	// maxAsked bounds the records that wait to be measured. One edit seldom names a second.
	maxAsked = lens.MaxOps
	// toleratedBytes is how much may be written to a space between a record's measurement and the edit that asked for it.
	toleratedBytes = 64 << 10
)

// contests is the part of a ledger that says which chains must be measured.
type contests struct {
	counts    [contestCounts]byte
	crowdedAt uint64       // the position of the last edit that filled a count, or 0 if none is full
	asked     []FullRecord // by edits that write very many times to them
}

func (c *contests) append(b []byte) []byte {
	counts := c.counts[:]
	if c.counts == [contestCounts]byte{} {
		counts = nil
	}
	return wire.AppendList(wire.AppendUint(wire.AppendString(b, string(counts)), c.crowdedAt), c.asked, (*FullRecord).append)
}

func (c *contests) read(r *wire.Reader) {
	*c = contests{}
	copy(c.counts[:], r.Text())
	c.crowdedAt, c.asked = r.Uint(), wire.ReadList(r, (*FullRecord).read)
}

func (c *contests) countOf(op *lens.Op) *byte {
	return &c.counts[fingerprint(recordOf(op))%contestCounts]
}

// answer takes in a measurement of a space that now has this head.
func (c *contests) answer(m *Measurement, head uint64) {
	if c.crowdedAt != 0 && m.Head >= min(c.crowdedAt, head) {
		c.counts, c.crowdedAt = [contestCounts]byte{}, 0
	}
	c.asked = slices.DeleteFunc(c.asked, func(at FullRecord) bool { return findAsked(m.Asked, at) != nil })
}

func (f *FullRecord) append(b []byte) []byte {
	return wire.AppendString(wire.AppendUint(b, f.Table), f.ID)
}

func (f *FullRecord) read(r *wire.Reader) { f.Table, f.ID = schema.Slot(r.Uint32()), r.Text() }

// An AskedRecord is the measure of a record to which one edit writes very many times.
type AskedRecord struct {
	LongChain
	Size lens.Size
}

func (a *AskedRecord) numbers() []*uint64 {
	s := &a.Size
	return []*uint64{&a.Last, &s.Plain, &s.Contested, &s.Cells, &s.Largest, &s.Added, &s.Bulky}
}

func (a *AskedRecord) append(b []byte) []byte {
	b = a.FullRecord.append(b)
	for _, n := range a.numbers() {
		b = wire.AppendUint(b, *n)
	}
	return b
}

func (a *AskedRecord) read(r *wire.Reader) {
	a.FullRecord.read(r)
	for _, n := range a.numbers() {
		*n = r.Uint()
	}
}

func findAsked(all []AskedRecord, at FullRecord) *AskedRecord {
	if i := slices.IndexFunc(all, func(a AskedRecord) bool { return a.FullRecord == at }); i >= 0 {
		return &all[i]
	}
	return nil
}

// noteContests counts the writes of an edit that has been applied.
func (d *decision) noteContests(ops []lens.Op, position uint64) {
	c, t := &d.ledger.contests, d.translator.Load()
	for i := range ops {
		if n := t.MostContests(&ops[i]); n > 0 && d.of.Quotas.Record != 0 {
			count := c.countOf(&ops[i])
			if *count = byte(min(int(*count)+n, unmeasuredContests)); *count == unmeasuredContests {
				c.crowdedAt = position
			}
		}
	}
}

// crowdedBy returns the records whose chains one edit may lengthen by more writes than go unmeasured.
func (d *decision) crowdedBy(ops []lens.Op) (records []FullRecord) {
	t, all := d.translator.Load(), 0
	for i := range ops {
		all += t.MostContests(&ops[i])
	}
	if all <= unmeasuredContests || d.of.Quotas.Record == 0 {
		return nil
	}
	counts := map[FullRecord]int{}
	for i := range ops {
		at := FullRecord{ops[i].Table, ops[i].ID}
		had := counts[at]
		if counts[at] += t.MostContests(&ops[i]); had <= unmeasuredContests && counts[at] > unmeasuredContests {
			records = append(records, at)
		}
	}
	return records
}

// needsMeasuring reports whether the edit just decoded must wait for a measurement, and notes which records that must cover.
func (d *decision) needsMeasuring(ops []lens.Op, seq uint64) bool {
	l, t := &d.ledger, d.translator.Load()
	crowded := d.crowdedBy(ops)
	if slices.ContainsFunc(crowded, func(at FullRecord) bool { return !d.knowsRoom(at, ops, seq) }) {
		for _, at := range crowded {
			if !slices.Contains(l.contests.asked, at) {
				l.contests.asked = append(l.contests.asked, at)
			}
		}
		l.contests.asked = l.contests.asked[max(len(l.contests.asked)-maxAsked, 0):]
		return true
	}
	return l.contests.crowdedAt != 0 && d.of.Quotas.Record != 0 && slices.ContainsFunc(ops, func(op lens.Op) bool {
		return *l.contests.countOf(&op) == unmeasuredContests && t.MayContest(&op)
	})
}

// knowsRoom reports whether the run's measurement still says if a record has room for an edit.
func (d *decision) knowsRoom(at FullRecord, ops []lens.Op, seq uint64) bool {
	asked, m := findAsked(d.asked, at), &d.ledger.measured
	if asked == nil || seq != d.firstSeq {
		return false
	}
	size, lengthens := d.grown(asked, ops)
	if size.Reaches(d.of.Quotas.Record) { // unless nobody has written since, its author may have missed something after all
		return lengthens || m.Head == d.space.head
	}
	since := d.ledger.written - m.Written
	size.Largest += since
	return since <= toleratedBytes || !size.Reaches(d.of.Quotas.Record)
}

// grown returns the size of a record if all the writes of some ops join its chain, and whether any can.
func (d *decision) grown(asked *AskedRecord, ops []lens.Op) (size lens.Size, lengthens bool) {
	t, size := d.translator.Load(), asked.Size
	for i := range ops {
		if op := &ops[i]; op.Table == asked.Table && op.ID == asked.ID {
			t.Grow(&size, op)
			lengthens = lengthens || t.MayLengthen(op, d.edit.Seen >= asked.Last)
		}
	}
	return size, lengthens
}

// lengthensChain returns the reason to reject an edit that may add to a chain which is too long, or may make one. One whose
// author has seen the whole record adds nothing, and is how a chain ends.
func (d *decision) lengthensChain(ops []lens.Op) (reason string) {
	const advice = "in writes that were made without sight of each other; sync, and change the field again"
	quota := d.of.Quotas.Record
	for i := range ops {
		op := &ops[i]
		if c := d.ledger.measured.chainOf(op); c != nil && d.translator.Load().MayLengthen(op, d.edit.Seen >= c.Last) {
			return fmt.Sprintf("record %.60q holds its quota of %d bytes %s", c.ID, quota, advice)
		}
	}
	for _, at := range d.crowdedBy(ops) {
		if asked := findAsked(d.asked, at); asked != nil {
			if size, lengthens := d.grown(asked, ops); lengthens && size.Reaches(quota) {
				return fmt.Sprintf("the edit writes so often to record %.60q that it could pass its quota of %d bytes %s", at.ID, quota, advice)
			}
		}
	}
	return ""
}

// chainOf returns the long chain of an op's record, or nil.
func (m *Measurement) chainOf(op *lens.Op) *LongChain {
	for i := range m.LongChains {
		if c := &m.LongChains[i]; c.Table == op.Table && c.ID == op.ID {
			return c
		}
	}
	return nil
}
