package space

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// The records of a move use more ids than their own. A reading that moves with its job still names its meter, and would
// belong to any meter of that id in the new space. A photo in an extracted array has an id, which neither it nor a photo of
// the new space could keep if they shared it. Either is a reason to refuse the move, as an id that is taken.
//
// To find that out can take a pass over a table, so the carrier asks before the records arrive. Whatever the new space
// makes after it has answered might as well have been made after the arrival.

// searchedBytes bounds that pass to some seconds. One that outlasted every carrier would leave the records frozen for good.
// If it does not reach the end of the table, the move or the edit is refused.
const searchedBytes = 256 << 20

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
	r.essential = true // edits wait for it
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
	bytes := r.machine.store.config.searchedBytes
	for i := 0; i < len(q.Items) && !collides; i++ {
		ended := r.translator.FindItems(q.Items[i], v, &bytes, func(_, record string) bool {
			collides = !holders[wire.Key{Table: q.Items[i].Table, ID: record}]
			return !collides
		})
		if !ended {
			return Collisions{Obstacle: TooManyItems}, nil
		}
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
	q := CollisionQuestion{Space: d.Move.To}
	census := t.ItemCensus()
	for i := range cargo.Ops {
		op := &cargo.Ops[i]
		for _, link := range links[op.Table] {
			if parent := (wire.Key{Table: link.Table, ID: op.Carried.Text(link.Slot)}); lens.IsID(parent.ID) && !carried[parent] {
				q.Ties = append(q.Ties, Tie{Child: recordOf(op), Parent: parent})
			}
		}
		if q.Items = census.Gained(q.Items, op.Table, op.ID, nil, &op.Carried.Record); q.Items != nil {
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

// A late edit may not bring such an id either, since its author may have no right to the new space: see guests.go. It can say
// anything of what the array held before, so the space tries it on a copy of the record, and sees which ids that gains.

// A ClaimQuestion asks which edits of a forwarded batch would take the id of one of the new space's own items.
type ClaimQuestion struct {
	PaidFor
	Batch []byte // its command
}

// MayClaimItems reports whether a forwarded batch calls for a [ClaimQuestion].
func (b *Batch) MayClaimItems(t *lens.Translator) bool {
	run, census := &b.Runs[0], t.ItemCensus()
	if !t.ExtractsItems() || b.Via == run.Space { // its author may write there
		return false
	}
	var edit wire.Edit
	for _, body := range run.Edits.All {
		if edit.Decode(body) == nil && slices.ContainsFunc(edit.Ops, census.Concerns) {
			return true
		}
	}
	return false
}

// A claim is the ids that one edit would bring to one array.
type claim struct {
	lens.ItemIDs
	seq    uint64
	record wire.Key
}

// ReadClaims answers a [ClaimQuestion] with the verdicts on those edits, in order.
var ReadClaims = Read[ClaimQuestion, []wire.Rejection]{Name: "claims", Run: func(r *Reader, q ClaimQuestion) (refused []wire.Rejection, _ error) {
	r.essential = true // edits wait for it
	b, ok := BatchIn(q.Batch)
	if !ok || len(b.Runs) != 1 {
		return nil, wire.ErrMalformed
	}
	v := r.Space(b.Runs[0].Space)
	if v.Quarantined() {
		return nil, ErrQuarantined
	}
	claims, bytes, verdicts := v.claimsOf(&b), r.machine.store.config.searchedBytes, map[uint64]wire.Rejection{}
	for len(claims) > 0 {
		first := claims[0]
		isAlike := func(c claim) bool { return c.Version == first.Version && c.Collection == first.Collection }
		v.judgeClaims(slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return !isAlike(c) }), &b.Came, &bytes, verdicts)
		claims = slices.DeleteFunc(claims, isAlike)
	}
	for _, seq := range slices.Sorted(maps.Keys(verdicts)) {
		refused = append(refused, verdicts[seq])
	}
	return refused, nil
}}

const unsearchedReason = "its record has moved to a space that has too many records to search them for the id of an item that it adds"

// judgeClaims adds to some verdicts those on the claims to one collection, by one pass over its table.
func (v *View) judgeClaims(claims []claim, came *passage, bytes *int, verdicts map[uint64]wire.Rejection) {
	wanted, claimants := claims[0].ItemIDs, map[string][]claim{}
	for _, c := range claims {
		for _, id := range c.IDs {
			claimants[id] = append(claimants[id], c)
		}
	}
	wanted.IDs = slices.Collect(maps.Keys(claimants))
	ended := v.reader.translator.FindItems(wanted, v, bytes, func(id, holder string) bool {
		if record := (wire.Key{Table: wanted.Table, ID: holder}); len(claimants[id]) > 0 && !v.isGuest(record, came) {
			claimants[id] = slices.DeleteFunc(claimants[id], func(c claim) bool {
				trespasses := !v.hasGiven(c.record, id, record)
				if trespasses {
					verdicts[c.seq] = wire.Rejection{Seq: c.seq, Count: 1, Code: lens.Forbidden, Reason: trespassOn(wire.Key{ID: id})}
				}
				return trespasses
			})
		}
		return true
	})
	for _, c := range claims {
		if _, isRefused := verdicts[c.seq]; !ended && !isRefused {
			verdicts[c.seq] = wire.Rejection{Seq: c.seq, Count: 1, Code: lens.TooLarge, Reason: unsearchedReason}
		}
	}
}

// claimsOf tries each undecided edit of a batch by itself, since any of those before it may be rejected.
func (v *View) claimsOf(b *Batch) (claims []claim) {
	t, run := v.reader.translator, &b.Runs[0]
	census, next := t.ItemCensus(), v.Next(b.WriterOf(run))
	for i, body := range run.Edits.All {
		var edit wire.Edit
		seq := run.Seq + uint64(i)
		if seq < next || edit.Decode(body) != nil {
			continue
		}
		from := &lens.Origin{Seen: edit.Seen, Revision: t.Catalog().Revision(), Stamp: lens.Stamp{
			Position: v.head + 1, Version: run.Version, Subject: b.Subject, Author: b.Author, Launch: run.Launch, Seq: lens.Retag(run.Launch, seq, b.Via, run.Space),
		}}
		tried := map[wire.Key]*lens.Record{}
		for index, op := range edit.Ops {
			record := recordOf(&op)
			if !census.Concerns(op) || v.reader.err != nil {
				continue
			} else if tried[record] == nil {
				tried[record] = cmp.Or(v.Record(op.Table, op.ID), &lens.Record{Born: 1})
			}
			t.Update(tried[record], &op, index, from)
			v.reader.fail(v.reader.Use(0))
		}
		for record, is := range tried {
			if was := v.Record(record.Table, record.ID); was != nil || v.Departure(record).To == "" { // or else the edit goes on
				for _, items := range census.Gained(nil, record.Table, record.ID, was, is) {
					claims = append(claims, claim{items, seq, record})
				}
			}
		}
	}
	return claims
}

// isGuest reports whether a record has come by a passage on which some edits have a claim.
func (v *View) isGuest(record wire.Key, came *passage) bool {
	return v.trace(record).guest[came.from].claim(came, false) != 0
}

// hasGiven reports whether an item has gone from one record to another, by any way. An edit to it follows it there.
func (v *View) hasGiven(from wire.Key, item string, to wire.Key) bool {
	way := []wire.Key{from}
	for i := 0; i < min(len(way), maxAncestors) && !slices.Contains(way, to); i++ {
		var all itemDepartures
		v.reader.decode(v.itemsKey(way[i]), all.read)
		for _, d := range all {
			if next := (wire.Key{Table: from.Table, ID: d.To}); d.Item == item && !d.Undone && !d.Changed && !slices.Contains(way, next) {
				way = append(way, next)
			}
		}
	}
	return slices.Contains(way, to)
}
