// Package compat tests the promises of spec/compatibility.md. It runs this release beside a made-up next one, and against
// frozen data and traffic.
package compat

import (
	"context"
	"encoding/json"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const (
	migrations = "testdata/migrations"
	crew       = "north:crew"
	patience   = time.Minute
)

var catalog = must.Get(migration.Catalog(migrations))

type fields = map[string]any

// A launch is one run of an app. It opens its store, makes some edits offline, and then syncs if it has a URL.
type launch struct {
	Store  string            `json:"store"`
	Schema schema.Bundle     `json:"schema"`
	Space  string            `json:"space"`
	URL    string            `json:"url,omitempty"`
	Edits  map[string]fields `json:"edits"` // by the id of a job, which is created if it is missing
}

// shown is what an app shows at the end of a launch.
type shown struct {
	Jobs      []fields
	Conflicts []string
	Refusal   string // why it must be upgraded
}

// A device has a store, for one of the two client libraries.
type device struct {
	library, store string
	version        uint32
}

var libraries = []string{"go", "js"}

func (d device) launch(t *testing.T, url string, edits map[string]fields) (s shown) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	l := launch{d.store, catalog.Bundle(d.version), crew, url, edits}
	if d.library == "go" {
		return l.inGo(ctx, t)
	}
	app := exec.CommandContext(ctx, "node", "app.mjs")
	app.Stdin, app.Stderr = strings.NewReader(asJSON(l)), t.Output()
	printed, err := app.Output()
	must.Do(t, err)
	must.Do(t, json.Unmarshal(printed, &s))
	return s
}

func (l launch) inGo(ctx context.Context, t *testing.T) (s shown) {
	t.Helper()
	store := must.Get(client.OpenFile(l.Store))
	defer store.Close()
	c, err := client.Open(client.Config{
		Network: session.Network{URLs: []string{l.URL}}, Bundle: l.Schema, Storage: store, Spaces: []string{l.Space}, Offline: true,
	})
	must.Do(t, err)
	defer c.Close()
	space := c.Space(l.Space)
	for _, id := range slices.Sorted(maps.Keys(l.Edits)) {
		save := space.Update
		if job, _ := space.Get("jobs", id); job == nil {
			save = space.Create
		}
		must.Get(save("jobs", id, l.Edits[id]))
	}
	if l.URL != "" {
		s.Refusal = syncUnlessRefused(ctx, t, c)
	}
	for _, conflict := range c.Conflicts() {
		s.Conflicts = append(s.Conflicts, conflict.ID+" "+strings.Join(conflict.Fields, ","))
	}
	slices.Sort(s.Conflicts)
	s.Jobs = space.List("jobs")
	return s
}

func syncUnlessRefused(ctx context.Context, t *testing.T, c *client.Client) (refusal string) {
	t.Helper()
	c.Connect()
	synced := make(chan error, 1)
	go func() { synced <- c.Sync(ctx) }()
	for {
		changed := c.Changed()
		if status := c.Status(); status.State == session.UpgradeRequired {
			return status.Err.Error()
		}
		select {
		case <-changed:
		case err := <-synced:
			if err != nil {
				t.Fatalf("%v, with the status %v", err, c.Status())
			}
			return ""
		}
	}
}

func asJSON(v any) string { return string(must.Get(json.Marshal(v))) }

// await polls until a condition holds, which it says by returning nil.
func await(t *testing.T, condition func() error) {
	t.Helper()
	deadline, tick := time.After(patience), time.Tick(50*time.Millisecond)
	for err := condition(); err != nil; err = condition() {
		select {
		case <-tick:
		case <-deadline:
			t.Fatal(err)
		}
	}
}
