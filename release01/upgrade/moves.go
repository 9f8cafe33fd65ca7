package upgrade

import (
	"cmp"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldspace "github.com/shapeshift-sync/shapeshift/release01/space"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

// homeOf returns the home of a record that has moved. Release 0.1 let another record take its id in the space that it left, and
// did not note where it began. So its home is a name for its old identity, which every space that has had it knows.
func homeOf(identity uint64) string {
	if identity == 0 {
		return ""
	}
	return lens.ConvertedHome + strconv.FormatUint(identity, 36)
}

// homeAt returns the home of the record that an op at a position was on.
func (c *converter) homeAt(key lens.Key, position uint64) string {
	for _, t := range c.tenures[cells.OldKey(key)] {
		if t.Until == 0 || position <= t.Until {
			return homeOf(t.Identity)
		}
	}
	return ""
}

// homeNow returns the home of a record that the space has. While one is being erased, an empty record stands in for it.
func (c *converter) homeNow(key lens.Key) string {
	if all := c.tenures[cells.OldKey(key)]; len(all) > 0 && all[len(all)-1].To == "" && c.view.IsErased(cells.OldKey(key)) {
		return homeOf(all[len(all)-1].Identity)
	}
	return c.homeAt(key, c.view.Head()+1)
}

// seats gives a seat to each address that has come or gone. A record that has left keeps its id, unless another has taken that.
func (c *converter) seats(tx *lead.Tx) {
	for old, t := range c.bornElsewhere {
		c.seat(tx, cells.Key(old), t, c.tenures[old] == nil)
	}
	for old, tenures := range c.tenures {
		for i, t := range tenures {
			c.seat(tx, cells.Key(old), t, i == len(tenures)-1)
		}
	}
	for _, old := range c.view.Reserved() {
		key := cells.Key(old)
		s, _ := seat.Read(tx.View, key).Owner()
		if !s.IsHere() && !s.Erased { // that record has left, and another with its id has been erased
			s.Bound = false
			seat.Put(tx, key, s)
			s = seat.Seat{}
		}
		if c.oldRecord(key) == nil && !c.erasing[lens.Address{Key: key, Home: s.Home}] {
			s.Erased, s.Bound = true, true
			seat.Put(tx, key, s)
		}
	}
	for _, a := range c.view.Arrivals() {
		move.AdoptArrival(tx, a.From, a.Number, a.Arrived)
	}
}

func (c *converter) seat(tx *lead.Tx, key lens.Key, t oldspace.Tenure, isLast bool) {
	if t.Identity == 0 {
		return
	}
	a, r := lens.Address{Key: key, Home: homeOf(t.Identity)}, c.oldRecord(key)
	s := seat.Seat{
		Home: a.Home, Moved: true, Erased: t.Erased && !c.erasing[a], Bound: isLast && (r == nil || a.Home == c.homeNow(key)),
		Follows: t.Until == 0 || t.Reached != 0,
	}
	switch {
	case t.To != "":
		s.Pointer, s.Left, s.Arrived = t.To, t.Until, t.Reached
	case t.Until == 0 && r != nil && r.Arrived != 0:
		s.Stay = r.Arrived
	default:
		s.Stay = t.Arrived + 1
	}
	if seat.Put(tx, key, s); t.Reached != 0 {
		move.AdoptDeparture(tx, a, t.Until)
	}
}

// resumeMove freezes the records of a move that was under way. If their new space has taken them in, it says so when they are offered again.
func (c *converter) resumeMove(tx *lead.Tx) {
	old := c.view.Leaving()
	if old == nil || old.Records == nil {
		return
	}
	var addresses []lens.Address
	for _, record := range old.Records {
		addresses = append(addresses, lens.Address{Key: cells.Key(record), Home: c.homeNow(cells.Key(record))})
	}
	move.AdoptMove(tx, move.Move{Number: old.Number, To: old.To, Subject: old.Subject, Metered: old.Quotas.Subject != 0, Follows: true}, addresses)
}

// following returns the edits that were on their way after their records, as edits that are held. So the leader takes them on at once,
// and a record that has had one skips it by its ticket: see [replay.noteFollowed]. If one was a held edit already, callers gets its claims.
func (c *converter) following(callers map[uint64]oldspace.Caller) (all []*oldspace.Kept) {
	for _, batch := range c.view.Following() {
		if callers[batch.Kept] = batch.Writer; batch.Kept != 0 {
			continue
		}
		run := &batch.Runs[0]
		for i, body := range run.Edits.All {
			kept := &oldspace.Kept{Draft: oldspace.Draft{Body: body}, Caller: batch.Writer}
			kept.Writer = oldspace.Writer{Subject: batch.Subject, Author: batch.Author, Launch: run.Launch}
			kept.Position, kept.Seq, kept.Version, kept.Time = batch.First+uint64(i), run.Seq+uint64(i), run.Version, batch.Time
			kept.Code, kept.Reason = oldlens.RuleUndecided, "it was following its record to another space when the cluster was upgraded, and will be decided there"
			all = append(all, kept)
		}
	}
	return all
}

// noteFollowed gives records the tickets of the edits that have followed them here, or that have had only a part here. The space to which
// such an edit was sent may not have heard that, and an edit that was partly applied may be retried.
func (p *replay) noteFollowed(change *oldwire.Change, edit *oldwire.Edit, from *oldlens.Origin) {
	isParted := len(edit.Ops) > 0 && edit.Ops[0].Kind == oldlens.Forward
	for i := 0; i < len(edit.Ops) && (change.Via != "" || isParted); i++ {
		op := &edit.Ops[i]
		note := func(s *oldlens.Stamp, sentTo string) {
			if key := (oldwire.Key{Table: op.Table, ID: op.ID}); s.Launch != oldlens.RetryLaunch {
				p.tickets[key] = append(p.tickets[key], lens.OpKey{Writer: (writerOf(s.Subject, s.Author, s.Launch, sentTo) + s.Seq) % resolve.TicketSeq, Seq: resolve.TicketSeq})
			}
		}
		if op.Kind != oldlens.Forward && change.Author != "" {
			note(&from.Stamp, cmp.Or(change.Via, p.name))
		}
		for j := 0; op.Kind == oldlens.Arrive && j < len(op.Carried.Cells); j++ { // it may have had one just before it moved on
			stamps := []oldlens.Stamp{op.Carried.Cells[j].Stamp}
			if merge := op.Carried.Cells[j].Merge; merge != nil {
				stamps = append(append(stamps, merge.With), merge.Earlier...)
			}
			for _, s := range stamps {
				if s.Launch != 0 && s.Position != op.Carried.Born/lens.MaxOps {
					note(&s, "")
				}
			}
		}
	}
}
