package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/model/pending"
)

func text(field string, n, bytes int) string {
	return fmt.Sprintf(`%q: "%d%s"`, field, n, strings.Repeat("x", bytes))
}

func TestRacingWritesNeverFillARecord(t *testing.T) {
	r := newRig(t, quota.Quotas{Record: 4 << 10})
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", `"notes": "first"`)))
	var crew []*tablet
	for i := range 30 {
		crew = append(crew, r.tablet(fmt.Sprint("technician ", i)))
	}
	for _, d := range crew {
		var edits []*pending.Edit
		for i := range 10 {
			edits = append(edits, d.edit(update("j", text("title", int(d.writer)*10+i, 900)+","+text("address", i, 900))))
		}
		r.expect(strings.Contains(d.push(edits...), ":"), false)
	}
}

func TestAFullRecordTakesOnlyWhatMakesRoom(t *testing.T) {
	r := newRig(t, quota.Quotas{Record: 4 << 10})
	ana := r.tablet("ana")
	long := strings.Repeat("x", 2<<10)
	r.expect(ana.push(ana.edit(create("j", ``)), ana.edit(photo("p", "j", long)), ana.edit(photo("q", "j", long)), ana.edit(photo("r", "j", "u"))), "1 2 3 4:quota_exceeded")
	r.Fold(crew)
	r.Lead(1)
	refused := ana.edit(photo("s", "j", "u"))
	r.expect(ana.push(refused, ana.edit(create("k", `"title": "another job"`))), "5:quota_exceeded 6")
	r.expect(ana.push(ana.edit(`{"op": "delete", "collection": "jobs.photos", "id": "p"}`), ana.retry(refused)), "7 8")
}

func TestAFullSpaceRejectsWhatItCanKeepAndHasTheRestWait(t *testing.T) {
	r := newRig(t, quota.Quotas{Space: 2 << 10, Rejected: 4 << 10})
	ana := r.tablet("ana")
	var edits []*pending.Edit
	for i := range 5 {
		edits = append(edits, ana.edit(create(fmt.Sprint(i), text("title", i, 1200))))
	}
	r.expect(ana.push(edits...), "1 2 3:quota_exceeded 4:quota_exceeded "+stopped(decide.Spent))
	r.Do(crew, func(tx *lead.Tx) { r.expect(decide.ExpireKept(tx, 3, 10), true) })
	r.expect(ana.push(edits...), "1 2 3:quota_exceeded 4:quota_exceeded 5:quota_exceeded")
	r.expect(ana.push(ana.edit(update("0", `"title": null`)), ana.edit(remove("1"))), "6 7")
}

func TestARejectionWithNoRoomIsListedWithoutItsContent(t *testing.T) {
	r := newRig(t, quota.Quotas{Rejected: 2 << 10})
	ana := r.tablet("ana")
	r.expect(ana.push(ana.edit(update("j", text("title", 0, 1000))), ana.edit(update("j", text("title", 1, 1000)))), "1:record_missing 2:record_missing")
	r.expect([]bool{r.kept()[0].Body == "", r.kept()[1].Body == ""}, []bool{false, true})
}

func TestASubjectHasADailyQuota(t *testing.T) {
	r := newRig(t, quota.Quotas{Subject: 32 << 10})
	ana, bo := r.tablet("ana"), r.tablet("bo")
	var edits []*pending.Edit
	for i := range 4 {
		edits = append(edits, ana.edit(create(fmt.Sprint(i), text("title", i, 20<<10))))
	}
	r.expect([]string{ana.push(edits[0]), ana.push(edits[1:]...)}, []string{"1", "2:quota_exceeded 3:quota_exceeded " + stopped(decide.Spent)})
	r.expect(bo.push(bo.edit(create("b", ``))), "4")
	r.expect(verdicts(r.send(decide.Request{Caller: ana.Caller, Unmetered: true, Runs: []decide.Run{r.run(edits[3])}})), "5")
}

func TestOverwritingFillsNeitherARecordNorItsSpace(t *testing.T) {
	r := newRig(t, quota.Quotas{Record: 16 << 10, Space: 64 << 10})
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", ``)))
	for i := range 200 {
		if r.expect(ana.push(ana.edit(update("j", text("title", i, 1000)))), fmt.Sprint(i+2)); i%20 == 0 {
			r.Fold(crew)
		}
	}
}

// An op of a few bytes can bring a large entry into a list.
func TestARecordCannotPassItsQuotaByAdoptingEntries(t *testing.T) {
	r := newRig(t, quota.Quotas{Record: 8 << 10})
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", ``)))
	var edits []*pending.Edit
	for i := range 10 {
		ana.push(ana.edit(create(fmt.Sprint(i), ``), photo(fmt.Sprint(i), fmt.Sprint(i), strings.Repeat("x", 2<<10))))
	}
	for i := range 10 {
		edits = append(edits, ana.edit(fmt.Sprintf(`{"op": "update", "collection": "jobs.photos", "id": "%d", "parent": "j"}`, i)))
	}
	r.expect(strings.Count(ana.push(edits...), "quota_exceeded"), 6)
}

func TestOneSubjectsRejectionsDoNotCrowdOutAnothers(t *testing.T) {
	r := newRig(t, quota.Quotas{Rejected: 2 << 10})
	for _, name := range []string{"mallory", "mallory", "ana"} {
		d := r.tablet(name)
		d.push(d.edit(update("missing", text("title", 0, 1000))))
	}
	r.expect([]bool{r.kept()[1].Body == "", r.kept()[2].Body == ""}, []bool{true, false})
}

func TestEditsToAnErasedRecordWriteOnlyTheFilesThatEachNames(t *testing.T) {
	const many, small, bytesEach = 2000, 200, 512
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", ``)))
	r.Do(crew, func(tx *lead.Tx) { seat.Put(tx, r.key("j"), seat.Seat{Bound: true, Erased: true}) })
	var refs []string
	for i := range many + small {
		refs = append(refs, fmt.Sprintf("sha256:%064x:1: ", i))
	}
	var edits []*pending.Edit
	for _, named := range append([]string{strings.Join(refs[:many], "")}, refs[many:]...) {
		edits = append(edits, ana.edit(update("j", fmt.Sprintf(`"title": %q`, named))))
	}
	written := 0
	r.Intercept = func(proposal []byte) ([]byte, error) {
		written += len(proposal)
		return r.Propose(proposal)
	}
	r.expect(strings.Count(ana.push(edits...), "record_erased"), len(edits))
	if written < len(refs)*32 || written > len(refs)*bytesEach {
		t.Errorf("the names of %d files took %d bytes", len(refs), written)
	}
}

func TestReadsOfEmptySpacesCountAgainstTheQuota(t *testing.T) {
	r := newRig(t, quota.Quotas{Subject: 2 * quota.SpaceBytes})
	for i, want := range []bool{true, true, false} {
		r.expect(must.Get(decide.MeetMethod.Call(t.Context(), r.Leader, shardtest.ID, decide.Meeting{Space: fmt.Sprint(crew, i), Subject: "ana"})), want)
	}
}
