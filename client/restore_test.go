package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// narrowStorage has room for only so many writes in one commit.
type narrowStorage struct {
	Storage
	writes int
}

func (s narrowStorage) Commit(writes map[string][]byte) error {
	if len(writes) > s.writes {
		return syscall.ENOSPC
	}
	return s.Storage.Commit(writes)
}

func TestARestoreIsSavedAlthoughTheQueueDoesNotFitASecondTime(t *testing.T) {
	storage := NewMemory()
	c := offline(t, storage, bundle(t, 1), here)
	echo(t, c, create(t, c.Space(here), fields{"title": "Valve"}))
	for i := range 100 {
		must.Get(c.Space(here).Update("inspections", "i1", fields{"title": fmt.Sprint(i)}))
	}
	c.config.Storage = narrowStorage{storage, 20}
	must.Do(t, (*device)(c).Restored(firstEpoch+1))
	if c = offline(t, storage, bundle(t, 1)); c.Epoch() != firstEpoch+1 {
		t.Errorf("the next launch has epoch %d", c.Epoch())
	}
	counts(t, c, "101 pending, 0 rejected, 0 aside, 0 conflicts")
	shows(t, c.Space(here), "title", "99")
}

func TestAnEditThatARestoreTakesBackWaitsForItsSecondVerdict(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), here)
	echo(t, c, create(t, c.Space(here), fields{"title": "Valve"}))
	must.Do(t, (*device)(c).Restored(firstEpoch+1))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if verdict, err := c.Pending()[0].Wait(ended); err == nil {
		t.Errorf("a pending edit has the verdict %+v", verdict)
	}
	must.Do(t, answer(c, c.Pending()[0], wire.Verdict{Code: lens.Forbidden}))
	if verdict, _ := c.Rejected()[0].Wait(ended); verdict.Code != lens.Forbidden {
		t.Errorf("a rejected edit has the verdict %+v", verdict)
	}
}

// bundleOf returns one version of a catalog that has one for each list of steps.
func bundleOf(t *testing.T, version uint32, versions ...string) schema.Bundle {
	dir := t.TempDir()
	for i, steps := range versions {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps), 0o600))
	}
	return must.Get(migration.Catalog(dir)).Bundle(version)
}

func TestAColleaguesItemStaysOnShowBetweenTheNewsOfARestoreAndTheDownload(t *testing.T) {
	app := bundleOf(t, 1, "{create: inspections, fields: {tools: {type: array, of: {name: string}}}}", "{alter: inspections.tools, type: list, key: name}")
	ana, bo := offline(t, NewMemory(), app, here), offline(t, NewMemory(), app, here)
	created := logged(ana, here, create(t, ana.Space(here), fields{"tools": []any{}}))
	must.Do(t, errors.Join((*device)(ana).Change(created), (*device)(bo).Change(created)))
	add := func(c *Client, name string) *Edit {
		return must.Get(c.Space(here).Update("inspections", "i1", fields{"tools": []any{fields{"name": name}}}))
	}
	add(ana, "saw")
	echo(t, ana, add(bo, "awl"))
	before, _ := ana.Space(here).Get("inspections", "i1")
	if len(before["tools"].([]any)) != 2 {
		t.Fatalf("the tools are %v", before["tools"])
	}
	must.Do(t, (*device)(ana).Restored(firstEpoch+1))
	shows(t, ana.Space(here), "tools", before["tools"])
}

func TestAnEntityStaysDeletedIfARestoreLosesItsRecord(t *testing.T) {
	app := bundleOf(t, 2, "{create: inspections, fields: {customer: string}}",
		"{extract: inspections, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}")
	ana, bo := offline(t, NewMemory(), app, here), offline(t, NewMemory(), app, here)
	job := create(t, bo.Space(here), fields{"customer_id": "wile"})
	echo(t, ana, job)
	echo(t, ana, must.Get(bo.Space(here).Update("customers", "wile", fields{"note": "Lost"})))
	must.Get(ana.Space(here).Delete("customers", "wile"))
	must.Do(t, (*device)(ana).Restored(firstEpoch+1))
	must.Do(t, (*device)(ana).Snapshot(&wire.Snapshot{Space: here, First: true})) // the backup has nothing
	echo(t, ana, job)
	if shown := ana.Space(here).List("customers"); len(shown) > 0 {
		t.Errorf("the deleted customer is shown as %v", shown)
	}
	shows(t, ana.Space(here), "id", "i1")
}
