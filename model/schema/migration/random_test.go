package migration_test

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// In a template, TABLE and PATH stand for things that some version has had, and NAME for anything.
var (
	templates = []string{
		"{create: NAME, fields: {a: string, b: string}}", "{drop: TABLE}", "{rename: TABLE, to: NAME}",
		"{add: TABLE.NAME, type: string, default: x}", "{add: TABLE.NAME.NAME, type: list, of: string}",
		"{add: TABLE.NAME, type: list, of: {a: string, b: {type: list, of: {c: string}}}}",
		"{remove: PATH}", "{restore: PATH}", "{restore: PATH, to: NAME}", "{restore: TABLE}",
		"{rename: PATH, to: NAME}", "{rename: PATH, to: NAME.NAME}",
		"{extract: TABLE, into: NAME, parent: NAME}", "{embed: TABLE, into: TABLE.NAME, parent: NAME}",
		"{split: PATH, into: [NAME, NAME], separator: x}", "{merge: [PATH, PATH], into: NAME, separator: x}",
		"{enum: PATH, values: [x, y]}", "{wrap: PATH}", "{unwrap: PATH}",
		"{convert: PATH, to: {NAME: string}, up: 'null', down: 'null'}",
	}
	blanks = regexp.MustCompile("TABLE|PATH|NAME")
)

func randomStep(t *rapid.T, c *schema.Catalog) string {
	choices := map[string][]string{"NAME": {"a", "b", "c", "d"}, "TABLE": {"a"}, "PATH": {"a.a"}}
	for _, v := range []*schema.Version{c.Version(c.Head()), rapid.SampledFrom(c.Versions()).Draw(t, "version")} {
		for _, table := range v.Tables {
			choices["TABLE"] = append(choices["TABLE"], table.Name)
			for _, f := range table.Fields {
				choices["PATH"] = append(choices["PATH"], table.Name+"."+f.Path)
			}
			choices["PATH"] = append(choices["PATH"], table.Name)
		}
	}
	return blanks.ReplaceAllStringFunc(rapid.SampledFrom(templates).Draw(t, "template"), func(blank string) string {
		return rapid.SampledFrom(choices[blank]).Draw(t, blank)
	})
}

// The compiler and the catalog check the same rules in different ways. Over random trees, whatever
// the catalog would refuse, the compiler must refuse first, naming the step.
func TestRandomTrees(t *testing.T) {
	root := parse(t, "m.yaml", `{version: 1, steps: [
		{create: a, fields: {a: string, b: {type: list, of: {a: string}}}},
		{create: b, fields: {a: string, b: string}}]}`)
	rapid.Check(t, func(rt *rapid.T) {
		_, c, _ := migration.Plan(schema.NewCatalog(), []migration.File{root})
		files := []migration.File{root}
		for range 8 {
			parent := c.Head()
			if rapid.IntRange(0, 3).Draw(rt, "fork") == 3 {
				parent = rapid.SampledFrom(c.Ancestry(parent)).Draw(rt, "parent").Number
			}
			var steps []string
			next := c
			for range 12 {
				tried := append(steps[:len(steps):len(steps)], randomStep(rt, next))
				f := parse(t, "m.yaml", fmt.Sprintf("{version: %d, parent: %d, steps: [%s]}",
					c.Latest()+1, parent, strings.Join(tried, ", ")))
				after, err := publishFork(c, f)
				if e := (*migration.Error)(nil); errors.As(err, &e) && e.Step != "" {
					continue
				} else if err != nil {
					rt.Fatalf("%s\n%v", f.Source, err)
				}
				steps, next, files = tried, after, append(files[:c.Latest()], f)
			}
			c = next
		}
		if _, err := lens.New(c); err != nil {
			rt.Fatal(err)
		}
		// Publishing the files from nothing, as an app's build does, gives the same versions.
		_, offline, err := migration.Plan(schema.NewCatalog(), files)
		if err != nil || asJSON(t, offline.Versions()) != asJSON(t, c.Versions()) {
			rt.Fatalf("the files alone give another catalog (%v)", err)
		}
		// An interruption after any entry leaves a catalog on which the same files finish the work.
		done, _ := schema.Replay(offline.Entries()[:rapid.IntRange(0, len(offline.Entries())).Draw(rt, "entries")])
		if _, resumed, err := migration.Plan(done, files); err != nil || asJSON(t, resumed.Entries()) != asJSON(t, offline.Entries()) {
			rt.Fatalf("publishing the files cannot be resumed after revision %d (%v)", done.Revision(), err)
		}
		// And publishing them again, after all that has happened since, does nothing.
		if _, again, err := migration.Plan(c, files); err != nil || again.Revision() != c.Revision() {
			rt.Fatalf("publishing the files again changed the catalog (%v)", err)
		}
	})
}

func TestAnInterruptedPlanIsFinishedUnlessSomebodyHasBuiltOnIt(t *testing.T) {
	var files []migration.File
	for _, source := range []string{
		"{version: 1, steps: [{create: a}]}", "{version: 2, steps: []}", "{version: 3, steps: []}", "{version: 5, parent: 1, steps: []}",
	} {
		files = append(files, parse(t, "m.yaml", source))
	}
	_, whole, _ := migration.Plan(schema.NewCatalog(), files)
	for revision := range whole.Revision() {
		done, _ := schema.Replay(whole.Entries()[:revision])
		if _, resumed, err := migration.Plan(done, files); err != nil || asJSON(t, resumed.Entries()) != asJSON(t, whole.Entries()) {
			t.Errorf("the plan cannot be resumed after revision %d (%v)", revision, err)
		}
	}
	done, _ := schema.Replay(whole.Entries()[:3])
	_, builtOn, _ := migration.Plan(done, []migration.File{parse(t, "m.yaml", "{version: 4, steps: []}")})
	if _, _, err := migration.Plan(builtOn, files); err == nil {
		t.Error("the plan rolls back version 4, which was published in its own right")
	}
}

// publishFork rolls back as far as f's parent, and publishes f.
func publishFork(c *schema.Catalog, f migration.File) (*schema.Catalog, error) {
	for c.Head() != f.Parent {
		e, _, err := migration.Rollback(c, c.Head(), nil)
		if err != nil {
			return nil, err
		}
		if c, err = c.Apply(e); err != nil {
			return nil, err
		}
	}
	_, c, err := migration.Plan(c, []migration.File{f})
	return c, err
}
