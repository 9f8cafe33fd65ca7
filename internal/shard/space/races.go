package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A rejected edit affects other edits in two ways, and the log must show both, since devices see only the log. If the
// edit was rejected because its record was deleted, whoever deleted the record has to be told of the lost work. And
// the same device may have made a later edit on top of the rejected one, whose base is then a value that the server
// never had.

// refusal returns the body that holds the place of the edit just decoded, which has been rejected. It
// is empty unless a delete is to blame.
func (d *decision) refusal(version *schema.Version, code lens.Code) string {
	var op lens.Op
	var found bool
	switch ops := d.edit.Ops; code {
	case lens.RecordDeleted:
		op, found = lens.Refusing(version, ops, d.space)
	case lens.RecordMissing: // perhaps only because an earlier edit of the run failed to create it
		for i := 0; i < len(ops) && !found; i++ {
			op, found = d.neverCreated[wire.Key{Table: ops[i].Table, ID: ops[i].ID}]
		}
		op.Refused, found = ops, found && lens.HasWork(ops)
	}
	if !found {
		return ""
	}
	for _, refused := range op.Refused {
		if refused.Kind == lens.Create {
			if d.neverCreated == nil {
				d.neverCreated = map[wire.Key]lens.Op{}
			}
			d.neverCreated[wire.Key{Table: refused.Table, ID: refused.ID}] = lens.Op{Kind: op.Kind, Table: op.Table, ID: op.ID}
		}
	}
	return wire.Freeze((&wire.Edit{Seen: d.edit.Seen, Time: d.edit.Time, Ops: []lens.Op{op}}).Append(nil))
}

// maxFollowedLaunches bounds the other launches that one run can make a replica look up.
const maxFollowedLaunches = 256

// needsBases reports whether the edit just decoded must come again with the bases that its device left out, and if so
// makes that the run's outcome. The device may have missed a migration. And an edit that is held, or that follows a
// record to another space, is applied later, under a catalog that nobody knows yet.
func (d *decision) needsBases(ops []lens.Op, held bool) bool {
	if !d.of.Trimmed {
		return false
	}
	t := d.translator.Load()
	if t.LacksBases(ops, held) || d.forwarding.diverted() && t.LacksBases(d.forwarding.away, true) {
		d.outcome.Status = wire.NeedsBases
	}
	return d.outcome.Status == wire.NeedsBases
}

// voidBases is voidBase for the ops that are applied here. It reports whether it changed any.
func (d *decision) voidBases(ops []lens.Op) (found bool) {
	for i := range ops {
		found = d.voidBase(&ops[i], d.wasRejected) || found
	}
	return found
}

// voidBase drops the bases that an op cannot use if it was made on top of a rejected edit, and reports whether it did.
func (d *decision) voidBase(op *lens.Op, wasRejected func(lens.Followed) bool) bool {
	if !slices.ContainsFunc(op.Sets, func(set lens.Set) bool { return set.Base != "" }) {
		return false
	}
	for e := range op.Follows.All {
		if e.Shown && wasRejected(e) {
			return d.translator.Load().VoidBases(op, d.run.Version)
		}
	}
	return false
}

// wasRejected reports whether an earlier edit of the run's device was rejected.
func (d *decision) wasRejected(e lens.Followed) bool {
	if e.Launch == 0 || e.Launch == d.run.Launch {
		return d.hasRejected(d.writer, &d.progress, e.Seq)
	} else if d.of.Via != "" {
		return false // the space that numbered that edit has looked already
	}
	w := Writer{d.writer.Subject, d.writer.Author, e.Launch}
	if d.followed[e.Launch] == nil {
		if len(d.followed) == maxFollowedLaunches {
			return true
		} else if d.followed == nil {
			d.followed = map[uint64]*progress{}
		}
		p, err := d.space.progressOf(w)
		d.space.err, d.followed[e.Launch] = cmp.Or(d.space.err, err), &p
	}
	return d.hasRejected(w, d.followed[e.Launch], e.Seq)
}

func (d *decision) hasRejected(w Writer, p *progress, seq uint64) bool {
	rejected := p.rejected
	if i, _ := slices.BinarySearch(p.spilled, seq); i < len(p.spilled) {
		d.space.err = cmp.Or(d.space.err, d.recall(d.space.spillKey(w, p.spilled[i]), rejected.read))
	}
	return rejected.has(seq)
}

// spillRanges is how many ranges of rejected numbers move together from a writer's row, which every run rewrites, to
// a row of their own. Two weeks' backlog on a record that somebody has deleted can have hundreds.
const spillRanges = 256

func (s spaceKeys) spillKey(w Writer, last uint64) key {
	return s.key(kindSpilled).writer(w).number(last)
}

// spillRejected keeps the writer's row small. It comes before the run is judged, when every earlier verdict is final.
func (d *decision) spillRejected() {
	for p := &d.progress; len(p.rejected) > 2*spillRanges; p.rejected = p.rejected[2*spillRanges:] {
		last := p.rejected[2*spillRanges-1]
		d.remember(d.space.spillKey(d.writer, last), p.rejected[:2*spillRanges].append(nil))
		p.spilled = append(slices.Clip(p.spilled), last)
	}
}

// numbers is a list of edit numbers. As a set it is ranges, each a first and a last number, in ascending order.
type numbers []uint64

// with returns n and a range that comes after all in it.
func (n numbers) with(first, last uint64) numbers {
	n = append(slices.Clip(n), first, last) // others may share the old array
	if end := len(n); end > 2 && n[end-3]+1 >= first {
		return slices.Delete(n, end-3, end-1)
	}
	return n
}

func (n numbers) has(seq uint64) bool {
	i, exact := slices.BinarySearch(n, seq)
	return exact || i%2 == 1
}

func (n numbers) append(b []byte) []byte {
	return wire.AppendList(b, n, func(seq *uint64, b []byte) []byte { return wire.AppendUint(b, *seq) })
}

func readNumbers(r *wire.Reader) numbers {
	return wire.ReadList(r, func(seq *uint64, r *wire.Reader) { *seq = r.Uint() })
}
