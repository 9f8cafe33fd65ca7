package space

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const day = 24 * time.Hour

// runFor does for so many days what a leader does, and calls between after each command that leaves
// more to expire. Its wall clock is centuries ahead.
func (r *rig) runFor(days int, between func()) {
	for range days {
		ask := must.Get(Expiry.Query(ExpiryQuestion{Retention: DefaultRetention}))
		answer := must.Get(Expiry.Answer(must.Get(r.Query(ask))))
		for _, name := range answer.Due {
			for r.execute(ExpireCommand(name, DefaultRetention, time.Now().AddDate(200, 0, 0))).Refusal == Unfinished {
				between()
			}
		}
		tick := TickCommand(answer.Running, day)
		r.execute(tick, tick) // a proposal can be applied twice
	}
	r.steps()
}

func (r *rig) runPastRetention() { r.runFor(97, func() {}) }

func remove(id string) lens.NamedOp  { return op("delete", "inspections", id, nil) }
func restore(id string) lens.NamedOp { return op("restore", "inspections", id, nil) }

// verdictOn sends one edit, whose author has seen so much and made it at such a time.
func (r *rig) verdictOn(w Writer, seq, seen, made uint64, named lens.NamedOp) lens.Code {
	edit := wire.Edit{Seen: seen, Time: made, Ops: must.Get(r.translator.Load().Resolve(1, []lens.NamedOp{named}))}
	run := Run{Space: crew, Launch: w.Launch, Seq: seq, Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))}
	result := r.execute((&Batch{Subject: w.Subject, Author: w.Author, Caller: 1, Runs: []Run{run}, Skip: true}).Command())
	for _, j := range rejectionsIn(result) {
		return j.Code
	}
	return "applied"
}

func (r *rig) expectVerdict(want lens.Code, seen uint64, named lens.NamedOp) {
	r.t.Helper()
	if got := r.verdictOn(Writer{"cy", fmt.Sprint("van ", len(r.log)), 1}, 1, seen, 0, named); got != want {
		r.t.Fatalf("%s of %s, having seen %d: got %s, want %s", named.Op, named.ID, seen, got, want)
	}
}

func TestANewDeviceIsNotSentWhatWasDeletedLongAgo(t *testing.T) {
	const records = 5000
	r := startRig(t, fernhollow())
	var ops []lens.NamedOp
	for i := range records {
		ops = append(ops, op("create", "inspections", fmt.Sprint(i), map[string]any{"title": noise(uint64(i), 500)}), remove(fmt.Sprint(i)))
	}
	r.write(office, append(ops, create("live"))...)
	follower, away := r.download(), r.download()
	if r.runFor(90, func() {}); len(bodiesOf(r.download().All)) != records+1 {
		t.Fatal("a record expired within the retention")
	}
	r.runFor(7, r.crash)
	fresh := r.download()
	if held := len(bodiesOf(fresh.All)); held != keptDeletes+1 || fresh.bytes > (keptDeletes+100)*500 {
		t.Errorf("a new device holds %d records, and was sent %d bytes", held, fresh.bytes)
	}
	r.expectLevel(fresh)
	// One drops them as the log tells it to, and one as it finds them missing from the pages.
	r.expectLevel(follower.catchUp(r, func(int) {}))
	r.tend(crew, func(w *rewrite) { w.trim(1, 1) })
	if r.expectLevel(away.catchUp(r, func(int) {})); follower.downloads != 1 || away.downloads != 2 {
		t.Errorf("they took %d and %d downloads", follower.downloads, away.downloads)
	}
}

func TestAnOldEditDoesNotBringBackAnExpiredRecord(t *testing.T) {
	r := newRig(t, fernhollow(), Config{keptDeletes: 1})
	defer r.close()
	r.write(office, create("a"), photo("a", 0), remove("a"), create("b"), remove("b"), restore("b"), create("c"), remove("c"))
	before := r.head()
	r.runPastRetention()
	for range 2 {
		for _, named := range []lens.NamedOp{create("a"), note("a", "x"), restore("a"), photo("a", 0), photo("a", 1)} {
			r.expectVerdict(lens.RecordDeleted, before, named)
		}
		r.crash()
	}
	r.expectVerdict("applied", before, note("b", "it was restored in time"))
	r.expectVerdict("applied", before, restore("c"))
	r.expectVerdict(lens.RecordMissing, r.head(), restore("a"))
	r.expectVerdict("applied", r.head(), create("a")) // whose author knows that the id is free
	d := r.download()
	if r.expectLevel(d); len(bodiesOf(d.All)) != 3 {
		t.Errorf("a new device holds %v", d.List(1, "inspections"))
	}
}

func TestARecordWithManyItemsIsNeverHalfThere(t *testing.T) {
	r := newRig(t, fernhollow(), Config{keptDeletes: 1})
	defer r.close()
	ops := []lens.NamedOp{create("a")}
	for i := range 3 * expiryStep {
		ops = append(ops, photo("a", i))
	}
	r.write(office, append(ops, remove("a"), create("z"), remove("z"))...)
	d, steps := r.download(), 0
	r.runFor(97, func() {
		steps++
		r.expectVerdict(lens.RecordDeleted, r.head(), restore("a"))
		r.expectVerdict(lens.RecordDeleted, r.head(), create("a"))
		if shown := d.catchUp(r, func(int) {}).List(5, "photos"); len(shown) > 0 {
			t.Fatalf("%d photos of a deleted inspection are on show", len(shown))
		}
	})
	if held := len(bodiesOf(r.download().All)); held != 1 || steps < 2 {
		t.Errorf("%d records are left, after %d steps", held, steps)
	}
}

// Version 1 shows a job's tasks whatever becomes of the job, and version 3 hides them with it.
func TestAnExpiredRecordGoesOnHidingWhatSomeVersionStillShows(t *testing.T) {
	dir := t.TempDir()
	for i, steps := range []string{
		"[{create: jobs, fields: {title: string}}, {create: tasks, fields: {job_id: string}}]",
		"[{embed: tasks, into: jobs.tasks, parent: job_id}]",
		"[{extract: jobs.tasks, into: tasks, parent: job_id}]",
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "version: %d\nsteps: %s\n", i+1, steps), 0o600))
	}
	r := newRig(t, must.Get(migration.Catalog(dir)), Config{keptDeletes: 1})
	defer r.close()
	r.write(office, op("create", "jobs", "j", map[string]any{"title": noise(1, 10_000)}), op("create", "tasks", "t", map[string]any{"job_id": "j"}),
		op("delete", "jobs", "j", nil), op("create", "jobs", "z", nil), op("delete", "jobs", "z", nil))
	r.runPastRetention()
	if d := r.download(); len(d.List(1, "tasks")) != 1 || len(d.List(3, "tasks")) != 0 || d.bytes > 2000 {
		t.Errorf("%d bytes bring %v at version 1, and %v at version 3", d.bytes, d.List(1, "tasks"), d.List(3, "tasks"))
	}
	r.expectVerdict(lens.RecordDeleted, r.head(), op("create", "jobs", "j", nil))
}

func TestAForgottenWriterAppliesNothingTwiceAndLosesNothing(t *testing.T) {
	r := startRig(t, fernhollow())
	launch := func(n uint64) Writer { return Writer{"ana", "tablet", n} }
	const launches = 2 * expiryStep
	for n := range uint64(launches) {
		r.verdictOn(launch(n+1), 1, n, 1000+n, create("a"))
	}
	r.verdictOn(launch(1), 2, 0, 1000, note("nobody", "rejected"))
	r.runPastRetention()
	r.check(ReadBackup(r.transferred(), func(item Item) error {
		if slices.Contains([]byte{kindWriter, kindRejections, kindKept}, item.Key[0]) {
			t.Fatalf("%q is still stored", item.Key)
		}
		return nil
	}))

	seen := r.head()
	for what, c := range map[string]struct {
		writer          Writer
		seq, seen, made uint64
		want            lens.Code
	}{
		"an old copy's edit, sent again":      {launch(5), 1, 4, 1004, lens.Forgotten},
		"the same, after a restored cluster":  {launch(launches), 1, 0, 999 + launches, lens.Forgotten},
		"an edit made later, all but unsent":  {launch(launches + 1), 1, 0, 1000 + launches, "applied"},
		"a later edit of a forgotten launch":  {launch(6), 2, 5, 1000 + launches, "applied"},
		"a device whose clock has gone back":  {launch(launches + 2), 1, seen, 1, "applied"},
		"another device, which has seen none": {Writer{"ana", "phone", 5}, 1, 0, 1, "applied"},
	} {
		if got := r.verdictOn(c.writer, c.seq, c.seen, c.made, note("a", what)); got != c.want {
			t.Errorf("%s: got %s, want %s", what, got, c.want)
		}
	}
	if kept := r.kept(); len(kept) != 2 {
		t.Errorf("%d of the 2 newly rejected edits are kept", len(kept))
	}
	if got := r.verdictOn(launch(6), 1, 5, 1005, create("a")); got != lens.Forgotten {
		t.Errorf("the edit that a forgotten launch has skipped: got %s", got)
	}
}

func TestAConflictExpiresOnlyAfterBothTimeAndEdits(t *testing.T) {
	const later = 10
	for _, c := range []struct{ days, edits, kept int }{{89, 2 * later, 1}, {1000, later - 1, 1}, {91, later, 0}} {
		r := newRig(t, fernhollow(), Config{conflictRetentionEdits: later})
		r.write(tablet, create("a"), note("a", "mine"))
		r.write(office, note("a", "theirs"))
		r.foldAll()
		run := r.run(r.next[tablet]+1, 1, slices.Repeat([]lens.NamedOp{create("b")}, c.edits)...)
		run.Launch = tablet.Launch
		now := uint64(c.days) * dayMillis
		r.execute((&Batch{Subject: tablet.Subject, Author: tablet.Author, Caller: 1, Time: now, Runs: []Run{run}}).Command())
		r.foldAll()
		r.view(crew, func(v *View) {
			if kept := len(slices.Collect(v.Conflicts(0))); kept != c.kept || (v.conflictBytes == 0) != (kept == 0) {
				t.Errorf("after %d days and %d edits, %d conflicts are kept in %d bytes", c.days, c.edits, kept, v.conflictBytes)
			}
		})
		r.close()
	}
}

func TestAnExpiryChangesNothingThatACompositeShows(t *testing.T) {
	r := newRig(t, catalogOf(
		`{create: orders, fields: {customer: string}}, {create: calls, fields: {who: string}}, {create: emails, fields: {who: string}},
			{create: jobs, fields: {faults: {type: list, of: {text: string}}, hints: {type: list, of: {text: string}}}},
			{extract: jobs.faults, parent: job}, {extract: jobs.hints, parent: job}`,
		`{extract: orders, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string},
			{union: [calls, emails], into: contacts, by: kind}, {union: [faults, hints], into: notes, by: kind}`), Config{keptDeletes: 1})
	defer r.close()
	seq := uint64(0)
	write := func(version uint32, ops ...lens.NamedOp) {
		var edit wire.Edit
		r.view(crew, func(v *View) {
			edit = wire.Edit{Seen: v.head, Ops: must.Get(r.translator.Load().ResolveIn(version, ops, v, false))}
		})
		seq++
		run := Run{Space: crew, Seq: seq, Version: version, Edits: wire.MakeEdits(string(edit.Append(nil)))}
		if rejections := rejectionsIn(r.submit(office, run)); rejections != nil {
			t.Fatal(rejections)
		}
	}
	order := func(id, customer string) lens.NamedOp {
		return op("create", "orders", id, map[string]any{"customer": customer})
	}
	shown := func() (all string) {
		r.view(crew, func(v *View) {
			for _, collection := range []string{"customers", "contacts", "notes"} {
				for _, row := range r.translator.Load().Rows(2, collection, v) {
					all += fmt.Sprintln(row.Document)
				}
			}
		})
		return all
	}
	write(1, order("a", "gone"), order("b", "back"), op("create", "emails", "a", nil), op("create", "calls", "a", nil))
	write(2, op("update", "customers", "back", map[string]any{"note": "Has a dog"}))
	write(2, op("delete", "customers", "gone", nil), op("delete", "customers", "back", nil), op("delete", "contacts", "a", nil))
	write(1, order("c", "back"), op("create", "calls", "alone", nil), op("delete", "calls", "alone", nil))
	for _, child := range [][3]string{{"first", "faults", "a"}, {"second", "hints", "a"}, {"third", "faults", "alone"}} {
		write(1, op("create", "jobs", child[0], nil), op("create", child[1], child[2], map[string]any{"job": child[0]}))
	}
	write(1, op("delete", "jobs", "first", nil), op("delete", "jobs", "third", nil))
	write(1, order("last", ""), op("delete", "orders", "last", nil))
	before := shown()
	if r.runPastRetention(); shown() != before {
		t.Errorf("they showed\n%sand now show\n%s", before, shown())
	}
	r.view(crew, func(v *View) {
		for _, source := range []string{"calls", "faults"} {
			if v.Record(r.catalog().Version(1).Table(source).Slot, "alone") != nil {
				t.Errorf("one of the %s has not expired, though it has no namesake", source)
			}
		}
	})
}
