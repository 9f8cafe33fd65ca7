package client_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const (
	migrations  = "../examples/fernhollow/migrations"
	badSixth    = "../examples/fernhollow/incident/006-bad.yaml"
	inspections = "inspections"
)

type fields = map[string]any

// A world is a real node, and one space of it.
type world struct {
	*testing.T
	ctx   context.Context
	url   string
	space string
}

func startNode(t *testing.T) string {
	return startWith(t, migrations)
}

func startWith(t testing.TB, migrations string) string {
	return nodetest.Start(t, 1, func(config *node.Config) {
		config.Files.Store = filestore.Dir{Path: t.TempDir()}
		config.Cluster.Shards, config.Migrations = 2, must.Get(migration.Load(migrations))
	})[0].URL
}

func (w *world) config(version uint32, storage client.Storage) client.Config {
	return client.Config{
		Network: session.Network{URLs: []string{w.url}},
		Bundle:  must.Get(migration.Catalog(migrations, badSixth)).Bundle(version),
		Storage: storage, Spaces: []string{w.space}, Offline: true,
	}
}

// An ownWorld is a world with migrations of its own.
type ownWorld struct {
	*world
	catalog *schema.Catalog
}

// worldOf starts a node that has one version for each list of steps.
func worldOf(t *testing.T, versions ...string) ownWorld {
	dir := t.TempDir()
	for i, steps := range versions {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps), 0o600))
	}
	url := startWith(t, dir)
	return ownWorld{&world{t, t.Context(), url, "north:crew"}, must.Get(migration.Catalog(dir))}
}

func (w ownWorld) config(version uint32, storage client.Storage) client.Config {
	config := w.world.config(version, storage)
	config.Bundle = w.catalog.Bundle(version)
	return config
}

// holds checks some fields of a record.
func (w *world) holds(s *client.Space, collection, id string, want fields) {
	w.Helper()
	doc, _ := s.Get(collection, id)
	for name, v := range want {
		if fmt.Sprint(doc[name]) != fmt.Sprint(v) {
			w.Errorf("%s of %s is %v, want %v", name, id, doc[name], v)
		}
	}
}

// open opens a device that is offline until it is synced.
func (w *world) open(config client.Config) (*client.Client, *client.Space) {
	c := must.Get(client.Open(config))
	w.Cleanup(func() { c.Close() })
	return c, c.Space(w.space)
}

// sync syncs each device in turn, and leaves it offline.
func (w *world) sync(clients ...*client.Client) {
	w.Helper()
	for _, c := range clients {
		c.Connect()
		if err := c.Sync(w.ctx); err != nil {
			w.Fatalf("%v, with status %v", err, c.Status())
		}
		c.Disconnect()
	}
}

func (w *world) await(c *client.Client, state session.State) {
	for changed := c.Changed(); c.Status().State != state; changed = c.Changed() {
		select {
		case <-changed:
		case <-w.ctx.Done():
			w.Fatalf("the status is %v, want %s", c.Status(), state)
		}
	}
}

func (w *world) shows(s *client.Space, id, field string, want any) {
	w.Helper()
	if doc, _ := s.Get(inspections, id); !reflect.DeepEqual(doc[field], want) {
		w.Errorf("%s of %s is %v, want %v", field, id, doc[field], want)
	}
}
