package array_test

import (
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var (
	seeds     = flag.Int("seeds", 60, "how many random histories to play")
	firstSeed = flag.Uint64("first", 1, "the seed of the first; with -seeds 1, the history is printed")
)

// Inside items, band is a lossy form of grade, and version 1 cannot see photos. Version 3 has rows.
const (
	jobsV1 = `{create: jobs, fields: {hours: {type: int, merge: sum}, visits: {type: list, of: {who: string}},
	  items: {type: array, of: {text: string, done: bool, remark: string, grade: string, steps: {type: array, of: {text: string, done: bool}}}}}}`
	jobsV2    = `{convert: jobs.items, from: [grade], to: {band: string}, %s}, {add: jobs.items.photo, type: string}, {add: jobs.items.steps.photo, type: string}`
	rightLens = `up: 'grade.substring(0, size(grade) - 1)', down: 'band + "0"'`
	wrongLens = `up: 'grade.substring(1)', down: '"9" + band'`
)

// Anybody may create the job n, whose id the app chooses.
var jobIDs = []string{"p", "q", "n"}

// TestLaws plays random histories, and judges each edit by what its author saw and meant.
func TestLaws(t *testing.T) { playAll(t, withSteps) }

// TestLawsOnPackedItems plays histories whose items have no steps, and so stay encoded. The replica decodes every item, and must agree.
func TestLawsOnPackedItems(t *testing.T) { playAll(t, flat) }

// In this history a device creates a job again, after one of its first create's items has moved to another.
func TestACreateOverItsOwnDoublesNoItemThatHasMoved(t *testing.T) {
	if broken := play(t, 5000065, flat, map[string]int{}); broken != nil {
		t.Fatal(broken)
	}
}

// A shape says whether the items of a history have others inside them.
type shape bool

const withSteps, flat shape = false, true

// of returns some steps of a migration as they are for the shape.
func (s shape) of(steps string) string {
	if s == flat {
		return strings.NewReplacer(", steps: {type: array, of: {text: string, done: bool}}", "", ", {add: jobs.items.steps.photo, type: string}", "").Replace(steps)
	}
	return steps
}

func playAll(t *testing.T, items shape) {
	counts := map[string]int{}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds); seed++ {
		group.Go(func() error {
			own := map[string]int{}
			if broken := play(t, seed, items, own); broken != nil {
				t.Errorf("seed %d: %v", seed, broken)
			}
			mu.Lock()
			defer mu.Unlock()
			for name, n := range own {
				counts[name] += n
			}
			return nil
		})
	}
	must.Get(0, group.Wait())
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%8d %s", counts[name], name)
	}
}

// Each of these seeds once broke a law. journal/resolving-items.md and journal/changed-array-laws.md have the causes.
func TestLawsOnSeedsThatHaveFailed(t *testing.T) {
	for _, seed := range []uint64{2052, 2301, 2470, 2641, 3121, 3342, 4219, 5521, 5847, 6321, 7360, 10121, 11158, 11886, 13693, 16270, 18298, 18329, 19251, 22263, 28783,
		204637, 206283, 208439, 214862, 220976, 223914,
		2810, 200859, 201076, 201684, 203213, 204697, 211222, 211756, 221262, 229359, 229703, 229857, 300282, 401646, 409827, 410160, 601744, 708092, 714311, 800575, 801095, 802726,
		904489, 905827, 908601, 923044, 925504, 933922, 941538, 949830, 1300130, 7000178, 7000337, 7002860, 1142, 1145, 1301, 1807, 6000553} {
		if broken := play(t, seed, withSteps, map[string]int{}); broken != nil {
			t.Errorf("seed %d: %v", seed, broken)
		}
	}
}

// A run is one history.
type run struct {
	*story.Space
	*rand.Rand
	*judge
	log    func(...any)
	people []*person
	// replica has the records as a follower does that is restarted now and then. It derives its claims from the log.
	replica   records
	installed int
	// plain is the replica's resolver, and plainOf the server's of the same catalog and lineage.
	plain, plainOf *resolve.Resolver
	shape          shape

	refusal lens.Code // of the edits that are marked as risky
	held    []heldEdit
	backups []backup
	isWrong bool // the lens has yet to be amended
	expired uint64
	tokens  int
}

type heldEdit struct {
	*pending.Edit
	by *person
	at lens.Cursor
}

type backup struct {
	*story.Backup
	events []*event
	held   []heldEdit
}

type records struct {
	all    map[lens.Key]*resolve.Record
	public *lens.State
}

func (r records) Record(table schema.Slot, id string) *resolve.Record {
	return r.all[lens.Key{Table: table, ID: id}]
}

func (r records) Children(table, link schema.Slot, parent string) iter.Seq2[string, *resolve.Record] {
	return func(yield func(string, *resolve.Record) bool) {
		for id := range r.public.Children(table, link, parent) {
			if !yield(id, r.Record(table, id)) {
				return
			}
		}
	}
}

func pick[T any](r *run, from ...T) T { return from[r.IntN(len(from))] }

func (r *run) chance(p float64) bool { return r.Float64() < p }

type action struct {
	weight float64
	name   string
	do     func(*person)
}

func play(t *testing.T, seed uint64, items shape, counts map[string]int) (broken any) {
	defer func() {
		if broken = recover(); broken != nil && *seeds == 1 {
			t.Log(string(debug.Stack()))
		}
	}()
	r := &run{Rand: rand.New(rand.NewPCG(seed, 0)), log: func(...any) {}, tokens: 10_000, shape: items}
	if *seeds == 1 {
		r.log = t.Log
	}
	r.isWrong = r.chance(0.25)
	r.Space = newSpace(items.of(jobsV1), fmt.Sprintf(items.of(jobsV2), map[bool]string{false: rightLens, true: wrongLens}[r.isWrong]))
	if r.chance(0.7) {
		r.extract(nil)
	}
	r.judge = newJudge(r.Space, counts)
	r.rebuildReplica()
	for _, name := range []string{"ana", "bo", "cy", "di"}[:2+r.IntN(3)] {
		r.people = append(r.people, &person{run: r, Device: r.NewDevice(name), version: pick[uint32](r, 1, 2), risky: map[*pending.Edit]bool{}, retried: map[*pending.Edit]bool{}})
	}
	r.people[0].create("p")
	r.people[0].create("q")
	r.push(r.people[0], 2)
	for _, p := range r.people {
		p.pull()
	}

	actions, total := r.actions(), 0.0
	for _, a := range actions {
		total += a.weight
	}
	for range pick(r, 40, 120, 250) {
		roll, p := r.Float64()*total, pick(r, r.people...)
		a := actions[slices.IndexFunc(actions, func(a action) bool { roll -= a.weight; return roll < 0 })]
		r.log("-", p.Name, a.name)
		a.do(p)
	}
	r.settle()
	law(len(r.needless) == 0, "a conflict is needless", r.needless)
	return nil
}

// actions returns what may happen in this history. Each of the rarer things is left out of some.
func (r *run) actions() []action {
	rare := func(weight float64) float64 { return weight * pick(r, 0.0, 1, 1, 2) }
	restores, expires, holds := rare(1)*pick(r, 0.0, 1), 0.0, r.chance(0.3)
	if restores == 0 && !holds && !r.isWrong {
		expires = rare(0.5) * pick(r, 0.0, 1)
	}
	r.isCalm = restores == 0 && expires == 0 && !holds
	copies := 0.0
	if r.isCalm && !r.isWrong {
		copies = rare(3)
	}
	return []action{
		{14, "draft", (*person).draft}, {5, "open", (*person).open}, {12, "form", (*person).saveForm},
		{22, "push", func(p *person) { r.push(p, pick(r, 1, 2, 30)) }}, {pick(r, 4.0, 14, 30), "pull", (*person).pull},
		{rare(4), "row", (*person).changeRow}, {rare(8), "move", (*person).move}, {copies, "copy", (*person).saveCopy},
		{rare(2), "visit", (*person).visit}, {rare(0.7), "delete", (*person).deleteJob}, {rare(2), "create", func(p *person) { p.create("n") }},
		{rare(6), "keep", (*person).keep}, {rare(3), "retry", (*person).retry}, {rare(3), "upgrade", (*person).upgrade},
		{rare(0.3), "extract", r.extract}, {rare(1), "amend", r.amend}, {3, "restart", r.restartReplica},
		{rare(3), "rule", func(*person) {
			r.setRule(pick(r, "", "", lens.RuleRefused, map[bool]lens.Code{true: lens.RuleUndecided}[holds]))
		}},
		{2 * restores, "back up", r.backUp}, {restores, "restore", r.restore}, {expires, "expire", r.expire},
	}
}

func (r *run) hasRows() bool { return r.Translator().Catalog().Latest() == rows }

func (r *run) extract(*person) {
	if !r.hasRows() {
		publish(r.Space, checklist[2])
	}
}

func (r *run) amend(*person) {
	if r.isWrong {
		r.isWrong = false
		amend(r.Space, 2, fmt.Sprintf(r.shape.of(jobsV2), rightLens))
		r.checkRepaired()
	}
}

func (r *run) setRule(refusal lens.Code) {
	if r.refusal = refusal; refusal == lens.RuleUndecided {
		return
	}
	for _, e := range r.held {
		r.decide(e.by, e.Edit, e.at, func() wire.Verdict { return r.Release(e.by.Name, e.Edit) })
	}
	r.held = nil
}

func (r *run) backUp(*person) {
	r.backups = append(r.backups, backup{r.BackUp(), slices.Clone(r.events), slices.Clone(r.held)})
}

func (r *run) restore(*person) {
	if len(r.backups) > 0 {
		b := pick(r, r.backups...)
		r.Restore(b.Backup)
		r.held = slices.Clone(b.held)
		r.rebuildReplica()
		r.rewind(b.events)
		if r.count("restores"); !r.isWrong {
			r.checkRepaired()
		}
	}
}

// expire lets the retention pass. Nobody may then settle an older conflict, since a server closes those too.
func (r *run) expire(*person) {
	for _, p := range r.people {
		if slices.ContainsFunc(p.Edits, func(e *pending.Edit) bool {
			return e.Ops[0].Settle != nil && (e.Verdict == nil || e.Verdict.Code != "")
		}) {
			return
		}
	}
	r.catchUp()
	r.expired = r.Head().Position
	r.Expire(r.Head().Position)
	for key, record := range r.replica.all {
		r.Resolver().Expire(key.Table, record, r.Head().Position)
	}
	r.forget()
}

func (r *run) replicaResolver() *resolve.Resolver {
	if r.plainOf != r.Resolver() {
		r.plain, r.plainOf = r.Resolver().WithOpenItems(), r.Resolver()
	}
	return r.plain
}

func (r *run) rebuildReplica() {
	r.replica, r.installed = records{map[lens.Key]*resolve.Record{}, r.Public}, 0
}

func (r *run) catchUp() {
	for ; r.installed < len(r.Log); r.installed++ {
		r.Log[r.installed].Install(r.replica.all)
	}
}

func (r *run) restartReplica(*person) {
	r.catchUp()
	for key, record := range r.replica.all {
		ledger := r.replicaResolver().Pack(key.Table, record)
		r.replica.all[key] = must.Get(resolve.Open(*record.Clone(), ledger))
	}
}

func (r *run) push(p *person, count int) {
	if p.Copy().Cursor.Epoch != r.Head().Epoch {
		p.pull()
	}
	for e := p.Unsent(); e != nil && count > 0; e, count = p.Unsent(), count-1 {
		var refusal lens.Code
		if p.risky[e] {
			refusal = r.refusal
		}
		logged := len(r.Log)
		if v := r.decide(p, e, lens.Cursor{}, func() wire.Verdict { return p.Send(e, refusal) }); v.Code == lens.RuleUndecided && len(r.Log) > logged {
			r.held = append(r.held, heldEdit{e, p, v.At})
		}
	}
}

// decide has the server decide an edit, compares that with what the replica would have decided, and has the judge look at it.
func (r *run) decide(p *person, e *pending.Edit, held lens.Cursor, send func() wire.Verdict) wire.Verdict {
	r.catchUp()
	at, before := r.Head(), r.openConflicts()
	stamp := lens.Stamp{Epoch: at.Epoch, Position: at.Position + 1, Version: e.Version, Author: p.Name, Op: lens.OpKey{Writer: e.Writer, Seq: e.Seq}}
	expected := r.replicaResolver().Decide(r.replica, &resolve.Edit{Stamp: stamp, Ops: e.Ops, First: held.Position, FirstEpoch: held.Epoch})
	v := send()
	r.log("  ", p.Name, e.Key(0), "at", v.At, v.Code, v.Reason)
	if r.Head() == at { // it had its verdict already
		return v
	}
	if r.count("verdicts: " + string(v.Code)); v.Code != "" {
		op := &e.Ops[0]
		law(op.Create || !op.Needs.IsZero() || len(op.Parents) > 0 || op.Settle != nil || op.Move != nil || p.risky[e] || at.Epoch > 1, "an item gets an edit rejected", v)
		return v
	}
	logged := r.Log[len(r.Log)-1]
	law(expected.Rejection == nil && (len(expected.Effects) == 0 && len(logged.Read().Effects) == 0 ||
		reflect.DeepEqual(wire.PackResults(wire.Result{Effects: expected.Effects}), logged.Results)), "a replica decides otherwise", expected.Effects, logged.Read().Effects)
	if len(v.Earlier) == 0 {
		r.observe(&event{op: &e.Ops[0], stamp: stamp.Of(&e.Ops[0], 0), held: held.Position, before: before, effects: logged.Read().Effects, isWrong: r.isWrong, hadRows: r.hasRows()}, r.log)
	}
	return v
}

// settle ends the history. Everybody then sees what a new device does.
func (r *run) settle() {
	r.log("- everything settles")
	r.setRule("")
	r.amend(nil)
	for _, p := range r.people {
		r.push(p, len(p.Edits))
	}
	reader := r.NewDevice("reader")
	for _, p := range r.people {
		p.pull()
		for version := range r.Translator().Catalog().Latest() {
			law(reflect.DeepEqual(p.List(version+1, "jobs"), reader.List(version+1, "jobs")), "devices differ", p.Name, story.Show(p.List(version+1, "jobs")), story.Show(reader.List(version+1, "jobs")))
		}
		law(reflect.DeepEqual(conflictsOn(p.Device), conflictsOn(reader)), "conflicts differ", p.Name)
	}
}
