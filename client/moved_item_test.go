package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestAPendingChangeShowsWhereItsItemHasGone(t *testing.T) {
	dir := t.TempDir()
	for i, step := range []string{
		"{create: inspections, fields: {title: string, parts: {type: array, of: {sku: string, qty: int}}}}",
		"{extract: inspections.parts, into: parts, parent: job, key: sku}",
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, step), 0o600))
	}
	r := &relay{world: &world{t, t.Context(), localtest.Start(t, local.Config{Shards: 2, Migrations: dir}).URLs()[0], northCrew}}
	open := func() (*client.Client, *client.Space) {
		config := r.config(2, client.NewMemory())
		config.Bundle = must.Get(migration.Catalog(dir)).Bundle(2)
		return r.open(config)
	}
	var anas, offices *client.Space
	r.ana, anas = open()
	r.office, offices = open()
	for _, id := range []string{"a", "b"} {
		must.Get(offices.Create(inspections, id, fields{"title": "Pump"}))
	}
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
