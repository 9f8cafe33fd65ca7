package lens_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A shelf is a stockroom whose job a has parts with no key, which differ only in their sku until somebody changes them.
type shelf struct{ *stockroom }

func shelves() map[string]*lens.Translator {
	const create = "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, lot: string, bin: string, note: string, colour: string, mm: int}}}}"
	const extract = "{extract: jobs.parts, into: parts, parent: job}"
	return map[string]*lens.Translator{
		"as they are": extend(schema.NewCatalog(), create, extract),
		"converted":   extend(schema.NewCatalog(), create, toCentimetres("jobs.parts", "10.0")+", "+extract),
	}
}

func shelved(sku string) map[string]any {
	return map[string]any{"sku": sku, "maker": "Acme", "lot": "1", "bin": "2", "note": "none", "colour": "grey"}
}

func newShelf(t *lens.Translator, skus ...string) shelf {
	d := shelf{&stockroom{State: lens.NewState(t), left: map[string][]lens.Departure{}}}
	parts := []any{}
	for _, sku := range skus {
		parts = append(parts, shelved(sku))
	}
	d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}}, false)
	return d
}

// do creates, updates or deletes a part. A tablet called http gives no base.
func (d shelf) do(by *tablet, op, sku string, set map[string]any) {
	if op == "create" {
		set = shelved(sku)
	}
	if by.version == 2 {
		named := lens.NamedOp{Op: op, Collection: "parts", ID: sku, Parent: "a", Set: set}
		for _, row := range by.List(2, "parts") {
			if row["sku"] == sku {
				named.ID, named.Parent, named.Base = row["id"].(string), "", row
			}
		}
		d.log(by, named, false)
		return
	}
	job, _ := by.Get(1, "jobs", "a")
	parts := []any{}
	for _, part := range asArray(job["parts"]) {
		if part := maps.Clone(part.(map[string]any)); part["sku"] != sku {
			parts = append(parts, part)
		} else if maps.Copy(part, set); op == "update" {
			parts = append(parts, part)
		}
	}
	if op == "create" {
		parts = append(parts, set)
	}
	if by.name == "http" {
		job = nil
	}
	d.log(by, lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}, Base: job}, false)
}

func (d shelf) colours() map[string]any {
	colours := map[string]any{}
	for _, row := range d.List(2, "parts") {
		colours[row["sku"].(string)] = row["colour"]
	}
	return colours
}

// A part is removed and another much like it is added, in either order and by any app, while an old app paints the first.
func TestAnOldAppsLateChangeToARemovedItemSparesASimilarOne(t *testing.T) {
	versions := map[string]uint32{"old": 1, "http": 1, "new": 2}
	for name, translator := range shelves() {
		for remover := range versions {
			for adder := range versions {
				for _, addsFirst := range []bool{false, true} {
					d := newShelf(translator, "x")
					cy := d.copy("cy", 1)
					if addsFirst {
						d.do(d.copy(adder, versions[adder]), "create", "twin", nil)
					}
					if d.do(d.copy(remover, versions[remover]), "delete", "x", nil); !addsFirst {
						d.do(d.copy(adder, versions[adder]), "create", "twin", nil)
					}
					d.shown = nil
					d.do(cy, "update", "x", map[string]any{"colour": "red"})
					if got := fmt.Sprint(d.colours()); got != "map[twin:grey x:red]" || len(d.shown) == 0 {
						t.Errorf("%s, removed by %s and added by %s (first: %v): %s with %d conflicts", name, remover, adder, addsFirst, got, len(d.shown))
					}
				}
			}
		}
	}
}

// Colleagues add, remove and annotate parts that are all alike, while an old app paints one. If that one has been removed, somebody
// must be told. If nothing has been both added and removed, and the part is still there, it is an ordinary merge.
func TestAnOldAppsLateChangeNeverReachesAnotherItemInSilence(t *testing.T) {
	t.Parallel()
	for name, translator := range shelves() {
		for seed := range uint64(1000) {
			random, skus := rand.New(rand.NewPCG(seed, 7)), []string{"x", "y", "z"}
			d := newShelf(translator, skus...)
			cy, done := d.copy("cy", 1), map[string]bool{}
			var story []string
			for n := range 1 + random.IntN(5) {
				by, op, sku := d.copy(fmt.Sprint("colleague ", n), uint32(1+random.IntN(2))), "create", fmt.Sprint("new ", n)
				if choice := random.IntN(3); choice > 0 && len(skus) > 0 {
					op, sku = []string{"update", "delete"}[choice-1], skus[random.IntN(len(skus))]
				}
				set := map[string]any{"note": fmt.Sprint(n)}
				if op == "delete" {
					skus, set = slices.DeleteFunc(skus, func(other string) bool { return other == sku }), nil
				} else if op == "create" {
					skus = append(skus, sku)
				}
				d.do(by, op, sku, set)
				story, done[op] = append(story, fmt.Sprint("version ", by.version, " does ", op, " ", sku)), true
			}
			want := d.colours()
			d.shown, want["x"] = nil, "red"
			d.do(cy, "update", "x", map[string]any{"colour": "red"})
			isRight, isTold := maps.Equal(d.colours(), want), len(d.shown) > 0
			if isThere := slices.Contains(skus, "x"); !isTold && !(isThere && isRight) || isThere && !(done["create"] && done["delete"]) && (isTold || !isRight) {
				t.Fatalf("%s, seed %d: %v, and told is %v, after\n%s", name, seed, d.colours(), isTold, strings.Join(story, "\n"))
			}
		}
	}
}

// A writer that sends no cursor may have seen any removal. Its change to a part that a colleague has just corrected must not double that.
func TestAnOldRemovalDoublesNoItemForAWriterWithNoCursor(t *testing.T) {
	for name, translator := range shelves() {
		d := newShelf(translator, "x", "y")
		d.do(d.copy("bo", 2), "delete", "y", nil)
		cy := d.copy("cy", 1)
		d.do(d.copy("bo", 2), "update", "x", map[string]any{"note": "worn"})
		cy.seen = 0
		if d.do(cy, "update", "x", map[string]any{"colour": "red"}); len(d.List(2, "parts")) != 1 || d.colours()["x"] != "red" {
			t.Errorf("%s: the parts are %v", name, d.List(2, "parts"))
		}
	}
}

// An old app adds a part and removes another much like it, in two edits. A colleague's change to the one that goes arrives before the second.
func TestAChangeSparesThePartThatAnOldAppHasAddedInPlaceOfItsOwn(t *testing.T) {
	for name, translator := range shelves() {
		for _, version := range []uint32{1, 2} {
			for _, ops := range [][]string{{"create twin", "delete x"}, {"delete x", "create twin"}} {
				for paintsAfter := range 2 {
					d := newShelf(translator, "x", "y")
					ana, cy := d.copy("ana", 1), d.copy("cy", version)
					for _, step := range slices.Insert(slices.Clone(ops), paintsAfter, "update x") {
						if op, sku, _ := strings.Cut(step, " "); op == "update" {
							d.do(cy, op, sku, map[string]any{"colour": "red"})
						} else {
							d.do(ana, op, sku, nil)
						}
					}
					if got := d.colours(); got["twin"] != "grey" || got["y"] != "grey" || len(d.shown) == 0 {
						t.Errorf("%s, painted at version %d after %d of %q: %v with %d conflicts", name, version, paintsAfter, ops, got, len(d.shown))
					}
				}
			}
		}
	}
}
