package routing_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/pending"
)

func TestLateEditsCountOnceUnderAnotherUserOfTheirDevice(t *testing.T) {
	for _, end := range []string{a, b, c} {
		t.Run(end, func(t *testing.T) {
			n, tablet := withJobs(t)
			al := n.tablet("al", a)
			n.tablet("bo", a)
			n.moveJob("j", a, b)
			n.expect(al.push(al.edit(update("j", `"title": "Pump"`))), "ok@b")
			edits := []*pending.Edit{
				tablet.edit(update("j", `"count": 5`)), tablet.edit(update("k", `"count": 1`)), tablet.edit(update("j", `"count": 7`)),
				tablet.edit(update("j", `"count": 8`)), tablet.edit(update("k", `"count": 2`)),
			}
			for _, e := range edits[:3] {
				tablet.push(e)
			}
			if tablet.Subject = "bo"; end != b {
				n.moveJob("j", b, end)
			}
			first := tablet.push(edits...)
			n.expect(tablet.push(edits...), first)
			n.expect([]string{n.field(end, "j", "count"), n.field(a, "k", "count")}, []string{"8", "2"})
		})
	}
}

func TestNobodyUsesUpTheNumberOfAnothersLateEdit(t *testing.T) {
	n, ana := withJobs(t)
	eve := n.tablet("eve", a)
	n.moveJob("j", a, b)
	n.expect(ana.push(ana.edit(update("k", `"count": 1`))), "ok")
	eve.Author, eve.writer, eve.seq = ana.Author, ana.writer, ana.seq
	n.expect(eve.push(eve.edit(update("j", `"title": "Pump"`))), "ok@b")
	n.expect(ana.push(ana.edit(update("j", `"count": 5`))), "ok@b")
	n.expect(n.field(b, "j", "count"), "5")
}

// A writer whose edits have all been late has no receipt in its own space, though another's log shows it.
func TestNobodyUsesUpTheNumbersOfAWriterThatHasOnlyBeenLate(t *testing.T) {
	for _, end := range []string{a, b} {
		t.Run(end, func(t *testing.T) {
			n, ana := withJobs(t)
			eve := n.tablet("eve", a)
			if n.moveJob("j", a, b); end != a {
				n.moveJob("k", a, end)
			}
			n.expect(ana.push(ana.edit(update("j", `"count": 1`))), "ok@b")
			eve.Author, eve.writer, eve.seq = ana.Author, ana.writer, ana.seq
			own, forged := ana.edit(update("k", `"count": 5`)), eve.edit(update("k", `"title": "Pump"`))
			own.Time, forged.Time = 2000, 1000
			eve.push(forged)
			ana.push(own)
			n.expect(n.field(end, "k", "count"), "5")
		})
	}
}

func TestLateEditsBehindAForbiddenOneCountOnceUnderAnotherUser(t *testing.T) {
	for _, forbidden := range []string{"j", "k"} {
		t.Run(forbidden, func(t *testing.T) {
			n, tablet := withJobs(t)
			n.tablet("bo", a)
			n.moveJob("j", a, b)
			first := tablet.edit(update(forbidden, `"title": "Pump"`))
			edits := []*pending.Edit{first, tablet.edit(update("j", `"count": 5`)), tablet.edit(update("j", `"count": 7`))}
			run := tablet.run(first)
			run.Forbidden = true
			tablet.submit(run)
			n.expect(tablet.push(edits[1:]...), "ok@b ok@b")
			tablet.Subject = "bo"
			tablet.push(first)
			n.expect(tablet.push(edits[1:]...), "ok@b ok@b")
			n.expect(n.field(b, "j", "count"), "7")
		})
	}
}

func TestALateEditBehindAForbiddenOneCountsOnceIfItsRecordHasMovedAgain(t *testing.T) {
	for _, forbidden := range []string{"j", "k"} {
		t.Run(forbidden, func(t *testing.T) {
			n, tablet := withJobs(t)
			n.tablet("bo", a)
			n.moveJob("j", a, b)
			first, added := tablet.edit(update(forbidden, `"title": "Pump"`)), tablet.edit(update("j", `"count": 5`))
			run := tablet.run(first)
			run.Forbidden = true
			tablet.submit(run)
			n.expect(tablet.push(added), "ok@b")
			n.moveJob("j", b, c)
			tablet.Subject = "bo"
			tablet.push(first)
			n.expect(strings.HasPrefix(tablet.push(added), "writer_forgotten"), true)
			n.expect(n.field(c, "j", "count"), "5")
		})
	}
}

func TestAForgerCannotHaveALateEditRejectedByMovingItsRecordAgain(t *testing.T) {
	n, ana := withJobs(t)
	eve := n.tablet("eve", a)
	n.moveJob("j", a, b)
	n.expect(ana.push(ana.edit(update("k", `"count": 1`))), "ok")
	eve.Author, eve.writer, eve.seq = ana.Author, ana.writer, ana.seq
	own, forged := ana.edit(update("j", `"count": 5`)), eve.edit(update("j", `"title": "Pump"`))
	own.Time, forged.Time = 2000, 1000
	n.expect(eve.push(forged), "ok@b")
	n.moveJob("j", b, c)
	n.expect(ana.push(own), "ok@c")
	n.expect(n.field(c, "j", "count"), "5")
}
