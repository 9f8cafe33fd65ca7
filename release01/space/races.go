package space

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// If an edit was rejected because its record was deleted, whoever deleted the record has to be told of the lost work.
// The log must show that, since devices see only the log.

// refusal returns the body that holds the place of the edit just decoded, which has been rejected. It
// is empty unless a delete is to blame.
func (d *decision) refusal(version *schema.Version, code lens.Code) string {
	var op lens.Op
	var found bool
	switch ops := d.translator.Load().WithoutRestatements(d.run.Version, d.edit.Ops); code {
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
	return wire.Freeze((&wire.Edit{Seen: d.edit.Seen, Time: d.refusalTime(), Ops: []lens.Op{op}}).Append(nil))
}

// maxRefusalLead is how far the last refusal may be ahead of the next, in milliseconds, unless a clock has been put right since.
const maxRefusalLead = 24 * 60 * 60 * 1000

// refusalTime returns the time of the edit just decoded. An HTTP writer's edit has no number that outlasts a move, so a device
// knows its conflict by its time and its work. Each such refusal in a space is therefore at least a millisecond after the last.
func (d *decision) refusalTime() uint64 {
	if d.run.Launch != 0 {
		return d.edit.Time
	}
	time := cmp.Or(d.edit.Time, d.time)
	if last := d.space.lastRefusal(); time <= last && last-time < maxRefusalLead {
		time = min(last+1, value.MaxSafeInt)
	}
	d.space.setLastRefusal(time)
	return time
}

func (s *state) lastRefusal() (time uint64) {
	s.err = cmp.Or(s.err, s.machine.recall(s.movesKey(movesRefusal), func(r *wire.Reader) { time = r.Uint() }))
	return time
}

func (s *state) setLastRefusal(time uint64) {
	s.machine.remember(s.movesKey(movesRefusal), wire.AppendUint(nil, time))
}

// takeRefusals notes the times of the refusals that a record has brought along.
func (s *state) takeRefusals(conflicts []lens.Conflict) {
	for i := range conflicts {
		if c := &conflicts[i]; c.Kind == lens.Refusal && c.Lost.Launch == 0 && c.Lost.Time > s.lastRefusal() {
			s.setLastRefusal(c.Lost.Time)
		}
	}
}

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

// numbers is a list of them, as a row holds it.
type numbers []uint64

func (n numbers) append(b []byte) []byte {
	return wire.AppendList(b, n, func(seq *uint64, b []byte) []byte { return wire.AppendUint(b, *seq) })
}

func readNumbers(r *wire.Reader) numbers {
	return wire.ReadList(r, func(seq *uint64, r *wire.Reader) { *seq = r.Uint() })
}
