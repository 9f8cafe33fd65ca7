package api_test

import (
	"bytes"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

func TestACursorOfTheFeedSaysWhatAnEditHadSeen(t *testing.T) {
	t.Parallel()
	s, space := start(t), crews(t)[0]
	ana, billing := s.desk("ana", space), s.desk("billing", space)
	ana.send(1, create("read", `{"title": "Pump"}`), create("raced", `{"title": "Pump"}`))
	for text := range bytes.Lines(s.do("POST", "/v1/admin/feed", `{"version": 5, "once": true}`).body) {
		if line := decode[model.FeedLine](text); line.Space == space {
			billing.seen = line.Cursor
		}
	}
	ana.look().send(1, update("raced", `{"title": "Valve"}`))
	billing.send(1, update("read", `{"title": "Billed"}`), update("raced", `{"title": "Billed"}`)).verdicts("applied", "applied")
	s.get("/v1/spaces/" + space + "/conflicts?version=1").has(`{"conflicts": [{"id": "raced"}]}`)
}

func TestTheFeedRefusesAPatternThatCanMatchNoSpace(t *testing.T) {
	t.Parallel()
	start(t).do("POST", "/v1/admin/feed", `{"version": 1, "once": true, "spaces": ["north:*", " south:*"]}`).fails(model.BadRequest)
}
