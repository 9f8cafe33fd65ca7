package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// aim rewrites the edit just decoded, if it writes a field whose value may be elsewhere than its author saw: see
// [lens.Translator.Aim]. It returns the ops as they were if it has rewritten them. Like [decision.followItems], it reads records
// only for the first edit of a batch that is prepaid.
func (d *decision) aim(seq uint64) (written []lens.Op, _ Refusal) {
	if !d.aims {
		return nil, NotRefused
	}
	t, from := d.translator.Load(), d.origin(seq)
	targets := t.Targets(d.edit.Ops, from, d.edit.Seen+1 < d.firstPosition, d.space)
	if !slices.ContainsFunc(targets, func(target lens.Target) bool { return !d.settled[target] }) {
		return nil, NotRefused
	}
	return d.rewrite(seq, func(v *View) []lens.Op { return t.Aim(d.edit.Ops, from, v) })
}

// rewrite gives the edit just decoded the ops that f makes from the space's records, unless those are nil or too large.
func (d *decision) rewrite(seq uint64, f func(*View) []lens.Op) (written []lens.Op, _ Refusal) {
	if !d.mayRead || seq != d.firstSeq {
		return nil, Costly
	}
	var aimed wire.Edit
	d.space.err = cmp.Or(d.readSpace(d.run.Space, func(r *Reader) error {
		r.essential = true
		if ops := f(r.Space(d.run.Space)); ops != nil && len(ops) <= lens.MaxOps {
			if body := (&wire.Edit{Ops: ops}).Append(nil); len(body) <= wire.MaxEditBytes {
				return aimed.Decode(string(body)) // so that it shares no memory with the read
			}
		}
		return nil
	}), d.space.err)
	if d.space.err != nil {
		return nil, Costly
	} else if aimed.Ops == nil {
		return nil, NotRefused
	}
	written, d.edit.Ops = d.edit.Ops, aimed.Ops
	return written, d.loadExcerpts(aimed.Ops)
}

// noteSettled is for ops that have been applied. The run's later writes to the same fields need no aiming, so a backlog stays whole.
func (d *decision) noteSettled(ops []lens.Op) {
	if !d.aims {
		return
	} else if d.settled == nil {
		d.settled = map[lens.Target]bool{}
	}
	for _, op := range ops {
		for _, set := range op.Sets {
			d.settled[lens.Target{Table: op.Table, Slot: set.Slot, ID: op.ID}] = !set.IsFill()
		}
		d.settled[lens.Target{Table: op.Table, ID: op.ID}] = op.Kind != lens.Delete && op.Repeats() == 0
	}
}
