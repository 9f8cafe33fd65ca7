package story

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ask answers a step that changes nothing.
func (p *Player) ask(step Step) (any, error) {
	if step.Do == Conflicts || step.Do == Open {
		labels := []string{}
		for _, c := range p.conflicts(step.Do == Open) {
			labels = append(labels, p.labels(&c.Conflict)...)
		}
		return labels, nil
	}
	t, state := p.Space.Translator(), p.Space.Public
	version := t.Catalog().Version(step.Version)
	if version == nil {
		return nil, fmt.Errorf("there is no version %d", step.Version)
	} else if step.Do == Compares {
		return expr.MapItems(p.conflicts(false), func(c wire.KeyedConflict) any {
			if named, ok := t.TranslateConflict(c.Record, state.Record(c.Record.Table, c.Record.ID), &c.Conflict, step.Version, state); ok {
				return map[string]any{"lost": named.Lost.Set, "won": named.Won.Set}
			}
			return nil
		}), nil
	}
	table := append(version.Sources(step.Collection), version.Table(step.Collection))[0]
	if table == nil {
		return nil, fmt.Errorf("version %d has no %s", step.Version, step.Collection)
	}
	switch step.Do {
	case Reads:
		doc, _ := state.Get(step.Version, step.Collection, step.ID)
		return pick(doc, step.Only), nil
	case Flags:
		_, untranslated := state.Get(step.Version, step.Collection, step.ID)
		return flags(untranslated), nil
	case Lists:
		return expr.MapItems(state.List(step.Version, step.Collection), func(doc map[string]any) any { return doc["id"] }), nil
	case Keeps:
		return expr.MapItems(state.Record(table.Slot, step.ID).Clone().Cells, func(c lens.Cell) any {
			if c.Slot == lens.DeletedSlot {
				return fmt.Sprintf("v%d deleted", c.Version)
			} else if c.Wide != nil {
				return fmt.Sprintf("v%d whole field", c.Version)
			}
			return label(t.NameWrite(&c.Stamp, c.Set))
		}), nil
	}
	return nil, fmt.Errorf("unknown verb %q", step.Do)
}

// conflicts returns all that are open, or only those that the last edit opened.
func (p *Player) conflicts(all bool) []wire.KeyedConflict {
	return conflictsIn(func(yield func(lens.Key, *lens.Conflict) bool) {
		for key, r := range p.Space.Public.All {
			for i := range r.Conflicts {
				if c := &r.Conflicts[i]; (all || openedAt(c) == p.lastEdit) && !yield(key, c) {
					return
				}
			}
		}
	})
}

func openedAt(c *lens.Conflict) uint64 { return max(c.Lost.Position, c.Won.Position) }

// conflictsIn returns some conflicts, oldest first. Those of one record and one edit keep their order.
func conflictsIn(conflicts iter.Seq2[lens.Key, *lens.Conflict]) (all []wire.KeyedConflict) {
	for key, c := range conflicts {
		all = append(all, wire.KeyedConflict{Record: key, Conflict: *c})
	}
	slices.SortStableFunc(all, func(a, b wire.KeyedConflict) int {
		return cmp.Or(cmp.Compare(openedAt(&a.Conflict), openedAt(&b.Conflict)), a.Record.Compare(b.Record))
	})
	return all
}

// labels names a conflict by what its two ops wrote, once for each pair of writes: "v1 address over v2 city".
func (p *Player) labels(c *lens.Conflict) (labels []string) {
	slots := []schema.Slot{0}
	if len(c.Lost.Sets) > 0 {
		slots = slots[:0]
	}
	for _, set := range c.Lost.Sets {
		slots = append(slots, set.Slot)
	}
	for _, slot := range slots {
		if next := p.written(&c.Won.Stamp, slot) + " over " + p.written(&c.Lost.Stamp, slot); !slices.Contains(labels, next) {
			labels = append(labels, next)
		}
	}
	if c.Kind == lens.Hidden && c.Item == "" {
		return labels[:1]
	}
	return labels
}

// written names the write by which an op set a slot, or else its first.
func (p *Player) written(by *lens.Stamp, slot schema.Slot) string {
	t, entry := p.Space.Translator(), p.Space.At(by.Position).Read()
	var op *lens.Op
	for i := range entry.Ops {
		if entry.Stamp.Of(&entry.Ops[i], i).Op == by.Op {
			op = &entry.Ops[i]
		}
	}
	switch {
	case op.Settle != nil:
		return "keep"
	case op.Move != nil:
		return label(t.NameWrite(by, lens.Set{Slot: op.Move.Slot}))
	case op.Kind() >= lens.Delete || len(op.Writes) == 0:
		return fmt.Sprintf("v%d %s", by.Version, op.Kind())
	}
	nearness := func(w lens.Write) (n int) {
		s, other := t.Slot(w.Slot), t.Slot(slot)
		for _, holds := range []bool{!w.Fill, s.Sets(other), s.Sets(other), slices.Contains(s.Forms(), other), s == other} {
			if holds {
				n++
			}
		}
		return n
	}
	w := slices.MaxFunc(op.Writes, func(a, b lens.Write) int { return cmp.Compare(nearness(a), nearness(b)) })
	return label(t.NameWrite(by, lens.Set{Slot: w.Slot}))
}

// label names a write by its version and its field: "v1 address".
func label(w lens.NamedWrite) string { return fmt.Sprintf("v%d %s", w.Version, w.Field) }

func flags(untranslated []lens.Untranslated) map[string]any {
	flagged := map[string]any{}
	for _, u := range untranslated {
		flagged[u.Field] = expr.MapItems(u.Written, func(w lens.NamedWrite) any { return map[string]any{label(w): w.Value} })
	}
	return flagged
}

// pick returns the part of doc that has these keys, or all of it if there are none.
func pick(doc map[string]any, keys []string) map[string]any {
	if doc == nil || len(keys) == 0 {
		return doc
	}
	picked := map[string]any{}
	for _, key := range keys {
		if v, ok := doc[key]; ok {
			picked[key] = v
		}
	}
	return picked
}
