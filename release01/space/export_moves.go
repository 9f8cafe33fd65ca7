package space

import (
	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A Tenure is the time for which a record that has moved had its id in a space.
type Tenure struct {
	// Identity is the same in every space that has had the record. It is 0 if it is not known.
	Identity uint64
	// Until is the position at which it ended, or 0 if the record is still here.
	Until uint64
	// Arrived is the position before the record last arrived, or 0.
	Arrived uint64
	Erased  bool
	// To is where the record went, if it has left and the space still knows. Reached is 0 unless late edits still follow it,
	// and then the position at which it arrived there.
	To      string
	Reached uint64
}

// Tenures returns those of each id that has come or gone, or is leaving, in order.
func (v *View) Tenures() map[wire.Key][]Tenure {
	type departed struct {
		wire.Key
		position uint64
	}
	destinations, prefix := map[departed]string{}, v.movesKey(movesGone)
	for k, stored := range v.reader.scan(prefix, nil) {
		r := wire.NewReader(string(k[len(prefix):]))
		to := r.Text()
		destinations[departed{key(r.Rest()).recordKey(0), new(wire.NewReader(string(stored))).Uint()}] = to
	}
	all, prefix := map[wire.Key][]Tenure{}, v.movesKey(movesTenures)
	for k, stored := range v.reader.scan(prefix, nil) {
		var own tenures
		record := k.recordKey(len(prefix))
		v.reader.fail(decode(string(stored), own.read))
		for _, t := range own {
			out := Tenure{Identity: t.identity, Arrived: t.arrived, Erased: t.erased}
			if t.until != forEver {
				out.Until = t.until
			}
			if went := v.departureAt(t.until); !t.died && went.To != "" {
				out.To, out.Reached = went.To, went.Arrived
			} else if !t.died {
				out.To = destinations[departed{record, t.until}]
			}
			all[record] = append(all[record], out)
		}
	}
	for record, identity := range v.unlistedIdentities(all) {
		all[record] = append(all[record], Tenure{Identity: identity, Erased: v.IsErased(record)})
	}
	return all
}

// unlistedIdentities returns those of the records that are here and have no tenure, although another space may know of them. Such a record
// is leaving, or its create has followed its parent here. In both cases that space can work out the same identity.
func (v *View) unlistedIdentities(listed map[wire.Key][]Tenure) map[wire.Key]uint64 {
	identities := map[wire.Key]uint64{}
	for record, guests := range v.Guests() {
		if last := guests[len(guests)-1]; listed[record] == nil && !v.hasMadeNamesake(record) && (v.holds(record) || v.erasedAs(record) == erasedHere) {
			identities[record] = firstIdentity(last.From, last.began, record)
		}
	}
	if d := v.Leaving(); d != nil {
		for _, record := range d.Records {
			if delete(identities, record); v.identityOf(record) == 0 {
				identities[record] = firstIdentity(v.name, d.Number, record)
			}
		}
	}
	return identities
}

// A Guest says that a record, or its create, has come from another space.
type Guest struct {
	From  string
	began uint64
}

// Guests returns those of each record that has any.
func (v *View) Guests() map[wire.Key][]Guest {
	all, prefix := map[wire.Key][]Guest{}, v.movesKey(movesGuest)
	for k, stored := range v.reader.scan(prefix, nil) {
		var began visits
		record := k.recordKey(len(prefix))
		r := wire.NewReader(record.ID)
		record.ID = r.Text()
		if v.reader.fail(decode(string(stored), began.read)); len(began) > 0 {
			all[record] = append(all[record], Guest{r.Rest(), began[len(began)-1]})
		}
	}
	return all
}

// BornElsewhere returns a tenure for each record that was never here, since its create has followed its parent out of the space.
func (v *View) BornElsewhere() map[wire.Key]Tenure {
	all, prefix := map[wire.Key]Tenure{}, v.movesKey(movesAddress)
	for k := range v.reader.scan(prefix, nil) {
		var went departure
		record := k.recordKey(len(prefix))
		if left := v.Departure(record).Left; v.tenuresOf(record) == nil && v.reader.decode(v.departureKey(left), went.read) {
			all[record] = Tenure{
				Identity: firstIdentity(v.name, went.began, record), Until: left, Erased: v.erasedAs(record) == erasedGone,
				To: went.to, Reached: arrivedAt(&went.Renumbering),
			}
		}
	}
	return all
}

// An OpenMove has frozen its records. The other space may have taken them in.
type OpenMove struct {
	Move
	// Number is the position at which it began.
	Number  uint64
	Records []wire.Key
}

// Leaving returns the unfinished move out of the space, or nil. It has no records if they are too large to move.
func (v *View) Leaving() *OpenMove {
	var d Delivery
	if !v.reader.decode(v.deliveryKey(Writer{}), d.read) || d.Move == nil {
		return nil
	}
	var cargo wire.Edit
	_ = cargo.Decode(v.loadOf(d.Move.Record).cargo) // it has just been encoded, or is empty
	leaving := &OpenMove{Move: *d.Move, Number: d.Position}
	for i := range cargo.Ops {
		leaving.Records = append(leaving.Records, recordOf(&cargo.Ops[i]))
	}
	return leaving
}

// An Arrival is a move that the space has taken in, with the position at which it began in the other and that at which it arrived.
type Arrival struct {
	From            string
	Number, Arrived uint64
}

// Arrivals returns the last move from each other space, unless it was refused. That space may have yet to finish it.
func (v *View) Arrivals() (all []Arrival) {
	prefix := v.movesKey(movesReply)
	for k, stored := range v.reader.scan(prefix, nil) {
		var reply Reply
		if v.reader.fail(decode(string(stored), reply.read)); reply.Obstacle == NoObstacle {
			all = append(all, Arrival{string(k[len(prefix):]), reply.number, arrivedAt(&reply.Renumbering)})
		}
	}
	return all
}

// A Following batch has edits that were sent to this space, and have followed their records out of it. They have no verdict yet.
type Following struct {
	Batch
	// First is the position of the first. Kept is 0, or the position of the kept edit that it applies again.
	First, Kept uint64
}

// Following returns all such batches. One that is only passing through is also in the space to which it was sent.
func (v *View) Following() (all []Following) {
	for _, stored := range v.reader.scan(v.key(kindDelivery), nil) {
		var d Delivery
		var kept uint64
		v.reader.fail(decode(string(stored), d.read))
		v.reader.decode(v.key(kindRetried).number(d.Position), func(r *wire.Reader) { kept = r.Uint() })
		for _, batch := range d.Batches {
			if batch.Via == v.name || kept != 0 {
				all = append(all, Following{batch, d.Position - (d.lastSeq - batch.Runs[0].Seq), kept})
			}
		}
	}
	return all
}

// Met returns, for each subject that the space has met, the head of its log when it first did.
func (v *View) Met() map[string]uint64 {
	all, prefix := map[string]uint64{}, v.movesKey(movesKnown)
	for k, stored := range v.reader.scan(prefix, nil) {
		v.reader.fail(decode(string(stored), func(r *wire.Reader) { all[string(k[len(prefix):])] = r.Uint() }))
	}
	return all
}

// A Renumbered move is where the records that left at one position went, and how their positions changed.
type Renumbered struct {
	To string
	lens.Renumbering
}

// Renumberings returns the positions at which each record has left the space, and the move at each of those.
func (v *View) Renumberings() (map[wire.Key][]uint64, map[uint64]Renumbered) {
	records, moves, prefix := map[wire.Key][]uint64{}, map[uint64]Renumbered{}, v.movesKey(movesAddress)
	for k, stored := range v.reader.scan(prefix, nil) {
		var address numbers
		v.reader.fail(decode(string(stored), address.read))
		records[k.recordKey(len(prefix))] = address
		for _, left := range address {
			if went := new(departure); moves[left].To == "" && v.reader.decode(v.departureKey(left), went.read) {
				moves[left] = Renumbered{went.to, went.Renumbering}
			}
		}
	}
	return records, moves
}
