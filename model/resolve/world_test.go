package resolve_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func migrationFile(number, parent uint32, steps string) migration.File {
	if parent != 0 {
		steps += fmt.Sprint("], parent: ", parent, "}")
	} else {
		steps += "]}"
	}
	return must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s", number, steps)))
}

func entryOf(e schema.Entry, _ bool, err error) schema.Entry { return must.Get(e, err) }

// translator publishes a line of versions, each given by its steps.
func translator(versions ...string) *lens.Translator {
	c := schema.NewCatalog()
	for i, steps := range versions {
		c = must.Get(c.Apply(entryOf(migration.Publish(c, migrationFile(uint32(i+1), uint32(i), steps)))))
	}
	return must.Get(lens.New(c))
}

var (
	seeds     = flag.Int("seeds", 0, "how many random histories to play for each law, if not the usual number")
	firstSeed = flag.Int("first-seed", 0, "the seed of the first history")
)

// dice make a history's choices.
type dice struct{ *rand.Rand }

func newDice(seed int) dice { return dice{rand.New(rand.NewPCG(uint64(seed), 0))} }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func pick[T any](d dice, options ...T) T { return options[d.IntN(len(options))] }

// A brokenLaw ends a history.
type brokenLaw struct{ law, detail string }

func law(holds bool, name string, detail ...any) {
	if !holds {
		panic(&brokenLaw{name, fmt.Sprintln(detail...)})
	}
}

// A trial is one random history.
type trial struct {
	dice
	seed int
	// bug, unless nil, spoils each op on its way to the server. That has the effect of a rule missing from the resolver.
	bug    func(*story.Space, *lens.Op)
	server *story.Space
	told   []string
	// needless is the history's first needless conflict.
	needless *brokenLaw
}

// needs is [law] for a conflict that may be needless. The history goes on, so that such a conflict hides no loss after it.
func (t *trial) needs(holds bool, detail ...any) {
	if !holds && t.needless == nil {
		t.needless = &brokenLaw{conflictsAreReal, fmt.Sprintln(detail...)}
	}
}

func (t *trial) tell(format string, args ...any) {
	t.told = append(t.told, fmt.Sprintf(format, args...))
}

// send has the server decide a device's next edit, if it has one.
func (t *trial) send(d *story.Device, refusal lens.Code) (*pending.Edit, wire.Verdict) {
	e := d.Unsent()
	if e == nil {
		return nil, wire.Verdict{}
	} else if t.bug != nil {
		spoiled := &pending.Edit{Writer: e.Writer, Seq: e.Seq, Version: e.Version}
		for i := range e.Ops {
			spoiled.Ops = append(spoiled.Ops, wire.CloneOp(&e.Ops[i]))
			t.bug(t.server, &spoiled.Ops[i])
		}
		t.server.Submit(d.Name, spoiled, refusal)
	}
	return e, d.Send(e, refusal)
}

// try plays one history, and returns the law that it breaks, or nil.
func try(t *trial, play func(*trial)) (broken *brokenLaw) {
	defer func() {
		switch cause := recover().(type) {
		case *brokenLaw:
			broken = cause
		case nil:
		default:
			broken = &brokenLaw{"nothing panics", fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	t.dice = newDice(t.seed)
	play(t)
	return t.needless
}

// holdTo plays some histories, and reports the shortest that breaks each law.
func holdTo(t *testing.T, count int, play func(*trial)) {
	t.Parallel()
	shortest, failed := map[string]*trial{}, map[string][]int{}
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*seeds, count); seed++ {
		history := &trial{seed: seed}
		if broken := try(history, play); broken != nil {
			history.tell("%s", broken.detail)
			if failed[broken.law] = append(failed[broken.law], seed); shortest[broken.law] == nil || len(history.told) < len(shortest[broken.law].told) {
				shortest[broken.law] = history
			}
		}
	}
	for name, history := range shortest {
		t.Errorf("seeds %v break the law that %s. This is seed %d:\n%s", failed[name], name, history.seed, strings.Join(history.told, "\n"))
	}
}

// A plantedBug is a way to spoil ops, and a law that must notice.
type plantedBug struct {
	name  string
	spoil func(*story.Space, *lens.Op)
	law   string
}

// catch requires each bug to break its law in some history. A test that cannot fail proves nothing.
func catch(t *testing.T, play func(*trial), bugs ...plantedBug) {
	t.Parallel()
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			for seed := range 400 {
				if broken := try(&trial{seed: seed, bug: bug.spoil}, play); broken != nil && broken.law == bug.law {
					return
				}
			}
			t.Errorf("no history broke the law that %s", bug.law)
		})
	}
}

// needBareCopy checks a judge's belief that no pending edit hides anything in a record.
func needBareCopy(d *story.Device, version uint32, collection, id string) {
	shown, _, _ := d.Get(version, collection, id)
	stored, _ := d.Copy().Records.(*lens.State).Get(version, collection, id)
	for name, v := range stored {
		law(shown == nil || name == "parts" || reflect.DeepEqual(shown[name], v), "an edit that the copy has passed does not show", d.Name, id, shown, stored)
	}
}

func seesEverything(s *story.Space, op *lens.Op) { op.Seen = lens.Sight{Cursor: s.Head()} }
func seesNothing(_ *story.Space, op *lens.Op)    { op.Seen.Cursor.Position = 0 }

func hasNoBase(_ *story.Space, op *lens.Op) {
	for i := range op.Writes {
		op.Writes[i].Base, op.Writes[i].Increment = "", false
	}
}

func update(collection, id string, set map[string]any) []lens.NamedOp {
	return []lens.NamedOp{{Op: "update", Collection: collection, ID: id, Set: set}}
}

// members returns those of a set, or the words of a text in lower case.
func members(v any) (all []string) {
	if text, ok := v.(string); ok {
		return strings.Fields(strings.ToLower(text))
	}
	array, _ := v.([]any)
	for _, member := range array {
		all = append(all, member.(string))
	}
	return all
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool { return slices.Contains(some, s) })
}

func sameMembers(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func asArray(members []string) []any {
	array := []any{}
	for _, member := range members {
		array = append(array, member)
	}
	return array
}

func number(v any) int {
	n, _ := v.(float64)
	return int(n)
}

func text(v any) string {
	s, _ := v.(string)
	return s
}
