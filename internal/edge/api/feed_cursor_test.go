package api_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/node"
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
