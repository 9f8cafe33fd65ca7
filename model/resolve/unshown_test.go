package resolve_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// A holder is a type for the field x, with the path to its items. of returns a value of it that has some items.
type holder struct {
	typ, path string
	of        func(items ...any) any
}

func arrayOf(items ...any) any { return append([]any{}, items...) }

func mapOf(items ...any) any {
	members := values{}
	for _, item := range items {
		members[item.(values)["key"].(string)] = item
	}
	return members
}

func inside(outer, inner holder) holder {
	typ := strings.Replace(outer.typ, "text: string", "text: string, inner: "+inner.typ, 1)
	return holder{typ, outer.path + ".inner", func(items ...any) any {
		return outer.of(values{"key": "outer", "inner": inner.of(items...)})
	}}
}

func holders() map[string]holder {
	const item = "{key: string, text: string}"
	array, list := holder{"{type: array, of: " + item + "}", "x", arrayOf}, holder{"{type: list, of: " + item + "}", "x", arrayOf}
	byKey := holder{"{type: map, of: " + item + "}", "x", mapOf}
	return map[string]holder{
		"an array": array, "a list": list, "a map": byKey,
		"an array in an array": inside(array, array), "a map in an array": inside(array, byKey),
		"a list in a list": inside(list, list), "an array in a list": inside(list, array), "a map in a list": inside(list, byKey),
		"an array in a map": inside(byKey, array), "a map in a map": inside(byKey, byKey),
		"a map of maps":      {"{type: map, of: " + byKey.typ + "}", "x", func(items ...any) any { return values{"outer": mapOf(items...)} }},
		"a map of arrays":    {"{type: map, of: " + array.typ + "}", "x", func(items ...any) any { return values{"outer": arrayOf(items...)} }},
		"an array of maps":   {"{type: array, of: " + byKey.typ + "}", "x", func(items ...any) any { return []any{mapOf(items...)} }},
		"an array of arrays": {"{type: array, of: " + array.typ + "}", "x", func(items ...any) any { return []any{arrayOf(items...)} }},
	}
}

// A gallery is a job with two items, to which Bo's version 2 can give photos. Ana has version 1.
type gallery struct {
	*testing.T
	holder
	*lostHistory
}

func newGallery(t *testing.T, h holder, later ...string) *gallery {
	first := []string{"{create: jobs, fields: {x: " + h.typ + "}}", "{add: jobs." + h.path + ".photo, type: string}"}
	s := story.NewSpace(translator(append(first, later...)...))
	saveJob(s.NewDevice("office"), 1, "create", values{"x": h.of(values{"key": "a", "text": "Seal"}, values{"key": "b", "text": "Vent"})})
	return &gallery{t, h, &lostHistory{s, s.BackUp(), s.NewDevice("ana"), s.NewDevice("bo"), s.NewDevice("cy")}}
}

// withItem returns a value in which change has replaced the item with a key. It removes the item by returning nil.
func withItem(v any, key string, change func(values) any) any {
	switch v := v.(type) {
	case []any:
		changed := []any{}
		for _, item := range v {
			if item = withItem(item, key, change); item != nil {
				changed = append(changed, item)
			}
		}
		return changed
	case values:
		if v["key"] == key {
			return change(maps.Clone(v))
		}
		changed := values{}
		for name, part := range v {
			if part = withItem(part, key, change); part != nil {
				changed[name] = part
			}
		}
		return changed
	}
	return v
}

// save changes an item of the job as it is now.
func (g *gallery) save(d *story.Device, version uint32, key string, change func(values) any) {
	g.Helper()
	d.Sync()
	job, _, view := d.Get(version, "jobs", "j")
	op := lens.NamedOp{Op: "update", Collection: "jobs", ID: "j", Set: values{"x": withItem(job["x"], key, change)}, Base: values{"x": job["x"]}}
	if strings.Contains(g.typ, "list") {
		g.saveEntry(d, version, job, key, change)
	} else {
		must.Get(d.Edit(version, []lens.NamedOp{op}, false, view))
	}
	d.Sync()
}

// saveEntry is [gallery.save] for a job whose field is a list.
func (g *gallery) saveEntry(d *story.Device, version uint32, job values, key string, change func(values) any) {
	entries, collection := job["x"].([]any), "jobs.x"
	if outer := entries[0].(values); key != "outer" && strings.Count(g.typ, "list") > 1 {
		entries, collection = outer["inner"].([]any), "jobs.x.inner"
	}
	at := max(slices.IndexFunc(entries, func(entry any) bool { return entry.(values)["key"] == key }), 0)
	shown := entries[at].(values)
	op := lens.NamedOp{Op: "delete", Collection: collection, ID: shown["id"].(string)}
	if saved, _ := withItem(shown, key, change).(values); saved != nil {
		maps.DeleteFunc(saved, func(name string, v any) bool { return fmt.Sprint(v) == fmt.Sprint(shown[name]) })
		op.Op, op.Set = "update", saved
	}
	must.Get(d.Edit(version, []lens.NamedOp{op}, false))
}

func (g *gallery) set(d *story.Device, version uint32, key, name string, v any) {
	g.save(d, version, key, func(item values) any { item[name] = v; return item })
}

func (g *gallery) remove(d *story.Device, version uint32, key string) {
	g.save(d, version, key, func(values) any { return nil })
}

func (g *gallery) shows(version uint32, text string) bool {
	job, _ := g.server.Public.Get(version, "jobs", "j")
	return strings.Contains(fmt.Sprint(job), text)
}

// hasLost requires the open conflicts to have these losers.
func (g *gallery) hasLost(losers ...string) {
	g.Helper()
	var found []string
	for _, c := range g.conflicts() {
		found = append(found, strings.Fields(c)[0])
	}
	if !slices.Equal(found, losers) {
		g.Errorf("the conflicts are %q, and should have been lost by %q", g.conflicts(), losers)
	}
}

// comesBack has Bo keep the lost side of the first conflict, and requires that to bring back some texts and end all conflicts.
func (g *gallery) comesBack(version uint32, texts ...string) {
	g.Helper()
	if g.bo.Sync(); g.shows(version, texts[0]) {
		g.Errorf("%s has not gone", texts[0])
	}
	for key, c := range maps.Collect(g.bo.Conflicts) {
		must.Get(g.bo.Settle(version, key, c.ID(), true))
		break
	}
	g.bo.Sync()
	for _, text := range texts {
		if !g.shows(version, text) {
			g.Errorf("%s is not back in %v", text, g.server.Public.List(version, "jobs"))
		}
	}
	g.hasLost()
}

func (g *gallery) retire(version uint32) {
	must.Get(0, g.server.Migrate(entryOf(migration.Retire(g.server.Translator().Catalog(), version))))
}

func inEachHolder(t *testing.T, later func(holder) []string, play func(*gallery)) {
	for name, h := range holders() {
		t.Run(name, func(t *testing.T) { play(newGallery(t, h, later(h)...)) })
	}
}

func noMore(holder) []string { return nil }

func TestToRemoveAHiddenValueIsAConflictThatBringsItBack(t *testing.T) {
	inEachHolder(t, noMore, func(g *gallery) {
		g.set(g.bo, 2, "a", "photo", "a.jpg")
		g.remove(g.ana, 1, "a")
		g.hasLost("bo")
		g.comesBack(2, "a.jpg", "Seal", "Vent")
	})
}

func TestToRemoveWhatHoldsAHiddenValueIsAConflictToo(t *testing.T) {
	for name, h := range holders() {
		for writes := 0; writes <= 1 && h.path != "x"; writes++ {
			t.Run(fmt.Sprint(name, ", after writes of her own: ", writes), func(t *testing.T) {
				g := newGallery(t, h)
				g.set(g.bo, 2, "a", "photo", "a.jpg")
				for range writes {
					g.set(g.ana, 1, "b", "text", "Tap")
				}
				g.remove(g.ana, 1, "outer")
				g.hasLost("bo")
				g.comesBack(2, "a.jpg", "Seal")
			})
		}
	}
}

func TestARemoversOwnLaterWritesDoNotMakeAHiddenValueHers(t *testing.T) {
	inEachHolder(t, noMore, func(g *gallery) {
		g.set(g.bo, 2, "a", "photo", "a.jpg")
		g.set(g.ana, 1, "a", "text", "Cap")
		g.set(g.ana, 1, "b", "text", "Tap")
		g.remove(g.ana, 1, "a")
		g.hasLost("bo")
		g.comesBack(2, "a.jpg", "Cap", "Tap")
	})
}

func TestAHiddenValueThatIsOlderThanTheHistoryStillCounts(t *testing.T) {
	inEachHolder(t, noMore, func(g *gallery) {
		g.set(g.bo, 2, "a", "photo", "a.jpg")
		g.server.Expire(g.server.Head().Position)
		g.remove(g.ana, 1, "a")
		g.hasLost("bo")
		g.comesBack(2, "a.jpg", "Seal")
	})
}

func TestARemovalThatTakesNoHiddenValueIsNoConflict(t *testing.T) {
	for name, play := range map[string]func(*gallery){
		"of another item":        func(g *gallery) { g.set(g.bo, 2, "a", "photo", "a.jpg"); g.remove(g.ana, 1, "b") },
		"of an empty text":       func(g *gallery) { g.set(g.bo, 2, "a", "photo", ""); g.remove(g.ana, 1, "a") },
		"by somebody who saw it": func(g *gallery) { g.set(g.bo, 2, "a", "photo", "a.jpg"); g.remove(g.cy, 2, "a") },
		"of a value that was cleared": func(g *gallery) {
			g.set(g.bo, 2, "a", "photo", "a.jpg")
			g.set(g.bo, 2, "a", "photo", nil)
			g.remove(g.ana, 1, "a")
		},
	} {
		t.Run(name, func(t *testing.T) { inEachHolder(t, noMore, func(g *gallery) { play(g); g.hasLost() }) })
	}
}

func TestAValueCountsWhileAVersionThatShowsItIsNotRetired(t *testing.T) {
	withoutPhoto := func(h holder) []string { return []string{"{remove: jobs." + h.path + ".photo}"} }
	for _, version := range []uint32{1, 3} {
		t.Run(fmt.Sprint("in use, by version ", version), func(t *testing.T) {
			inEachHolder(t, withoutPhoto, func(g *gallery) {
				g.set(g.bo, 2, "a", "photo", "a.jpg")
				g.remove(g.ana, version, "a")
				g.hasLost("bo")
				g.comesBack(2, "a.jpg", "Seal")
			})
		})
		t.Run(fmt.Sprint("retired, by version ", version), func(t *testing.T) {
			inEachHolder(t, withoutPhoto, func(g *gallery) {
				g.set(g.bo, 2, "a", "photo", "a.jpg")
				g.retire(2)
				g.remove(g.ana, version, "a")
				g.hasLost()
			})
		})
	}
	t.Run("its writer's version is retired, and a later one shows it", func(t *testing.T) {
		withNote := func(h holder) []string { return []string{"{add: jobs." + h.path + ".note, type: string}"} }
		inEachHolder(t, withNote, func(g *gallery) {
			g.set(g.bo, 2, "a", "photo", "a.jpg")
			g.retire(2)
			g.remove(g.ana, 1, "a")
			g.hasLost("bo")
			g.comesBack(3, "a.jpg", "Seal")
		})
	})
}

func TestARemovalOfAHiddenValueIsAConflictHoweverTheyReturnFromARestore(t *testing.T) {
	for _, order := range []string{"ab", "ba"} {
		t.Run(order, func(t *testing.T) {
			inEachHolder(t, noMore, func(g *gallery) {
				g.set(g.bo, 2, "a", "photo", "a.jpg")
				g.remove(g.ana, 1, "a")
				g.restore(order)
				g.hasLost("bo")
				g.comesBack(2, "a.jpg", "Seal")
			})
		})
	}
}

func TestOneConflictBringsBackManyItems(t *testing.T) {
	for name, h := range holders() {
		if strings.Contains(h.typ, "list") { // each entry is a record, and has a conflict of its own
			continue
		}
		t.Run(name, func(t *testing.T) {
			g := newGallery(t, h)
			var items []any
			var photos []string
			for i := range 20 {
				photos = append(photos, fmt.Sprint(i, ".jpg"))
				items = append(items, values{"key": fmt.Sprint("k", i), "photo": photos[i]})
			}
			g.bo.Sync()
			saveJob(g.bo, 2, "update", values{"x": h.of(items...)})
			g.ana.Sync()
			saveJob(g.ana, 1, "update", values{"x": nil})
			g.comesBack(2, photos...)
		})
	}
}

// Ana has lost to Cy, who brought the item back unaware of her removal. That has closed the conflict over the photo.
func TestAKeepThatRepeatsARemovalTellsTheAuthorOfAHiddenValueAgain(t *testing.T) {
	for name, comesBack := range map[string]func(g *gallery, before values){
		"an array": func(g *gallery, before values) {
			g.remove(g.ana, 1, "a")
			g.cy.Sync()
			must.Get(g.cy.Edit(1, update("jobs", "j", values{"x": before["x"]}), true))
		},
		"a list": func(g *gallery, before values) {
			entry := lens.NamedOp{Op: "delete", Collection: "jobs.x", ID: before["x"].([]any)[0].(values)["id"].(string)}
			must.Get(g.ana.Edit(1, []lens.NamedOp{entry}, false))
			must.Get(g.cy.Edit(1, []lens.NamedOp{entry}, false))
			g.cy.Sync()
			entry.Op = "restore"
			must.Get(g.cy.Edit(1, []lens.NamedOp{entry}, false))
			g.ana.Sync()
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGallery(t, holders()[name])
			g.set(g.bo, 2, "a", "photo", "a.jpg")
			g.ana.Sync()
			g.cy.Sync()
			before, _, _ := g.cy.Get(1, "jobs", "j")
			comesBack(g, before)
			g.cy.Sync()
			g.hasLost("ana")
			g.ana.Sync()
			keepLost(g.ana, "ana")
			g.hasLost("bo")
			g.comesBack(2, "a.jpg", "Seal")
		})
	}
}
