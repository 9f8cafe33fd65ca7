package judge

import (
	"cmp"
	"fmt"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

var kindNames = map[lens.ConflictKind]string{
	lens.Overwrite: "overwrite", lens.Hidden: "hidden", lens.Guess: "guess", lens.Stray: "stray", lens.Relisted: "relisted",
}

func show(v value.Raw) string { return fmt.Sprintf("%.200q", fmt.Sprint(v.Decode())) }

// describeDoubt says what an op changed, and what its conflict with itself offers.
func (r *record) describeDoubt(o *op, doubt *conflict) string {
	return r.describeChanges(o) + r.describeOffers(doubt.Lost) + fmt.Sprintf("it follows %d rejected ops on the record", len(r.rejectedBefore(o, r.key)))
}

// describeConflict says what a conflict is about, and what each of its ops had seen and changed. Both must have been applied.
func (r *record) describeConflict(c *conflict) string {
	return fmt.Sprintf("the conflict's kind is %s, and its item %q. The loser: %s. The winner: %s",
		kindNames[c.Kind], c.Item, r.describeSide(c.Lost), r.describeSide(c.Won))
}

func (r *record) describeSide(side lens.Side) string {
	o := r.ops[side.Op]
	return r.describeChanges(o) + r.describeOffers(side) + fmt.Sprintf("it is the op %+v, and had seen %+v", o.key, o.Seen)
}

func (r *record) describeChanges(o *op) (text string) {
	for _, c := range r.changesOf(o) {
		text += fmt.Sprintf("it changed %s from %s to %s; ", c.slot.Def.Name, show(cmp.Or(c.base, value.Null)), show(c.value))
		if notes := o.Find(c.slot.ID).Items; notes != nil {
			text += fmt.Sprintf("it says of the items %+v; ", *notes)
		}
	}
	return text
}

func (r *record) describeOffers(side lens.Side) (text string) {
	for _, set := range side.Sets {
		if s := r.t.Slot(set.Slot); s != nil { // a deletion has no slot
			text += fmt.Sprintf("%s is offered for %s; ", show(set.Value), s.Def.Name)
		}
	}
	return text
}
