package routing_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const jobs = `{version: 1, steps: [{create: jobs, fields: {title: string, count: {type: int, merge: sum}, risk: int, photos: {type: list, of: {url: string}},
		parts: {type: array, of: {sku: string}}}},
	{create: sites},
	{create: readings, fields: {note: string, job: {type: ref, to: jobs, on_delete: cascade}, site: {type: ref, to: sites, on_delete: cascade}}}]}`

// These spaces are in different groups, so that they need not share a shard.
const a, b, c = "a:crew", "b:crew", "c:crew"

// A node is a cluster of one, with four shards and only what edits need.
type node struct {
	*testing.T
	*routing.Client
	member  *cluster.Node
	leader  *lead.Leader
	decider *decide.Decider
	mover   *routing.Mover
	writers uint64
	// isGateShut has it work as it must while some node runs release 0.3.
	isGateShut bool
	lowShards  sync.Map // see [lowDisk]
}

func startNode(t *testing.T) *node { return startPatientNode(t, 0) }

// startPatientNode starts a node whose staged spaces wait so long for their senders.
func startPatientNode(t *testing.T, patience time.Duration) *node {
	t.Parallel()
	return newNode(t, patience)
}

func newNode(t *testing.T, patience time.Duration) *node {
	dir, logger := must.EvidenceDir(t), must.Logger(t)
	store := must.Get(machine.Open(machine.Config{Dir: filepath.Join(dir, "state"), Reads: routing.Reads, Logger: logger, CacheBytes: 8 << 20, Uncontained: true, StagePatience: patience}))
	n := &node{T: t, member: must.Get(cluster.Start(cluster.Config{Dir: dir, Format: cluster.DatedFormat, Shards: 4, Logger: logger}, store))}
	n.leader = lead.New(lead.Config{Cluster: lowDisk{n.member, n}, Replicas: store, MayBatch: func() bool { return !n.isGateShut }})
	t.Cleanup(func() {
		n.leader.Close()
		must.Get(0, n.member.Close())
		must.Get(0, store.Close())
	})
	<-n.member.Formed()
	n.decider = decide.New(decide.Config{Leader: n.leader, Quotas: quota.Default, MaySupplyHomes: func() bool { return !n.isGateShut }})
	n.Client = routing.New(n.member, must.Get(routing.NewCatalog()), n.leader)
	n.mover = routing.NewMover(n.Client, n.decider, 0)
	n.evolve(func(c *schema.Catalog) (schema.Entry, bool, error) {
		return migration.Publish(c, must.Get(migration.Parse("1.yaml", []byte(jobs))))
	})
	return n
}

func (n *node) evolve(next func(*schema.Catalog) (schema.Entry, bool, error)) {
	must.Get(0, n.Evolve(n.Context(), next))
}

func (n *node) rules(list string) {
	n.evolve(func(c *schema.Catalog) (schema.Entry, bool, error) {
		return migration.Rules(c, "rules.yaml", []byte("{version: 1, rules: ["+list+"]}"))
	})
}

func (n *node) do(space string, work func(*lead.Tx)) {
	must.Get(0, n.leader.Do(n.Context(), n.Of(space), space, func(tx *lead.Tx) error { work(tx); return nil }))
}

func (n *node) expect(got, want any) {
	if n.Helper(); !reflect.DeepEqual(got, want) {
		n.Fatalf("\n got %+v\nwant %+v", got, want)
	}
}

func (n *node) key(id string) lens.Key {
	return lens.Key{Table: n.Translator().Catalog().Version(1).Table("jobs").Slot, ID: id}
}

// field returns what a space shows of a job, as text.
func (n *node) field(space, id, name string) (text string) {
	n.do(space, func(tx *lead.Tx) {
		doc, _ := tx.Translator().Get(1, "jobs", id, tx)
		text = fmt.Sprint(doc[name])
	})
	return text
}

func (n *node) kept(space string) (all []*decide.Kept) {
	n.do(space, func(tx *lead.Tx) {
		all = nil
		for kept := range decide.KeptAfter(tx.View, 0) {
			all = append(all, kept)
		}
	})
	return all
}

// A tablet is a device in one space. It sends only when it is told to, and hears nothing after its download.
type tablet struct {
	*node
	routing.Submission
	space       string
	device      *pending.Device
	writer, seq uint64
}

func (n *node) tablet(name, space string) *tablet {
	n.writers++
	d := &tablet{node: n, space: space, device: pending.New(n.Translator()), writer: n.writers}
	d.Submission = routing.Submission{Subject: name, Author: name, Caller: 1, Claims: must.Get(value.Encode(map[string]any{"sub": name}))}
	n.do(space, func(tx *lead.Tx) {
		records := lens.NewState(n.Translator())
		for key := range tx.Keys(lens.Key{}) {
			if record := tx.Record(key.Table, key.ID); record != nil {
				records.Put(key, record)
			}
		}
		decide.Meet(tx, name, tx.Head())
		d.device.SetEpoch(tx.Epoch())
		d.device.Space(space).SetCopy(pending.Copy{Records: records, Cursor: lens.Cursor{Epoch: tx.Epoch(), Position: tx.Head()}})
	})
	return d
}

func create(id, set string) string {
	return fmt.Sprintf(`{"op": "create", "collection": "jobs", "id": %q, "set": {%s}}`, id, set)
}

func update(id, set string) string { return strings.Replace(create(id, set), "create", "update", 1) }

func (d *tablet) next() *pending.Edit {
	d.seq++
	return &pending.Edit{Space: d.space, Writer: d.writer, Seq: d.seq, Version: 1}
}

// edit queues one edit.
func (d *tablet) edit(ops ...string) *pending.Edit {
	var named []lens.NamedOp
	e := must.Get(d.next(), json.Unmarshal([]byte("["+strings.Join(ops, ",")+"]"), &named))
	must.Get(d.device.Space(d.space).Save(e, named))
	d.device.Add(e)
	return e
}

func (d *tablet) retry(ops []lens.Op) *pending.Edit {
	e := d.next()
	e.Ops = ops
	return e
}

func (d *tablet) run(edits ...*pending.Edit) routing.Run {
	var bodies []string
	for _, e := range edits {
		bodies = append(bodies, string(e.Body()))
	}
	return routing.Run{Run: wire.Run{
		Space: d.space, Writer: d.writer, Seq: edits[0].Seq, Version: 1,
		Fingerprint: d.Translator().Catalog().Version(1).Fingerprint, Edits: wire.MakeEdits(bodies...).Pack(),
	}}
}

func (d *tablet) submit(runs ...routing.Run) []wire.Outcome {
	s := d.Submission
	s.Runs = runs
	return must.Get(d.Submit(d.Context(), s))
}

// push sends consecutive edits as one run. It returns, for each, its code or "ok", and any other space that decided it.
func (d *tablet) push(edits ...*pending.Edit) string { return codes(d.submit(d.run(edits...))) }

func codes(outcomes []wire.Outcome) string {
	var all []string
	for _, outcome := range outcomes {
		for v := range outcome.Each {
			if v.Code == "" {
				v.Code = "ok"
			}
			all = append(all, strings.TrimSuffix(string(v.Code)+"@"+wire.Group(v.Space), "@"))
		}
	}
	return strings.Join(all, " ")
}
