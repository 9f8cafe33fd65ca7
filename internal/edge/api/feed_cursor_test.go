package api_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
)

// feedCursors returns the cursors of a space's lines.
func (s *server) feedCursors(space, request string) (cursors []string) {
	for text := range bytes.Lines(s.do("POST", "/v1/admin/feed", request).body) {
		if line := decode[model.FeedLine](text); line.Space == space {
			cursors = append(cursors, line.Cursor)
		}
	}
	return cursors
}

func TestACursorOfTheFeedSaysWhatAnEditHadSeen(t *testing.T) {
	t.Parallel()
	s, space := start(t), crews(t)[0]
	ana, billing := s.desk("ana", space), s.desk("billing", space)
	ana.send(1, create("read", `{"title": "Pump"}`), create("raced", `{"title": "Pump"}`))
	cursors := s.feedCursors(space, `{"version": 5, "once": true}`)
	billing.seen = cursors[len(cursors)-1]
	ana.look().send(1, update("raced", `{"title": "Valve"}`))
	billing.send(1, update("read", `{"title": "Billed"}`), update("raced", `{"title": "Billed"}`)).verdicts("applied", "applied")
	s.get("/v1/spaces/" + space + "/conflicts?version=1").has(`{"conflicts": [{"id": "raced"}]}`)
}

func TestTheFeedRefusesAPatternThatCanMatchNoSpace(t *testing.T) {
	t.Parallel()
	start(t).do("POST", "/v1/admin/feed", `{"version": 1, "once": true, "spaces": ["north:*", " south:*"]}`).fails(model.BadRequest)
}

const taggedJobs = `{create: inspections, fields: {title: string, tags: {type: list, of: string}}}`

func TestASaveWithTheCursorOfALineOfABacklog(t *testing.T) {
	t.Parallel()
	startWithSteps(t, taggedJobs).scene("is compared with that line", func(s scene) {
		s.ana.send(1, create("j", `{"tags": ["gas", "wet"]}`), create("k", `{"tags": ["gas", "wet"]}`), create("l", `{}`))
		before := s.feedCursors(s.space, `{"version": 1, "once": true}`)[0]
		s.ana.send(1, update("j", `{"title": "Pump"}`))
		for i := range 12 { // more than a page
			s.ana.send(1, create(fmt.Sprint("other", i), `{"title": "`+strings.Repeat("x", 400_000)+`"}`))
		}
		s.ana.send(1, create("j", `{"tags": ["gas", "urgent"]}`))
		s.desk("ben", s.space).look().send(1, create("k", `{"tags": ["gas"]}`))
		s.desk("cleo", s.space).look().send(1, create("l", `{"tags": ["gas"]}`))
		s.office.seen = s.feedCursors(s.space, fmt.Sprintf(`{"version": 1, "once": true, "cursors": {%q: %q}}`, s.space, before))[0]
		s.office.send(1, create("j", `{"tags": ["gas", "urgent", "billed"]}`))
		s.endsAs(1, `{"tags": ["gas", "urgent", "billed"]}`)
		// The line did not have these two, so the reader's copies of them are older.
		s.office.send(1, create("k", `{"tags": ["gas", "wet"]}`), create("l", `{"tags": []}`))
		s.hasLost(1, "ben")
		s.hasLost(1, "cleo")
	})
}

func TestARemovalIsMadeAlthoughItsCursorCanNoLongerBeChecked(t *testing.T) {
	t.Parallel()
	steps := withSteps(taggedJobs + `, {create: jobs, fields: {place: string, notes: string}}`)
	start(t, steps, func(c *node.Config) { c.LogBytes = 1 }).scene("one node", func(s scene) {
		s.ana.send(1, create("j", `{"tags": ["gas", "wet"]}`))
		s.office.look()
		s.ana.send(1, create("j", `{"tags": ["gas", "wet", "urgent"]}`))
		s.trimLog(s.space)
		s.office.send(1, create("j", `{"tags": ["gas"]}`)).verdicts("applied")
		s.job(s.space, "j", 1).has(`{"tags": ["gas", "urgent"]}`)
	})
}

const checkedJobs = `{create: inspections, fields: {title: string, checks: {type: array, of: {name: string, result: string}}}}`

func checked(result string) string {
	return create("j", fmt.Sprintf(`{"checks": [{"name": "Gas", "result": %q}]}`, result))
}

// savesOverALaterChange has the office save, with a cursor of a lost history, what the job holds at that position in this one.
func savesOverALaterChange(s *server, office *desk, cursor func() string) {
	office.send(1, checked("passed")).verdicts("applied")
	lost := cursor()
	s.desk("ana", office.space).look().send(1, checked("failed")).verdicts("applied")
	office.seen = lost
	office.send(1, checked("passed")).verdicts("applied")
	s.job(office.space, "j", 1).has(`{"checks": [{"result": "passed"}]}`)
}

func TestACursorOfTheFeedFromBeforeARestoreIsNotReadInTheNewHistory(t *testing.T) {
	t.Parallel()
	old, restored := startWithSteps(t, checkedJobs), start(t, func(c *node.Config) { c.Migrations = nil })
	dir, quiet, space := t.TempDir(), func(backup.Progress) {}, "north:a"
	office := old.desk("office", space)
	office.send(1, checked("open"))
	must.Get(backup.Take(t.Context(), old.client(), dir, quiet))
	old.desk("cleo", space).send(1, create("other", `{}`))
	cursors := old.feedCursors(space, `{"version": 1, "once": true}`)
	b := must.Get(backup.Open(dir))
	b.KeepTokens = true
	must.Do(t, b.Restore(t.Context(), restored.client(), quiet))
	office.server = restored.desk("office", space).server
	savesOverALaterChange(restored, office, func() string { return cursors[len(cursors)-1] })
}

// Old copies of disks begin no epoch, so only the time in a cursor gives them away.
func TestACursorWhoseChangeHasBeenReplacedIsNotReadInTheNewHistory(t *testing.T) {
	t.Parallel()
	s, space := startWithSteps(t, checkedJobs), "north:a"
	office := s.desk("office", space)
	office.send(1, checked("open"))
	savesOverALaterChange(s, office, func() string {
		cursor := must.Get(model.ParseCursor(s.desk("office", space).look().seen))
		cursor.Time--
		return cursor.String()
	})
}

func TestACursorOfTheFeedFromBeforeAnAmendmentStillSaysWhatWasRead(t *testing.T) {
	t.Parallel()
	const step = `{convert: inspections, from: [hours], to: {minutes: int}, up: {minutes: hours * %d}, down: {hours: minutes / %[1]d}}`
	s, space := startTwoVersions(t, `{create: inspections, fields: {hours: int, tags: {type: list, of: string}}}`, fmt.Sprintf(step, 6)), "north:a"
	ana, office := s.desk("ana", space), s.desk("office", space)
	ana.send(1, create("j", `{"hours": 2, "tags": ["gas", "wet"]}`))
	cursors := s.feedCursors(space, `{"version": 2, "once": true}`)
	ana.send(1, create("j", `{"tags": ["gas", "wet", "urgent"]}`))
	must.Get(s.client().Amend(t.Context(), model.File{Name: "m.yaml", Source: fmt.Sprintf("version: 2\nsteps: ["+step+"]", 60)}))
	office.seen = cursors[len(cursors)-1]
	office.send(2, create("j", `{"minutes": 12, "tags": ["gas"]}`)).verdicts("applied")
	s.job(space, "j", 2).has(`{"minutes": 120, "tags": ["gas", "urgent"]}`)
}
