package space

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Several people can retry one rejected edit (see [lens.Ticket]), and it must take effect only once. So a space marks
// each op that has been retried, and leaves it out of any later retry. A mark never expires, since a device may keep
// its rejected edit for any length of time. When a record moves, a copy of its marks goes with it.

// A mark says that an op of a rejected edit has been applied to a record.
type mark struct {
	record wire.Key
	what   uint64 // a hash of the op's kind and slots
	ticket uint64
}

// movedMarkBytes is what a mark counts for in the size of a move, besides the id that it travels with.
const movedMarkBytes = 64

func (k *mark) append(b []byte) []byte {
	return wire.AppendUint(appendDigest(&k.what, k.record.Append(b)), k.ticket)
}

func (k *mark) read(r *wire.Reader) {
	k.record = wire.ReadKey(r)
	readDigest(&k.what, r)
	k.ticket = r.Uint()
}

func (s spaceKeys) marksKey(record wire.Key) key {
	return s.key(kindRepeated).slot(record.Table).text(record.ID)
}

func (s spaceKeys) markKey(k mark) key { return s.marksKey(k.record).number(k.what).number(k.ticket) }

func (s *state) addMark(k mark) { s.machine.remember(s.markKey(k), wire.AppendBool(nil, true)) }

// marks returns those of a record, but stops once they are more than any move could carry.
func (v *View) marks(record wire.Key) (all []mark) {
	for k := range v.reader.scan(v.marksKey(record), nil) {
		if all = append(all, mark{record, k[:len(k)-8].lastNumber(), k.lastNumber()}); len(all)*movedMarkBytes > maxMoveBytes {
			break
		}
	}
	return all
}

// markOf returns the mark of an op, and whether it makes a rejected edit again at all.
func (d *decision) markOf(op *lens.Op) (_ mark, repeats bool) {
	ticket := op.Repeats()
	if ticket == 0 && d.isRetry() { // the device of a held edit can make it again too
		ticket = lens.Ticket(d.again.Launch, d.again.Seq, d.again.Position)
	}
	if ticket == 0 {
		return mark{}, false
	}
	what := key{byte(op.Kind)}
	for _, set := range op.Sets {
		what = what.slot(set.Slot)
	}
	return mark{recordOf(op), xxh3.Hash(what), ticket}, true
}

// dropRepeated takes out of the edit just decoded the ops that somebody has made again already, and reports whether
// there were any.
func (d *decision) dropRepeated() (found bool) {
	d.edit.Ops = slices.DeleteFunc(d.edit.Ops, func(op lens.Op) (done bool) {
		if k, repeats := d.markOf(&op); repeats {
			d.space.err = cmp.Or(d.space.err, d.recall(d.space.markKey(k), func(r *wire.Reader) { done = r.Bool() }))
		}
		found = found || done
		return done
	})
	return found
}

// noteRepeated marks those of the ops just applied that make a rejected edit again.
func (d *decision) noteRepeated(ops []lens.Op) {
	for i := range ops {
		if k, repeats := d.markOf(&ops[i]); repeats {
			d.space.addMark(k)
		}
	}
}

// ticket returns what a ticket of the space that the records left is in the space that they went to. Only that of an
// HTTP writer's edit changes, since it is a position. If a conflict has carried that position along, the new space
// knows the edit by its new one. If not, the ticket must not be taken for any position there.
func (d *departure) ticket(from string, old uint64) uint64 {
	const beyondPositions = 1 << 51
	if old > d.began {
		return old
	} else if _, carried := slices.BinarySearch(d.Old, old); carried {
		return d.Position(old)
	}
	return beyondPositions + xxh3.Hash(key(from).number(old))%beyondPositions
}
