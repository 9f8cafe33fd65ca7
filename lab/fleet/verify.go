package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/ledger"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// verify checks what could not be checked while edits were in flight. A check that cannot be made
// counts as a violation, so that a run never passes for want of looking.
func (r *run) verify(ctx context.Context, riders riders) {
	r.say("checking")
	var calls atomic.Int64
	nextAPI := func() *admin.Client { // spreads the reading over the nodes
		return &admin.Client{URLs: r.urlsFor(int(calls.Add(1))), Token: r.api.Token, Patience: patience, HTTP: r.http}
	}
	audits := make(map[*space]*ledger.Audit, len(r.spaces))
	for _, s := range r.spaces {
		audits[s] = new(ledger.Audit)
	}
	note := func(err error) {
		if err != nil && ctx.Err() == nil {
			r.meter.fail("check", "%v", err)
		}
	}
	eachSpace := func(do func(context.Context, *admin.Client, *space, *ledger.Audit) error) {
		note(each(ctx, r.spaces, checkingSpaces, func(ctx context.Context, s *space) error {
			return do(ctx, nextAPI(), s, audits[s])
		}))
	}
	note(riders.each(ctx, (*rider).settle))
	note(r.converge(ctx))

	var checks sync.WaitGroup // these only read
	checks.Go(func() { eachSpace(r.audit) })
	checks.Go(func() {
		note(each(ctx, r.devices, heldCopies, func(_ context.Context, d *device) error { return d.compare(ctx, nextAPI) }))
	})
	checks.Go(func() { note(riders.each(ctx, func(rd *rider, _ context.Context) error { return rd.compare(ctx) })) })
	checks.Go(func() { note(r.checkPhotos(ctx, nextAPI)) })
	checks.Go(func() { note(r.judge(ctx, nextAPI)) })
	checks.Wait()

	r.disconnect()
	eachSpace(r.tidy)
}

// converge has every device sync. All must then be at the end of each log, and of the catalog.
func (r *run) converge(ctx context.Context) error {
	devices := slices.DeleteFunc(slices.Clone(r.devices), func(d *device) bool { return r.last.Retired(d.app.version.Number) })
	err := each(ctx, devices, syncingDevices, func(ctx context.Context, d *device) error { return d.sync(ctx) })
	for _, d := range devices {
		d.mu.Lock()
		for _, l := range d.lanes {
			l.space.head = max(l.space.head, l.cursor)
		}
		d.mu.Unlock()
	}
	if err != nil {
		return err
	}
	for _, d := range devices {
		d.mu.Lock()
		for _, l := range d.lanes {
			if l.cursor != l.space.head {
				r.meter.fail("P7", "%s: device %d synced at %d, and another at %d",
					l.space.name, d.index, l.cursor, l.space.head)
			}
		}
		if d.revision != r.last.Revision() {
			r.meter.fail("P10", "device %d synced at catalog revision %d, not %d", d.index, d.revision, r.last.Revision())
		}
		d.mu.Unlock()
	}
	return nil
}

// audit closes a space's ledger, against the end of the log as the HTTP interface gives it.
func (r *run) audit(ctx context.Context, api *admin.Client, s *space, audit *ledger.Audit) error {
	log, err := api.Log(ctx, s.name, s.head)
	if err != nil {
		return fmt.Errorf("read the log of %s: %w", s.name, err)
	}
	if log.Head != s.head && s.head != 0 {
		r.meter.fail("P7", "%s: devices synced at %d, and the log ends at %d", s.name, s.head, log.Head)
	}
	*audit = s.ledger.Audit(log.Head)
	r.meter.update(func(p *report.Report) {
		p.EditsChecked, p.EditsUnseen = p.EditsChecked+int64(audit.Checked), p.EditsUnseen+int64(audit.Unseen)
	})
	return r.auditArchives(ctx, api, s)
}

// compare holds a device's replicas against what the HTTP interface reads at the same version.
func (d *device) compare(ctx context.Context, nextAPI func() *admin.Client) error {
	if !d.keepsReplica || d.run.last.Retired(d.app.version.Number) {
		return nil
	}
	d.disconnect()
	for _, l := range d.lanes {
		kept := replica.New(d.run.translator, d.author)
		if err := l.tape.play(d.run.locker, kept); err != nil {
			return fmt.Errorf("install what device %d was sent of %s: %w", d.index, l.space.name, err)
		}
		list := func(collection string) []model.Document { return kept.List(d.app.version.Number, collection) }
		if err := d.run.compare(ctx, nextAPI(), fmt.Sprint("device ", d.index), l.space, d.app.version, list); err != nil {
			return err
		}
		if err := d.compareConflicts(ctx, l, kept); err != nil {
			return err
		}
	}
	d.run.meter.update(func(p *report.Report) { p.ReplicasCompared++ })
	return nil
}

// compareConflicts holds the conflicts that a device has gathered from the log against those that it would be sent afresh.
func (d *device) compareConflicts(ctx context.Context, l *lane, kept *replica.Replica) error {
	fresh, err := d.run.download(ctx, l.space, d.author)
	if err != nil {
		return err
	}
	spell := func(r *lens.Record) (conflicts []string) {
		for _, c := range r.Clone().Conflicts {
			conflicts = append(conflicts, string(wire.AppendConflict(&c, nil)))
		}
		slices.Sort(conflicts)
		return conflicts
	}
	for key, r := range fresh.All {
		if held, sent := spell(kept.Record(key.Table, key.ID)), spell(r); !slices.Equal(held, sent) {
			d.run.meter.fail("P12", "%s: the %d conflicts of %s on device %d differ from the %d of a download",
				l.space.name, len(held), key.ID, d.index, len(sent))
			break
		}
	}
	return nil
}

// compare holds some records against what the HTTP interface reads. A large space can take many minutes,
// so each page has the client's patience, and ctx should set no limit on the whole.
func (r *run) compare(ctx context.Context, api *admin.Client, who string, s *space, version *schema.Version,
	list func(collection string) []model.Document,
) error {
	for _, collection := range version.Collections() {
		served, err := readAll(ctx, api, s.name, collection, version.Number)
		if err != nil {
			return fmt.Errorf("read %s of %s: %w", collection, s.name, err)
		}
		if err := difference(list(collection), served); err != nil {
			r.meter.fail("P7", "%s: %s differs from the server in %s at version %d: %v",
				s.name, who, collection, version.Number, err)
		}
		r.meter.update(func(p *report.Report) { p.RecordsCompared += int64(len(served)) })
	}
	return nil
}

// readAll reads a collection in the largest pages that a node gives, since each page of an extracted one costs a scan of its space.
func readAll(ctx context.Context, api *admin.Client, space, collection string, version uint32) (all []model.Document, _ error) {
	path := fmt.Sprintf("/v1/spaces/%s/records/%s?version=%d&limit=%d&after=", url.PathEscape(space), url.PathEscape(collection), version, math.MaxInt32)
	for after := new(string); after != nil; {
		page, err := admin.Get[model.Records](ctx, api, path+url.QueryEscape(*after))
		if err != nil {
			return nil, err
		}
		all, after = append(all, page.Records...), page.Next
	}
	return all, nil
}

// difference returns the first way in which two sets of records differ.
func difference(held, served []model.Document) error {
	byID := make(map[any]model.Document, len(held))
	for _, doc := range held {
		byID[doc["id"]] = doc
	}
	for _, want := range served {
		got := byID[want["id"]]
		if got == nil {
			return fmt.Errorf("it lacks %v", want["id"])
		}
		if reflect.DeepEqual(got, want) {
			continue
		}
		for _, field := range slices.Sorted(maps.Keys(want)) {
			if !reflect.DeepEqual(got[field], want[field]) {
				return fmt.Errorf("%s of %v is %v, not %v", field, want["id"], got[field], want[field])
			}
		}
		return fmt.Errorf("%v has other fields", want["id"])
	}
	if len(held) != len(served) {
		return fmt.Errorf("it has %d records, not %d", len(held), len(served))
	}
	return nil
}

// tidy restores what was deleted, so that the next run on these records meets the same workload.
func (r *run) tidy(ctx context.Context, api *admin.Client, s *space, audit *ledger.Audit) error {
	if len(audit.Deleted) == 0 || s.judge != nil {
		return nil
	}
	seeder := s.model.Seeder
	depth := func(key lens.Key) int {
		return slices.IndexFunc(seeder.Tables, func(t schema.Table) bool { return t.Slot == key.Table })
	}
	slices.SortFunc(audit.Deleted, func(a, b lens.Key) int { return cmp.Or(depth(a)-depth(b), cmp.Compare(a.ID, b.ID)) })
	edits := model.Edits{Version: r.last.Head(), Writer: "tidy-" + r.id}
	for keys := range slices.Chunk(slices.Compact(audit.Deleted), lens.MaxOps) {
		edit := model.Edit{Seq: uint64(len(edits.Edits) + 1), Version: seeder.Number}
		for _, key := range keys {
			collection := seeder.TableBySlot(key.Table).Name
			edit.Ops = append(edit.Ops, lens.NamedOp{Op: lens.Restore.String(), Collection: collection, ID: key.ID})
		}
		edits.Edits = append(edits.Edits, edit)
	}
	verdicts, err := submit(ctx, api, s.name, edits)
	for _, v := range verdicts {
		if v.Status != model.Applied {
			err = errors.New(v.Reason)
		}
	}
	if err != nil {
		return fmt.Errorf("restore the deleted records of %s: %w", s.name, err)
	}
	return nil
}
