package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The records of a move use more ids than their own. A reading that moves with its job still names its meter, and would
// belong to any meter of that id in the new space. A photo in an extracted array has an id, which neither it nor a photo of
// the new space could keep if they shared it. Either is a reason to refuse the move, as an id that is taken.
//
// To find that out can take a pass over a table, so the carrier asks before the records arrive. Whatever the new space
// makes after it has answered might as well have been made after the arrival.

// maxSearchedBytes bounds that pass to some seconds. One that outlasted every carrier would leave the records frozen for good.
const maxSearchedBytes = 256 << 20

// A CollisionQuestion asks a space about the ids that the records of a move use.
type CollisionQuestion struct {
	PaidFor
	Space   string
	Ties    []Tie
	Items   []lens.ItemIDs
	Holders []wire.Key // the records that have those items
}

// A Tie leads from a record that moves to a parent that does not move with it.
type Tie struct {
	Child, Parent wire.Key
	Stays         bool // the old space has that parent
}

// Collisions is the answer to a [CollisionQuestion].
type Collisions struct {
	Obstacle Obstacle
	Has      []bool // for each tie, whether the space has a record with the parent's id
}

// ReadCollisions reads it.
var ReadCollisions = Read[CollisionQuestion, Collisions]{Name: "collisions", Run: func(r *Reader, q CollisionQuestion) (found Collisions, _ error) {
	v, collides := r.Space(q.Space), false
	if v.Quarantined() { // a pass over its records might never succeed
		return Collisions{Obstacle: SetAside}, nil
	}
	parents := map[wire.Key]*lens.Record{}
	find := func(k wire.Key) *lens.Record {
		if _, read := parents[k]; !read {
			parents[k] = v.Record(k.Table, k.ID)
		}
		return parents[k]
	}
	for _, tie := range q.Ties {
		parent := find(tie.Parent)
		if found.Has = append(found.Has, parent != nil); parent == nil {
			continue
		}
		above := ancestorsOf(tie.Parent, parent, find, func(table schema.Slot) []schema.Link { return r.links.binding[table] })
		hides := parent.Deleted || slices.ContainsFunc(above, func(k wire.Key) bool { return find(k).Deleted })
		// An entity's id comes from its values, so it means the same in each space. A child that comes back finds its own parent.
		collides = collides || tie.Stays && !r.links.entities[tie.Parent.Table] || hides && v.Departure(tie.Child).To == ""
	}
	holders := map[wire.Key]bool{}
	for _, k := range q.Holders {
		holders[k] = true // if it is here already, the arrival says what that means
	}
	isCarried := func(table schema.Slot, id string) bool { return holders[wire.Key{Table: table, ID: id}] }
	for _, items := range q.Items {
		collides = collides || r.translator.RenamesItem(items, v, maxSearchedBytes/len(q.Items), isCarried)
	}
	if _, began := v.Leaving(); collides && began != 0 {
		found.Obstacle = StillLeaving
	} else if collides {
		found.Obstacle = IDTaken
	}
	return found, nil
}}

// FindCollisions returns the obstacle, if any, that the ids which a move's records use would meet in the new space.
func (d *Delivery) FindCollisions(t *lens.Translator, ask func(CollisionQuestion) (Collisions, error)) (Obstacle, error) {
	var cargo wire.Edit
	if d.cargo == "" {
		return NoObstacle, nil
	} else if err := cargo.Decode(d.cargo); err != nil {
		return NoObstacle, err
	}
	carried, links := map[wire.Key]bool{}, t.Catalog().BindingLinks()
	for i := range cargo.Ops {
		carried[recordOf(&cargo.Ops[i])] = true
	}
	q := CollisionQuestion{Space: d.Move.To, Items: t.ItemIDsIn(cargo.Ops)}
	for i := range cargo.Ops {
		op := &cargo.Ops[i]
		for _, link := range links[op.Table] {
			if parent := (wire.Key{Table: link.Table, ID: op.Carried.Text(link.Slot)}); lens.IsID(parent.ID) && !carried[parent] {
				q.Ties = append(q.Ties, Tie{Child: recordOf(op), Parent: parent})
			}
		}
		if q.Items != nil {
			q.Holders = append(q.Holders, recordOf(op))
		}
	}
	if q.Ties != nil {
		old, err := ask(CollisionQuestion{Space: d.Move.From, Ties: q.Ties})
		if err != nil {
			return NoObstacle, err
		}
		for i, has := range old.Has {
			q.Ties[i].Stays = has
		}
	} else if q.Items == nil {
		return NoObstacle, nil
	}
	found, err := ask(q)
	return found.Obstacle, err
}
