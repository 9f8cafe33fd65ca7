package notice

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A change can lose or win after its record has left the space to which it was sent, and its author may follow only that one. So the
// deciding space queues a notice in the same commit, and its leader carries that back. One that comes twice does no harm.

// OutgoingRows are the notices that are still to be carried.
var OutgoingRows = space.NewKind('Q', "notices for other spaces") // that space, an address, the conflict's id -> an effect

// Send queues a notice about a record that is here, for each other space to which the edit of either side was sent. It reports whether there is any.
func Send(tx *lead.Tx, record lens.Address, c lens.Conflict) (hasQueued bool) {
	written := record
	if c.Below.ID != "" {
		owner, _ := seat.Read(tx.View, c.Below).Owner()
		written = lens.Address{Key: c.Below, Home: owner.Home}
	}
	losers, winners := sentTo(tx.View, written, &c.Lost.Stamp), sentTo(tx.View, record, &c.Won.Stamp)
	for _, to := range slices.Compact([]string{losers, winners}) {
		if to == "" || to == tx.Name() {
			continue
		}
		told := c // a space's readers have no business knowing who writes elsewhere
		if to != winners {
			told.Won.Subject, told.Won.Author = "", ""
		} else if to != losers {
			told.Lost.Subject, told.Lost.Author = "", ""
		}
		effect := lens.Effect{Record: seat.Rebase(record, tx.Name(), to), Notices: []lens.Conflict{told}}
		row := wire.AppendConflictID(new(c.ID()), wire.AppendAddress(&effect.Record, wire.AppendString(nil, to)))
		tx.Put(OutgoingRows, wire.Freeze(row), wire.Freeze(wire.AppendEffect(&effect, nil)))
		hasQueued = true
	}
	return hasQueued
}

// sentTo returns the space to which the edit with a stamp was sent, or "" if that is where its record still is.
func sentTo(v *space.View, record lens.Address, stamp *lens.Stamp) string {
	return cmp.Or(seat.Via(v, record, stamp), seat.PastOf(v, record).SpaceAt(stamp.Position))
}

// Repair repairs a record after an amendment, and sends a notice of each conflict that this opens. It reports whether it has queued any.
func Repair(tx *lead.Tx, key lens.Key) (hasQueued bool) { return OfRepair(tx, tx.Repair(key)) }

// OfRepair sends those notices for the repair that has just been logged.
func OfRepair(tx *lead.Tx, repair *resolve.Repair) (hasQueued bool) {
	for on, c := range repair.Conflicts {
		if c.Repaired != tx.Head() {
			continue
		} else if seats := seat.Read(tx.View, on); seats != nil {
			owner, _ := seats.Owner()
			hasQueued = Send(tx, lens.Address{Key: on, Home: owner.Home}, c.Notice(false)) || hasQueued
		}
	}
	return hasQueued
}

// A Batch is some queued notices for one space.
type Batch struct {
	To      string
	Effects []byte
	rows    map[string]string
}

// Outgoing returns the first batch that a space has queued. Its To is empty if there is none.
func Outgoing(v *space.View) Batch {
	b := Batch{rows: map[string]string{}}
	for row, stored := range v.Rows(OutgoingRows, "", "") {
		to := new(wire.NewReader(row)).Text()
		if len(b.rows) == Enough || len(b.rows) > 0 && to != b.To {
			break
		}
		b.To, b.Effects, b.rows[strings.Clone(row)] = strings.Clone(to), append(b.Effects, stored...), strings.Clone(stored)
	}
	return b
}

// Receive logs a batch in the space that it is for.
func (b *Batch) Receive(tx *lead.Tx) error {
	var effects []lens.Effect
	r := wire.NewReader(string(b.Effects))
	for r.More() {
		effect := lens.Effect{}
		if wire.ReadEffect(&effect, &r); !seat.Read(tx.View, effect.Record.Key).Of(effect.Record.Home).Erased {
			effects = append(effects, lens.Effect{Record: effect.Record, Notices: effect.Notices})
		}
	}
	if r.Err() != nil || effects == nil {
		return r.Err()
	}
	change := wire.OwnChange(effects...)
	change.Position = tx.Head() + 1
	tx.Append(&change)
	for i := range effects {
		Keep(tx, tx.Head(), effects[i].Record, effects[i].Notices)
	}
	return nil
}

// Done takes a batch that has been received out of the queue. A notice whose conflict has since been settled stays.
func (b *Batch) Done(tx *lead.Tx) {
	for row, sent := range b.rows {
		for _, stored := range tx.Rows(OutgoingRows, row, "") {
			if stored == sent {
				tx.Delete(OutgoingRows, row)
			}
		}
	}
}
