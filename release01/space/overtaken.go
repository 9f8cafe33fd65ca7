package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Ana writes "very" in an edit that is held, and then another "very" beside it. Marks cannot tell such words apart. But the log has
// her later writes, so the leader works out from those what the held one must still do: see [lens.Translator.Overtaken]. A decision
// reads no log, so it is given the result. The marks of words are left for a record that has moved, or whose writes are too many to follow.
// Where those leave a doubt, the write is a conflict: see [decision.guessTexts].

// Overtaken holds the writes that take the place of a held edit's writes to texts.
type Overtaken struct {
	AsOf  uint64 // the head of the log from which they were worked out
	Texts []OvertakenText
}

// An OvertakenText is one of those writes.
type OvertakenText struct {
	Of          uint64 // a digest of the held write
	Base, Value value.Raw
}

func (o *Overtaken) append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(b, o.AsOf), o.Texts, func(t *OvertakenText, b []byte) []byte {
		return append(append(appendDigest(&t.Of, b), t.Base...), t.Value...)
	})
}

func (o *Overtaken) read(r *wire.Reader) {
	o.AsOf = r.Uint()
	o.Texts = wire.ReadList(r, func(t *OvertakenText, r *wire.Reader) {
		readDigest(&t.Of, r)
		t.Base, t.Value = r.Value(), r.Value()
	})
}

func digestOfWrite(op *lens.Op, set *lens.Set) uint64 {
	return digestOf(key(nil).slot(op.Table).text(op.ID).slot(set.Slot).text(string(set.Base)).rest(string(set.Value)))
}

// inPlaceOf returns the write that takes the place of a held one, and true, or else the held one. how is from [decision.heldAs].
func (o *Overtaken) inPlaceOf(op *lens.Op, set lens.Set, how byte) (_ lens.Set, found bool) {
	if len(o.Texts) == 0 || how == markLate {
		return set, false
	}
	of := digestOfWrite(op, &set)
	if i := slices.IndexFunc(o.Texts, func(t OvertakenText) bool { return t.Of == of }); i >= 0 {
		return lens.Set{Slot: set.Slot, Value: o.Texts[i].Value, Base: value.MakeDiff(o.Texts[i].Base, o.Texts[i].Value)}, true
	}
	return set, false
}

// overtookMark has the position of a device's last edit to a record that may have shown a held one. It names the space, since marks travel.
func overtookMark(space string, record wire.Key, w Writer) mark {
	return mark{record: record, what: digestOf(key{markOvertook}.text(space).text(w.Subject).rest(w.Author))}
}

func (d *decision) noteOvertaking(record wire.Key, position uint64) {
	last := overtookMark(d.run.Space, record, d.writer)
	if last.count = position; d.isRetry() {
		last.count = d.again.Position // it overtakes only those that were held before it
	}
	d.space.addMark(last)
}

// isOvertakenAgain reports whether the device of the held edit that the run applies has written its records since the leader read the log.
func (d *decision) isOvertakenAgain() bool {
	var edit wire.Edit
	_ = edit.Decode(d.again.Body) // it was decoded before it was held
	return slices.ContainsFunc(edit.Ops, func(op lens.Op) bool {
		return d.space.countOf(overtookMark(d.run.Space, recordOf(&op), d.writer)) > d.run.Overtaken.AsOf
	})
}

// guessTexts rewrites those writes of a held edit that [decision.dropReplacedParts] has disputed, here or in a space that has forwarded
// it: see [lens.Translator.Preceding]. Its results are those of [decision.aim].
func (d *decision) guessTexts(seq uint64) (written []lens.Op, _ Refusal) {
	t, writes := d.translator.Load(), map[*lens.Set]bool{}
	for i := 0; i < len(d.edit.Ops) && d.run.Launch == RetryLaunch; i++ {
		op := &d.edit.Ops[i]
		for j := range op.Sets {
			if op.Disputes(op.Sets[j].Slot) && t.MergesWords(&op.Sets[j]) && d.findsHere(op) {
				writes[&op.Sets[j]] = true
			}
		}
	}
	if len(writes) == 0 {
		return nil, NotRefused
	}
	return d.rewrite(seq, func(v *View) []lens.Op { return t.Preceding(d.edit.Ops, writes, v) })
}
