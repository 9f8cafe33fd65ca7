package api_test

import (
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/next/internal/node"
)

func TestRacingOperatorsPublishEachVersionOnce(t *testing.T) {
	t.Parallel()
	s := start(t, func(c *node.Config) { c.Migrations = nil })
	s.get("/v1/catalog").has(`{"revision": 0, "head": 0, "versions": []}`)
	s.get(crew + "/records/inspections?version=1").fails(model.Unpublished)

	files := must.Get(admin.LoadFiles(fernhollow + "migrations"))
	var operators errgroup.Group
	for range 4 {
		operators.Go(func() error {
			_, err := s.client().Publish(t.Context(), files...)
			return err
		})
	}
	if err := operators.Wait(); err != nil {
		t.Fatal(err)
	}
	s.get("/v1/catalog").has(`{"revision": 5, "head": 5, "entries": [{"by": "ops"}, {}, {}, {}, {"number": 5}]}`)
}

func TestOnlyOneOfTwoRivalVersionsIsPublished(t *testing.T) {
	t.Parallel()
	s := start(t)
	errs := make(chan error)
	for _, field := range []string{"left", "right"} {
		go func() {
			source := "{version: 6, steps: [{add: inspections." + field + ", type: int}]}"
			_, err := s.client().Publish(t.Context(), model.File{Name: field + ".yaml", Source: source})
			errs <- err
		}()
	}
	if a, b := <-errs, <-errs; (a == nil) == (b == nil) || !admin.Is(a, model.Refused) && !admin.Is(b, model.Refused) {
		t.Errorf("got %v and %v, want one refusal", a, b)
	}
	s.get("/v1/catalog").has(`{"revision": 6}`)
}

func TestARefusalLeavesTheCatalogAlone(t *testing.T) {
	t.Parallel()
	s := start(t)
	const good = `{"name": "6.yaml", "source": "{version: 6, steps: []}"}`
	for _, c := range []struct{ verb, body, says string }{
		{"publish", `{"files": [` + good +
			`, {"name": "7.yaml", "source": "{version: 7, steps: [{remove: inspections.nots}]}"}]}`, "7.yaml:1"},
		{"publish", `{"files": [{"name": "5.yaml", "source": "{version: 5, steps: []}"}]}`, "already published"},
		{"publish", `{"files": [{"name": "x.yaml", "source": "]["}]}`, "x.yaml"},
		{"amend", `{"file": {"name": "5.yaml", "source": "{version: 5, steps: []}"}}`, "neither the shape"},
		{"amend", `{"file": ` + good + `}`, "not published"},
		{"rollback", `{"version": 1}`, "first version"},
		{"rollback", `{"version": 5, "amend": ` + good + `}`, "this is version 6"},
		{"retire", `{"version": 9}`, "not published"},
	} {
		a := s.do("POST", "/v1/admin/catalog/"+c.verb, c.body).fails(model.Refused)
		if !strings.Contains(string(a.body), c.says) {
			t.Errorf("%s: got %s, want it to say %q", c.body, a.body, c.says)
		}
	}
	s.get("/v1/catalog").has(`{"revision": 5}`)

	s.do("POST", "/v1/admin/catalog/rollback", `{"version": 3}`).
		has(`{"revision": 6, "results": [{"changed": true, "note": "rolled back, with what descends from it (4 5)"}]}`)
	s.do("POST", "/v1/admin/catalog/rollback", `{"version": 3}`).has(`{"revision": 6, "results": [{"changed": false}]}`)
}
