package storytest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

const (
	maxVersions     = 8
	triesPerVersion = 6 // steps drafted; about half compile
)

// The last two ids sort one way as UTF-8 and the other way as UTF-16.
var ids = []string{"r", "r", "r", "\U0001f600", "\ue000"}

type generator struct {
	Dice
	catalog *schema.Catalog
	drafts  map[uint32][]draft
	names   int
	steps   []story.Step
	edits   uint64
	// player has played the steps so far, so that an edit can be a small change to what is there.
	player   story.Player
	kinds    []string // of step
	crowded  bool     // see [CrowdedHistory]
	itemized bool     // see [ItemsHistory]
}

// History returns about this many random edits, from every version of a random tree of migrations
// that grows, forks and is amended among them. The steps have no answers.
func History(d Dice, edits int) []story.Step { return history(d, edits, StepKinds, false) }

// CrowdedHistory is a [History] in which nearly every edit updates one record, and its author has seen
// little of the others. It has no amendments.
func CrowdedHistory(d Dice, edits int) []story.Step { return history(d, edits, StepKinds, true) }

// WideHistory is a [History] that also has the steps which reach beyond one record, and one of them most of all.
func WideHistory(d Dice, edits int, most string) []story.Step {
	return history(d, edits, slices.Concat(StepKinds, WideStepKinds, slices.Repeat([]string{most}, len(StepKinds)/2)), false)
}

func history(d Dice, edits int, kinds []string, crowded bool) []story.Step {
	g := &generator{Dice: d, kinds: kinds, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}, crowded: crowded}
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
	return Answered(name, choose(d, History, wide, wide, CrowdedHistory, ItemsHistory)(d, edits))
}

// Answered is [Random] for the steps of a given history.
func Answered(name string, steps []story.Step) (story.Script, error) {
	script, player := story.Script{Name: name}, story.Player{}
	for _, step := range steps {
		for queue := []story.Step{step}; len(queue) > 0; queue = queue[1:] {
			step, answer, err := player.Record(queue[0])
			if step.Want = answer; err != nil {
				return script, err
			}
			if script.Steps = append(script.Steps, step); len(step.Named) > 0 {
				queue = append(queue, questions(player.Space.Translator().Catalog(), step)...)
			}
		}
	}
	return script, nil
}

func questions(catalog *schema.Catalog, edit story.Step) (steps []story.Step) {
	op, own := edit.Named[0], catalog.Version(edit.Version)
	stored := append(own.Sources(op.Collection), own.Table(op.Collection))[0].Slot
	for _, v := range catalog.Versions() {
		steps = append(steps, story.Step{Do: story.Compares, Version: v.Number})
		for _, table := range v.Tables {
			verbs := []story.Verb{story.Reads, story.Flags}
			if table.Slot != stored && v != own {
				continue
			} else if v == own || table.Source != nil {
				verbs = append(verbs, story.Keeps, story.Lists)
			}
			for _, verb := range verbs {
				steps = append(steps, story.Step{Do: verb, Version: v.Number, Collection: table.Collection(), ID: op.ID})
			}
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
		g.catalog = next
		g.play(story.Step{Do: story.Migrate, Entry: &e})
	}
	return err
}
