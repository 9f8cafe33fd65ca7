package lenstest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

const (
	maxVersions     = 8
	triesPerVersion = 6 // steps drafted; about half compile
)

// The last two ids sort one way as UTF-8 and the other way as UTF-16.
var ids = []string{"r", "r", "r", "\U0001f600", "\ue000"}

type generator struct {
	Dice
	catalog    *schema.Catalog
	drafts     map[uint32][]draft
	names      int
	steps      []story.Step
	edits      uint64
	translator *lens.Translator
	bases      bool     // most updates say what their authors saw
	kinds      []string // of step
	crowded    bool     // see [CrowdedHistory]
	itemized   bool     // see [ItemsHistory]
}

// History returns about this many random edits, from every version of a random tree of migrations
// that grows, forks and is amended among them. The steps have no answers.
func History(d Dice, edits int) []story.Step { return history(d, edits, StepKinds, false) }

// CrowdedHistory is a [History] in which nearly every edit updates one record, and says what its author saw, which is
// little of the others. So its fields have long chains of merged writes. It has no amendments.
func CrowdedHistory(d Dice, edits int) []story.Step { return history(d, edits, StepKinds, true) }

// WideHistory is a [History] that also has the steps which reach beyond one record, and one of them most of all.
func WideHistory(d Dice, edits int, most string) []story.Step {
	return history(d, edits, slices.Concat(StepKinds, WideStepKinds, slices.Repeat([]string{most}, len(StepKinds)/2)), false)
}

func history(d Dice, edits int, kinds []string, crowded bool) []story.Step {
	g := &generator{Dice: d, kinds: kinds, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}, bases: !d.oneIn(3) || crowded, crowded: crowded}
	root := g.fields(4, 2)
	root["s"], root["t"], root["items"] = "string", "string", object{"type": "list", "of": g.fields(2, 1)}
	g.drafts[1] = []draft{fixed(object{"create": "c", "fields": root})}
	if slices.Contains(kinds, "unite") {
		root["rows"] = object{"type": "array", "of": choose[any](g.Dice, "string", object{"k": "string", "n": "int"})}
		if kinds[len(kinds)-1] == "unite" {
			g.drafts[1] = append(g.drafts[1], fixed(object{"create": "d", "fields": root}))
		}
	}
	g.publish(1, 0, nil)
	g.grow()
	for crowded && g.catalog.Latest() < maxVersions/2 {
		g.grow()
	}
	for range edits {
		switch {
		case g.catalog.Latest() < maxVersions && g.oneIn(1+edits/(2*maxVersions)):
			g.grow()
		case !crowded && g.oneIn(1+edits/3):
			g.amend()
		}
		g.edit()
	}
	return g.steps
}

// Random returns a history in which each edit is followed by every question about the record that
// it names first, at every version, with the answers of the Go implementation.
func Random(name string, d Dice, edits int) (story.Script, error) {
	wide := func(d Dice, edits int) []story.Step { return WideHistory(d, edits, choose(d, WideStepKinds...)) }
	return Answered(name, choose(d, History, wide)(d, edits))
}

// Answered is [Random] for the steps of a given history.
func Answered(name string, steps []story.Step) (story.Script, error) {
	script, player := story.Script{Name: name}, story.Player{}
	for _, step := range steps {
		for queue := []story.Step{step}; len(queue) > 0; queue = queue[1:] {
			step := queue[0]
			var err error
			if step.Want, err = player.Do(step); err != nil {
				return script, err
			}
			if script.Steps = append(script.Steps, step); step.Do == story.Edit {
				queue = append(queue, questions(&player, step)...)
			}
		}
	}
	return script, nil
}

func questions(p *story.Player, edit story.Step) []story.Step {
	steps, op := []story.Step{{Do: story.Conflicts}}, edit.Ops[0]
	for _, v := range p.State.Translator().Catalog().Versions() {
		for _, other := range v.Tables {
			if other.Source != nil && (v.Number == edit.Version || other.Slot == op.Table) {
				steps = append(steps, story.Step{Do: story.Lists, Version: v.Number, Collection: other.Collection()})
			}
			if v.Number == edit.Version && (other.Shape != 0 || other.Slot != op.Table) {
				steps = append(steps, story.Step{Do: story.Reads, Version: v.Number, Collection: other.Name, ID: op.ID})
			}
		}
		table := v.TableBySlot(op.Table)
		if table == nil {
			continue
		}
		verbs := []story.Verb{story.Reads, story.Flags}
		if v.Number == edit.Version {
			verbs = append(verbs, story.Keeps, story.Lists)
		}
		if len(p.Conflicts) > 0 {
			verbs = append(verbs, story.Compares)
		}
		for _, verb := range verbs {
			steps = append(steps, story.Step{Do: verb, Version: v.Number, Collection: table.Name, ID: op.ID})
		}
	}
	return steps
}

func (g *generator) name() string {
	g.names++
	return fmt.Sprint("f", g.names)
}

// grow publishes a version under the newest, or forks an older one.
func (g *generator) grow() {
	parent := g.catalog.Version(g.catalog.Head())
	if parent.Parent != 0 && g.oneIn(3) {
		if g.oneIn(2) {
			g.apply(schema.Entry{Kind: schema.Rollback, Number: parent.Number})
		}
		parent = choose(g.Dice, g.catalog.Ancestry(parent.Parent)...)
	}
	number, shape := g.catalog.Latest()+1, parent
	var steps []object
	tries := triesPerVersion
	if g.itemized {
		tries = 2 // every step is a lens on the same field
	}
	for range tries {
		table := choose(g.Dice, shape.Tables[0], shape.Tables[0], choose(g.Dice, shape.Tables...))
		d := drafter{g, shape, &table}.draft(choose(g.Dice, g.kinds...))
		more := append(slices.Clip(steps), d())
		if v, err := g.compile(number, parent.Number, more); err == nil && len(v.Tables) > 0 && g.accepts(v) {
			steps, shape, g.drafts[number] = more, v, append(g.drafts[number], d)
		}
	}
	if len(steps) > 0 {
		g.publish(number, parent.Number, steps)
	}
}

// accepts reports whether the catalog takes a version. It refuses some merge rules that compile.
func (g *generator) accepts(v *schema.Version) bool {
	_, err := g.catalog.Apply(schema.Entry{Kind: schema.Publish, Revision: g.catalog.Revision() + 1, Number: v.Number, Version: v})
	return !errors.Is(err, schema.ErrMergedFormula)
}

func (g *generator) redraw(number uint32) (steps []object) {
	for _, d := range g.drafts[number] {
		steps = append(steps, d())
	}
	return steps
}

func (g *generator) publish(number, parent uint32, steps []object) {
	if steps == nil {
		steps = g.redraw(number)
	}
	v, err := g.compile(number, parent, steps)
	if err == nil {
		err = g.apply(schema.Entry{Kind: schema.Publish, Number: number, Version: v, Source: story.Show(steps)})
	}
	if err != nil {
		var earlier []string
		for _, e := range g.catalog.Entries() {
			earlier = append(earlier, fmt.Sprintln(e.Kind, e.Number, e.Source))
		}
		panic(fmt.Sprintf("cannot publish %s: %v, after\n%s", story.Show(steps), err, earlier))
	}
}

// amend draws new lens functions for a version. They are dropped if they would change its shape.
func (g *generator) amend() { g.amendVersion(choose(g.Dice, g.catalog.Versions()...)) }

func (g *generator) amendVersion(v *schema.Version) {
	if f, err := file(v.Number, v.Parent, g.redraw(v.Number)); err == nil {
		if e, changed, err := migration.Amend(g.catalog, f); err == nil && changed {
			_ = g.apply(e) // Amend has tried it
		}
	}
}

func file(number, parent uint32, steps []object) (migration.File, error) {
	f := object{"version": number, "steps": steps}
	if parent != 0 {
		f["parent"] = parent
	}
	return migration.Parse("random.json", []byte(story.Show(f)))
}

func (g *generator) compile(number, parent uint32, steps []object) (*schema.Version, error) {
	f, err := file(number, parent, steps)
	if err != nil {
		return nil, err
	}
	return migration.Compile(g.catalog, f)
}

func (g *generator) apply(e schema.Entry) error {
	e.Revision = g.catalog.Revision() + 1
	next, err := g.catalog.Apply(e)
	if err == nil {
		g.catalog, g.steps = next, append(g.steps, story.Step{Do: story.Migrate, Entry: &e})
		g.translator, err = lens.New(next)
	}
	return err
}

func (g *generator) edit() {
	v := choose(g.Dice, g.catalog.Versions()...)
	step := story.Step{Do: story.Edit, Version: v.Number, Position: g.edits + 1, Author: choose(g.Dice, "ana", "bo", "cy")}
	step.Seen = g.edits - min(g.edits, choose[uint64](g.Dice, 0, 0, 3, 20))
	step.Launch, step.Revision = choose[uint64](g.Dice, 1, 1, 1, 1, 1, 1, 2, 0), g.catalog.Revision()
	if g.crowded {
		step.Author, step.Seen = fmt.Sprint("tablet-", choose(g.Dice, 0, 0, 1, g.Dice(12))), g.edits/100*50+min(g.edits, 3)
	}
	var follows lens.Follows
	if g.oneIn(4) {
		follows = lens.MakeFollows(lens.Followed{Launch: 1, Seq: g.edits - min(g.edits, 2), Shown: g.edits%2 == 0})
	}
	for range choose(g.Dice, 1, 1, 1, 1, 1, 2, 3) {
		op := g.op(choose(g.Dice, v.Tables[0], choose(g.Dice, v.Tables...)))
		op.Follows = follows
		if g.bases && op.Kind == lens.Update && (!g.oneIn(8) || g.crowded && !g.oneIn(12)) {
			g.addBases(&step, &op)
		}
		step.Ops = append(step.Ops, op)
	}
	g.edits++
	g.steps = append(g.steps, step)
}

// addBases says what the author saw, and turns most of the values into small changes to that.
func (g *generator) addBases(step *story.Step, op *lens.Op) {
	shown := story.ShownTo(step, g.translator, g.steps, op.Table, op.ID)
	for i := range op.Sets {
		set := &op.Sets[i]
		base := story.BaseOf(g.translator, shown, set.Slot)
		if changed, err := value.Encode(g.change(base.Decode(), set.Value.Decode())); err == nil && !g.translator.IsStructure(set.Slot) {
			set.Value = changed
		}
		if g.oneIn(30) {
			base, _ = value.Encode(g.Value(schema.Type{Kind: choose(g.Dice, schema.String, schema.Number)}))
		}
		set.Base = value.MakeDiff(base, set.Value)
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

func (g *generator) op(table schema.Table) lens.Op {
	op := lens.Op{Kind: lens.Update, Table: table.Slot, ID: choose(g.Dice, ids...)}
	switch roll := g.Dice(40); {
	case (g.crowded || g.itemized) && g.edits >= 3:
		op.ID = ids[0]
	case g.crowded || g.itemized:
		op.ID, op.Kind = ids[0], lens.Create
	case roll == 39:
		op.Kind = lens.Delete
		return op
	case roll >= 35:
		op.Kind = lens.Restore
		return op
	case roll >= 23 || g.edits < 3:
		op.Kind = lens.Create
	}
	var slots []schema.Slot
	for _, f := range table.Fields {
		slots = append(slots, f.Slot)
	}
	if table.List != nil {
		slots = append(slots, table.Link.Slot, table.List.Order)
	}
	for _, slot := range slots {
		if op.Kind == lens.Create && g.catalog.Slot(slot).Required || g.itemized || g.oneIn(1+len(slots)/2) {
			op.Sets = append(op.Sets, lens.Set{Slot: slot, Value: g.value(table, slot)})
		}
	}
	slices.SortFunc(op.Sets, func(a, b lens.Set) int { return cmp.Compare(a.Slot, b.Slot) })
	return op
}

// value is now and then wrong for its slot, so that validation is compared too.
func (g *generator) value(table schema.Table, slot schema.Slot) value.Raw {
	var v any
	switch def := g.catalog.Slot(slot); {
	case g.oneIn(60):
		v = choose(g.Dice, g.json(), nil)
	case table.Link != nil && slot == table.Link.Slot,
		slices.ContainsFunc(table.Refs, func(ref schema.Ref) bool { return ref.Slot == slot }):
		v = choose(g.Dice, ids...)
	case !def.Required && def.Default == nil && g.oneIn(6):
	case table.List != nil && slot == table.List.Order || slot == table.Position:
		v = choose(g.Dice, "a0", "a0V", "Zz", "z", lens.BornKey(g.edits*lens.MaxOps))
	case def.Type.Keyed && !g.oneIn(8):
		items, _ := g.Value(def.Type).([]any)
		for i, item := range items {
			item.(object)["id"] = fmt.Sprint(choose(g.Dice, "~", "~", "x"), i)
		}
		v = items
	default:
		v = g.Value(def.Type)
	}
	if raw, err := value.Encode(v); err == nil {
		return raw
	}
	return value.Null // it was too deep
}

// WithDisputes marks the first write of every third edit of a history as disputed. That changes conflicts, and no value.
func WithDisputes(steps []story.Step) []story.Step {
	for _, step := range steps {
		if step.Do == story.Edit && step.Position%3 == 0 && len(step.Ops[0].Sets) > 0 {
			step.Ops[0].Dispute(step.Ops[0].Sets[0].Slot)
		}
	}
	return steps
}
