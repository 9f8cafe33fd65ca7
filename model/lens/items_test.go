package lens_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func TestALongArrayKeepsItsItemsWhenAllOfThemChange(t *testing.T) {
	const count = 8000 // about as many as fit in an edit
	checks := func(answer string) string {
		items := make([]any, count)
		for i := range items {
			question := fmt.Sprintf("Is the flange on joint number %d free of any corrosion, pitting and leaks?", i)
			items[i] = map[string]any{"question": question, "answer": answer}
		}
		return string(must.Get(json.Marshal(map[string]any{"checks": items})))
	}
	s := newSpace(extend(schema.NewCatalog(),
		`{create: inspections, fields: {checks: {type: array, of: {question: string, answer: string}}}}`,
		`{extract: inspections.checks, into: checks, parent: job}`))
	must.Get(s.edit(1, create(checks("unchecked"))))
	before := s.List(2, "checks")
	if err := s.lower(2, fmt.Sprintf(`{"op": "update", "collection": "checks", "id": %q, "set": {"answer": "fail"}}`, before[0]["id"])); err != nil {
		t.Fatal(err)
	}
	must.Get(s.edit(1, update(checks("ok"))))
	after := s.List(2, "checks")
	if len(after) != count {
		t.Fatalf("version 2 lists %d of %d checks", len(after), count)
	}
	for i, check := range after {
		if check["id"] != before[i]["id"] || check["question"] != before[i]["question"] || check["answer"] != "ok" {
			t.Fatalf("%v has become %v", before[i], check)
		}
	}
}
