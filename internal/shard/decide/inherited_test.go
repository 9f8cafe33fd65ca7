package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestAnotherUserOfADeviceGetsTheVerdictsThatItsEditsHaveHad(t *testing.T) {
	r := newRig(t, quota.Default)
	tablet := r.tablet("ana")
	first, refused := tablet.edit(create("a", `"title": "Valve"`)), tablet.edit(update("nowhere", `"title": "lost"`))
	last := tablet.edit(update("a", `"title": "Pump"`))
	r.expect(tablet.push(first, refused), "1 2:record_missing")

	tablet.Subject = "bo"
	r.expect(tablet.push(first), "1")
	for range 2 {
		r.expect(tablet.push(first, refused, last), "1 2:record_missing 3")
	}
}

func TestNobodyUsesUpTheNumbersOfAnothersWriter(t *testing.T) {
	r := newRig(t, quota.Default)
	ana, eve := r.tablet("ana"), r.tablet("eve")
	r.expect(ana.push(ana.edit(create("a", `"title": "Valve"`))), "1")
	eve.Author, eve.writer, eve.seq = ana.Author, ana.writer, ana.seq
	r.expect(eve.push(eve.edit(create("b", `"title": "Pump"`))), "2")
	r.expect(ana.push(ana.edit(create("c", `"title": "Seal"`))), "3")
}

// An earlier release has left receipts, and no note of the device that they were for.
func TestAnotherUserOfADeviceGetsTheVerdictsOfAnEarlierRelease(t *testing.T) {
	r := newRig(t, quota.Default)
	cleo, tablet := r.tablet("cleo"), r.tablet("ana")
	r.expect(cleo.push(cleo.edit(create("a", `"title": "Valve"`))), "1")
	r.Do(crew, func(tx *lead.Tx) { decide.AdoptWriter(tx, "ana", tablet.writer, 2, nil, 1000) })
	tablet.Subject = "bo"
	r.Do(crew, (*lead.Tx).DropMemos) // as a new leader has none
	r.expect(tablet.push(tablet.edit(create("b", `"title": "Pump"`))), "0:writer_forgotten")

	logged := cleo.edit(create("c", `"title": "Seal"`))
	r.expect(cleo.push(logged), "2")
	r.Do(crew, func(tx *lead.Tx) { decide.ForgetDeviceUsers(tx, cleo.Author) })
	r.Do(crew, (*lead.Tx).DropMemos)
	cleo.Subject = "bo"
	r.expect(cleo.push(logged), "2")
}

func TestAnotherDeviceWithTheSameWriterInheritsNothing(t *testing.T) {
	r := newRig(t, quota.Default)
	ana, bo := r.tablet("ana"), r.tablet("bo")
	bo.writer = ana.writer
	r.expect(ana.push(ana.edit(create("a", `"title": "Valve"`))), "1")
	r.Do(crew, (*lead.Tx).DropMemos)
	r.expect(bo.push(bo.edit(create("b", `"title": "Pump"`))), "2")
}

// impostor returns a client of Eve's that gives the name and the writer of another's tablet.
func impostor(r *rig, of *tablet) *tablet {
	eve := r.tablet("eve")
	eve.Author, eve.writer = of.Author, of.writer
	return eve
}

// trimLog takes one position, since the log always keeps its last entry.
func trimLog(r *rig) {
	r.Fold(crew)
	cleo := r.tablet("cleo")
	cleo.push(cleo.edit(create("z", `"title": "Seal"`)))
	r.Fold(crew)
	r.Do(crew, func(tx *lead.Tx) { tx.Trim(1, 1) })
}

func TestAForgedReceiptDoesNotSpeakForAnothersEdit(t *testing.T) {
	for name, story := range map[string]struct {
		forged    string
		time      uint64
		isTrimmed bool
		want      string
	}{
		"applied":            {forged: create("b", `"title": "Pump"`), time: 1000, want: "2"},
		"rejected":           {forged: update("nowhere", `"title": "Pump"`), time: 1000, want: "2"},
		"with the same time": {forged: create("a", `"title": "Pump"`), time: 2000, want: "0:writer_forgotten"},
		"no longer logged":   {forged: create("b", `"title": "Pump"`), time: 1000, isTrimmed: true, want: "0:writer_forgotten"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, quota.Default)
			ana := r.tablet("ana")
			eve := impostor(r, ana)
			own, forged := ana.edit(create("a", `"title": "Valve"`)), eve.edit(story.forged)
			own.Time, forged.Time = 2000, story.time
			if eve.push(forged); story.isTrimmed {
				trimLog(r)
			}
			for range 2 {
				r.expect(ana.push(own), story.want)
			}
			if story.want != "2" {
				r.expect(strings.Contains(fmt.Sprint(ana.push(ana.retry(own))), ":"), false)
			}
		})
	}
}

func TestAForgedReceiptDoesNotHideTheTrueOne(t *testing.T) {
	r := newRig(t, quota.Default)
	tablet := r.tablet("ana")
	eve := impostor(r, tablet)
	own, forged := tablet.edit(create("a", `"title": "Valve"`)), eve.edit(create("b", `"title": "Pump"`))
	own.Time, forged.Time = 2000, 1000
	r.expect(eve.push(forged), "1")
	r.expect(tablet.push(own), "2")
	tablet.Subject = "bo"
	r.expect(tablet.push(own), "2")
}

func TestAnotherUserOfADeviceIsToldOfEachEditThatTheLogNoLongerHas(t *testing.T) {
	r := newRig(t, quota.Default)
	tablet := r.tablet("ana")
	first, second := tablet.edit(create("a", `"title": "Valve"`)), tablet.edit(update("a", `"title": "Pump"`))
	r.expect(tablet.push(first, second), "1 2")
	trimLog(r)
	tablet.Subject = "bo"
	r.expect(tablet.push(first), "0:writer_forgotten")
	r.expect(tablet.push(second), "0:writer_forgotten")
}

func TestAnEditThatMayHaveBeenAppliedCountsOnceUnlessItIsRetriedAfterAWarning(t *testing.T) {
	r := newRig(t, quota.Default)
	office := r.tablet("office")
	r.expect(office.push(office.edit(create("a", `"count": 10`))), "1")
	tablet := r.tablet("ana")
	added := tablet.edit(update("a", `"count": 15`))
	r.expect(tablet.push(added), "2")
	trimLog(r)
	tablet.Subject = "bo"
	verdict := tablet.sendRuns(r.run(added)).Outcomes[0].Verdicts[0]
	r.expect([]any{verdict.Code, r.field("a", "count")}, []any{lens.Forgotten, "15"})
	r.expect(strings.Contains(verdict.Reason, "a retry may count twice"), true)
	tablet.push(tablet.retry(added))
	r.expect(r.field("a", "count"), "20")
}

// A forbidden verdict is not inherited, so the next user gets a receipt of his own for that number.
func TestAnotherUserOfADeviceInheritsBehindAForbiddenEdit(t *testing.T) {
	for name, forbidden := range map[string]int{"the first": 0, "a later one": 1} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, quota.Default)
			office := r.tablet("office")
			r.expect(office.push(office.edit(create("a", `"count": 10`))), "1")
			tablet := r.tablet("ana")
			var runs []decide.Run
			for _, set := range []string{`"title": "Valve"`, `"title": "Pump"`, `"count": 15`} {
				runs = append(runs, r.run(tablet.edit(update("a", set))))
			}
			for _, tablet.Subject = range []string{"ana", "bo"} {
				for i, run := range runs {
					run.Forbidden = i == forbidden && tablet.Subject == "ana"
					tablet.sendRuns(run)
				}
				r.expect(r.field("a", "count"), "15")
			}
		})
	}
}

func TestBehindItsOwnReceiptsAUserIsToldOfAnEditThatTheLogNoLongerHas(t *testing.T) {
	for _, isFirstForbidden := range []bool{true, false} {
		t.Run(fmt.Sprint("the first was forbidden: ", isFirstForbidden), func(t *testing.T) {
			r := newRig(t, quota.Default)
			office := r.tablet("office")
			r.expect(office.push(office.edit(create("a", `"count": 10`))), "1")
			tablet := r.tablet("bo")
			first, added := r.run(tablet.edit(update("a", `"title": "Pump"`))), tablet.edit(update("a", `"count": 15`))
			if !isFirstForbidden { // the tablet is then put back twice
				tablet.sendRuns(first)
			}
			tablet.Subject, first.Forbidden = "ana", isFirstForbidden
			tablet.sendRuns(first)
			tablet.push(added)
			trimLog(r)
			tablet.Subject, first.Forbidden = "bo", false
			tablet.sendRuns(first)
			r.expect([]string{tablet.push(added), r.field("a", "count")}, []string{"0:writer_forgotten", "15"})
		})
	}
}

// A rejected edit cannot count twice, so its receipt gives a forger nothing.
func TestAForgedRejectionThatTheLogNoLongerHasIsIgnored(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	r.expect(ana.push(ana.edit(create("a", `"title": "Valve"`))), "1")
	eve := impostor(r, ana)
	eve.seq = ana.seq
	r.expect(eve.push(eve.edit(update("nowhere", `"title": "Pump"`))), "2:record_missing")
	trimLog(r)
	r.expect(ana.push(ana.edit(update("a", `"title": "Seal"`))), "4")
}

func TestAForgerCannotHaveARunningLaunchsEditsRejected(t *testing.T) {
	for name, story := range map[string]struct {
		time                        uint64
		isOtherDevice, hasNewLeader bool
	}{
		"with another time":        {time: 1000},
		"with no time":             {},
		"under another's name":     {time: 1000, isOtherDevice: true},
		"across changes of leader": {time: 1000, isOtherDevice: true, hasNewLeader: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, quota.Default)
			ana, eve := r.tablet("ana"), r.tablet("eve")
			eve.Author = ana.Author // so she is among that device's users
			eve.push(eve.edit(create("b", `"title": "Pump"`)))
			r.expect(ana.push(ana.edit(create("a", `"count": 10`))), "2")
			if eve.writer, eve.seq = ana.writer, ana.seq; story.isOtherDevice {
				eve.Author = "another"
			}
			for i := range 2 {
				if story.hasNewLeader {
					r.Lead(1 - i)
				}
				forged := eve.edit(update("b", fmt.Sprintf(`"count": %d`, i)))
				forged.Time = story.time
				r.expect(eve.push(forged), fmt.Sprint(3+i))
			}
			trimLog(r)
			for i := range 2 {
				own := ana.edit(update("a", fmt.Sprintf(`"count": %d`, 11+i)))
				own.Time = 2000
				r.expect(ana.push(own), fmt.Sprint(6+i))
			}
		})
	}
}
