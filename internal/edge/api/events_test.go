package api_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
)

// events returns those of a feed of edits that ends, without its progress.
func (s *server) events(request string) (events []model.FeedEvent[any]) {
	a := s.do("POST", "/v1/changes", request)
	if a.status != 200 {
		s.t.Fatalf("got %d %s", a.status, a.body)
	}
	for line := range bytes.Lines(a.body) {
		if e := decode[model.FeedEvent[any]](line); e.Type != model.EventProgress {
			events = append(events, e)
		}
	}
	return events
}

func TestTheFeedOfEditsRefusesWhatItCannotSendWhole(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("i", `{"title": "t"}`)).verdicts("applied")
	reader := s.as(auth.Grant{Subject: "office", Read: []string{"north:c*"}})
	for request, kind := range map[string]model.Kind{
		`{}`:                                                               model.BadRequest,
		`{"version": 9}`:                                                   model.Unpublished,
		`{"version": 1, "fingerprint": "other"}`:                           model.Restored,
		`{"version": 1, "spaces": ["north"]}`:                              model.BadRequest,
		`{"version": 1, "spaces": ["north:c* "]}`:                          model.BadRequest,
		`{"version": 1, "spaces": ["north:*"]}`:                            model.Forbidden,
		`{"version": 1, "spaces": ["*"]}`:                                  model.Forbidden,
		`{"version": 1, "cursors": {"north:crew": "1"}}`:                   model.BadRequest,
		`{"version": 1, "cursors": {"south:crew": "1.e1"}}`:                model.Forbidden,
		`{"version": 1, "cursors": {"north:crew": "1.e1"}, "heads": true}`: model.BadRequest,
	} {
		reader.do("POST", "/v1/changes", request).fails(kind)
	}
	s.as(auth.Grant{Subject: "scraper", Metrics: true}).do("POST", "/v1/changes", `{"version": 1}`).fails(model.Forbidden)
	if got := reader.events(`{"version": 1, "once": true, "spaces": ["north:cab*"], "cursors": {"south:crew": "1.e1"}}`); got != nil {
		t.Errorf("got %v from spaces that do not match", got)
	}
	if got := reader.events(`{"version": 1, "once": true, "cursors": {"north:crew": "1.e1"}}`); len(got) != 2 || got[0].Type != model.EventGap {
		t.Errorf("got %v from another cluster's cursor", got)
	}
}

func TestTheFeedOfEditsGoesOnFromPageToPageAndFromAReadsCursor(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("i", `{"title": "t"}`)).verdicts("applied")
	cursor := s.get(crew + "/records/inspections?version=1").header.Get(model.CursorHeader)
	const count = reads.MaxPageItems + 1
	s.write(1, "w", 2, append(slices.Repeat([]string{update("i", `{"title": "u"}`)}, count), update("missing", `{"title": "u"}`))...).has(`{}`)
	got := s.events(fmt.Sprintf(`{"version": 1, "once": true, "cursors": {"north:crew": %q}}`, cursor))
	for i, e := range got {
		if at, _ := model.ParseCursor(e.Cursor); at.Position != uint64(i+2) || (e.Type == model.EventEdit) != (i < count) {
			t.Fatalf("event %d is %+v", i, e)
		}
	}
	if len(got) != count+1 {
		t.Errorf("got %d events", len(got))
	}
}
