package story_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

const head = `version: 1
steps: [{create: c, fields: {n: {type: int, merge: sum}, day: date, title: {type: string, required: true}}}]
examples:
  it:
`

// Examples come from outside, so whatever is wrong with one must be an error that names its line.
func TestExamples(t *testing.T) {
	for _, c := range [][2]string{
		{"v1 creates c: {day: 2027-03-01}; v1 reads: {day: 2027-03-01, title: ''}", ""},
		{"v1 creates c: {n: 1}; ana goes offline; v1 updates: {n: 2}; ana v1 updates: {n: 3}; v1 reads: {n: 4}", ""},
		{"v1 updates c: {n: 1}; rejected: record_missing", ""},
		{"v1 creates c: {n: 1}; v1 reads: {n: 2}", `6: example "it": it gives {"n":1}`},
		{"v1 creates c: {n: 1}; v1 reads: {m: 1}", `6: example "it": it gives {}`},
		{"v1 creates c: {n: one}", "5: example \"it\": the edit is rejected as invalid"},
		{"v1 creates: {n: 1}", "names no collection"},
		{"v1 creates d: {}", "has no collection"},
		{"v1 creates c: 7", "a mapping"},
		{"v1 creates c: {}; v1 reads", "it gives"},
		{"v2 reads c: {}", "no version 2"},
		{"v2 creates c: {}", "not published"},
		{"v1 reads d: {}", "has no d"},
		{"v1 migrate c", "not a verb"},
		{"v1 creates c: {n: .inf}", "JSON"},
		{"v1 edits: [{op: update, collection: c, id: r, set: {1: [{2: 3}]}}]", "no field"},
		{"v9 compares c: []; v1 keeps c: []; conflicts: []; v1 flags: {}", "no version 9"},
		{"rejected: invalid", "does not follow an edit"},
		{"publish: /etc", "cannot change the catalog"},
		{"[a, b]", "cannot read"},
		{strings.Repeat("v1 creates c: {}; ", migration.MaxExampleLines) + "v1 creates c: {}", "at most"},
	} {
		lines, want := c[0], c[1]
		f, err := migration.Parse("1.yaml", []byte(head+"    - "+strings.ReplaceAll(lines, "; ", "\n    - ")))
		if err == nil {
			entry, _, _ := migration.Publish(schema.NewCatalog(), f)
			err = story.TryExamples(must.Get(schema.NewCatalog().Apply(entry)), f)
		}
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s\n got %v\nwant %s", lines, err, want)
		}
	}
}
