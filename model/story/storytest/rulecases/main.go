// Rulecases prints, as JSON, the scripts that every implementation of the rules must play alike: the stories of
// spec/vectors/rules.yaml, and random histories with the verdicts that Go gives. Run it from the repository's root.
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/story/storytest"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

func main() {
	histories := flag.Int("histories", 100, "how many random histories to print")
	flag.Parse()
	scripts := stories(".")
	for seed := range uint64(*histories) {
		scripts = append(scripts, history(seed))
	}
	check(json.NewEncoder(os.Stdout).Encode(scripts))
}

// A step adds an entry to the catalog, or puts some rules after its entries, or makes an edit.
type step struct {
	Entry *schema.Entry `json:"entry,omitempty"`
	Rules *schema.Entry `json:"rules,omitempty"`

	Ops     []op           `json:"ops,omitempty"`
	From    *lens.Stamp    `json:"from,omitempty"`
	Claims  map[string]any `json:"claims,omitempty"`
	Admin   bool           `json:"admin,omitempty"`
	Want    string         `json:"want,omitempty"`
	Applied bool           `json:"applied,omitempty"`
}

// An op is one that stands as it was written.
type op struct {
	Kind  lens.OpKind `json:"kind"`
	Table schema.Slot `json:"table"`
	ID    string      `json:"id"`
	Sets  []set       `json:"sets"`
}

type set struct {
	Slot  schema.Slot `json:"slot"`
	Value value.Raw   `json:"value"`
}

// A script is steps on one space, each by a new device that has seen all before it.
type script struct {
	Name  string `json:"name"`
	Steps []step `json:"steps"`

	wrong  []string
	server *story.Space
	book   *rules.Book
}

func newScript(name string) *script {
	return &script{Name: name, server: story.NewSpace(must(lens.New(schema.NewCatalog())))}
}

func (s *script) catalog() *schema.Catalog { return s.server.Translator().Catalog() }

func (s *script) migrate(entry schema.Entry) {
	check(s.server.Migrate(entry))
	s.Steps, s.book = append(s.Steps, step{Entry: &entry}), nil
}

func (s *script) publish(source string) error {
	entry, _, err := migration.Rules(s.catalog(), s.Name, []byte(source))
	if err == nil {
		s.book, s.Steps = must(rules.After(s.catalog(), entry)), append(s.Steps, step{Rules: &entry})
	}
	return err
}

var roles = map[string]string{"sue": "supervisor", "tom": "technician"}

// edit returns the verdict on an edit, and keeps the edit if it is allowed or forced. A forced edit is left out unless it stands as written.
func (s *script) edit(subject string, version uint32, named []lens.NamedOp, force bool) string {
	before := map[lens.Key]*lens.Record{}
	for key, record := range s.server.Public.All {
		before[key] = record.Clone()
	}
	backup, device := s.server.BackUp(), s.server.NewDevice(fmt.Sprint(subject, s.server.Head().Position))
	made, err := device.Edit(version, named, false)
	if err != nil {
		return err.Error()
	} else if v := device.Send(made, ""); v.Code != "" {
		return v.Reason
	}
	e := s.server.Log[len(s.server.Log)-1].Read()
	if force && slices.ContainsFunc(e.Effects, func(e lens.Effect) bool { return e.Kind != lens.Resolve || len(e.Omitted)+len(e.Cells) > 0 }) {
		s.server.Restore(backup)
		return ""
	}
	judge := rules.Judge{Book: s.book, Record: func(key lens.Key) *lens.Record { return before[key] }, Claims: map[string]any{"sub": subject}, Admin: subject == "root"}
	judge.Children = func(table, _ schema.Slot, _ string) (ids []string) {
		for key := range before {
			if key.Table == table {
				ids = append(ids, key.ID)
			}
		}
		return ids
	}
	if role, ok := roles[subject]; ok {
		judge.Claims["role"] = role
	}
	verdict := judge.Edit(e.Ops, e.Effects, e.Stamp)
	got := cmp.Or(map[lens.Code]string{lens.RuleRefused: "refused ", lens.RuleUndecided: "held "}[verdict.Code], "allowed") + verdict.Rule
	if verdict.Code != "" && !slices.ContainsFunc(e.Ops, func(op lens.Op) bool { return s.book.Concerns(&op) }) {
		s.wrong = append(s.wrong, fmt.Sprintf("no rule concerns edit %d, but it is %s", e.Stamp.Position, got))
	}
	played := step{From: &e.Stamp, Claims: judge.Claims, Admin: judge.Admin, Want: got, Applied: force || verdict.Code == ""}
	for _, written := range e.Ops {
		sets := []set{}
		for _, w := range written.Writes {
			if w.Slot != lens.DeletedSlot {
				sets = append(sets, set(w.Set))
			}
		}
		played.Ops = append(played.Ops, op{written.Kind(), written.Table, written.ID, sets})
	}
	if s.Steps = append(s.Steps, played); !played.Applied {
		s.server.Restore(backup)
	}
	return got
}

func stories(root string) (scripts []*script) {
	var all []struct {
		About, Rules string
		Further      []string
		Edits        [][4]yaml.Node
	}
	check(yaml.Unmarshal(must(os.ReadFile(filepath.Join(root, "spec/vectors/rules.yaml"))), &all))
	for _, told := range all {
		s, files := newScript(told.About), must(migration.Load(filepath.Join(root, "examples/fernhollow/migrations")))
		for _, further := range told.Further {
			if strings.HasPrefix(further, "{") {
				files = append(files, must(migration.Parse(told.About, []byte(further))))
			} else {
				files = append(files, must(migration.Load(filepath.Join(root, further)))...)
			}
		}
		_, catalog, err := migration.Plan(schema.NewCatalog(), files)
		for _, entry := range must(catalog, err).Entries() {
			s.migrate(entry)
		}
		check(s.publish(told.Rules))
		for _, edit := range told.Edits {
			var version uint32
			var written any
			var named []lens.NamedOp
			check(cmp.Or(edit[1].Decode(&version), edit[2].Decode(&written)))
			check(json.Unmarshal(must(json.Marshal(written)), &named))
			for i := range named {
				named[i].Collection, named[i].ID = cmp.Or(named[i].Collection, "inspections"), cmp.Or(named[i].ID, "i")
			}
			if got := s.edit(edit[0].Value, version, named, false); got != edit[3].Value {
				s.wrong = append(s.wrong, fmt.Sprintf("line %d: %s", edit[3].Line, got))
			}
		}
		scripts = append(scripts, s)
	}
	return scripts
}

// history returns random migrations and edits, under random rules. Every edit is applied, whatever its verdict.
func history(seed uint64) *script {
	s, dice := newScript(fmt.Sprint("seed ", seed)), rand.New(rand.NewPCG(seed, 1)).IntN
	for _, made := range storytest.WideHistory(dice, 60, storytest.WideStepKinds[dice(len(storytest.WideStepKinds))]) {
		if made.Entry != nil && made.Entry.Kind != schema.Publish { // a repair is no edit, so no script could show it
			break
		} else if made.Entry != nil {
			s.migrate(*made.Entry)
		} else if len(made.Named) > 0 {
			for fresh := s.book == nil || dice(10) == 0; fresh; {
				fresh = s.publish(randomRules(s.catalog(), dice)) != nil
			}
			s.edit([]string{"sue", "sue", "tom", "bob", "root"}[dice(5)], made.Version, made.Named, true)
		}
	}
	return s
}

// randomRules returns a file, which may not compile.
func randomRules(catalog *schema.Catalog, dice func(int) int) string {
	v := catalog.Versions()[dice(len(catalog.Versions()))]
	fieldOf := func(t *schema.Table) string {
		if t == nil || len(t.Fields) == 0 {
			return ""
		}
		return t.Fields[dice(len(t.Fields))].Path
	}
	file := fmt.Sprintf("version: %d\nrules: [", v.Number)
	for i := 0; i < 3 && len(v.Tables) > 0; i++ {
		t := &v.Tables[dice(len(v.Tables))]
		tests := []string{
			`fields: FIELD, allow: auth.role == "supervisor"`,
			`on: update, allow: before.FIELD == after.FIELD || auth.role == "supervisor"`,
			`valid: FIELD != null`,
			`on: [create, delete], allow: has(auth.role)`,
			`allow: parent.OUTER != null`,
		}
		test := strings.NewReplacer("FIELD", fieldOf(t), "OUTER", fieldOf(v.ParentOf(t))).Replace(tests[dice(len(tests))])
		file += fmt.Sprintf("{name: r%d, collection: %s, %s},", i, t.Name, test)
	}
	return file + "]"
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
