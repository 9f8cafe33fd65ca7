package codegen_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTypesCanTellAValueFromOneThatIsNotGiven(t *testing.T) {
	dir := t.TempDir()
	for name, source := range map[string]string{
		"1.yaml": `{version: 1, steps: [{create: jobs, fields: {kind: string, rank: {type: int, default: 3}, hours: {type: int, default: 0},
			hazards: {type: array, of: string, default: []}, stock: {type: map, of: int, default: {}}, steps: {type: list, fields: {what: string}}}}]}`,
		"2.yaml": `{version: 2, steps: [{add: jobs.paid, type: bool, default: false, from: 'kind == "repair"'}, {add: jobs.steps.label, type: string, from: what}]}`,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(source), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for path, declarations := range map[string][]string{
		"jobs/schema.go": {
			"Rank *int64 `json:\"rank,omitzero\"`", "Hours int64 `json:\"hours\"`", "Kind *string `json:\"kind\"`",
			"Paid *bool `json:\"paid,omitzero\"`", "Label *string `json:\"label\" shapeshift:\"formula\"`",
			"Hazards []string `json:\"hazards\" shapeshift:\"default\"`", "Stock map[string]int64 `json:\"stock\" shapeshift:\"default\"`",
		},
		"Schema.kt":    {"val paid: Boolean? = null", "val rank: Long = 3"},
		"Schema.swift": {"var paid: Bool? = nil", "var rank: Int64 = 3"},
	} {
		text := strings.Join(strings.Fields(string(generate(t, catalog(t, dir), 2, path)[0].Data)), " ")
		for _, declaration := range declarations {
			if !strings.Contains(text, declaration) {
				t.Errorf("%s lacks %s", path, declaration)
			}
		}
	}
}
