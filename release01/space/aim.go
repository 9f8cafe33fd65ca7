package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// aim rewrites the edit just decoded, if it writes a field whose value may be elsewhere than its author saw: see
// [lens.Translator.Aim]. It returns the ops as they were if it has rewritten them. Like [decision.followItems], it reads records
// only for the first edit of a batch that is prepaid. It sets a verdict if the edit must be rejected, and has none yet.
func (d *decision) aim(seq uint64, verdict *wire.Rejection) (written []lens.Op, _ Refusal) {
	if !d.aims {
		return nil, NotRefused
	}
	t, from := d.translator.Load(), d.origin(seq)
	targets := t.Targets(d.edit.Ops, from, d.edit.Seen+1 < d.firstPosition, d.space)
	if !slices.ContainsFunc(targets, func(target lens.Target) bool { return !d.settled[target] }) {
		return nil, NotRefused
	} else if !d.mayRead || seq != d.firstSeq {
		return nil, Costly
	}
	deferred := d.deferred()
	isDeferred := func(op *lens.Op) bool { return op.Kind != lens.Create && deferred[recordOf(op)] }
	return d.rewrite(seq, func(v *View) []lens.Op {
		ops, ok := t.Aim(d.edit.Ops, from, v, isDeferred)
		if !ok && verdict.Code == "" {
			*verdict = unsearchedReferences
		}
		return ops
	})
}

var unsearchedReferences = wire.Rejection{
	Code: lens.TooLarge, Reason: "a record that it deletes may have gained a reference that its author had not seen, and there are too many records to search: sync, and delete it again",
}

// rewrite gives the edit just decoded the ops that f makes from the space's records, unless those are nil or too large.
func (d *decision) rewrite(seq uint64, f func(*View) []lens.Op) (written []lens.Op, _ Refusal) {
	if !d.mayRead || seq != d.firstSeq {
		return nil, Costly
	}
	var aimed *wire.Edit
	d.space.err = cmp.Or(d.readSpace(d.run.Space, func(r *Reader) error {
		if ops := f(r.Space(d.run.Space)); ops != nil && len(ops) <= lens.MaxOps {
			if body := (&wire.Edit{Ops: ops}).Append(nil); len(body) <= wire.MaxEditBytes {
				aimed = new(wire.Edit)
				return aimed.Decode(string(body)) // so that it shares no memory with the read
			}
		}
		return nil
	}), d.space.err)
	if d.space.err != nil {
		return nil, Costly
	} else if aimed == nil {
		return nil, NotRefused
	}
	written, d.edit.Ops = d.edit.Ops, aimed.Ops
	return written, d.loadExcerpts(aimed.Ops)
}

// deferred returns the records that the edit just decoded changes, and that it must follow to another space, or that a held edit would create.
func (d *decision) deferred() map[wire.Key]bool {
	deferred := map[wire.Key]bool{}
	for i := range d.edit.Ops {
		record := recordOf(&d.edit.Ops[i])
		if d.edit.Ops[i].Kind == lens.Create {
			continue
		} else if d.space.moves.departed != 0 {
			route := d.onwardRoute(record)
			deferred[record] = route != 0 && d.departureAt(route).to != ""
		}
		if d.catalog().Rules() != nil && d.space.Status(record.Table, record.ID) == lens.Missing && d.isAwaited(record) {
			deferred[record] = true
		}
	}
	return deferred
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

// revive returns the restores to log after some ops that have been applied. A deleted entity shows again once a record refers to it. But
// if a version has that reference cascade, the delete would hide the record there, and so the entity with it. The writer's
// version has no such cascade, or the edit would have been rejected, and it may not have the entity at all.
// The rules do not judge these restores, as they do not judge an entity that a reference implies.
func (d *decision) revive(ops []lens.Op, position uint64) (restores []lens.Op) {
	var deleted map[wire.Key]bool
	links := d.links.Load()
	for i := 0; i < len(ops) && len(links.entities) > 0; i++ {
		for _, parent := range links.parentsIn(&ops[i]) {
			if !links.entities[parent.Table] || d.space.Status(parent.Table, parent.ID) != lens.Deleted ||
				d.isLate() && d.moveOf(parent, false) == 0 && !d.isAtHome(parent) { // see [decision.trespass]
				continue
			} else if deleted == nil {
				deleted = deletedBy(ops)
			}
			if !deleted[parent] && !deleted[recordOf(&ops[i])] {
				restores = append(restores, lens.Op{Kind: lens.Restore, Table: parent.Table, ID: parent.ID})
				d.space.note(restores[len(restores)-1:], position)
				d.changeUnjudged(rulesKey(parent), position)
			}
		}
	}
	return restores
}

func deletedBy(ops []lens.Op) map[wire.Key]bool {
	deleted := map[wire.Key]bool{}
	for i := range ops {
		deleted[recordOf(&ops[i])] = ops[i].Kind == lens.Delete
	}
	return deleted
}
