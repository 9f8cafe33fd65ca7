package scope_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const depot = "north:depot"

var migrations = []string{
	`{version: 1, steps: [
	  {create: jobs, fields: {title: string, assignee: string, crew: string, closed_at: timestamp, price: number, notes: string}},
	  {create: readings, fields: {job_id: {type: ref, to: jobs, on_delete: cascade}, text: string}},
	  {create: remarks, fields: {reading_id: {type: ref, to: readings, on_delete: cascade}, text: string}},
	  {create: invoices, fields: {text: string}}]}`,
	`{version: 2, steps: [{convert: jobs, from: [price], to: {pence: number}, up: {pence: price * 100.0}, down: {price: pence / 100.0}}]}`,
}

const (
	byAssignee = `
version: 1
scopes:
  - collection: jobs
    until: 'closed_at == null ? null : closed_at + duration("720h")'
    match:
      - {record: assignee, token: auth.sub}
`
	byCrew    = "      - {record: crew, token: auth.crews}\n"
	hidePrice = "hide: [{collection: jobs, fields: [price], unless: auth.role == 'supervisor'}]\n"
	allRules  = byAssignee + byCrew + hidePrice
)

// A rig is a shard with one depot.
type rig struct {
	*shardtest.Shard
	t     testing.TB
	trans *lens.Translator
	seqs  map[string]uint64
	// ahead is how far the leader's clock is ahead, as a time.Duration.
	ahead atomic.Int64
	// upgraded is 0, or when the cluster left a release that gave no leases.
	upgraded atomic.Uint64
}

func newRig(t testing.TB, store machine.Config) *rig {
	r := newRigWithNoRules(t, store)
	r.publish(allRules)
	return r
}

func newRigWithNoRules(t testing.TB, store machine.Config) *rig {
	return newRigOf(t, shardtest.Config{Store: store})
}

func newRigOf(t testing.TB, config shardtest.Config) *rig {
	var files []migration.File
	for _, text := range migrations {
		files = append(files, must.Get(migration.Parse("m.yaml", []byte(text))))
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), files)
	must.Get(0, err)
	r := &rig{Shard: shardtest.New(t, catalog, config), t: t, trans: must.Get(lens.New(catalog)), seqs: map[string]uint64{}}
	decide.New(decide.Config{Leader: r.Leader, Now: r.now, LeasesSince: r.upgraded.Load})
	return r
}

func (r *rig) now() time.Time { return time.Now().Add(time.Duration(r.ahead.Load())) }

func (r *rig) pool() *scope.Pool { return r.Leading().Store.Scopes() }

func (r *rig) publish(rules string) {
	entry, changed, err := migration.Rules(r.trans.Catalog(), "rules.yaml", []byte(rules))
	if must.Get(0, err); changed {
		r.enter(entry)
	}
}

func (r *rig) enter(entry schema.Entry) {
	r.ahead.Add(int64(time.Second)) // so that no edit has the same time
	entry.Time = r.now().UnixMilli()
	r.ahead.Add(int64(time.Second))
	r.trans = must.Get(lens.New(must.Get(r.trans.Catalog().Apply(entry))))
	r.Publish(r.trans.Catalog())
}

// migrate publishes a version, or amends it if it is published.
func (r *rig) migrate(text string) {
	file, change := must.Get(migration.Parse("m.yaml", []byte(text))), migration.Publish
	if r.trans.Catalog().Version(file.Version) != nil {
		change = migration.Amend
	}
	entry, _, err := change(r.trans.Catalog(), file)
	r.enter(must.Get(entry, err))
}

func (r *rig) head() (head uint64) {
	r.View(depot, func(v *space.View) { head = v.Head() })
	return head
}

func (r *rig) key(collection, id string) lens.Key {
	return lens.Key{Table: r.trans.Catalog().Version(1).Table(collection).Slot, ID: id}
}

// ops reads some such as `update jobs j1 {"title": "Pump"}`, of an author who had read so far.
func (r *rig) ops(version uint32, seen uint64, texts ...string) []lens.Op {
	var named []lens.NamedOp
	for _, text := range texts {
		words := strings.SplitN(text, " ", 4)
		op := lens.NamedOp{Op: words[0], Collection: words[1], ID: words[2]}
		if len(words) == 4 {
			must.Get(0, json.Unmarshal([]byte(words[3]), &op.Set))
		}
		named = append(named, op)
	}
	ops := must.Get(lower.Resolve(r.trans, version, named))
	for i := range ops {
		ops[i].Seen.Cursor = lens.Cursor{Epoch: shardtest.FirstEpoch, Position: seen}
	}
	return ops
}

func (r *rig) send(by decide.Caller, version uint32, edits ...[]lens.Op) []wire.Verdict {
	var bodies []string
	for _, ops := range edits {
		bodies = append(bodies, string((&wire.Edit{Ops: ops}).Append(nil)))
	}
	run := wire.Run{
		Space: depot, Writer: 1 + decide.ProgramOf(by.Subject, by.Author)/2, Seq: r.seqs[by.Author] + 1, Version: version,
		Fingerprint: r.trans.Catalog().Version(version).Fingerprint, Edits: wire.MakeEdits(bodies...).Pack(),
	}
	r.seqs[by.Author] += uint64(len(bodies))
	q := decide.Request{Caller: by, AppVersion: version, Unmetered: true, Runs: []decide.Run{{Run: run}}}
	return must.Get(decide.DecodeReply(must.Get(r.Leader.Call(context.Background(), shardtest.ID, decide.Method, q.Encode())))).Outcomes[0].Verdicts
}

// dispatch applies one edit by somebody who holds the whole space, and is up to date.
func (r *rig) dispatch(texts ...string) {
	r.t.Helper()
	if v := r.send(decide.Caller{Subject: "dispatcher", Author: "desk"}, 1, r.ops(1, r.head(), texts...))[0]; v.Code != "" {
		r.t.Fatalf("%s: %s", texts, v.Reason)
	}
}

// A device is the Go client's copy of the depot, with what it has been sent.
type device struct {
	*replica.Replica
	rig              *rig
	subject          string
	claims           value.Raw // empty if it holds the whole space
	isSliced, isLone bool
	hasFollowed      bool
	timedSince       uint64

	bytes, newCopies int
	notices          []replica.Notice
	erased           []lens.Address
}

func (r *rig) device(subject string, claims map[string]any) *device {
	d := &device{Replica: replica.New(r.trans, subject+"-tablet"), rig: r, subject: subject}
	d.signIn(claims)
	return d
}

func (r *rig) wholeDevice() *device { return &device{Replica: replica.New(r.trans, ""), rig: r} }

func (d *device) signIn(claims map[string]any) {
	all := map[string]any{"sub": d.subject, "shapeshift:part": []any{[]any{}, []any{depot}}}
	for name, claim := range claims {
		all[name] = claim
	}
	d.claims = must.Get(value.Encode(all))
}

// edit returns the reason for which an edit is rejected, or "".
func (d *device) edit(version uint32, texts ...string) string {
	return d.rig.send(decide.Caller{Subject: d.subject, Author: d.Author, Claims: d.claims}, version, d.rig.ops(version, d.Cursor, texts...))[0].Reason
}

func (d *device) pull() query.Pulled {
	pull := query.Pull{
		Space: depot, Subject: d.subject, Author: d.Author, Cursor: d.Cursor, Resume: d.Download.Resume,
		Snapshot: !d.hasFollowed, Sliced: d.isSliced, Lone: d.isLone, Time: d.Time, TimedSince: d.timedSince, MayWrite: d.subject != "",
	}
	if d.claims != "" {
		pull.Part = &query.Part{Claims: d.claims, Mark: d.Time}
	}
	for {
		if page, err := d.rig.Leading().Pull(pull); !errors.Is(err, scope.ErrBuilding) {
			if d.hasFollowed = true; err != nil || page.Forked {
				d.rig.t.Fatalf("forked: %v, error: %v", page.Forked, err)
			}
			d.introduce(&pull, &page)
			return page
		}
	}
}

// introduce has the space note a reader, as a gateway does.
func (d *device) introduce(pull *query.Pull, page *query.Pulled) {
	ctx, leader := context.Background(), d.rig.Leader
	if page.IsStranger {
		must.Get(decide.MeetMethod.Call(ctx, leader, shardtest.ID, page.Meeting(pull)))
	}
	if page.DueLeases != "" {
		must.Get(decide.LeaseMethod.Call(ctx, leader, shardtest.ID, page.Renewal(pull)))
	}
}

// hasHadAll makes the user a former holder of every record, so that only the other guards can stop her.
func (d *device) hasHadAll() {
	whole := d.rig.wholeDevice()
	whole.subject = d.subject
	whole.pull()
}

// take installs at most so many frames.
func (d *device) take(frames string, most int) {
	for ; frames != "" && most > 0; most-- {
		frame, rest, err := wire.NextFrame(frames)
		must.Get(0, err)
		if step, ok := frame.(*wire.Snapshot); ok {
			d.takeStep(step)
		} else {
			must.Get(0, wire.EachChange(frames[:len(frames)-len(rest)], func(change *wire.Change) error {
				if change.Last() > d.Cursor && change.CutThrough(d.Cursor) == nil {
					d.hear(must.Get(d.Advance(change)))
				}
				return nil
			}))
		}
		d.bytes, frames = d.bytes+len(frames)-len(rest), rest
	}
}

func (d *device) takeStep(step *wire.Snapshot) {
	if must.Get(0, d.Download.Add(step)); step.First && !step.Keep {
		d.newCopies++
	}
	if step.Resume == "" {
		d.hear(must.Get(d.Install(step)))
	}
}

func (d *device) hear(news replica.News) {
	d.notices, d.erased = append(d.notices, news.Notices...), append(d.erased, news.Erased...)
}

// sync returns how many bytes that took.
func (d *device) sync() (bytes int) {
	for before := d.bytes; ; {
		page := d.pull()
		if d.take(page.Frames, len(page.Frames)); page.Resume == "" && d.Cursor >= page.Head {
			return d.bytes - before
		}
	}
}

func (d *device) ids(collection string) string {
	var ids []string
	for id := range d.Scan(d.rig.key(collection, "").Table, "") {
		ids = append(ids, id)
	}
	return strings.Join(ids, " ")
}

func expect[T comparable](t testing.TB, what string, got, want T) {
	if t.Helper(); got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}
