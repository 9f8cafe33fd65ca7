package client

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// pendingWrites says which queued edits a new op is made on top of. The server needs that to tell a
// relaunch, whose writes do not conflict with its own earlier ones, from a copy of the device.
type pendingWrites struct {
	// byRecord has the last write of each launch to each slot, oldest first.
	byRecord map[replica.Key][]pendingWrite
	// launches has the last edit of each launch.
	launches []lens.Followed
	// behind has what was ahead of the last edit: see [entry.Behind].
	behind lens.Follows
	// first has the first write to each slot.
	first map[replica.Key][]firstWrite
	// deletes has the edit that deletes each record, unless a later one restores it.
	deletes map[replica.Key]*Edit
}

type pendingWrite struct {
	slot schema.Slot
	edit lens.Followed
}

// isWith reports whether two edits are numbered together: by one launch, for one space.
func isWith(a, b lens.Followed) bool {
	return a.Launch == b.Launch && a.Seq-lens.Untag(a.Launch, a.Seq) == b.Seq-lens.Untag(b.Launch, b.Seq)
}

func (p *pendingWrites) add(e *Edit) {
	p.noteFirst(e)
	if e.entry.Resent { // it may yet get another launch
		p.addAs(lens.Followed{Launch: nextLaunch(e.entry.Launch), Seq: e.entry.Seq}, e)
	}
	p.addAs(lens.Followed{Launch: e.entry.Launch, Seq: e.entry.Seq}, e)
}

func (p *pendingWrites) addAs(edit lens.Followed, e *Edit) {
	if p.byRecord == nil {
		p.byRecord = map[replica.Key][]pendingWrite{}
	}
	p.launches = append(slices.DeleteFunc(p.launches, func(f lens.Followed) bool { return isWith(f, edit) }), edit)
	for _, op := range e.ops {
		key := replica.Key{Table: op.Table, ID: op.ID}
		for _, set := range op.Sets {
			others := slices.DeleteFunc(p.byRecord[key], func(w pendingWrite) bool {
				return w.slot == set.Slot && isWith(w.edit, edit)
			})
			p.byRecord[key] = append(others, pendingWrite{set.Slot, edit})
		}
	}
}

// follows returns what an op of this launch should name.
func (p *pendingWrites) follows(t *lens.Translator, op *lens.Op, launch uint64) lens.Follows {
	var followed []lens.Followed
	// A delete hides the records below its own as well. And the server may turn an edit of any array of rows into a write of this one.
	if op.Kind == lens.Delete || slices.ContainsFunc(op.Sets, func(set lens.Set) bool { return t.HoldsRows(set.Slot) }) {
		followed = slices.Clone(p.launches)
	}
	writes := p.byRecord[replica.Key{Table: op.Table, ID: op.ID}]
	for i, w := range writes {
		if slices.ContainsFunc(op.Sets, func(set lens.Set) bool { return t.Moves(set.Slot, w.slot) }) {
			w.edit.Shown = !slices.ContainsFunc(writes[i+1:], func(later pendingWrite) bool { return later.slot == w.slot })
			followed = append(followed, w.edit)
		}
	}
	own := lens.Followed{Launch: launch}
	followed = slices.DeleteFunc(slices.Compact(followed), func(f lens.Followed) bool { return isWith(f, own) && !f.Shown })
	for i := range followed {
		if isWith(followed[i], own) {
			followed[i].Launch = 0
		}
	}
	return lens.MakeFollows(followed[max(0, len(followed)-lens.MaxFollows):]...)
}

// ground says, in the ops of a new edit of a launch, what the device shows now: the base of each
// field that they change, and the pending edits whose writes they replace or delete.
func (o *overlay) ground(ops []lens.Op, launch uint64) {
	t, records := o.Top.Translator(), map[replica.Key]*lens.Record{}
	for i := range ops {
		op := &ops[i]
		key := replica.Key{Table: op.Table, ID: op.ID}
		if records[key] == nil {
			records[key] = o.Record(op.Table, op.ID).Clone()
		}
		record := records[key]
		if op.Kind == lens.Create {
			record.Born = cmp.Or(record.Born, pendingBase*lens.MaxOps)
		}
		for j, set := range op.Sets {
			if op.Kind == lens.Update && set.Base == "" && record.Born != 0 && !t.IsStructure(set.Slot) {
				base, _ := value.Encode(t.Values(op.ID, record, o, []schema.Slot{set.Slot})[0]) // it came from a fold
				op.Sets[j].Base = value.MakeDiff(base, set.Value)
			}
			record.Cells = append(record.Cells, lens.Cell{Set: lens.Set{Slot: set.Slot, Value: set.Value}})
		}
		followFirst(op, slices.Collect(o.pending.follows(t, op, launch).All)...) // lowering may have disputed it
	}
}
