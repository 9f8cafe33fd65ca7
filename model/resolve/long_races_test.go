package resolve_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// pieces is how many items or words a long value has. A piece is a number, and to add a multiple of edited changes it.
const pieces, edited = 4000, 1_000_000

type longField struct {
	versions []string
	spell    func(numbers []int) any
}

func itemsOf(item func(n int) any) func([]int) any {
	return func(numbers []int) any {
		array := []any{}
		for _, n := range numbers {
			array = append(array, item(n))
		}
		return array
	}
}

func longFields() map[string]longField {
	field := func(spec string, spell func([]int) any, later ...string) longField {
		return longField{append([]string{"{create: c, fields: {f: " + spec + "}}"}, later...), spell}
	}
	const rows, keyed = "{type: array, of: {k: string, x: int}}", "{add: c.f.y, type: string, key: k}"
	labelled := itemsOf(func(n int) any { return values{"k": fmt.Sprint(n % edited), "x": n} })
	return map[string]longField{
		"unlabelled": field("{type: array, of: {x: int}}", itemsOf(func(n int) any { return values{"x": n} })),
		"labelled":   field(rows, labelled, "{add: c.f.y, type: string}"),
		"nested":     field("{type: array, of: {k: string, sub: "+rows+"}}", func(numbers []int) any { return []any{values{"k": "a", "sub": labelled(numbers)}} }),
		"nesting": field("{type: array, merge: set, of: {k: string, sub: {type: array, of: {x: int}}}}",
			itemsOf(func(n int) any { return values{"k": fmt.Sprint(n % edited), "sub": []any{values{"x": n}}} }), keyed),
		"text": field("{type: string, merge: text}", func(numbers []int) any { return strings.Trim(fmt.Sprint(numbers), "[]") }),
	}
}

// sweep returns the pieces after a change to all of them, by the first author or the second.
func sweep(change string, author int) (numbers []int) {
	if change == "shuffle" {
		return newDice(author).Perm(pieces)
	}
	for n := range pieces {
		numbers = append(numbers, map[string][]int{"": {n}, "edit": {n + author*edited}, "add": {n, n + author*pieces}, "vary": {n + n%2*author*edited}}[change]...)
	}
	return numbers
}

func TestNoLateWriteOrKeepWorksWithTheSquareOfAValue(t *testing.T) {
	must.TakeFewSteps(t, pieces*pieces, func() {
		for _, race := range []string{
			"unlabelled edit posted edit", "labelled shuffle posted add", "labelled add sent add", "labelled add rejected add",
			"nested edit sent edit", "nested add rejected add", "nesting edit sent edit", "text vary sent edit",
		} {
			t.Run(race, func(t *testing.T) {
				words := strings.Fields(race)
				longFields()[words[0]].race(t, sweep(words[1], 1), words[2], sweep(words[3], 2))
			})
		}
	})
}

// race has Bo save a value, and keep whatever loses. The first value is Ana's, or else is his own, and is rejected and then retried.
func (f longField) race(t *testing.T, first []int, how string, second []int) {
	server := story.NewSpace(translator(f.versions...))
	save := func(numbers []int) []lens.NamedOp { return update("c", "r", values{"f": f.spell(numbers)}) }
	ana, created := server.NewDevice("ana"), save(sweep("", 0))
	created[0].Op = "create"
	must.Get(ana.Edit(1, created, false))
	ana.Sync()
	bo := server.NewDevice("bo")
	if how == "rejected" {
		rejected := must.Get(bo.Edit(1, save(first), false))
		must.Get(bo.Edit(1, save(second), false))
		bo.Send(rejected, lens.RuleRefused)
		bo.Sync()
		bo.Retry(rejected, 1)
	} else if ana.Send(must.Get(ana.Edit(1, save(first), false)), ""); how == "sent" {
		must.Get(bo.Edit(1, save(second), false))
	} else {
		posted := save(second)
		posted[0].Base = created[0].Set
		must.Get(bo.Post(1, posted))
	}
	bo.Sync()
	key := server.Keys()[0]
	if conflicts := server.Record(key.Table, key.ID).Conflicts; len(conflicts) > 0 {
		must.Get(bo.Settle(1, key, conflicts[0].ID(), true))
		bo.Sync()
	} else if how != "rejected" {
		t.Error("the race has no conflict")
	}
}
