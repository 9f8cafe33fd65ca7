package routing_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func (n *node) move(m routing.Move, id string) {
	m.Record, m.Seen = n.key(id), math.MaxUint32
	must.Get(n.Move(n.Context(), m, nil))
}

func (n *node) moveJob(id, from, to string) { n.move(routing.Move{From: from, To: to}, id) }

// withJobs returns a tablet that has created the jobs j and k in a, and downloaded them.
func withJobs(t *testing.T) (*node, *tablet) {
	n := startNode(t)
	office := n.tablet("office", a)
	office.push(office.edit(create("j", `"count": 0`), create("k", `"count": 0`)))
	return n, n.tablet("ana", a)
}

func TestALateEditFollowsItsRecordAndCountsOnce(t *testing.T) {
	n, ana := withJobs(t)
	n.moveJob("j", a, b)
	n.moveJob("j", b, c)
	cy := n.tablet("cy", c)
	n.expect(cy.push(cy.edit(update("j", `"count": 100`))), "ok")
	edits := []*pending.Edit{ana.edit(update("k", `"count": 1`)), ana.edit(update("j", `"count": 2`)), ana.edit(update("k", `"count": 3`)), ana.edit(update("j", `"count": 4`))}
	n.expect(ana.push(edits...), "ok ok@c ok ok@c")
	n.moveJob("j", c, b)
	n.expect(ana.push(edits...), "ok ok@c ok ok@c")
	n.moveJob("j", b, a)
	n.expect(ana.push(edits...), "ok ok@c ok ok@c")
	n.expect([]string{n.field(a, "j", "count"), n.field(a, "k", "count")}, []string{"104", "3"})
}

func TestALateEditThatWasPassedOverIsOvertaken(t *testing.T) {
	n, ana := withJobs(t)
	n.moveJob("j", a, b)
	edits := []*pending.Edit{ana.edit(update("j", `"title": "1"`)), ana.edit(update("k", `"title": "2"`)), ana.edit(update("j", `"title": "3"`)), ana.edit(update("j", `"title": "4"`))}
	n.expect([]string{ana.push(edits[1]), ana.push(edits[0]), ana.push(edits[3]), ana.push(edits[2])}, []string{"ok", "overtaken@b", "ok@b", "overtaken@b"})
	n.expect(n.field(b, "j", "title"), "4")
}

func TestAnEditWhoseRecordsHavePartedIsRetriedInParts(t *testing.T) {
	n, ana := withJobs(t)
	n.moveJob("j", a, b)
	first, second := ana.edit(update("k", `"count": 1`), update("j", `"count": 1`)), ana.edit(update("j", `"count": 3`), update("k", `"count": 3`))
	n.expect(ana.push(first, second), "parted parted@b")
	first.Verdict = &wire.Verdict{Code: lens.Parted}
	n.expect(ana.push(ana.retry(first.Retry()[0]), ana.retry(first.Retry()[1])), "ok ok@b")
	n.expect([]string{n.field(a, "k", "count"), n.field(b, "j", "count"), n.kept(b)[0].Via}, []string{"1", "1", a})
}

func TestAnEditThatIsCutOffFromItsRecordIsKept(t *testing.T) {
	n, ana := withJobs(t)
	n.move(routing.Move{From: a, To: b, CutOff: true}, "j")
	n.expect(ana.push(ana.edit(update("j", `"title": "a contractor's"`))), "forbidden@b")
	ana.CanWrite = func(space string) bool { return space == b }
	n.expect(ana.push(ana.edit(update("j", `"count": 1`))), "ok@b")
	n.expect(must.Get(n.Reapply(n.Context(), b, n.kept(b)[0].Position, "")).Code, lens.Code(""))
	n.expect(n.field(b, "j", "title"), "a contractor's")
}

// A restore forgets whom a space had met since the backup, and a cursor from before the move proves nothing, since anybody can write one.
func TestTheLateEditOfSomebodyWhomTheSpaceHadNotMetIsKept(t *testing.T) {
	n, ana := withJobs(t)
	forgotten := n.tablet("bo", a)
	forgotten.Subject = "new since the backup"
	late := forgotten.edit(update("j", `"title": "honest"`))
	n.moveJob("j", a, b)
	n.expect([]string{forgotten.push(late), ana.push(ana.edit(update("j", `"count": 1`)))}, []string{"forbidden@b", "ok@b"})
	n.expect(must.Get(n.Reapply(n.Context(), b, n.kept(b)[0].Position, "")).Code, lens.Code(""))
	n.expect(n.field(b, "j", "title"), "honest")
}

func TestALateEditThatLackedAccessKeepsItsVerdict(t *testing.T) {
	n, ana := withJobs(t)
	n.moveJob("j", a, b)
	late, next := ana.run(ana.edit(update("j", `"count": 1`))), ana.run(ana.edit(update("k", `"count": 1`)))
	n.isGateShut, late.Forbidden = true, true
	n.expect(codes(ana.submit(late, next)), "forbidden@b ok")
	late.Forbidden = false
	n.expect(codes(ana.submit(late)), "forbidden@b")
}

func TestNamingAnotherSpacesRecordIsNoWayIn(t *testing.T) {
	n, ana := withJobs(t)
	e := ana.edit(update("j", `"title": "not hers"`))
	e.Ops[0].Home, ana.space = a, b
	n.expect(ana.push(e), "forbidden")
	n.expect(ana.push(e), "forbidden")
	n.expect([]any{n.head(a), len(n.kept(a)), len(n.kept(b))}, []any{uint64(1), 0, 1})

	// A restore may have undone the job's move, so the edit can be applied once that has been repeated.
	n.moveJob("j", a, b)
	n.expect(codes(ana.submit(n.kept(b)[0].Again(b, n.Translator(), false))), "ok")
	n.expect(n.field(b, "j", "title"), "not hers")
}

func TestAnIDNeverPassesToAnotherRecord(t *testing.T) {
	n, _ := withJobs(t)
	bo := n.tablet("bo", b)
	n.tablet("cy", a) // so the space has met him
	n.moveJob("j", a, b)
	cy := n.tablet("cy", a)
	n.expect([]string{bo.push(bo.edit(create("j", ``))), cy.push(cy.edit(create("j", ``)))}, []string{"id_taken", "id_taken@b"})
}

func TestAChildIsCreatedWhereItsParentNowIs(t *testing.T) {
	n, ana := withJobs(t)
	n.moveJob("j", a, b)
	photo := `{"op": "%s", "collection": "jobs.photos", "id": "p", "parent": "j", "set": {"url": %q}}`
	n.expect(ana.push(ana.edit(fmt.Sprintf(photo, "create", "first")), ana.edit(fmt.Sprintf(photo, "update", "second"))), "ok@b ok@b")
	n.expect(n.field(b, "j", "photos"), "[map[id:p url:second]]")
}

func TestAnErasedRecordsValuesAreNotStored(t *testing.T) {
	n, ana := withJobs(t)
	n.do(a, func(tx *lead.Tx) { seat.Put(tx, n.key("j"), seat.Seat{Erased: true}) })
	n.expect(ana.push(ana.edit(update("k", `"title": "harmless"`), update("j", `"title": "secret"`))), "record_erased")
	body := n.kept(a)[0].Body
	n.expect([]bool{strings.Contains(body, "harmless"), strings.Contains(body, "secret")}, []bool{true, false})
	n.do(a, func(tx *lead.Tx) {
		for change := range tx.Log(1) {
			n.expect(strings.Contains(must.Get(change.Edits.Unpack()).Joined(), "secret"), false)
		}
	})
}

// Three carriers of the same edits race with each other, and with a record that keeps moving, home among other places.
func TestTwinsDecideEachEditOnceWhileItsRecordMoves(t *testing.T) {
	n, ana := withJobs(t)
	var edits []*pending.Edit
	for i := range 60 {
		edits = append(edits, ana.edit(update([]string{"j", "j", "k"}[i%3], fmt.Sprint(`"count": `, i+1))))
	}
	var twins sync.WaitGroup
	heard, done := make([][]wire.Verdict, 3), make(chan struct{})
	for i := range heard {
		twins.Go(func() {
			for some := range slices.Chunk(edits, i+1) {
				heard[i] = slices.AppendSeq(heard[i], ana.submit(ana.run(some...))[0].Each)
			}
		})
	}
	go func() { twins.Wait(); close(done) }()
	at := a
	for i, isDone := 1, false; i <= 90 && !isDone; i++ {
		next := []string{a, b, c}[i%3]
		n.moveJob("j", at, next)
		at = next
		for range 3 { // an edit takes several steps, and would never catch a record that did not rest
			n.head(at)
			n.do(at, func(*lead.Tx) {})
		}
		select {
		case <-done:
			isDone = true
		default:
		}
	}
	<-done
	for i := range edits {
		for _, verdicts := range heard {
			if v, first := verdicts[i], heard[0][i]; v.Code != "" || v.Space != first.Space || v.At != first.At && v.At.Position*first.At.Position != 0 {
				t.Fatalf("edit %d has the verdicts %+v and %+v", i+1, v, first)
			}
		}
	}
	n.expect([]string{n.field(at, "j", "count"), n.field(a, "k", "count")}, []string{"59", "60"})
}

// Just after a carrier has found an edit's record, that goes home, where a twin has the edit decided, and then comes back.
func TestACarrierFindsTheVerdictThatItsTwinGotMeanwhile(t *testing.T) {
	n, ana := withJobs(t)
	n.move(routing.Move{From: a, To: b, CutOff: true}, "j")
	e, twin := ana.edit(update("j", `"count": 1`)), *ana
	meanwhile := sync.OnceFunc(func() {
		n.moveJob("j", b, a)
		twin.push(e)
		n.moveJob("j", a, b)
	})
	ana.CanWrite = func(string) bool { meanwhile(); return true }
	n.expect([]string{ana.push(e), n.field(b, "j", "count")}, []string{"ok", "1"})
}

// A retry sends a parted edit's ops one by one, so an edit of one op must never be parted for want of its create.
func TestAChangeToAChildThatWasNeverCreatedIsNotPartedFromItsParent(t *testing.T) {
	n, ana := withJobs(t)
	n.moveJob("j", a, b)
	photo := `{"op": "%s", "collection": "jobs.photos", "id": "p", "parent": "j", "set": {"url": %q}}`
	ana.edit(fmt.Sprintf(photo, "create", "first"))
	n.expect(ana.push(ana.edit(fmt.Sprintf(photo, "update", "second"))), "record_missing")
}

// To follow an edit takes as long the second time as the first. So a long run would never end if each try were cut short.
func TestARunThatIsSentAgainDoesNotFollowItsEditsAgain(t *testing.T) {
	n, ana := withJobs(t)
	n.moveJob("j", a, b)
	var edits []*pending.Edit
	for i := range 20 {
		edits = append(edits, ana.edit(update("j", fmt.Sprintf(`"count": %d`, i+1))))
	}
	edits = append(edits, ana.edit(update("k", `"count": 1`)))
	want := strings.Repeat("ok@b ", 20) + "ok"
	n.expect(ana.push(edits...), want)
	must.Do(t, n.Quarantine(n.Context(), b, true))
	n.expect(ana.push(edits...), want)
}
