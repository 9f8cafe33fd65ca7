package migration_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const jobsWithReadings = `{version: 1, steps: [{create: jobs, fields: {title: string, approved: bool, readings: {type: list, of: {psi: number}}}}]}`

func catalogOfTexts(texts ...string) (*schema.Catalog, error) {
	var files []migration.File
	for _, text := range texts {
		f, err := migration.Parse("m.yaml", []byte(text))
		if err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	_, c, err := migration.Plan(schema.NewCatalog(), files)
	return c, err
}

// says checks that an error has some words, or that there is none if they are "".
func says(t *testing.T, input string, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
		t.Errorf("%q: got %v, want %q", input, err, want)
	}
}

func TestARuleMeansWhatWasTyped(t *testing.T) {
	c := must.Get(catalogOfTexts(jobsWithReadings))
	for lines, want := range map[string]string{
		`allow: ! (after.title == "x")`:                                                "for a tag",
		`allow: !after.approved || true`:                                               "!",
		`allow: !has(auth.guest)`:                                                      "for a tag",
		"allow:\n      ! (after.title == 'é')":                                         "for a tag",
		`allow: &a ! (after.title == "x")`:                                             "for a tag",
		`allow: ! "after.approved"`:                                                    "for a tag",
		"allow: true\n    message: Use form #4":                                        "for a comment",
		"allow: true\n    message: #1 is closed":                                       "for a comment",
		"allow: true\n    message: &more words":                                        "for an anchor",
		"allow: after.title != 'Ferm\xe9'":                                             "not UTF-8",
		"allow: after.title != 'Ferm\ufffd'":                                           "not UTF-8",
		`allow: "after.title.matches('\bx')"`:                                          "control characters",
		"allow: after.title != 'Ferme\u0301'":                                          `write "Fermé"`,
		"allow: after.title != 'in\u00a0hand'":                                         "U+00A0",
		"allow: after.title != 'done\u200b'":                                           "U+200B",
		`allow: after.title != 'Ferme\u0301'`:                                          "",
		"allow: after.title != 'Fermé' # ferme\u0301\n    message: Ferme\u0301\u00a0!": "",
		`allow: '! (after.title == "x")'`:                                              "",
		"allow: >\n      !has(auth.guest)":                                             "",
		"allow: true #always\n    message: No # comment":                               "",
		"allow: true\n    message: 'Form #4' #quoted":                                  "",
	} {
		text := "version: 1\nrules:\n  - name: r\n    collection: jobs\n    on: create\n    " + lines + "\n"
		for _, saved := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"), strings.ReplaceAll(text, "\n", "\r")} {
			_, _, err := migration.Rules(c, "rules.yaml", []byte(saved))
			says(t, saved, err, want)
		}
	}
}

func TestAMigrationMeansWhatWasTyped(t *testing.T) {
	for lines, want := range map[string]string{
		"type: bool\n    from: ! (title == 'x')":                              "for a tag",
		"type: enum\n    values: [ouvert, ferme\u0301]":                       `write "fermé"`,
		"type: enum\n    values: [ouvert, fermé, \"ferme\\u0301\"]":           "",
		"type: string\n    default: “open”":                                   "curly quotes",
		"type: string\n    default: '“open”'\n    description: “open” or not": "",
		"type: int\n    default: 010":                                         "octal",
		"type: json\n    default: [1234567890123456789]":                      "more digits",
		"type: string\n    default: #fff":                                     "for a comment",
		"type: string\n    default: Room #4":                                  "for a comment",
		"type: string\n    default: |":                                        "block of text",
		"type: enum\n    values:\n      - Bay #1":                             "for a comment",
		"type: enum\n    values: [01, 02]\n    default: 01":                   "",
		"type: decimal\n    default: 12345678901234567.89":                    "",
		"type: string #text\n    default: !!str 010":                          "",
		"type: string\n    default: &a x\n    description: *a":                "",
	} {
		_, err := catalogOfTexts(jobsWithReadings, "version: 2\nsteps:\n  - add: jobs.extra\n    "+lines+"\n")
		says(t, lines, err, want)
	}
}

func TestNoMigrationInAFolderIsPassedOver(t *testing.T) {
	for name, want := range map[string]string{
		"002.YAML": "2 files", "002.yaml.txt": "ends in .yaml", "002": "ends in .yaml", "002.ymal": "ends in .yaml",
		"later/002.yaml": "subfolders", "002.schema.json": "JSON Schema",
		"README.md": "1 files", ".002.yaml.swp": "1 files", "002.yaml~": "1 files", "..data/002.yaml": "1 files",
	} {
		dir := t.TempDir()
		must.Do(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must.Do(t, os.WriteFile(filepath.Join(dir, "001.yaml"), []byte(jobsWithReadings), 0o600))
		must.Do(t, os.WriteFile(filepath.Join(dir, name), []byte(`{"version": 2, "steps": []}`), 0o600))
		files, err := migration.Load(dir)
		if got := fmt.Sprint(len(files), " files ", err); !strings.Contains(got, want) {
			t.Errorf("with %s: got %s, want %s", name, got, want)
		}
	}
}

func TestARuleThatIsPublishedAgainKeepsItsReach(t *testing.T) {
	const (
		extract   = `{extract: jobs.readings, into: readings, parent: job_id}`
		partition = `{partition: jobs, into: drafts, where: 'title == "draft"'}`
		locked    = `{name: locked, collection: jobs, on: update, allow: before.approved != true}`
		ofTitle   = `{name: title, collection: jobs, on: update, fields: [title], allow: "false"}`
		positive  = `{name: positive, collection: readings, valid: psi > 0.0}`
		lockedToo = `{name: locked-readings, collection: readings, allow: parent.approved != true}`
	)
	for _, c := range []struct{ step, before, after, want string }{
		{extract, locked, locked, "keeps in readings"},
		{extract, locked, strings.Replace(locked, "locked", "renamed", 1), "keeps in readings"},
		{extract, locked, locked + "," + positive, "keeps in readings"},
		{partition, locked, locked, "keeps in drafts"},
		{extract, locked, locked + "," + lockedToo, ""},
		{extract, locked, "", ""},
		{extract, ofTitle, ofTitle, ""},
		{`{rename: jobs.readings, to: values}`, locked, locked, ""},
		{`{filter: jobs, where: 'title != ""'}`, locked, locked, "records of jobs that version 2 does not show"},
		{`{remove: jobs.readings}`, locked, locked, "records of jobs.readings that version 2 does not show"},
		{`{remove: jobs.readings}`, ofTitle, ofTitle, ""},
		{`{alter: jobs.readings, type: array}`, locked, locked, ""},
		{partition, locked, locked + `,{name: drafts, collection: drafts, allow: "true"}`, ""},
	} {
		catalog := must.Get(catalogOfTexts(jobsWithReadings, "{version: 2, steps: ["+c.step+"]}"))
		entry, _, err := migration.Rules(catalog, "rules.yaml", []byte("{version: 1, rules: ["+c.before+"]}"))
		must.Do(t, err)
		_, _, err = migration.Rules(must.Get(catalog.Apply(entry)), "rules.yaml", []byte("{version: 2, rules: ["+c.after+"]}"))
		says(t, c.step+" and "+c.after, err, c.want)
	}
}

func TestARuleNeedNotGuardWhatOnlyRetiredVersionsShow(t *testing.T) {
	const rules = `rules: [{name: locked, collection: jobs, on: update, allow: before.approved != true}]}`
	catalog := must.Get(catalogOfTexts(jobsWithReadings, "{version: 2, steps: [{remove: jobs.readings}]}"))
	entry, _, err := migration.Rules(catalog, "rules.yaml", []byte("{version: 1, "+rules))
	must.Do(t, err)
	catalog = must.Get(catalog.Apply(entry))
	catalog = must.Get(catalog.Apply(schema.Entry{Revision: catalog.Revision() + 1, Kind: schema.Retire, Number: 1}))
	_, _, err = migration.Rules(catalog, "rules.yaml", []byte("{version: 2, "+rules))
	must.Do(t, err)
}

func TestJSONIsRefusedForLettersThatNobodyWouldType(t *testing.T) {
	for value, want := range map[string]string{"ferme\u0301": `write "fermé"`, `ferme\u0301`: "", "fermé": ""} {
		text := `{"version": 1, "description": "` + "e\u0301" + `", "steps": [{"create": "jobs", "fields": {"state": {"type": "enum", "values": ["` + value + `"]}}}]}`
		_, err := catalogOfTexts(text)
		says(t, text, err, want)
	}
}
