package storytest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// play adds a step, unless it cannot be played, as when its author has nothing to retry.
func (g *generator) play(step story.Step) {
	if _, err := g.player.Do(step); err == nil {
		g.steps = append(g.steps, step)
	}
}

// edit adds an edit, after its author has perhaps lost or regained the connection.
func (g *generator) edit() {
	v := choose(g.Dice, g.catalog.Versions()...)
	step := story.Step{Do: story.Edit, Version: v.Number, Author: choose(g.Dice, "ana", "bo", "cy")}
	if g.crowded {
		step.Author = fmt.Sprint("tablet-", choose(g.Dice, 0, 0, 1, g.Dice(12)))
	}
	if g.edits++; g.edits > 3 && g.oneIn(4) {
		g.play(story.Step{Do: choose(g.Dice, story.Disconnect, story.Disconnect, story.Reconnect), Author: step.Author})
	}
	if g.oneIn(10) {
		g.play(story.Step{Do: choose(g.Dice, story.KeepLost, story.KeepWon, story.KeepLost, story.Retry), Author: step.Author})
	} else if g.oneIn(12) {
		step.Do = story.Copy
	}
	for range choose(g.Dice, 1, 1, 1, 1, 1, 2, 3) {
		step.Named = append(step.Named, g.op(v, choose(g.Dice, v.Tables[0], choose(g.Dice, v.Tables...))))
	}
	g.play(step)
}

func (g *generator) op(v *schema.Version, table schema.Table) lens.NamedOp {
	op := lens.NamedOp{Op: "update", Collection: table.Name, ID: choose(g.Dice, ids...), Set: object{}}
	switch roll := g.Dice(40); {
	case (g.crowded || g.itemized) && g.edits > 3:
		op.ID = ids[0]
	case g.crowded || g.itemized:
		op.ID, op.Op = ids[0], "create"
	case roll >= 35:
		op.Op, op.Set = choose(g.Dice, "restore", "restore", "restore", "delete"), nil
		return op
	case roll >= 23 || g.edits <= 3:
		op.Op = "create"
	}
	shown, _ := g.player.Space.Public.Get(v.Number, table.Name, op.ID)
	for _, f := range table.Fields {
		if op.Op == "create" && g.catalog.Slot(f.Slot).Required || g.itemized || g.oneIn(1+len(table.Fields)/2) {
			if op.Set[f.Path] = g.value(table, f.Slot); op.Op == "update" && !g.player.Space.Translator().IsStructure(f.Slot) {
				op.Set[f.Path] = g.change(lookUp(shown, f.Path), op.Set[f.Path])
			}
		}
	}
	if table.List != nil && (op.Op == "create" || g.oneIn(4)) {
		op.Parent = choose(g.Dice, ids...)
	}
	if table.List != nil && g.oneIn(3) {
		op.Position = g.position()
	}
	return op
}

func lookUp(v any, path string) any {
	for key := range strings.SplitSeq(path, ".") {
		outer, _ := v.(object)
		v = outer[key]
	}
	return v
}

func (g *generator) position() string {
	return choose(g.Dice, "a0", "a0V", "Zz", "z", lens.BornKey(g.edits*lens.MaxOps))
}

// value is now and then wrong for its slot.
func (g *generator) value(table schema.Table, slot schema.Slot) any {
	switch def := g.catalog.Slot(slot); {
	case g.oneIn(60):
		return choose(g.Dice, g.json(), nil)
	case table.Link != nil && slot == table.Link.Slot, slices.ContainsFunc(table.Refs, func(ref schema.Ref) bool { return ref.Slot == slot }):
		return choose(g.Dice, ids...)
	case !def.Required && def.Default == nil && g.oneIn(6):
		return nil
	case slot == table.Position:
		return g.position()
	default:
		return g.Value(def.Type)
	}
}

// change returns either a new value, or an old one with a part of it replaced by the new.
func (g *generator) change(old, fresh any) any {
	switch old := old.(type) {
	case string:
		if text, ok := fresh.(string); ok && !g.oneIn(4) {
			return string(splice(g.Dice, []rune(old), []rune(choose(g.Dice, "", " ", " ")+text)))
		}
	case []any:
		if items, _ := fresh.([]any); g.itemized {
			return g.changeItem(old, items)
		} else if _, ok := fresh.([]any); ok && !g.oneIn(4) {
			return splice(g.Dice, old, items)
		}
	case float64:
		if !g.oneIn(4) {
			return old + float64(1+g.Dice(3))
		}
	}
	return fresh
}

func splice[T any](d Dice, old, fresh []T) []T {
	at := d(len(old) + 1)
	return slices.Concat(old[:at], fresh, old[min(at+d(3), len(old)):])
}
