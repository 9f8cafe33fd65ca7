package decide_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// pieces is how many lines, members or items a long value has.
const pieces = 8000

// A longValue is a kind of field, with the value that has some numbered pieces.
type longValue struct {
	spec  string
	value func([]int) any
}

func each[T any](numbers []int, piece func(int) T) (all []T) {
	for _, n := range numbers {
		all = append(all, piece(n))
	}
	return all
}

var longValues = map[string]longValue{
	"text": {"{type: string, merge: text}", func(numbers []int) any {
		return strings.Join(each(numbers, func(n int) string { return fmt.Sprintf("Pole %d is %t", n, n < 0) }), "\n")
	}},
	"items": {"{type: array, of: {x: int}}", func(numbers []int) any {
		return each(numbers, func(n int) any { return map[string]int{"x": n} })
	}},
	"set":   {"{type: array, of: int, merge: set}", func(numbers []int) any { return numbers }},
	"array": {"{type: array, of: int}", func(numbers []int) any { return numbers }},
}

func replaceEvery(step, by int) func([]int) []int {
	return func(numbers []int) []int {
		for i := 0; i < len(numbers); i += step {
			numbers[i] = by*len(numbers) - numbers[i]
		}
		return numbers
	}
}

var sweepingChanges = map[string]func([]int) []int{
	"halve":   func(numbers []int) []int { return numbers[len(numbers)/2:] },
	"trim":    func(numbers []int) []int { return numbers[len(numbers)/3:] },
	"touch":   func(numbers []int) []int { numbers[50] = -1; return numbers },
	"replace": replaceEvery(2, -1),
	"rival":   replaceEvery(3, -3),
	"extend":  func(numbers []int) []int { return append(numbers, each(numbers, func(n int) int { return -1 - n })...) },
	"reverse": func(numbers []int) []int { slices.Reverse(numbers); return numbers },
	"shuffle": func(numbers []int) []int {
		return each(rand.New(rand.NewPCG(1, 1)).Perm(len(numbers)), func(i int) int { return numbers[i] })
	},
}

func TestNoWorkGrowsWithTheSquareOfAValue(t *testing.T) {
	must.TakeFewSteps(t, pieces*pieces/4, func() { makeSweepingChanges(t) })
}

// Ana changes much of a long value, and so does Bo, either "after" he has seen that or "beside" it.
func makeSweepingChanges(t *testing.T) {
	stories := []string{
		"trim beside halve", "replace beside touch", "rival beside replace", "replace beside replace", "halve beside replace", "replace beside halve",
		"extend beside extend", "reverse after reverse", "shuffle after shuffle", "reverse beside shuffle", "replace beside reverse", "rival after replace",
	}
	for kind, v := range longValues {
		for _, story := range stories {
			t.Run(kind+" "+story, func(t *testing.T) {
				r, words := emptyRig(t, quota.Default), strings.Fields(story)
				r.publish(fmt.Sprintf("{version: 1, steps: [{create: jobs, fields: {long: %s}}]}", v.spec))
				numbers := make([]int, pieces)
				for i := range numbers {
					numbers[i] = i
				}
				set := func(numbers []int) string { return `"long": ` + string(must.Get(json.Marshal(v.value(numbers)))) }
				office := r.tablet("office")
				r.expect(office.push(office.edit(create("j", set(numbers)))), "1")
				ana, bo := r.tablet("ana"), r.tablet("bo")
				hers := sweepingChanges[words[2]](slices.Clone(numbers))
				if r.expect(ana.push(ana.edit(update("j", set(hers)))), "2"); words[1] == "after" {
					bo, numbers = r.tablet("bo"), hers
				}
				r.expect(bo.push(bo.edit(update("j", set(sweepingChanges[words[0]](numbers))))), "3")
			})
		}
	}
}

func (r *rig) publish(source string) {
	r.evolve(migration.Publish(r.t.Catalog(), must.Get(migration.Parse("version.yaml", []byte(source)))))
}

func TestAnOftenSavedLargeValueHasABoundedHistory(t *testing.T) {
	const size = 400 << 10
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", ``)))
	bo := r.tablet("bo")
	for i := range resolve.MaxHistoryBytes/size + 20 {
		if r.expect(ana.push(ana.edit(update("j", text("title", i, size)))), fmt.Sprint(i+2)); i%20 == 19 {
			r.Fold(crew)
		}
	}
	r.View(crew, func(v *space.View) { r.expect(v.Layout().LedgerBytes < resolve.MaxHistoryBytes, true) })
	bo.push(bo.edit(update("j", `"title": "unaware"`)))
	r.expect(r.conflicts("j"), 1)
}

func TestConflictsOverLargeValuesAreBounded(t *testing.T) {
	const size, saves = 400 << 10, 60
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", ``)))
	rivals := []*tablet{ana, r.tablet("bo")}
	for i := range saves {
		if rivals[i%2].push(rivals[i%2].edit(update("j", text("title", i, size)))); i%10 == 9 {
			r.Fold(crew)
		}
	}
	open := r.conflicts("j")
	r.expect([]int{open, len(r.kept())}, []int{int(quota.Default.Conflicts())/(2*size) + 1, saves - 1 - open})
	r.expect(ana.push(ana.edit(update("j", `"risk": 1`))), fmt.Sprint(saves+2))
}

func TestConflictsOverManySmallerValuesAreBounded(t *testing.T) {
	const size, saves = quota.LargeValueBytes - 100, 650
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", ``)))
	rivals := []*tablet{ana, r.tablet("bo")}
	for i := range saves {
		if rivals[i%2].push(rivals[i%2].edit(update("j", text("title", i, size)+", "+text("address", i, size)))); i%50 == 49 {
			r.Fold(crew)
		}
	}
	if open, most := r.conflicts("j"), int(quota.Default.Conflicts())/(2*size)+2*50; open > most || len(r.kept()) == 0 {
		t.Errorf("%d conflicts are open, and at most %d should be", open, most)
	}
}
