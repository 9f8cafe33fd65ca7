package lens_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A busyJob is a job a with so many parts, and racing changes to them, that a relocation cannot fold it. Ana has seen none of the changes.
type busyJob struct {
	*stockroom
	ana, old, new *tablet
}

var busyVersions = map[string][]string{
	"with its ids": {"{create: jobs, fields: {parts: {type: array, of: {id: string, sku: string, maker: string, size: int}}}}", "{extract: jobs.parts, into: parts, parent: job}"},
	"with a key":   {"{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, size: int}}}}", "{extract: jobs.parts, into: parts, parent: job, key: sku}"},
	"with no key":  {"{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, size: int}}}}", "{extract: jobs.parts, into: parts, parent: job}"},
}

func newBusyJob(kind string, count int) busyJob {
	d := &stockroom{State: lens.NewState(extend(schema.NewCatalog(), busyVersions[kind]...)), left: map[string][]lens.Departure{}}
	var parts []any
	for i := range count {
		part := map[string]any{"sku": fmt.Sprint(i), "maker": fmt.Sprint("maker ", i)}
		if parts = append(parts, part); kind == "with its ids" {
			part["id"] = fmt.Sprint(i)
		}
	}
	d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}}, false)
	d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "b"}, false)
	return busyJob{d, d.copy("ana", 2), d.copy("", 1), d.copy("", 2)}
}

// ops returns those that give the nth part a field's value, or that remove it if there is no field.
func (b busyJob) ops(by *tablet, n int, field string, v any) []lens.Op {
	var named lens.NamedOp
	if by.version == 1 {
		job, _ := by.Get(1, "jobs", "a")
		parts := slices.Clone(asArray(job["parts"]))
		part := maps.Clone(parts[n].(map[string]any))
		if part[field], parts[n] = v, part; field == "" {
			parts = slices.Delete(parts, n, n+1)
		}
		named = lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}, Base: job}
	} else {
		rows := by.List(2, "parts")
		row := rows[slices.IndexFunc(rows, func(row map[string]any) bool { return row["sku"] == fmt.Sprint(n) })]
		if named = (lens.NamedOp{Op: "delete", Collection: "parts", ID: row["id"].(string)}); field != "" {
			named.Op, named.Set, named.Base = "update", map[string]any{field: v}, row
		}
	}
	return must.Get(b.Translator().ResolveIn(by.version, []lens.NamedOp{named}, by.State, true))
}

func (b busyJob) next(by *tablet, name string) *lens.Origin {
	b.position++
	return &lens.Origin{Seen: by.seen, Revision: b.Translator().Catalog().Revision(), Stamp: lens.Stamp{Position: b.position, Version: by.version, Author: name, Launch: 1}}
}

// write logs a colleague's write.
func (b busyJob) write(by *tablet, n int, field string, v any) {
	from := b.next(by, fmt.Sprint("tablet ", b.position))
	b.Translator().Update(b.Record(b.Translator().Catalog().Version(1).Tables[0].Slot, "a"), &b.ops(by, n, field, v)[0], 0, from)
}

// race has old apps and new ones change or remove parts other than the first.
func (b busyJob) race(writes int) {
	for n := 1; n <= writes; n++ {
		b.write([]*tablet{b.old, b.new}[n%2], n, []string{"size", "size", ""}[n%3], n)
	}
}

// move reports whether Ana's move of the first part to job b must be rejected. It logs it otherwise.
func (b busyJob) move(t *testing.T) (rejected bool) {
	ops, from := b.ops(b.ana, 0, "job", "b"), b.next(b.ana, "ana")
	edit := b.Translator().ItemEdit(ops, from, b)
	if _, _, fits := edit.Relocate(b); fits {
		t.Fatal("the job is not busy enough")
	} else if edit.MustFollow() {
		return true
	}
	b.shown = b.Translator().Unmerged(must.Get(b.Edit(ops, from))...)
	return false
}

func TestAnItemMovesOutOfAnArrayThatTooManyHaveChangedToFold(t *testing.T) {
	for kind := range busyVersions {
		for count, writes := range map[int]int{1000: 21, 200: 99} {
			t.Run(fmt.Sprint(count, " items ", kind), func(t *testing.T) {
				t.Parallel()
				b := newBusyJob(kind, count)
				if b.race(writes); b.move(t) {
					t.Fatal("it is rejected")
				}
				if got := partsAt(b.State, 1); got[0] != "0 in b: <nil> <nil>" || len(got) != count-writes/3 || len(b.shown) > 0 {
					t.Errorf("there are %d parts and %d conflicts, and the first part is %s", len(got), len(b.shown), got[0])
				}
			})
		}
	}
}

// As it was sent, the move would bring the part back and tell nobody.
func TestARemovedItemNeverMovesOutOfSuchAnArray(t *testing.T) {
	for kind := range busyVersions {
		for _, when := range []string{"first", "last", "as it once was"} {
			for version := range 2 {
				t.Run(fmt.Sprint(kind, ", removed ", when, " by version ", version+1), func(t *testing.T) {
					t.Parallel()
					b := newBusyJob(kind, 400)
					remover := []*tablet{b.old, b.new}[version]
					if when == "first" {
						b.write(remover, 0, "", nil)
					} else if when == "as it once was" {
						b.write(b.new, 0, "size", 1)
						b.ana = b.copy("ana", 2)
					}
					if b.race(40); when != "first" {
						b.write(remover, 0, "", nil)
					}
					if !b.move(t) {
						t.Error("it is not rejected")
					}
				})
			}
		}
	}
}

// A colleague has changed the very part. It moves once, and the change is kept in a conflict.
func TestAChangeToAnItemThatLeavesSuchAnArrayIsTold(t *testing.T) {
	for _, kind := range []string{"with its ids", "with a key"} {
		for version := range 2 {
			t.Run(fmt.Sprint(kind, ", by version ", version+1), func(t *testing.T) {
				t.Parallel()
				b := newBusyJob(kind, 300)
				b.race(42)
				if b.write([]*tablet{b.old, b.new}[version], 0, "size", 7); b.move(t) {
					t.Fatal("it is rejected")
				}
				if got := partsAt(b.State, 1); got[0] != "0 in b: <nil> <nil>" || len(got) != 286 || len(b.shown) == 0 {
					t.Errorf("there are %d parts and %d conflicts, and the first part is %s", len(got), len(b.shown), got[0])
				}
			})
		}
	}
}
