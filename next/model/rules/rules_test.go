package rules_test

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/next/model/lens"
	"github.com/shapeshift-sync/shapeshift/next/model/rules"
	"github.com/shapeshift-sync/shapeshift/next/model/story"
)

const root = "../../../"

var roles = map[string]any{"sue": "supervisor", "tom": "technician"}

type vector struct {
	About, Rules string
	Further      []string
	Edits        [][4]yaml.Node
}

func TestVectors(t *testing.T) {
	var all []vector
	must.Get(0, yaml.Unmarshal(must.Get(os.ReadFile("../../spec/vectors/rules.yaml")), &all))
	for _, v := range all {
		t.Run(v.About, v.play)
	}
}

func (v vector) play(t *testing.T) {
	files := must.Get(migration.Load(root + "examples/fernhollow/migrations"))
	for _, further := range v.Further {
		if strings.HasPrefix(further, "{") {
			files = append(files, must.Get(migration.Parse(v.About, []byte(further))))
		} else {
			files = append(files, must.Get(migration.Load(filepath.Join(root, further)))...)
		}
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), files)
	entry, _, err := migration.Rules(must.Get(catalog, err), v.About, []byte(v.Rules))
	book, server := must.Get(rules.After(catalog, must.Get(entry, err))), story.NewSpace(must.Get(lens.New(catalog)))
	for _, line := range v.Edits {
		var version uint32
		var written any
		var named []lens.NamedOp
		must.Get(line[1].Decode(&version), line[2].Decode(&written))
		must.Get(0, json.Unmarshal(must.Get(json.Marshal(written)), &named))
		for i := range named {
			named[i].Collection, named[i].ID = cmp.Or(named[i].Collection, "inspections"), cmp.Or(named[i].ID, "i")
		}
		if got := judge(book, server, line[0].Value, version, named); got != line[3].Value {
			t.Errorf("line %d: %s", line[3].Line, got)
		}
	}
}

// judge has a device that has seen everything make an edit, and takes that back unless the rules allow its result.
func judge(book *rules.Book, server *story.Space, subject string, version uint32, named []lens.NamedOp) string {
	before := map[lens.Key]*lens.Record{}
	for key, record := range server.Public.All {
		before[key] = record.Clone()
	}
	backup, device := server.BackUp(), server.NewDevice(subject+strings.Repeat("'", int(server.Head().Position)))
	if v := device.Send(must.Get(device.Edit(version, named, false)), ""); v.Code != "" {
		return v.Reason
	}
	j := rules.Judge{Book: book, Record: func(key lens.Key) *lens.Record { return before[key] }, Claims: map[string]any{"sub": subject}, Admin: subject == "root"}
	if role, ok := roles[subject]; ok {
		j.Claims["role"] = role
	}
	e := server.Log[len(server.Log)-1].Read()
	if !slices.ContainsFunc(e.Ops, func(op lens.Op) bool { return book.Concerns(&op) }) {
		return "allowed"
	}
	verdict := j.Edit(e.Ops, e.Effects, e.Stamp)
	if verdict.Code == "" {
		return "allowed"
	}
	server.Restore(backup)
	return map[lens.Code]string{lens.RuleRefused: "refused ", lens.RuleUndecided: "held "}[verdict.Code] + verdict.Rule
}
