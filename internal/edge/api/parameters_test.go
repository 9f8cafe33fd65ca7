package api_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

func TestAGuessedParameterIsRefused(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("a", `{"title": "x"}`)).verdicts("applied")
	const records = crew + "/records/inspections?version=1&"
	for _, query := range []string{"status=approved", "asOf=2020-01-01", "version=2", "deleted=yes", "search=a;b", "search=5%"} {
		s.get(records + query).fails(model.BadRequest)
	}
	if page := decode[model.Records](s.get(records + "deleted=1").has(`{}`).body); len(page.Records) != 0 {
		t.Errorf("the deleted records are %v", page.Records)
	}
}

func TestAMisspeltMemberOfABodyIsRefused(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("a", `{"title": "x"}`)).verdicts("applied")
	ops := `"ops": [` + create("a", `{"title": "y"}`) + `]`
	s.do("POST", crew+"/records/inspections/a/move?version=1", `{"to": "north:away", "cut_off": true}`).fails(model.BadRequest)
	s.do("POST", crew+"/edits", `{"version": 1, "writer": "w", "only_new": true, "edits": [{"seq": 2, `+ops+`}]}`).fails(model.BadRequest)
	s.do("POST", crew+"/edits", `{"version": 2, "writer": "w", "edits": [{"seq": 2, "verison": 1, `+ops+`}]}`).fails(model.BadRequest)
	s.get(crew + "/records/inspections/a?version=1").has(`{"title": "x"}`)
}
