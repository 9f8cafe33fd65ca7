package decide_test

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const crew = "north:crew"

const (
	firstVersion = `{version: 1, steps: [{create: jobs, fields: {
		title: string, address: string, notes: {type: string, merge: text}, count: {type: int, merge: sum}, risk: int,
		photos: {type: list, of: {url: string}}}}]}`
	secondVersion = `{version: 2, steps: [{split: jobs.address, into: [street, city], separator: "%s"}]}`
)

// A rig is one shard with its decider.
type rig struct {
	*testing.T
	*shardtest.Shard
	decider *decide.Decider
	t       *lens.Translator
	writers uint64
}

func newRig(t *testing.T, quotas quota.Quotas) *rig {
	r := emptyRig(t, quotas)
	r.evolve(migration.Publish(r.t.Catalog(), must.Get(migration.Parse("1.yaml", []byte(firstVersion)))))
	return r
}

func emptyRig(t *testing.T, quotas quota.Quotas) *rig {
	config := shardtest.Config{Replicas: 2, Store: machine.Config{PageBytes: 512, SegmentBytes: 1 << 10, RewriteBytes: 2 << 10}}
	r := &rig{T: t, Shard: shardtest.New(t, nil, config), t: must.Get(lens.New(schema.NewCatalog()))}
	r.decider = decide.New(decide.Config{Leader: r.Leader, Quotas: quotas, Lower: lowerJSON})
	return r
}

func lowerJSON(l *decide.Lowering) ([]lens.Op, error) {
	var named []lens.NamedOp
	if err := json.Unmarshal([]byte(l.Text), &named); err != nil {
		return nil, err
	}
	author := lower.Author{Version: l.Stamp.Version, Space: l.Records, Seed: l.Stamp.Position, Program: true, AfterRejection: l.AfterRejection}
	ops, _, err := lower.Edit(l.View.Translator(), &author, named)
	return ops, err
}

func (r *rig) evolve(entry schema.Entry, _ bool, err error) {
	r.t = must.Get(lens.New(must.Get(r.t.Catalog().Apply(must.Get(entry, err)))))
	r.Publish(r.t.Catalog())
}

func (r *rig) send(q decide.Request) decide.Reply {
	r.Helper()
	q.AppVersion = max(q.AppVersion, 1)
	encoded, err := r.Leader.Call(context.Background(), shardtest.ID, decide.Method, q.Encode())
	if err != nil {
		r.Fatal(err)
	}
	return must.Get(decide.DecodeReply(encoded))
}

func (r *rig) expect(got, want any) {
	if r.Helper(); !reflect.DeepEqual(got, want) {
		r.Fatalf("\n got %+v\nwant %+v", got, want)
	}
}

// field returns what version 1 shows of a job, as text.
func (r *rig) field(id, name string) (text string) {
	r.View(crew, func(v *space.View) {
		doc, _ := r.t.Get(1, "jobs", id, v)
		text = fmt.Sprint(doc[name])
	})
	return text
}

func (r *rig) key(id string) lens.Key {
	return lens.Key{Table: r.t.Catalog().Version(1).Table("jobs").Slot, ID: id}
}

func (r *rig) conflicts(id string) (count int) {
	r.View(crew, func(v *space.View) { count = len(v.Conflicts(r.key(id))) })
	return count
}

func (r *rig) head() (head uint64) {
	r.View(crew, func(v *space.View) { head = v.Head() })
	return head
}

func (r *rig) kept() (all []*decide.Kept) {
	r.View(crew, func(v *space.View) {
		for kept := range decide.KeptAfter(v, 0) {
			all = append(all, kept)
		}
	})
	return all
}

// A tablet is a device that sends only when it is told to, and hears nothing after its download.
type tablet struct {
	*rig
	decide.Caller
	device               *pending.Device
	writer, seq, version uint64
}

// tablet returns a device that has downloaded the space.
func (r *rig) tablet(name string) *tablet {
	r.writers++
	d := &tablet{rig: r, Caller: decide.Caller{Subject: name, Author: name + "'s tablet"}, device: pending.New(r.t), writer: r.writers, version: 1}
	d.Claims = must.Get(value.Encode(map[string]any{"sub": name}))
	records := lens.NewState(r.t)
	r.View(crew, func(v *space.View) {
		for key := range v.Keys(lens.Key{}) {
			records.Put(key, v.Record(key.Table, key.ID))
		}
		d.device.SetEpoch(shardtest.FirstEpoch)
		d.device.Space(crew).SetCopy(pending.Copy{Records: records, Cursor: lens.Cursor{Epoch: shardtest.FirstEpoch, Position: v.Head()}})
	})
	return d
}

func op(verb, id, set string) string {
	return fmt.Sprintf(`{"op": %q, "collection": "jobs", "id": %q, "set": {%s}}`, verb, id, set)
}

func create(id, set string) string { return op("create", id, set) }
func update(id, set string) string { return op("update", id, set) }
func remove(id string) string {
	return fmt.Sprintf(`{"op": "delete", "collection": "jobs", "id": %q}`, id)
}

func photo(id, job, url string) string {
	return fmt.Sprintf(`{"op": "create", "collection": "jobs.photos", "id": %q, "parent": %q, "set": {"url": %q}}`, id, job, url)
}

func (d *tablet) next() *pending.Edit {
	d.seq++
	return &pending.Edit{Space: crew, Writer: d.writer, Seq: d.seq, Version: uint32(d.version)}
}

// edit queues one edit.
func (d *tablet) edit(ops ...string) *pending.Edit {
	var named []lens.NamedOp
	e := must.Get(d.next(), json.Unmarshal([]byte("["+strings.Join(ops, ",")+"]"), &named))
	must.Get(d.device.Space(crew).Save(e, named))
	d.device.Add(e)
	return e
}

func (d *tablet) retry(rejected *pending.Edit) *pending.Edit {
	e := d.next()
	e.Ops = rejected.Retry()[0]
	return e
}

func (r *rig) run(edits ...*pending.Edit) decide.Run {
	var bodies []string
	for _, e := range edits {
		bodies = append(bodies, string(e.Body()))
	}
	first := edits[0]
	return decide.Run{Run: wire.Run{
		Space: crew, Writer: first.Writer, Seq: first.Seq, Version: first.Version,
		Fingerprint: r.t.Catalog().Version(first.Version).Fingerprint, Edits: wire.MakeEdits(bodies...).Pack(),
	}}
}

func (d *tablet) sendRuns(runs ...decide.Run) decide.Reply {
	return d.send(decide.Request{Caller: d.Caller, Runs: runs})
}

// push sends consecutive edits as one run, and returns what [verdicts] makes of the reply.
func (d *tablet) push(edits ...*pending.Edit) string { return verdicts(d.sendRuns(d.run(edits...))) }

// verdicts describes a reply: the position of each edit, with any code, and then any reason to stop.
func verdicts(reply decide.Reply) string {
	var all []string
	for _, outcome := range reply.Outcomes {
		for v := range outcome.Each {
			all = append(all, strings.TrimSuffix(fmt.Sprint(v.At.Position, ":", v.Code), ":"))
		}
	}
	if reply.Stop != decide.NotStopped {
		all = append(all, stopped(reply.Stop))
	}
	return strings.Join(all, " ")
}

func stopped(stop decide.Stop) string { return fmt.Sprint("stop ", stop) }
