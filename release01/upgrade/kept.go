package upgrade

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldspace "github.com/shapeshift-sync/shapeshift/release01/space"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldvalue "github.com/shapeshift-sync/shapeshift/release01/value"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

// verdicts converts the rejected edits, and each writer's numbers, receipts and digests.
func (c *converter) verdicts(tx *lead.Tx) {
	callers, firsts, reapplied := map[uint64]oldspace.Caller{}, map[uint64]lens.OpKey{}, map[uint64]bool{}
	following := c.following(callers)
	for old := range c.view.KeptAfter(0) {
		if caller, ok := callers[old.Position]; ok && old.Code == oldlens.RuleUndecided {
			old.Caller = caller
		}
		decide.AdoptKept(tx, c.kept(old, old.Position, firsts))
		reapplied[old.Position] = old.Reapplied != 0
	}
	rejections := map[oldspace.Writer][]wire.Verdict{}
	for j := range c.view.Rejections() {
		all := wire.Verdict{Seq: j.Seq, Count: j.Count, Code: lens.Code(j.Code), Reason: j.Reason}
		if j.Position == 0 {
			rejections[j.Writer] = append(rejections[j.Writer], all)
		}
		all.At = lens.Cursor{Epoch: c.Epoch, Position: j.Position}
		for i := uint64(0); i < j.Count && j.Position != 0; i++ {
			isReapplied, isKept := reapplied[j.Position+i]
			if !isKept { // its content has expired, or is in another space
				old := oldspace.Kept{Rejected: j}
				old.Position, old.Seq = j.Position+i, j.Seq+i
				decide.AdoptKept(tx, c.kept(&old, 0, firsts))
			}
			if !isReapplied { // which counts as applied
				rejections[j.Writer] = wire.AddVerdict(rejections[j.Writer], all.Of(j.Seq+i))
			}
		}
	}
	for _, old := range following {
		kept := c.kept(old, 0, firsts)
		decide.AdoptKept(tx, kept)
		rejections[old.Writer] = append(rejections[old.Writer],
			wire.Verdict{Seq: kept.Seq, Count: 1, Code: kept.Code, Reason: kept.Reason, At: lens.Cursor{Epoch: c.Epoch, Position: kept.Position}})
	}
	for subject, head := range c.view.Met() {
		decide.Meet(tx, subject, head)
	}
	for _, f := range c.view.Forgotten() {
		decide.AdoptForgotten(tx, f.Subject, f.Author, f.Through, f.Made)
	}
	for _, w := range c.view.Writers() {
		writer := writerOf(w.Subject, w.Author, w.Launch, c.name)
		decide.AdoptWriter(tx, w.Subject, writer, w.Decided+1, rejections[w.Writer], uint64(time.Now().UnixMilli()))
		if w.Launch == 0 && w.HasWritten {
			decide.AdoptOwner(tx, w.Author, w.Subject)
		}
		for first, digests := range w.Digests {
			decide.AdoptDigests(tx, w.Subject, writer, first, digests)
		}
	}
}

// kept converts a rejected edit. Its ops are on the records that had their ids at a position, or with 0 on the last that have left.
// firsts has the key of each earlier one by its ticket, since a retry that was rejected too must have the same.
func (c *converter) kept(old *oldspace.Kept, asOf uint64, firsts map[uint64]lens.OpKey) *decide.Kept {
	kept := &decide.Kept{
		Position: old.Position, Caller: decide.Caller{Subject: old.Subject, Author: old.Author, Claims: value.Raw(old.Claims), Admin: old.Admin},
		Writer: writerOf(old.Subject, old.Author, old.Launch, cmp.Or(old.Via(), c.name)), Seq: old.Seq, Version: old.Version, Time: old.Time,
		Code: lens.Code(old.Code), Reason: old.Reason, Via: old.Via(), Reapplied: old.Reapplied,
	}
	c.report.KeptEdits++
	firsts[old.Ticket(c.name)] = lens.OpKey{Writer: kept.Writer, Seq: kept.Seq}
	if old.Launch == 0 && old.Claims == "" { // the ticket of a program's edit is its position
		firsts[old.Position] = c.ticketKey(old.Position)
	}
	var edit oldwire.Edit
	if old.JSON != "" {
		kept.Text = (&program.Draft{Ops: old.JSON}).Encode()
	} else if edit.Decode(old.Body) == nil { // or else it was never an edit, and release 0.1 shows none of it
		kept.Body = c.keptBody(old, &edit, asOf, firsts)
		c.noteSource(old.Via(), old.Body)
	}
	return kept
}

func (c *converter) keptBody(kept *oldspace.Kept, old *oldwire.Edit, asOf uint64, firsts map[uint64]lens.OpKey) string {
	edit := wire.Edit{Time: old.Time}
	from := &oldlens.Origin{Stamp: oldlens.Stamp{Version: kept.Version, Launch: kept.Launch}, Seen: old.Seen}
	for i := range old.Ops {
		was, key := &old.Ops[i], cells.KeyOf(old.Ops[i].Table, old.Ops[i].ID)
		record, ticket := c.oldRecord(key).Clone(), cmp.Or(was.Repeats(), kept.Ticket(c.name))
		again, rest := cmp.Or(firsts[ticket], c.ticketKey(ticket)), *was
		if skipped := c.skipRetried(ticket, &rest); kept.Reapplied == 0 && skipped > 0 && skipped < len(was.Sets) {
			// Its record has its ticket, so what is left of it needs another.
			was, again = &rest, c.ticketKey(ticket^resolve.TicketSeq/2)
		}
		op := c.Op(was, c.addressAt(key, asOf), from, record.Cells, c.Cells(key, record))
		if again.Index = uint32(i); again.Seq == resolve.WholeTicketSeq || was.Repeats() != 0 {
			op.Again = &lens.Again{Key: again}
		}
		links, _ := c.resolver.Translator().LinksToFollow(kept.Version, key.Table)
		for _, link := range links {
			at := slices.IndexFunc(op.Writes, func(w lens.Write) bool { return w.Slot == link.Slot && w.Value.Check() == nil })
			if at < 0 {
				continue
			} else if parent := c.addressAt(lens.Key{Table: link.Table, ID: op.Writes[at].Value.Text()}, asOf); parent.Home != "" {
				op.Parents = append(op.Parents, lens.Parent{Slot: link.Slot, Address: parent})
			}
		}
		if edit.Ops = append(edit.Ops, op); kept.Reapplied != 0 {
			c.tickets[cells.OldKey(key)] = append(c.tickets[cells.OldKey(key)], c.ticketKey(ticket))
		}
	}
	return wire.Freeze(edit.Append(nil))
}

// addressAt returns the address of the record that had an id at a position. If none had, it is that of the last which has left.
func (c *converter) addressAt(key lens.Key, position uint64) lens.Address {
	old, a := cells.OldKey(key), lens.Address{Key: key}
	if position != 0 {
		if a.Home = c.homeAt(key, position); a.Home != "" || c.oldRecord(key) != nil || c.view.IsErased(old) {
			return a
		}
	}
	for _, t := range append([]oldspace.Tenure{c.bornElsewhere[old]}, c.tenures[old]...) {
		if t.To != "" {
			a.Home = homeOf(t.Identity)
		}
	}
	return a
}

// skipRetried makes each write of a rejected op that a retry has applied into one that changes nothing. It returns how many there are.
func (c *converter) skipRetried(ticket uint64, op *oldlens.Op) (count int) {
	op.Sets = slices.Clone(op.Sets)
	for i := range op.Sets {
		if set := &op.Sets[i]; c.view.IsRetried(ticket, op, set) {
			set.Base, count = oldvalue.MakeDiff(set.Value, set.Value), count+1
		}
	}
	return count
}

// gatherTickets finds the rejected edits that have been retried on each record.
func (c *converter) gatherTickets() {
	c.tickets = map[oldwire.Key][]lens.OpKey{}
	for record, tickets := range c.view.Tickets() {
		for _, ticket := range tickets {
			c.tickets[record] = append(c.tickets[record], c.ticketKey(ticket))
		}
	}
}

// ticketKey returns the key by which every space knows the edit that has a ticket in this one.
func (c *converter) ticketKey(ticket uint64) lens.OpKey {
	return lens.OpKey{Writer: oldlens.MoveTicket(ticket, c.name, ""), Seq: resolve.WholeTicketSeq}
}
