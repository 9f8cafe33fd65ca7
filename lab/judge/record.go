package judge

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A record is the judging of one record.
type record struct {
	*Judge
	key   lens.Key
	life  []*op // in the order of the log
	final *lens.Record
	// t has the lenses that it is read with.
	t *lens.Translator
	// lost has its conflicts, by the op that lost.
	lost map[lens.OpKey][]*conflict
}

// A change is what an author did to one slot.
type change struct {
	by          *op
	slot        *lens.Slot
	base, value value.Raw // the base is empty if the value replaces whatever is there
}

func (r *record) fail(promise, format string, args ...any) {
	r.Fail(promise, "%s: %s: %s", r.Space, r.key.ID, fmt.Sprintf(format, args...))
}

func (r *record) judge() {
	if !r.final.Exists() {
		r.fail("P1", "%v created it, and it does not exist", r.life[0])
		return
	}
	r.lost = map[lens.OpKey][]*conflict{}
	for _, c := range r.conflicts[r.key] {
		r.lost[c.Lost.Op] = append(r.lost[c.Lost.Op], c)
	}
	r.judgeDeletes()
	fields := map[schema.Slot][]change{}
	for _, o := range r.life {
		for _, c := range r.changesOf(o) {
			fields[c.field()] = append(fields[c.field()], c)
		}
	}
	for _, c := range r.final.Cells {
		if s := r.t.Slot(c.Slot); s != nil && fields[s.Field()[0].ID] == nil {
			r.fail("P3", "it has a value of %s, which no applied edit wrote", s.Def.Name)
		}
	}
	for _, first := range slices.Sorted(maps.Keys(fields)) {
		r.judgeField(fields[first])
	}
	for _, c := range r.conflicts[r.key] { // the fields have now said which figures may be in doubt
		r.judgeConflict(c)
	}
}

// field names the slots that lenses connect with that of a change.
func (c change) field() schema.Slot { return c.slot.Field()[0].ID }

// changesOf returns what an op's author changed. Whoever creates a record that exists has not chosen its defaults, and a device that
// did not know of the record began with nothing in any field.
func (r *record) changesOf(o *op) (changes []change) {
	isSecondCreate := o.Create && o != r.life[0]
	for _, w := range o.Writes {
		c := change{by: o, slot: r.t.Slot(w.Slot), value: w.Value}
		if isSecondCreate && !o.Program && w.Base == "" && !o.sawCreate(r.life[0]) {
			c.base = value.Null
		} else if w.Base != "" && o != r.life[0] {
			c.base = w.Base.Apply(w.Value)
		}
		if c.slot != nil && !(isSecondCreate && w.Fill) {
			changes = append(changes, c)
		}
	}
	return changes
}

// sawCreate reports whether the author of o knew of a record, whichever of its fields were hidden from it.
func (o *op) sawCreate(create *op) bool {
	return o.saw(create, []*lens.Slot{}...) && !slices.Contains(o.Seen.Except, sawNothing)
}

// sawNothing is the exception of an author who had nothing of a record on show.
var sawNothing lens.Exception

// createsBlindly reports whether o creates a record that its device did not show, whatever its cursor says. It gives no base, although
// nothing in the log has hidden the record, since a pending delete of that or of a parent had. Only a parent's may have been applied.
func (j *Judge) createsBlindly(t *lens.Translator, o *op, before *lens.Record, above []*lens.Record) bool {
	wasDeleted := func(r *lens.Record) bool { return r.Exists() && r.Last(lens.DeletedSlot) != nil }
	if !o.Create || o.Program || o.Seen.Cursor.Position == 0 || !before.Exists() || wasDeleted(before) ||
		t.HidesIn(o.version, o.Table) || slices.ContainsFunc(o.Writes, func(w lens.Write) bool { return w.Base != "" }) {
		return false
	}
	if first := j.watched[o.Key].create; first.edit == o.edit { // its own edit has just made the record
		return false
	}
	rejected := j.rejectedBefore(o, o.Key)
	for link, id := range o.Links(t.LinksOf(o.version, o.Table)) { // an op does not name the edits that lay on its parent
		rejected = append(rejected, j.refused[authorship{o.author, lens.Key{Table: link.Table, ID: id}}]...)
	}
	return slices.ContainsFunc(above, wasDeleted) || slices.ContainsFunc(rejected, func(o *op) bool { return o.Kind() == lens.Delete })
}

// isAboutOrphan reports whether a doubt is only about the parent that a create has left out, in a table that some version shows as a list.
func (r *record) isAboutOrphan(o *op, c *conflict) bool {
	return o.Create && len(c.Lost.Sets) == 1 && slices.ContainsFunc(r.Last.Catalog().Versions(), func(v *schema.Version) bool {
		table := v.TableBySlot(o.Table)
		return table != nil && table.List != nil && table.Link.Slot == c.Lost.Sets[0].Slot && o.Text(table.Link.Slot) == ""
	})
}

// judgeConflict requires a reason for a conflict, and that both its authors are told.
func (r *record) judgeConflict(c *conflict) {
	r.tally.Conflicts++
	lost, won := r.ops[c.Lost.Op], r.ops[c.Won.Op]
	switch {
	case lost == nil || won == nil:
		r.fail("P3", "a conflict at %d names an edit that was not applied", c.Position())
	case !c.lostKnows || !c.wonKnows:
		r.fail("P12", "only one author is told of the conflict between %v and %v", lost, won)
	case (c.Kind == lens.Guess || c.Kind == lens.Hidden) && r.actsBlindly(won, c.Item):
	case c.Kind == lens.Stray:
		if lost != won || !r.strays(lost, c.Item) {
			r.fail("P12", "%v is said to have strayed at the item %s, and has not", lost, c.Item)
		}
	case lost == won:
		if !lost.isDoubtful && !r.isAboutOrphan(lost, c) && !r.mayRestOnWrongView(lost, c) {
			r.fail("P12", "%v is in doubt, although its bases were what its author saw: %s", lost, r.describeDoubt(lost, c))
		}
	case c.Kind == lens.Hidden && c.Item == "":
		wasSeen := lost.position < won.position && won.saw(lost) && !r.mayBeUnshown(lost, won)
		if won.Kind() != lens.Delete || wasSeen {
			r.fail("P12", "%v is said to hide %v unseen, and does not: %s", won, lost, r.describeConflict(c))
		}
	case !r.mayClash(lost, won) && !r.undoesAgain(won, lost, c) && !r.replacesUntranslated(lost, won, c):
		r.fail("P12", "%v is said to have replaced %v unseen, and has not: %s", won, lost, r.describeConflict(c))
	}
}

// mayBeUnshown reports whether a delete removes an entry of a list, and some work is on a field with a form that its version lacks.
func (r *record) mayBeUnshown(work, removal *op) bool {
	if work.version == removal.version || !r.Last.ShowsAsList(removal.version, removal.Table) {
		return false
	}
	table := r.Last.Catalog().Version(removal.version).TableBySlot(work.Table)
	if table == nil || work.Table != removal.Table && !r.Last.ShowsEachRecord(removal.version, work.Table) {
		return true
	}
	isLacked := func(form *lens.Slot) bool {
		return !slices.ContainsFunc(table.Fields, func(f schema.Field) bool { return f.Slot == form.ID })
	}
	return slices.ContainsFunc(work.Writes, func(w lens.Write) bool {
		slot := r.Last.Slot(w.Slot)
		return slot != nil && !slot.IsOrder() && !slot.IsParent() && slices.ContainsFunc(slot.Field(), isLacked)
	})
}

// mayClash reports whether two ops wrote one field of the record, and the later had not seen the earlier, or may be an old copy.
// A program may not have been able to see its own write to another form of the field, nor a device its own to a record that it lacked.
func (r *record) mayClash(a, b *op) bool {
	if a.position > b.position {
		a, b = b, a
	}
	return a.Key == r.key && b.Key == r.key && slices.ContainsFunc(b.Writes, func(w lens.Write) bool {
		s := r.t.Slot(w.Slot)
		if w.Slot == lens.DeletedSlot {
			return a.Find(w.Slot) != nil && !b.saw(a)
		}
		return s != nil && (!b.saw(a, s.Field()...) || b.WholeCopy && a.author != b.author ||
			b.Program && a.Find(w.Slot) == nil || b.Create && w.Base == "" && a.Writer == b.Writer) &&
			slices.ContainsFunc(s.Field(), func(other *lens.Slot) bool { return a.Find(other.ID) != nil })
	})
}

// judgeDeletes requires a conflict for all work after a delete that stands, and for the last before it if the delete had not seen that.
func (r *record) judgeDeletes() {
	var deleter *op
	var work []*op
	life := r.life
	for i, o := range r.life {
		if w := o.Find(lens.DeletedSlot); w != nil && w.Value != lens.True {
			life = r.life[i+1:]
		}
	}
	for _, o := range life {
		switch {
		case o.Kind() == lens.Delete && deleter == nil:
			deleter = o
			if worker := r.lastThatStands(work); worker != nil && !o.saw(worker, r.slotsOf(worker)...) {
				r.needHidden(worker, deleter)
			}
		case !r.isWork(o):
		case deleter != nil:
			r.needHidden(o, deleter)
		default:
			work = append(work, o)
		}
	}
	if deleter != nil && !r.final.Deleted() {
		r.fail("P1", "%v deleted it, and it is not deleted", deleter)
	} else if deleter == nil && r.final.Deleted() {
		r.fail("P3", "it is deleted, which no applied edit did")
	}
}

// isWork reports whether an op creates its record, or changes more of it than its place in a list.
func (r *record) isWork(o *op) bool {
	return o.Create || slices.ContainsFunc(r.slotsOf(o), func(s *lens.Slot) bool { return !s.IsOrder() })
}

func (r *record) slotsOf(o *op) []*lens.Slot {
	slots := []*lens.Slot{}
	for _, c := range r.changesOf(o) {
		slots = append(slots, c.slot)
	}
	return slots
}

func (r *record) needHidden(work, deleter *op) {
	r.tally.Hidden++
	if !slices.ContainsFunc(r.lost[work.key], func(c *conflict) bool { return c.Kind == lens.Hidden }) {
		r.fail("P12", "%v hides %v, which it had not seen, and there is no conflict", deleter, work)
	}
}

// read returns what a slot holds in the record, after some more cells.
func (r *record) read(s *lens.Slot, more ...lens.Set) value.Raw {
	return encode(r.fold(s, more)[s.Index].Value)
}

func (r *record) fold(s *lens.Slot, more []lens.Set) lens.Values {
	cells := slices.Clip(r.final.Cells)
	for _, set := range more {
		cells = append(cells, lens.Cell{Set: set})
	}
	return r.t.FoldField(s, cells)
}

// alone returns the values of a field that has had only one write.
func (r *record) alone(s *lens.Slot, v value.Raw) lens.Values {
	return r.t.FoldField(s, []lens.Cell{{Set: lens.Set{Slot: s.ID, Value: v}}})
}

// encode is for what came from a value.
func encode(v any) value.Raw {
	raw, _ := value.Encode(v)
	return raw
}
