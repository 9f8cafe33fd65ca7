package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/lab/judge"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// checkDecision checks that the edit at a place is logged as it was written if it was applied, and that it had no ground to be
// rejected. If it was rejected, that must have been on a ground that it had.
func (r *replay) checkDecision(p *place, logged []lens.Op) {
	e, t := p.edit, r.versions.at(max(p.Revision, r.versions.revisionOf(schema.Publish, p.edit.Version)))
	var named []Op
	invalid := json.Unmarshal(e.Ops, &named)
	asked, err := lower.Resolve(t, e.Version, named)
	invalid = cmp.Or(invalid, err)
	if invalid == nil {
		invalid = t.Validate(e.Version, asked)
	}
	ops := asked
	if e.Launch != 0 {
		ops = r.withUnsaidHomes(p, e.made())
	}
	var grounds, excuses []lens.Code
	if e.Expect != "" {
		grounds = []lens.Code{lens.Code(e.Expect)}
	} else if invalid != nil {
		if grounds = []lens.Code{lens.Invalid}; len(named) > 1 && len(r.replays) > 1 { // its records are looked for first
			excuses = []lens.Code{lens.Parted}
		}
	} else {
		grounds, excuses = r.groundsFor(t, p, ops)
	}
	id := append(named, Op{})[0].ID
	switch {
	case p.Code == "" && len(grounds) > 0:
		r.fail(OneVerdict, fmt.Sprint("an edit was applied that should have been rejected as ", grounds[0]), r.story(id, e, p)...)
	case p.Code == "" && (!r.hasAll(t, logged, asked) || e.Launch != 0 && !slices.EqualFunc(ops, logged, sameOp(e.Space, p.In))):
		r.fail(Durable, "an edit is not logged as it was written", e, p)
	case p.Code == "" || slices.Contains(grounds, p.Code) || slices.Contains(excuses, p.Code):
	case p.Code == lens.IDTaken && slices.ContainsFunc(ops, func(op lens.Op) bool { return op.Create && r.mayBeKept(t, p, op.Address) }):
	case slices.Contains(grounds, hasLeft):
		r.fail(WorkIsKept, "an edit was rejected by a space that its record had left", e, p, e.verdict)
	default:
		r.fail(OneVerdict, fmt.Sprintf("an edit was rejected as %s, and the grounds for that are %v", p.Code, grounds), r.story(id, e, p, e.verdict)...)
	}
}

// mayBeKept reports whether the space of a place may be keeping an id for a device's create that is decided later. That create must have
// been made by then, in this space, below a record that had moved.
func (r *replay) mayBeKept(t *lens.Translator, p *place, a lens.Address) bool {
	for _, e := range r.edits {
		if e.Launch == 0 || e.Start > p.Time || cmp.Or(a.Home, p.Space) == p.In {
			continue
		}
		for _, op := range e.made() {
			isBelowMoved := func(link schema.Link) bool {
				return r.hasMoved(lens.Key{Table: link.Table, ID: op.Text(link.Slot)}, r.position)
			}
			if op.Create && op.Key == a.Key && op.Home == "" && slices.ContainsFunc(t.LinksOf(e.Version, op.Table), isBelowMoved) {
				return true
			}
		}
	}
	return false
}

// hasLeft stands among an edit's grounds if it should have followed a record to another space.
const hasLeft lens.Code = "its record is in another space"

// groundsFor returns the grounds on which a valid edit must be rejected, and those on which it may be because a record has moved.
func (r *replay) groundsFor(t *lens.Translator, p *place, ops []lens.Op) (grounds, excuses []lens.Code) {
	created, isAllDeleted := map[lens.Key]bool{}, p.Launch == 0
	need := func(a lens.Address, create lens.OpKey, isParent bool) {
		record := r.record(a.Key)
		isMeant := record != nil && r.means(p, a, record)
		switch {
		case created[a.Key]:
		case !create.IsZero() && !r.applied[create]:
			grounds = append(grounds, lens.RecordMissing)
		case isMeant:
		case record == nil && r.shouldFollow(p, a):
			grounds = append(grounds, hasLeft)
		case record != nil && isParent: // a link holds only an id
			excuses = append(excuses, lens.RecordMissing)
		default:
			grounds = append(grounds, lens.RecordMissing)
		}
		// When an edit that gives only an id set out, the record may not yet have been in its space.
		isUnsaid := func(made lens.Op) bool { return made.Key == a.Key && made.Home != a.Home }
		isByID := p.Launch == 0 || !isParent && slices.ContainsFunc(p.edit.made(), isUnsaid)
		mayBeUnknown := isByID && p.In != p.Space && record != nil && cmp.Or(record.Home, p.In) != p.Space
		isOfAnotherFamily := r.nameOf(a.ID) != r.nameOf(ops[0].ID)
		if len(r.replays) > 1 && (record != nil && !isMeant || isOfAnotherFamily && (record == nil || r.record(ops[0].Key) == nil || mayBeUnknown)) {
			excuses = append(excuses, lens.Parted)
		}
	}
	for i := range ops {
		op, record := &ops[i], r.record(ops[i].Key)
		if record == nil && judge.OnlyPlaces(t, op) && !r.shouldFollow(p, op.Address) {
			isAllDeleted = false
			continue
		} else if !op.Create {
			need(op.Address, op.Needs, false)
		} else if r.hasMoved(op.Key, r.position) {
			grounds = append(grounds, lens.IDTaken)
		} else if record != nil && p.Launch != 0 && cmp.Or(record.Home, p.In) != cmp.Or(op.Home, p.Space) {
			grounds = append(grounds, lens.IDTaken)
		} else if record != nil && cmp.Or(record.Home, p.In) != p.Space || r.claimed[op.Key] != "" && r.claimed[op.Key] != cmp.Or(op.Home, p.Space) {
			excuses = append(excuses, lens.IDTaken)
		}
		if home := cmp.Or(op.Home, p.Space); op.Create && cmp.Or(r.claimed[op.Key], home) == home {
			r.claimed[op.Key] = home
		} else if op.Create {
			r.claimed[op.Key] = "several"
		}
		isDeleted := record.Deleted() && op.Kind() != lens.Restore
		for _, link := range t.LinksOf(p.edit.Version, op.Table) {
			parent := lens.Parent{Address: lens.Address{Key: lens.Key{Table: link.Table, ID: op.Text(link.Slot)}}}
			if at := slices.IndexFunc(op.Parents, func(p lens.Parent) bool { return p.Slot == link.Slot }); at >= 0 {
				parent = op.Parents[at]
			}
			if parent.ID != "" {
				need(parent.Address, parent.Needs, true)
			}
			isDeleted = isDeleted || r.state.Record(link.Table, cmp.Or(record.Text(link.Slot), parent.ID)).Deleted()
		}
		created[op.Key], isAllDeleted = created[op.Key] || op.Create, isAllDeleted && isDeleted
	}
	if len(r.replays) > 1 && len(grounds) > 1 && slices.Contains(grounds, lens.RecordMissing) { // a missing record's seat is at its home
		excuses = append(excuses, lens.Parted)
	}
	isForLists := !slices.ContainsFunc(ops, func(op lens.Op) bool {
		return op.Kind() != lens.Delete || t.Catalog().Version(p.edit.Version).TableBySlot(op.Table).List == nil
	})
	if isAllDeleted && isForLists { // to remove an entry twice is no fault
		excuses = append(excuses, lens.RecordDeleted)
	} else if isAllDeleted {
		grounds = append(grounds, lens.RecordDeleted)
	}
	return grounds, excuses
}

// means reports whether an address in the edit at a place is that of a record with its id. A program gives only ids.
func (r *replay) means(p *place, a lens.Address, record *lens.Record) bool {
	return cmp.Or(record.Home, p.In) == cmp.Or(a.Home, p.Space) || p.Launch == 0 && r.meansByID(p, a.Key)
}

// meansByID reports whether an id alone stands for the record that has it here. It means what it then did in the space that was written to.
func (r *replay) meansByID(p *place, key lens.Key) bool {
	return p.In == p.Space || r.lastCrossing(key, p.Space, p.Position).place != nil
}

// withUnsaidHomes returns a device's ops, with the homes of the records that it has named by their ids alone, for want of a copy.
func (r *replay) withUnsaidHomes(p *place, made []lens.Op) []lens.Op {
	ops := slices.Clone(made)
	for i := range ops {
		op, record := &ops[i], r.record(ops[i].Key)
		isCreated := slices.ContainsFunc(made, func(other lens.Op) bool { return other.Create && other.Key == op.Key })
		isUnsaid := op.Home == "" && op.Seen.Cursor.Position == 0 && op.Needs.IsZero() && !isCreated
		if isUnsaid && record != nil && r.meansByID(p, op.Key) {
			op.Home = cmp.Or(record.Home, p.In)
		}
	}
	return ops
}

// hasAll reports whether the log has, in order, each op that a user asked for, with each value that the record did not show already.
// An update that would write nothing may be left out, and a client may add ops that make room in a list.
func (r *replay) hasAll(t *lens.Translator, logged, asked []lens.Op) bool {
	shown := lens.Overlay{Under: r.state, Top: lens.NewState(t)}
	does := func(op, wanted *lens.Op) bool {
		return op.Key == wanted.Key && op.Create == wanted.Create && !slices.ContainsFunc(wanted.Writes, func(w lens.Write) bool {
			if got := op.Find(w.Slot); got != nil {
				return got.Value != w.Value && !w.Fill
			}
			return !w.Fill && !t.IsStructure(w.Slot) && !holds(t, shown.Record(op.Table, op.ID), w.Set)
		})
	}
	for len(asked)+len(logged) > 0 {
		switch {
		case len(asked) > 0 && len(logged) > 0 && does(&logged[0], &asked[0]) && (len(asked[0].Writes) > 0 || len(logged[0].Writes) == 0 || asked[0].Create):
			if asked = asked[1:]; len(asked) > 0 {
				op := logged[0]
				op.Writes = slices.Clone(op.Writes)
				for i := range op.Writes {
					if t.ShowsAsDifference(&op.Writes[i], 0) { // its author saw the value that it has
						op.Writes[i].Base = ""
					}
				}
				shown.Lay(&op, lens.Stamp{Position: lens.PendingPosition})
			}
			logged = logged[1:]
		case len(asked) > 0 && does(&lens.Op{Address: asked[0].Address}, &asked[0]):
			asked = asked[1:]
		case len(logged) > 0 && !slices.ContainsFunc(logged[0].Writes, func(w lens.Write) bool { return !t.IsStructure(w.Slot) }):
			logged = logged[1:]
		default:
			return false
		}
	}
	return true
}

func holds(t *lens.Translator, record *lens.Record, set lens.Set) bool {
	slot := t.Slot(set.Slot)
	if slot == nil || record == nil {
		return record != nil && record.Deleted() == (set.Value == lens.True)
	}
	return reflect.DeepEqual(t.FoldField(slot, record.Cells)[slot.Index].Value, set.Value.Decode())
}

// sameOp returns a test of whether an op that was sent to one space is another that a log has. Each spells homes from where it stands.
func sameOp(sentTo, loggedIn string) func(made, logged lens.Op) bool {
	spell := func(op lens.Op, in string) string {
		op.Home, op.Parents = cmp.Or(op.Home, in), nil
		return string(wire.AppendOp(&op, nil))
	}
	return func(made, logged lens.Op) bool {
		if last := len(logged.Seen.Except) - 1; made.Create && last == len(made.Seen.Except) && logged.Seen.Except[last] == (lens.Exception{}) {
			logged.Seen.Except = logged.Seen.Except[:last] // the leader has noted that its author had seen nothing of the record
		}
		return spell(made, sentTo) == spell(logged, loggedIn)
	}
}
