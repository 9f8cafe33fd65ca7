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
