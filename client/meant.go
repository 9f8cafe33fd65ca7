package client

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// withMeant returns the ops of a new edit, each saying which records it is for: see [lens.Meant].
func (s *Space) withMeant(ops []lens.Op) []lens.Op {
	c, created := s.client, map[replica.Key]bool{}
	fresh := lens.Named{Identity: lens.NewIdentity(xxh3.Hash(wire.AppendUint(wire.AppendUint([]byte(s.name), c.launch), s.seq))), New: true}
	var movedIn bool
	named := func(key replica.Key) lens.Named {
		switch record := s.view().Record(key.Table, key.ID); {
		case c.version.IsEntity(key.Table) || isTombstone(record):
		case record.Status() == lens.Missing && created[key]:
			return fresh
		case record.Status() == lens.Missing:
		case record.Born >= pendingBase*lens.MaxOps:
			return lens.Named{Identity: record.Origin, New: true}
		case s.hasDoubtfulAlias(key, record):
			return lens.Named{Identity: record.Aliases[len(record.Aliases)-1], New: true}
		default:
			movedIn = movedIn || record.Arrived != 0 || record.Remade == lens.Successor
			return lens.Named{Identity: record.Identity(s.name)}
		}
		return lens.Named{}
	}
	for i := range ops {
		op := &ops[i]
		movedIn = false
		created[keyOf(op)] = created[keyOf(op)] || op.Kind == lens.Create
		op.Meant = op.Meant.WithRecord(named(keyOf(op)))
		if op.Kind == lens.Create && op.Meant.Record() == fresh && slices.Contains(c.identity.Left, s.hashOf(keyOf(op))) {
			op.Meant = op.Meant.WithRemade(lens.Successor) // a restore may make the server forget that
		}
		if op.Kind == lens.Create && len(s.restored) > 0 {
			op.Meant = op.Meant.WithBegan(s.restored[len(s.restored)-1])
		}
		for link, parent := range op.Parents(c.version.TableBySlot(op.Table).Parents()) {
			op.Meant = op.Meant.WithParent(link.Slot, named(replica.Key{Table: link.Table, ID: parent}))
		}
		if movedIn {
			op.Meant = op.Meant.WithMovedIn()
		}
	}
	if s.former != nil {
		return c.fromBefore(ops, s.formerEpoch, s.formerCursor)
	}
	return ops
}

// maxLeft is how many records that have left are remembered.
const maxLeft = 1000

func (s *Space) hashOf(key replica.Key) uint32 {
	return hashOfID(fmt.Sprint(s.name, " ", key.Table), key.ID)
}

// noteLeft remembers records that have moved away, so that a create can say that it takes the id of one.
func (s *Space) noteLeft(keys []replica.Key) {
	if len(keys) == 0 {
		return
	}
	all := s.client.identity.Left
	for _, key := range keys {
		all = append(all, s.hashOf(key))
	}
	s.client.identity.Left = all[max(len(all)-maxLeft, 0):]
	s.client.saveIdentity()
}

// hasDoubtfulAlias reports whether the last alias of a record is that of a pending create which may be rejected. That create may be
// all that has put the record on this side of a partition. If it is from before a restore, it may be of another record.
func (s *Space) hasDoubtfulAlias(key replica.Key, record *lens.Record) bool {
	if len(record.Aliases) == 0 {
		return false
	}
	c, alias := s.client, record.Aliases[len(record.Aliases)-1]
	makes := func(op lens.Op) bool { return op.Kind == lens.Create && op.Meant.Record().Identity == alias }
	return !s.stored(key).Is(s.name, alias) && (c.translator.HidesIn(c.version.Number, key.Table) ||
		slices.ContainsFunc(c.queue, func(e *Edit) bool { return e.isFromBefore() && slices.ContainsFunc(e.ops, makes) }))
}

// fromBefore is for ops from before the last change of epoch, whose author had read as far as a position of an epoch. Another cluster's records
// have other identities, so to that one every create is of a new record.
func (c *Client) fromBefore(ops []lens.Op, epoch, position uint64) []lens.Op {
	if c.identity.Adopted {
		ops = lens.ByID(ops)
		for i := range ops {
			ops[i].Meant = lens.Meant("").WithRecord(lens.Named{Identity: ops[i].Meant.Record().Identity, New: true})
		}
		return ops
	}
	marked := slices.Clone(ops)
	for i := range marked {
		marked[i].Meant = marked[i].Meant.WithReadIn(epoch).WithBefore(position)
	}
	if len((&wire.Edit{Time: value.MaxSafeInt, Ops: lens.AfterRestore(marked)}).Append(nil)) > wire.MaxEditBytes {
		return ops
	}
	return marked
}

// sentBody leaves out what the edit's seen says already.
func (e *Edit) sentBody() string {
	if e.seen == 0 {
		return wire.Freeze(e.entry.Body)
	}
	return wire.Freeze((&wire.Edit{Seen: e.seen, Time: e.time, Ops: lens.ByID(e.ops)}).Append(nil))
}

// isFromBefore reports whether an edit was made on the records from before a restore.
func (e *Edit) isFromBefore() (restored bool) {
	if len(e.ops) > 0 {
		_, restored = e.ops[0].Meant.Before()
	}
	return restored
}

// isAhead reports whether an edit has been applied, and cannot be shown until the feed brings it. It counts as pending until then.
// That is so if a restore had lost its record, or if it was made on a rejected create and has gone to a colleague's record.
// So it may be if the records from before a restore are taken to hold it, since a download does not say which edits it has refused.
func (c *Client) isAhead(e *Edit) bool {
	if !e.isWhollyApplied() || e.entry.Logged || e.entry.Left || e.entry.Erased != nil {
		return false
	}
	s := c.space(e.Space)
	return s.followed && s.denied == "" && s.replica.Cursor < e.entry.Through && slices.ContainsFunc(e.ops, func(op lens.Op) bool {
		named, stored := op.Meant.Record(), s.stored(keyOf(&op))
		if e.entry.InFormer && s.former != nil {
			return true
		} else if !named.New {
			return named.Identity != 0 && e.isFromBefore() && !s.isMeant(stored, named, op.Meant)
		}
		return (op.Kind != lens.Create || e.isFromBefore()) && stored != nil && !stored.Is(s.name, named.Identity) && !s.isMeant(s.view().Record(op.Table, op.ID), named, op.Meant)
	})
}

// A namedKey is a record that an op needs, with what the op says of it.
type namedKey struct {
	replica.Key
	lens.Named
}

// namedParents returns the parents of the record that an op creates.
func (c *Client) namedParents(e *Edit, op *lens.Op) (parents []namedKey) {
	if op.Kind != lens.Create || !c.canRead(e) {
		return nil
	}
	for link, id := range op.Parents(c.translator.Catalog().Version(e.Version).TableBySlot(op.Table).Parents()) {
		parents = append(parents, namedKey{replica.Key{Table: link.Table, ID: id}, op.Meant.Parent(link.Slot)})
	}
	return parents
}

// isFor reports whether an op is for the record that has its id here, and for those that have its parents' ids, as far as its
// names tell. A create of a new record changes whichever has the id, as it will on the server, unless a restore has made a namesake of that.
func (e *Edit) isFor(op *lens.Op, o *overlay) bool {
	s := e.client.space(o.space)
	isMeant := func(n namedKey) bool {
		return s.isMeant(o.Record(n.Table, n.ID), n.Named, op.Meant) || e.fallsTo(n, op, o)
	}
	isAnother := func(parent namedKey) bool {
		return parent.Identity != 0 && o.Record(parent.Table, parent.ID).Status() != lens.Missing && !isMeant(parent)
	}
	named, record := op.Meant.Record(), o.Record(op.Table, op.ID)
	switch {
	case named.Identity != 0 && record.Is(o.space, named.Identity):
		return true
	case op.Kind != lens.Create:
		return named.Identity == 0 || isMeant(namedKey{keyOf(op), named})
	case slices.ContainsFunc(e.client.namedParents(e, op), isAnother):
		return false
	case named.Identity == 0 || record.Status() == lens.Missing:
		return true
	}
	return record.TakesCreate(op.Meant) && (!s.isBack(record, op.Meant) || s.isOfLaterHistory(record, op.Meant))
}

// noteUnmade tells the later edits which name the creates of a rejected one that those have had no effect. Only the verdict says
// whether an id was taken, and so whether the record that has it is another. Until then, it leaves out a create whose id may have been.
func (c *Client) noteUnmade(rejected *Edit) {
	parts, unmade := rejected.rejectedParts(), map[lens.Named]bool{}
	for _, op := range rejected.ops {
		isRejected := rejected.entry.Parts == nil || parts[wire.Key(keyOf(&op))] != ""
		mayBeTaken := rejected.entry.Verdict == nil &&
			(rejected.isFromBefore() || !c.canRead(rejected) || c.translator.HidesIn(rejected.Version, op.Table))
		if op.Kind == lens.Create && op.Meant.Record().New && isRejected && !mayBeTaken {
			unmade[op.Meant.Record()] = true
		}
	}
	for _, e := range c.queue {
		known := len(e.entry.Unmade)
		for i := 0; i < len(e.ops) && e.id > rejected.id && len(unmade) > 0; i++ {
			names := []lens.Named{e.ops[i].Meant.Record()}
			for _, set := range e.ops[i].Sets {
				names = append(names, e.ops[i].Meant.Parent(set.Slot))
			}
			for _, named := range names {
				if unmade[named] && !slices.Contains(e.entry.Unmade, named.Identity) {
					e.entry.Unmade = append(e.entry.Unmade, named.Identity)
				}
			}
		}
		if len(e.entry.Unmade) > known {
			c.space(e.Space).overlay = nil
			c.saveEdit(e)
		}
	}
}

// fallsTo reports whether an op that was made on a rejected create will reach the record that has the id. It will if
// the space has had no other since, unless the id was taken. After a restore the server goes by identity alone.
func (e *Edit) fallsTo(n namedKey, op *lens.Op, o *overlay) bool {
	record := o.Record(n.Table, n.ID)
	// The edit's Gone has any other, unless a download has skipped some changes.
	knowsOfOthers := e.Space == o.space && e.reached() >= max(e.client.space(o.space).downloaded, 1) && op.Repeats() == 0
	return slices.Contains(e.entry.Unmade, n.Identity) && !e.isFromBefore() && !o.elsewhere[n.Key] &&
		(record == nil || knowsOfOthers || record.Arrived == 0 && record.Remade != lens.Successor) &&
		!slices.Contains(slices.Collect(op.Follows.All), lens.Uncreated(e.Space, n.Table, n.ID))
}

// isMeant reports whether a name of an op may stand for a record. A record keeps only so many aliases, so the author's own create
// may be among those that it has forgotten.
func (s *Space) isMeant(record *lens.Record, named lens.Named, m lens.Meant) bool {
	return record.Is(s.name, named.Identity) || named.New && record.IsCrowded() && !s.isBack(record, m) || !named.New && record.MayBeRemade(m)
}

// isBack reports whether a restore has brought back a record that the author of an op had seen leave.
func (s *Space) isBack(record *lens.Record, m lens.Meant) bool {
	before, _ := m.Before()
	return slices.ContainsFunc(s.restored, func(point uint64) bool { return record.Born/lens.MaxOps <= point && point < before })
}

// isOfLaterHistory reports whether a record came in a history that began after the one in which a create was made.
func (s *Space) isOfLaterHistory(record *lens.Record, m lens.Meant) bool {
	return slices.ContainsFunc(s.restored, func(point uint64) bool { return m.Began() < point && point < record.Born/lens.MaxOps })
}
