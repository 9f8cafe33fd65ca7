package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// rollbackPoll is how often each node is asked whether it has heard of a rollback.
const rollbackPoll = 25 * time.Millisecond

// catalogs is the catalog as the run finds it, and as its events will leave it. Every worker works
// out the second for itself, and so can build apps for versions that are not published yet.
type catalogs struct {
	first, last     *schema.Catalog
	translator      *lens.Translator // of last
	firstTranslator *lens.Translator
	events          []event
	entries         sync.Map // the revision of each entry that a device has been sent, by its text
}

type event struct {
	scenario.Event
	name     string
	file     *model.File
	revision uint64 // that it makes; 0 if the catalog has it already
}

// publish publishes the scenario's migrations and rules, and plans its events.
func (r *run) publish(ctx context.Context) (*catalogs, error) {
	files, err := admin.LoadFiles(r.scenario.Migrations...)
	if err == nil && len(files) > 0 {
		_, err = r.api.Publish(ctx, files...)
	}
	if err != nil {
		return nil, fmt.Errorf("publish the migrations: %w", err)
	}
	if err := r.publishRules(ctx); err != nil {
		return nil, fmt.Errorf("publish the rules: %w", err)
	}
	published, err := r.api.Catalog(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	c := new(catalogs)
	if c.first, err = schema.Replay(published.Entries); err != nil {
		return nil, err
	} else if c.first.Head() == 0 {
		return nil, errors.New("the cluster has no versions, and the scenario has no migrations")
	}
	c.last = c.first
	for _, e := range r.scenario.Events {
		planned, err := c.plan(e)
		if err != nil {
			return nil, fmt.Errorf("the event at %v: %w", e.At, err)
		}
		c.events = append(c.events, planned)
		r.report.Events = append(r.report.Events,
			report.Event{Name: planned.name, At: e.At.Seconds(), Changed: planned.revision != 0})
	}
	if c.firstTranslator, err = lens.New(c.first); err == nil {
		c.translator, err = lens.New(c.last)
	}
	return c, err
}

func (r *run) publishRules(ctx context.Context) error {
	if r.scenario.Rules == "" {
		return nil
	}
	source, err := os.ReadFile(r.scenario.Rules)
	if err == nil {
		_, err = r.api.PublishRules(ctx, model.File{Name: filepath.Base(r.scenario.Rules), Source: string(source)})
	}
	return err
}

func (c *catalogs) plan(e scenario.Event) (planned event, err error) {
	var file *migration.File
	if planned.Event = e; e.Publish+e.Amend != "" {
		files, err := migration.Load(e.Publish + e.Amend)
		if err != nil {
			return planned, err
		} else if len(files) != 1 {
			return planned, errors.New("it must name one migration")
		}
		file, planned.file = &files[0], &model.File{Name: files[0].Name, Source: files[0].Source}
	}
	var entry schema.Entry
	var changed bool
	switch {
	case e.Publish != "":
		planned.name = fmt.Sprint("Publish ", file.Version)
		entry, changed, err = migration.Publish(c.last, *file)
	case e.Rollback != 0:
		planned.name = fmt.Sprint("Roll back ", e.Rollback)
		entry, changed, err = migration.Rollback(c.last, e.Rollback, file)
	case e.Retire != 0:
		planned.name = fmt.Sprint("Retire ", e.Retire)
		entry, changed, err = migration.Retire(c.last, e.Retire)
	default:
		planned.name = fmt.Sprint("Amend ", file.Version)
		entry, changed, err = migration.Amend(c.last, *file)
	}
	if err == nil && changed {
		planned.revision = entry.Revision
		c.last, err = c.last.Apply(entry)
	}
	return planned, err
}

// reader returns a version that is supported throughout the run.
func (c *catalogs) reader() *schema.Version {
	return c.first.Version(slices.Max(slices.Collect(maps.Keys(c.supported()))))
}

// amends reports whether the catalog has amended a lens by the end, so that the servers may log repairs of their own.
func (c *catalogs) amends() bool {
	return slices.ContainsFunc(c.events, func(e event) bool { return e.Amend != "" })
}

// changeCatalog makes each event at its time. That falls to the first worker.
func (r *run) changeCatalog(ctx context.Context) {
	for i, e := range r.events {
		if r.Worker != 0 || e.revision == 0 || !r.sleepUntil(ctx, e.At) {
			continue
		}
		note := func(err error) error {
			if err == nil {
				r.meter.update(func(p *report.Report) { p.Events[i].Nodes = cmp.Or(p.Events[i].Nodes, millis(r.now()-e.At)) })
			}
			return err
		}
		sending, ctx := errgroup.WithContext(ctx)
		sending.Go(func() error { return note(r.enact(ctx, &e)) })
		if e.Rollback != 0 && e.file != nil {
			sending.Go(func() error { return note(r.awaitRollback(ctx, &e)) })
		}
		if err := sending.Wait(); err != nil {
			r.meter.fail("P10", "%s: %v", e.name, err)
			return
		}
	}
}

// enact makes a change, and checks that every node shows it once the command has returned.
func (r *run) enact(ctx context.Context, e *event) error {
	if err := e.send(ctx, r.api); err != nil {
		return err
	}
	return each(ctx, r.servers.nodes, len(r.URLs), func(ctx context.Context, n *node) error {
		// A node that is down has no answer to be wrong.
		if shown, err := n.api.Catalog(ctx); err == nil && shown.Revision < e.revision {
			r.meter.fail("P10", "%s has returned, and %s shows revision %d", e.name, n.url, shown.Revision)
		}
		return nil
	})
}

// awaitRollback returns once a rollback is in force everywhere. With an amendment, its command goes on to wait for merged values to be repaired.
func (r *run) awaitRollback(ctx context.Context, e *event) error {
	err := each(ctx, r.servers.nodes, len(r.URLs), func(ctx context.Context, n *node) error {
		for pause.For(ctx, rollbackPoll) {
			text, err := n.api.Metrics(ctx)
			if revision, _ := metric(text, "shapeshift_catalog_revision"); err != nil || uint64(revision) >= e.revision {
				return nil
			}
		}
		return ctx.Err()
	})
	if err == nil {
		_, err = r.api.Rollback(ctx, e.Rollback, nil) // which changes nothing by now, and returns once every shard has the entry
	}
	return err
}

func (e *event) send(ctx context.Context, api *admin.Client) (err error) {
	switch {
	case e.Publish != "":
		_, err = api.Publish(ctx, *e.file)
	case e.Rollback != 0:
		_, err = api.Rollback(ctx, e.Rollback, e.file)
	case e.Retire != 0:
		_, err = api.Retire(ctx, e.Retire)
	default:
		_, err = api.Amend(ctx, *e.file)
	}
	return err
}

// revisionOf decodes an entry. Every device is sent the same text, so it is decoded once.
func (c *catalogs) revisionOf(text string) (uint64, error) {
	if revision, ok := c.entries.Load(text); ok {
		return revision.(uint64), nil
	}
	var entry schema.Entry
	if err := json.Unmarshal([]byte(text), &entry); err != nil {
		return 0, err
	}
	c.entries.Store(text, entry.Revision)
	return entry.Revision, nil
}

// reached takes note that a device has an entry, on a connection that was welcomed at some time.
func (r *run) reached(revision uint64, welcomed time.Time) {
	for i, e := range r.events {
		if e.revision != revision {
			continue
		}
		r.meter.update(func(p *report.Report) {
			if due := r.meter.origin.Add(e.At); welcomed.Before(due) {
				p.Events[i].Devices = max(p.Events[i].Devices, millis(time.Since(due)))
			}
		})
	}
}
