package erasure

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// targets are what has been erased in a space. They take its values out of edits, and collect the files that those named.
type targets struct {
	records map[lens.Address]bool
	// keys are those of the records that the space's own ids mean, which is how effects and programs name them.
	keys   map[lens.Key]bool
	tables map[schema.Slot]bool // of those
	fields []schema.Slot
	inside lens.Redactor
	// items are the hashes of the ids of those records' items.
	items   map[string]bool
	subject string // who asked last
	// files are by the subject of the rejected edit that named them, or else by "". See [files.Doom].
	files map[string]files.Mentions
}

// readTargets returns so many of the erased slots, and the records that had been erased by a position.
func readTargets(v *space.View, through uint64, slots int) *targets {
	g := &targets{records: map[lens.Address]bool{}, keys: map[lens.Key]bool{}, tables: map[schema.Slot]bool{}, items: map[string]bool{}, files: map[string]files.Mentions{"": {}}}
	g.fields, g.inside.Fields = firstErased(v.Translator().Catalog(), slots)
	for e := range erase.After(v, 0) {
		if !e.IsRecord() || e.Position > through {
			continue
		} else if g.records[e.Address], g.subject = true, e.Subject; ownerOf(v, e.Key) == e.Address {
			g.keys[e.Key], g.tables[e.Table] = true, true
		}
		for _, hash := range e.Items {
			g.items[hash] = true
		}
	}
	return g
}

func (g *targets) lostBy(subject string) files.Mentions {
	if subject = cmp.Or(subject, files.Nobody); g.files[subject] == nil {
		g.files[subject] = files.Mentions{}
	}
	return g.files[subject]
}

// blankOp reports whether an op had any erased value. An op on an erased record keeps its address, its parents and its key.
func (g *targets) blankOp(op *lens.Op) bool {
	had := len(op.Writes)
	if g.records[op.Address] {
		isBare := op.IsBare()
		*op = op.Bare()
		return !isBare
	} else if op.Move != nil && (g.records[op.Move.To] || slices.Contains(g.fields, op.Move.Slot)) {
		op.Move = nil
		return true
	}
	op.Writes = slices.DeleteFunc(op.Writes, func(w lens.Write) bool { return slices.Contains(g.fields, w.Slot) })
	return g.inside.Op(op) || len(op.Writes) < had
}

// blankBody returns an edit that was not applied without its erased values. One that cannot be read goes whole if it has an erased id.
func (g *targets) blankBody(body string) string {
	var edit wire.Edit
	if edit.Decode(body) != nil {
		for key := range g.keys {
			if strings.Contains(body, wire.Freeze(wire.AppendString(nil, key.ID))) {
				return ""
			}
		}
		return body
	}
	isAltered := false
	for i := range edit.Ops {
		isAltered = g.blankOp(&edit.Ops[i]) || isAltered
	}
	if !isAltered {
		return body
	}
	return wire.Freeze(edit.Append(nil))
}

// blanked returns the content of a kept edit without its erased values. If a program's ops have lost any, so may its words.
// These then go whole, unless each is known to be about some item.
func (g *targets) blanked(v *space.View, kept *decide.Kept) (body, text string) {
	if body = g.blankBody(kept.Body); body == kept.Body || isAllAboutItems(kept) {
		text = g.blankDraft(v, kept)
	}
	if body != kept.Body || text != kept.Text || kept.HasOnlyReason() {
		g.lostBy(kept.Subject).AddLost(kept.Body+kept.Text, body+text)
	}
	return body, text
}

func (g *targets) blankKept(tx *lead.Tx, kept *decide.Kept) {
	if body, text := g.blanked(tx.View, kept); body != kept.Body || text != kept.Text || kept.HasOnlyReason() {
		decide.Blank(tx, kept, body, text)
	}
}

// blankChange takes the erased values out of a change of the log, and reports whether there were any. Each edit keeps its place, and
// does to every other record what it did before.
func (g *targets) blankChange(change *wire.Change) (isAltered bool) {
	var bodies []string
	var results wire.ResultWriter
	err := change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
		body, lost := e.Body, g.files[""]
		if e.Code != "" {
			body, lost = g.blankBody(body), g.lostBy(change.Subject)
		} else if before := e.Effects; g.blankEntry(e) {
			if isAltered = true; body != "" {
				body = wire.Freeze(e.Edit.Append(nil))
			}
			g.files[""].AddLost(encodeEffects(before), encodeEffects(e.Effects))
		}
		if bodies = append(bodies, body); body != e.Body {
			isAltered = true
			lost.AddLost(e.Body, body)
		}
		if e.Code != "" || len(e.Effects) > 0 {
			results.Add(&e.Result)
		}
		return nil
	})
	if err != nil {
		panic(err) // it has passed its checksum, so this is a bug, which fails the erasure alone
	} else if isAltered {
		change.Edits, change.Results = wire.MakeEdits(bodies...), results.Take()
	}
	return isAltered
}

func encodeEffects(effects []lens.Effect) string {
	return wire.Freeze(wire.AppendList(nil, effects, wire.AppendEffect))
}

// blankEntry is blankChange for one applied edit. It gives the edit new effects, and does not change the old ones.
func (g *targets) blankEntry(e *wire.Entry) (isAltered bool) {
	var effects []lens.Effect
	rest := e.Effects
	add := func(effect lens.Effect) {
		if holdsValues := effect.Kind == lens.Resolve || effect.Kind == lens.Put; holdsValues && g.keys[effect.Record.Key] {
			isAltered = true
		} else {
			isAltered, effects = g.blankEffect(&effect) || isAltered, append(effects, effect)
		}
	}
	for i := range e.Ops {
		isGone := g.records[e.Ops[i].Address]
		if isAltered = g.blankOp(&e.Ops[i]) || isAltered; isGone {
			effects = append(effects, lens.Effect{Kind: lens.Skip, Op: i})
		}
		for ; len(rest) > 0 && rest[0].Op == i; rest = rest[1:] {
			if !isGone || rest[0].Record.Key != (lens.Key{}) {
				add(rest[0])
			} else if rest[0].Kind != lens.Skip {
				isAltered = true
			}
		}
	}
	for _, effect := range rest {
		add(effect)
	}
	if isAltered {
		e.Effects = effects
	}
	return isAltered
}

// blankEffect takes the erased fields out of an effect, and changes nothing that it shares.
func (g *targets) blankEffect(e *lens.Effect) (isAltered bool) {
	if len(g.fields) == 0 {
		return false
	}
	without := func(r *lens.Record) *lens.Record {
		r = r.Clone()
		isAltered = g.inside.Record(r) || isAltered
		for _, slot := range g.fields {
			closed, isChanged := r.EraseSlot(slot)
			isAltered = isAltered || isChanged || len(closed) > 0
		}
		return r
	}
	left := without(&lens.Record{Cells: e.Cells, Conflicts: e.Opened})
	if e.Cells, e.Opened = left.Cells, left.Conflicts; e.Whole != nil {
		e.Whole = without(e.Whole)
	}
	return isAltered
}
