package space

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var tablet = Writer{Subject: "ana", Author: "tablet", Launch: 1}

// expect compares a result with a summary such as "next 4; 2 record_missing".
func expect(t *testing.T, result Result, want string) {
	t.Helper()
	var parts []string
	for _, o := range result.Outcomes {
		if o.Status == wire.Gap {
			parts = append(parts, "gap")
		}
		parts = append(parts, fmt.Sprint("next ", o.Next))
		for _, j := range o.Rejections {
			for seq := j.Seq; seq < j.Seq+j.Count; seq++ {
				parts = append(parts, fmt.Sprint(seq, " ", j.Code))
			}
		}
	}
	if result.Refusal != NotRefused {
		parts = append(parts, map[Refusal]string{
			Behind: "behind", Retired: "retired", WriterTaken: "taken", OtherContent: "other content",
			Unmeasured: "unmeasured", Quarantined: "quarantined", Spent: "spent", NotKept: "not kept",
		}[result.Refusal])
	}
	if got := strings.Join(parts, "; "); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func (r *rig) head() (head uint64) {
	r.view(crew, func(v *View) { head = v.Head() })
	return head
}

func TestARepeatGetsItsFirstVerdict(t *testing.T) {
	r := startRig(t, fernhollow())
	first := r.submit(tablet, r.run(1, 1, note("a", "early"), create("a")))
	expect(t, first, "next 3; 1 record_missing")

	// The record exists now, and the subject has lost its access. Neither changes a verdict.
	repeat := r.run(1, 1, note("a", "early"), create("a"))
	repeat.Forbidden = true
	if again := r.submit(tablet, repeat); !reflect.DeepEqual(again, first) {
		t.Errorf("got %+v, then %+v", first, again)
	}
	expect(t, r.submit(tablet, r.run(2, 1, create("a"), note("a", "late"))), "next 4")
	if head := r.head(); head != 3 {
		t.Errorf("the log has %d edits, not 3", head)
	}
}

func TestSkippedNumbersAreRejectedForGood(t *testing.T) {
	r := startRig(t, fernhollow())
	third, fifth := r.run(3, 1, create("a")), r.run(5, 1, create("b"))
	third.Launch, fifth.Launch = tablet.Launch, tablet.Launch
	skip := Batch{Subject: tablet.Subject, Author: tablet.Author, Caller: 1, Runs: []Run{third, fifth}, Skip: true}
	for range 2 {
		expect(t, r.execute(skip.Command()), "next 4; gap; next 4")
	}
	expect(t, r.submit(tablet, r.run(2, 1, note("a", "lost"), create("a"), create("c"))), "next 5; 2 overtaken")
	if head := r.head(); head != 2 {
		t.Errorf("the log has %d edits, not 2", head)
	}
}

func TestNothingIsDecidedAfterAGap(t *testing.T) {
	r := startRig(t, fernhollow())
	elsewhere := r.run(1, 1, create("b"))
	elsewhere.Space = "north:depot"
	expect(t, r.submit(tablet, r.run(2, 1, create("a")), elsewhere), "gap; next 1")
	r.view(elsewhere.Space, func(v *View) {
		if v.Head() != 0 {
			t.Error("an edit was decided before an earlier one")
		}
	})
}

func TestForbiddenEditsUseNumbersButNotTheLog(t *testing.T) {
	r := startRig(t, fernhollow())
	run := r.run(1, 1, create("a"), create("b"))
	run.Forbidden = true
	expect(t, r.submit(tablet, run), "next 3; 1 forbidden; 2 forbidden")
	if head := r.head(); head != 0 {
		t.Errorf("the log has %d edits", head)
	}
	expect(t, r.submit(tablet, r.run(2, 1, create("b"), create("c"))), "next 4; 2 forbidden")
}

func TestNoSubjectCanUseAnothersWriter(t *testing.T) {
	r := startRig(t, fernhollow())
	expect(t, r.submit(Writer{"eve", "tablet", 1}, r.run(1, 1, create("x"))), "next 2")
	expect(t, r.submit(tablet, r.run(1, 1, note("a", "not taken for a repeat"))), "next 2; 1 record_missing")

	squat := r.run(1, 1, create("y"))
	squat.Forbidden = true
	expect(t, r.submit(Writer{"mallory", "office", 0}, squat), "next 2; 1 forbidden")
	expect(t, r.submit(Writer{"bo", "office", 0}, r.run(1, 1, create("z"))), "next 2")
	expect(t, r.submit(Writer{"eve", "office", 0}, r.run(1, 1, create("z"))), "next 1; taken")
}

func TestANumberCannotCarryOtherContent(t *testing.T) {
	r := startRig(t, fernhollow())
	office := Writer{Author: "office"}
	send := func(seq uint64, digests ...uint64) Result {
		var ops []lens.NamedOp
		for _, d := range digests {
			ops = append(ops, create(fmt.Sprint(d)))
		}
		run := r.run(seq, 1, ops...)
		run.Digests = digests
		return r.submit(office, run)
	}
	expect(t, send(1, 10, 1<<63), "next 3")
	expect(t, send(2, 1<<63, 30), "next 4")
	expect(t, send(1, 10, 1<<63, 31, 40), "next 4; other content")
	expect(t, send(1, 10, 1<<63, 30, 40), "next 5")
}

func TestANumberThatCannotBeComparedIsNotAcknowledged(t *testing.T) {
	r, script := startRig(t, fernhollow()), Writer{Author: "script"}
	send := func(seq, digest uint64) Result {
		run := r.run(seq, 1, create(fmt.Sprint(digest)))
		run.Digests = []uint64{digest}
		return r.submit(script, run)
	}
	send(1, 10)
	r.runPastRetention()
	expect(t, send(1, 11), "next 2; other content")
	expect(t, send(1, 10), "next 2")

	// The writer goes on until the first digests are dropped. Skipping gets it there sooner.
	last := r.run(2*keptDigests-1, 1, create("x"), create("y"))
	last.Digests = []uint64{14, 15}
	r.execute((&Batch{Author: script.Author, Caller: 1, Runs: []Run{last}, Skip: true}).Command())
	next := fmt.Sprint("next ", 2*keptDigests+1)
	expect(t, send(1, 11), next+"; other content")
	expect(t, send(2, 11), next+"; 2 overtaken")
	expect(t, send(2*keptDigests, 15), next)
}

func TestTheShardsOwnCatalogDecidesWhoMayWrite(t *testing.T) {
	catalog := fernhollow()
	r := startRig(t, catalog)
	future := r.run(1, 1, create("a"))
	future.Version = 6
	expect(t, r.submit(tablet, future), "behind")

	retire, _, err := migration.Retire(catalog, 1)
	r.check(err)
	r.execute(must.Get(CatalogCommand(retire)))
	old := r.run(1, 1, create("a"))
	expect(t, r.submit(tablet, old), "retired")
	old.Launch = tablet.Launch
	upgraded := Batch{Subject: tablet.Subject, Author: tablet.Author, Caller: 5, Runs: []Run{old}}
	expect(t, r.execute(upgraded.Command()), "next 2")
}

// A field becomes a link long after it was written, some of it folded and some still in the tail.
func TestEmbeddingMakesOldReferencesCount(t *testing.T) {
	publish := func(catalog *schema.Catalog, source string) *schema.Catalog {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte(source))))
		return must.Get(catalog.Apply(must.Get(entry, err)))
	}
	v1 := publish(schema.NewCatalog(), `{version: 1, steps: [
		{create: jobs, fields: {name: string}}, {create: tasks, fields: {job: string, text: string}}]}`)
	v2 := publish(v1, `{version: 2, steps: [{embed: tasks, into: jobs.tasks, parent: job}]}`)
	r := startRig(t, v1)
	inJob := map[string]any{"job": "j"}
	r.submit(tablet, r.run(1, 1, op("create", "jobs", "j", nil), op("create", "tasks", "folded", inJob)))
	r.fold(crew)
	r.submit(tablet, r.run(3, 1, op("create", "tasks", "tail", inJob), op("delete", "jobs", "j", nil)))
	r.publish(v2)

	text := map[string]any{"text": "x"}
	late := r.run(5, 2, op("update", "jobs.tasks", "folded", text), op("update", "jobs.tasks", "tail", text))
	expect(t, r.submit(tablet, late), "next 7; 5 record_deleted; 6 record_deleted")
	expect(t, r.submit(tablet, r.run(7, 1, op("update", "tasks", "tail", text))), "next 8")

	tasks := v2.Version(2).Table("jobs.tasks")
	r.view(crew, func(v *View) {
		var ids []string
		for id := range v.Children(tasks.Slot, tasks.Link.Slot, "j") {
			ids = append(ids, id)
		}
		if got := strings.Join(ids, " "); got != "folded tail" {
			t.Errorf("the job's tasks are %q", got)
		}
	})
}

func TestADamagedTransferChangesNothing(t *testing.T) {
	from, to := startRig(t, fernhollow()), startRig(t, fernhollow())
	from.submit(tablet, from.run(1, 1, create("a"), note("a", "a note to damage")))
	to.submit(tablet, to.run(1, 1, create("b")))
	stream := from.transferred().Bytes()
	for name, damaged := range map[string][]byte{
		"cut short": stream[:len(stream)-5],
		"changed":   bytes.Replace(stream, []byte("to damage"), []byte("of damage"), 1),
	} {
		if to.Restore(bytes.NewReader(damaged)) == nil || to.head() != 1 {
			t.Errorf("a stream that was %s was taken", name)
		}
	}
}

func TestAPositionForAnItemThatIsGoneIsLeftOutOfTheLog(t *testing.T) {
	r := newRig(t, fernhollow(), Config{})
	defer r.close()
	photo := func(kind, id, parent, position string) lens.NamedOp {
		return lens.NamedOp{Op: kind, Collection: "inspections.photos", ID: id, Parent: parent, Position: position}
	}
	setUp := []lens.NamedOp{create("a"), photo("create", "live", "a", ""), photo("create", "deleted", "a", ""),
		photo("delete", "deleted", "", "")}
	insert, move := photo("create", "new", "a", "a1"), photo("update", "live", "", "a3")
	deleted, missing := photo("update", "deleted", "", "a0"), photo("update", "missing", "", "a2")
	written := [][]lens.NamedOp{setUp, {deleted, insert, missing, move}, {missing}}
	logged := [][]lens.NamedOp{setUp, {insert, move}, {}}

	translator := must.Get(lens.New(r.catalog()))
	encode := func(edits [][]lens.NamedOp) (bodies []string) {
		for _, named := range edits {
			edit := wire.Edit{Seen: 1}
			if len(named) > 0 {
				edit.Ops = must.Get(translator.Resolve(1, named))
			}
			bodies = append(bodies, string(edit.Append(nil)))
		}
		return bodies
	}
	r.submit(tablet, Run{Space: crew, Launch: 1, Seq: 1, Version: 1, Edits: wire.MakeEdits(encode(written)...)})
	r.view(crew, func(v *View) {
		if got := slices.Collect(v.Log(0)); len(got) != 1 || got[0].Edits != wire.MakeEdits(encode(logged)...) {
			t.Errorf("the log is not the edits without those positions: %+v", got)
		}
	})
}

// Other replicas may have decided the command before the upgrade, and told its writer.

func TestEachRejectionIsListedWithItsPlaceInTheLog(t *testing.T) {
	r := startRig(t, fernhollow())
	r.submit(tablet, r.run(1, 1, create("a"), note("nobody", ""), create("b"), note("nobody", "")))
	r.view(crew, func(v *View) {
		var positions []uint64
		for rejected := range v.Rejections() {
			positions = append(positions, rejected.Position)
		}
		if fmt.Sprint(positions) != "[2 4]" {
			t.Errorf("the rejections are at %v", positions)
		}
	})
}

func TestAWriterWhoseAccessReturnsIsNoLongerLockedOut(t *testing.T) {
	r := startRig(t, fernhollow())
	run := r.run(1, 1, create("a"))
	run.Forbidden = true
	r.submit(tablet, run)
	expect(t, r.submit(tablet, r.run(2, 1, create("a"))), "next 3")
	if standing, err := r.standingOf(tablet.Subject, 0); err != nil || len(standing.lockouts) > 0 {
		t.Errorf("the subject still has %v: %v", standing.lockouts, err)
	}
}
