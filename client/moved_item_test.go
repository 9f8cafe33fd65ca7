package client_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// startWorkshop returns two clients at version 2, in which parts are a collection, and makes the jobs a and b.
func startWorkshop(t *testing.T, members, key string) (r *relay, anas, offices *client.Space, open func(uint32) (*client.Client, *client.Space)) {
	dir := t.TempDir()
	for i, step := range []string{
		"{create: inspections, fields: {title: string, parts: {type: array, of: {" + members + "}}}}",
		"{extract: inspections.parts, into: parts, parent: job" + key + "}",
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, step), 0o600))
	}
	r = &relay{world: &world{t, t.Context(), localtest.Start(t, local.Config{Shards: 2, Migrations: dir}).URLs()[0], northCrew}}
	open = func(version uint32) (*client.Client, *client.Space) {
		config := r.config(version, client.NewMemory())
		config.Bundle = must.Get(migration.Catalog(dir)).Bundle(version)
		return r.open(config)
	}
	r.ana, anas = open(2)
	r.office, offices = open(2)
	for _, id := range []string{"a", "b"} {
		must.Get(offices.Create(inspections, id, fields{"title": "Pump"}))
	}
	return r, anas, offices, open
}

func TestAPendingChangeShowsWhereItsItemHasGone(t *testing.T) {
	r, anas, offices, _ := startWorkshop(t, "sku: string, qty: int", ", key: sku")
	must.Get(offices.Create("parts", "p", fields{"job": "a", "sku": "seal", "qty": 1}))
	r.sync(r.office, r.ana)
	release := r.block(southCrew)
	must.Get(anas.Update("parts", "p", fields{"qty": 2}))
	must.Get(offices.Update("parts", "p", fields{"job": "b"}))
	r.sync(r.office)
	r.ana.Connect()
	for changed := r.ana.Changed(); anas.Cursor() < offices.Cursor(); changed = r.ana.Changed() {
		<-changed
	}
	const want = "[map[id:p job:b qty:2 sku:seal]]"
	if got := fmt.Sprint(anas.List("parts")); got != want {
		t.Errorf("while the change waits, the parts are %s, want %s", got, want)
	}
	release()
	r.sync(r.ana)
	if got := fmt.Sprint(anas.List("parts")); got != want {
		t.Errorf("the parts end as %s, want %s", got, want)
	}
}

func TestAnOldAppShowsAPendingChangeOnItsOwnItem(t *testing.T) {
	moveAndChange := func(offices *client.Space) {
		must.Get(offices.Update("parts", "seal", fields{"job": "b"}))
		must.Get(offices.Update("parts", "seal", fields{"qty": 3}))
	}
	replace := func(offices *client.Space) {
		must.Get(offices.Delete("parts", "seal"))
		must.Get(offices.Create("parts", "other", fields{"job": "b", "sku": "seal", "qty": 70}))
		must.Get(offices.Update("parts", "belt", fields{"job": "b"}))
	}
	for name, c := range map[string]struct {
		members, key string
		meanwhile    func(*client.Space)
		want         string
	}{
		"moved and changed, with a key":       {"", ", key: sku", moveAndChange, "[a 5 belt b 2 seal]"},
		"moved and changed, with no key":      {"", "", moveAndChange, "[a 5 belt b 2 seal]"},
		"moved and changed, with a chosen id": {"id: string, ", "", moveAndChange, "[a 5 belt b 2 seal]"},
		"removed, while another has its key":  {"", ", key: sku", replace, "[a 2 seal b 70 seal b 5 belt]"},
	} {
		t.Run(name, func(t *testing.T) {
			r, _, offices, open := startWorkshop(t, c.members+"sku: string, qty: int", c.key)
			must.Get(offices.Create("parts", "seal", fields{"job": "a", "sku": "seal", "qty": 1}))
			must.Get(offices.Create("parts", "belt", fields{"job": "a", "sku": "belt", "qty": 5}))
			var anas *client.Space
			r.ana, anas = open(1)
			r.sync(r.office, r.ana)
			defer r.block(southCrew)()
			parts := anas.List(inspections)[0]["parts"].([]any)
			seal := maps.Clone(parts[0].(map[string]any))
			seal["qty"] = 2
			must.Get(anas.Update(inspections, "a", fields{"parts": []any{seal, parts[1]}}))
			c.meanwhile(offices)
			r.sync(r.office)
			r.ana.Connect()
			for changed := r.ana.Changed(); anas.Cursor() < offices.Cursor(); changed = r.ana.Changed() {
				<-changed
			}
			var shown []any
			for _, job := range anas.List(inspections) {
				parts, _ := job["parts"].([]any)
				for _, part := range parts {
					shown = append(shown, job["id"], part.(map[string]any)["qty"], part.(map[string]any)["sku"])
				}
			}
			if got := fmt.Sprint(shown); got != c.want {
				t.Errorf("while the change waits, the parts are %s, want %s", got, c.want)
			}
		})
	}
}

func TestAPendingChangeDoesNotShowOnAnotherItemWithItsID(t *testing.T) {
	r, anas, offices, open := startWorkshop(t, "id: string, sku: string, qty: int", "")
	r.sync(r.office)
	old, olds := open(1)
	r.sync(old)
	part := func(id, sku string) any { return map[string]any{"id": id, "sku": sku, "qty": 1} }
	must.Get(olds.Update(inspections, "a", fields{"parts": []any{part("1", "seal"), part("2", "belt")}}))
	must.Get(olds.Update(inspections, "b", fields{"parts": []any{part("1", "fuse")}}))
	r.sync(old, r.office, r.ana)
	release := r.block(southCrew)
	defer release()
	const seal = "1@a"
	must.Get(anas.Update("parts", seal, fields{"qty": 2}))
	must.Get(offices.Delete("parts", seal))
	must.Get(offices.Update("parts", "2", fields{"job": "b"}))
	r.sync(r.office)
	r.ana.Connect()
	for changed := r.ana.Changed(); anas.Cursor() < offices.Cursor(); changed = r.ana.Changed() {
		<-changed
	}
	if got := fmt.Sprint(anas.List("parts")); !strings.Contains(got, "job:b qty:1 sku:fuse") || !strings.Contains(got, "job:a qty:2 sku:seal") {
		t.Errorf("while the change to the seal waits, the parts are %s", got)
	}
}
