package migration_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestABadScopeIsRefusedWithItsLine(t *testing.T) {
	var files []migration.File
	for _, text := range []string{
		`{version: 1, steps: [
		  {create: jobs, fields: {assignee: string, price: number, urgent: bool, parts: {type: list, of: {name: string}}}},
		  {create: notes, fields: {job: {type: ref, to: jobs, on_delete: cascade}, text: string}}]}`,
		`{version: 2, steps: [{add: notes.owner, type: string, from: job.assignee}, {filter: jobs, where: urgent == true}]}`,
	} {
		files = append(files, must.Get(migration.Parse("m.yaml", []byte(text))))
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), files)
	must.Do(t, err)
	const all = "scopes:\n- {collection: jobs, match: all}\n"
	for _, c := range []struct {
		text string
		line int
		want string
	}{
		{"scopes:\n- collection: job\n  match: all", 3, `no collection "job"`},
		{"scopes:\n- collection: jobs", 3, `"match" is missing`},
		{"scopes:\n- collection: jobs\n  match: everybody", 4, "neither all nor a list"},
		{"scopes:\n- collection: jobs\n  match: []", 4, "from 1 to 16 matches"},
		{"scopes:\n- collection: jobs\n  match:\n  - record: asignee\n    token: auth.sub", 5, "asignee"},
		{"scopes:\n- collection: jobs\n  match:\n  - record: assignee\n    token: assignee", 6, "the expression for token"},
		{"scopes:\n- collection: jobs\n  match:\n  - record: assignee", 5, `"token" is missing`},
		{"scopes:\n- collection: jobs\n  match: all\n  until: price", 5, "the expression for until"},
		{"scopes:\n- collection: jobs\n  match: all\n  look_up: true", 5, `unknown key "look_up"`},
		{"scopes:\n- {collection: jobs.parts, match: all}", 3, "is a list"},
		{"scopes:\n- {collection: notes, match: [{record: owner, token: auth.sub}]}", 3, "computed from other records"},
		{all + "- {collection: jobs, match: all}", 4, "two scopes"},
		{"hide:\n- {collection: jobs, fields: [price]}", 3, "the file has no scopes"},
		{all + "hide:\n- {collection: jobs, fields: [cost]}", 5, `no field "cost"`},
		{all + "hide:\n- {collection: jobs, fields: [parts]}", 5, "cannot be hidden whole"},
		{all + "hide:\n- {collection: notes, fields: [job]}", 5, "ties notes to their parents"},
		{all + "hide:\n- {collection: jobs, fields: [urgent]}", 5, "chooses the records of jobs"},
		{all + "hide:\n- {collection: jobs, fields: [price], unless: price > 0.0}", 5, "the expression for unless"},
	} {
		_, _, err := migration.Rules(catalog, "rules.yaml", []byte("version: 2\n"+c.text))
		if err == nil || !strings.HasPrefix(err.Error(), fmt.Sprintf("rules.yaml:%d:", c.line)) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s\ngot %v\nwant line %d: %s", c.text, err, c.line, c.want)
		}
	}
}

func TestAFileThatIsUnclearOrGivesAwayWhatItHidesIsRefusedWithItsLine(t *testing.T) {
	var files []migration.File
	for _, text := range []string{
		`{version: 1, steps: [
		  {create: jobs, fields: {rate: int, hours: int, discount: int, customer: string, parts: {type: list, of: {cost: int}}}}, {create: assets, fields: {area: string}},
		  {create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}, asset: {type: ref, to: assets, on_delete: cascade}, url: string}}]}`,
		`{version: 2, steps: [{add: jobs.total, type: int, from: rate * hours}, {extract: jobs, key: customer, into: customers, reference: customer_id}]}`,
		`{version: 3, steps: [{alter: jobs.customer_id, on_delete: cascade}]}`,
	} {
		files = append(files, must.Get(migration.Parse("m.yaml", []byte(text))))
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), files)
	must.Do(t, err)
	const all = "scopes:\n- {collection: jobs, match: all}\n- {collection: assets, match: all}\n"
	const hidesRate = all + "hide:\n- {collection: jobs, fields: [rate]}\nrules:\n"
	const narrow = "scopes:\n- {collection: jobs, match: [{record: id, token: auth.jobs}]}\n- {collection: assets, match: [{record: area, token: auth.areas}]}\n"
	for _, c := range []struct {
		text string
		line int // 0 if it is accepted
		want string
	}{
		{narrow, 3, "photos could go with any of asset, job"},
		{narrow + "- {collection: photos, with: job}", 0, ""},
		{narrow + "- {collection: photos, with: url}", 5, `no reference "url"`},
		{narrow + "- {collection: photos, with: job, match: all}", 5, "has that one's scope"},
		{"scopes:\n- {collection: customers.source, match: all}\n- {collection: assets, match: all}", 3, "jobs cannot go with customers"},
		{all + "hide:\n- {collection: jobs, fields: [total]}", 6, "starts from jobs.hours and jobs.rate"},
		{all + "hide:\n- {collection: jobs, fields: [total, rate]}", 0, ""},
		{all + "hide:\n- {collection: jobs, fields: [total]}\n- {collection: jobs, fields: [rate], unless: auth.role == 'clerk'}", 6, "starts from"},
		{hidesRate + "- {name: cap, collection: jobs, valid: discount <= rate}", 8, "rule cap compares the hidden jobs.rate"},
		{hidesRate + "- {name: cap, collection: jobs, valid: total <= 1000}", 8, "rule cap compares the hidden jobs.total"},
		{all + "hide:\n- {collection: jobs, fields: [rate]}\n- {collection: jobs.parts, fields: [cost]}\nrules:\n" +
			"- {name: cap, collection: jobs.parts, on: create, allow: after.cost <= parent.rate}", 9, "rule cap compares the hidden jobs.rate"},
		{hidesRate + "- {name: sane, collection: jobs, valid: rate >= 0 && discount >= 0}", 0, ""},
	} {
		_, _, err := migration.Rules(catalog, "rules.yaml", []byte("version: 3\n"+c.text))
		if c.line == 0 && err == nil {
			continue
		} else if err == nil || !strings.HasPrefix(err.Error(), fmt.Sprintf("rules.yaml:%d:", c.line)) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s\ngot %v\nwant line %d: %s", c.text, err, c.line, c.want)
		}
	}
}
