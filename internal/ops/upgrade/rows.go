package upgrade

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/ops/upgrade/cells"
	oldlens "github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	oldspace "github.com/shapeshift-sync/shapeshift/internal/release01/space"
	oldwire "github.com/shapeshift-sync/shapeshift/internal/release01/wire"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// homeOf returns the home of a record that has moved. Release 0.1 let another record take its id in the space that it left, and
// did not note where it began. So its home is a name for its old identity, which every space that has had it knows.
func homeOf(identity uint64) string {
	if identity == 0 {
		return ""
	}
	return "release-0.1:" + strconv.FormatUint(identity, 36)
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

// seats gives a seat to each address that has come or gone. A record that has left keeps its id, unless another has taken that.
func (c *converter) seats(tx *lead.Tx) {
	for old, tenures := range c.tenures {
		key := cells.Key(old)
		for i, t := range tenures {
			s := seat.Seat{Home: homeOf(t.Identity), Moved: true, Erased: t.Erased}
			if s.Bound = i == len(tenures)-1 && (t.Until == 0 || c.records[key] == nil); t.Arrived != 0 || t.Until == 0 {
				s.Stay = t.Arrived + 1
			}
			if r := c.records[key]; t.Until == 0 && r != nil {
				s.Stay = cmp.Or(r.Arrived, s.Stay)
			}
			if s.Follows = t.Until == 0 || t.Reached != 0; t.To != "" {
				s.Pointer, s.Stay, s.Left, s.Arrived = t.To, 0, t.Until, t.Reached
			}
			if t.Identity != 0 {
				seat.Put(tx, key, s)
			}
			if t.Identity != 0 && t.Reached != 0 {
				move.AdoptDeparture(tx, lens.Address{Key: key, Home: s.Home}, t.Until)
			}
		}
	}
	for _, old := range c.view.Reserved() {
		s := seat.Read(tx.View, cells.Key(old)).Of(c.homeAt(cells.Key(old), c.view.Head()))
		s.Erased, s.Bound = true, c.records[cells.Key(old)] == nil
		seat.Put(tx, cells.Key(old), s)
	}
}

// keptEdits converts the rejected edits. It returns the positions of those that have been applied since.
func (c *converter) keptEdits(tx *lead.Tx) (map[uint64]bool, error) {
	reapplied, tickets := map[uint64]bool{}, c.view.Tickets()
	for old := range c.view.KeptAfter(0) {
		if old.Code == oldlens.PartlyApplied {
			return nil, fmt.Errorf("the edit at position %d was partly applied: %w", old.Position, ErrUnsupported)
		}
		kept := decide.Kept{
			Position: old.Position, Caller: decide.Caller{Subject: old.Subject, Author: old.Author, Claims: value.Raw(old.Claims), Admin: old.Admin},
			Writer: writerOf(old.Subject, old.Author, old.Launch, cmp.Or(old.Via(), c.name)), Seq: old.Seq, Version: old.Version, Time: old.Time,
			Code: lens.Code(old.Code), Reason: old.Reason, Body: c.keptBody(old), Via: old.Via(), Reapplied: old.Reapplied,
		}
		if old.JSON != "" {
			kept.Text = (&program.Draft{Ops: old.JSON}).Encode()
		} else if old.Body != "" && kept.Body == "" {
			return nil, fmt.Errorf("the rejected edit at position %d cannot be decoded: %w", old.Position, ErrUnsupported)
		}
		decide.AdoptKept(tx, &kept)
		if err := c.noteRetried(old, &kept); err != nil {
			return nil, err
		}
		delete(tickets, old.Ticket(c.name))
		reapplied[old.Position] = old.Reapplied != 0
		c.report.KeptEdits++
	}
	for _, records := range tickets {
		for key := range records {
			if c.records[cells.Key(key)] != nil {
				return nil, fmt.Errorf("the record %q may have had a retry of a rejected edit that the space does not keep: %w", key.ID, ErrUnsupported)
			}
		}
	}
	return reapplied, nil
}

// noteRetried gives each record on which a kept edit has been retried the keys of its ops, so that a further retry does nothing.
func (c *converter) noteRetried(old *oldspace.Kept, kept *decide.Kept) error {
	var edit oldwire.Edit
	if edit.Decode(old.Body) != nil {
		return nil
	}
	for i := range edit.Ops {
		record := cells.KeyOf(edit.Ops[i].Table, edit.Ops[i].ID)
		some, all := c.view.Retried(old, &edit.Ops[i])
		if some && !all && old.Reapplied == 0 {
			return fmt.Errorf("a retry has applied part of an op of the rejected edit at position %d: %w", old.Position, ErrUnsupported)
		} else if r := c.records[record]; r != nil && (all || old.Reapplied != 0) {
			key := lens.OpKey{Writer: kept.Writer, Seq: kept.Seq, Index: uint32(i)}
			stamp := lens.Stamp{Epoch: c.Epoch, Position: c.view.Head(), Version: kept.Version, Subject: kept.Subject, Author: kept.Author, Op: key}
			resolve.Install(r, &lens.Step{Key: record, Op: &lens.Op{Again: &lens.Again{Key: key}}, Stamp: stamp}, c.New.Catalog().Revision(), "")
		}
	}
	return nil
}

func (c *converter) keptBody(kept *oldspace.Kept) string {
	var old oldwire.Edit
	if old.Decode(kept.Body) != nil {
		return ""
	}
	edit := wire.Edit{Time: old.Time}
	from := &oldlens.Origin{Stamp: oldlens.Stamp{Version: kept.Version, Launch: kept.Launch}, Seen: old.Seen}
	for i := range old.Ops {
		key := cells.KeyOf(old.Ops[i].Table, old.Ops[i].ID)
		r := &replayed{old: c.oldRecord(key).Clone(), present: c.records[key].Public().Clone().Cells}
		op := c.Op(&old.Ops[i], lens.Address{Key: key, Home: c.homeAt(key, kept.Position)}, from, r.old.Cells, r.present)
		for _, link := range c.resolver.Parents(key.Table) {
			at := slices.IndexFunc(op.Writes, func(w lens.Write) bool { return w.Slot == link.Slot && w.Value.Check() == nil })
			if at < 0 {
				continue
			}
			if parent := (lens.Key{Table: link.Table, ID: op.Writes[at].Value.Text()}); c.homeAt(parent, kept.Position) != "" {
				op.Parents = append(op.Parents, lens.Parent{Slot: link.Slot, Address: lens.Address{Key: parent, Home: c.homeAt(parent, kept.Position)}})
			}
		}
		edit.Ops = append(edit.Ops, op)
	}
	return wire.Freeze(edit.Append(nil))
}

// writers converts each writer's numbers, receipts and digests. An edit that has been applied since its rejection counts as applied.
func (c *converter) writers(tx *lead.Tx, reapplied map[uint64]bool) {
	rejections := map[oldspace.Writer][]wire.Verdict{}
	for j := range c.view.Rejections() {
		all := wire.Verdict{Seq: j.Seq, Count: j.Count, Code: lens.Code(j.Code), Reason: j.Reason}
		if j.Position != 0 {
			all.At = lens.Cursor{Epoch: c.Epoch, Position: j.Position}
		}
		if j.Position == 0 {
			rejections[j.Writer] = append(rejections[j.Writer], all)
		}
		for i := uint64(0); i < j.Count && j.Position != 0; i++ {
			if !reapplied[j.Position+i] {
				rejections[j.Writer] = wire.AddVerdict(rejections[j.Writer], all.Of(j.Seq+i))
			}
		}
	}
	for _, f := range c.view.Forgotten() {
		decide.AdoptForgotten(tx, f.Subject, f.Author, f.Through, f.Made)
	}
	for _, w := range c.view.Writers() {
		writer := writerOf(w.Subject, w.Author, w.Launch, c.name)
		decide.AdoptWriter(tx, w.Subject, writer, w.Decided+1, rejections[w.Writer], c.now)
		if w.Launch == 0 && w.HasWritten {
			decide.AdoptOwner(tx, w.Author, w.Subject)
		}
		for first, digests := range w.Digests {
			decide.AdoptDigests(tx, w.Subject, writer, first, digests)
		}
	}
}
