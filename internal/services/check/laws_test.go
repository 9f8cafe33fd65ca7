package check_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const fernhollow = "../../../examples/fernhollow/"

func report(c *schema.Catalog, files ...migration.File) model.Checked {
	return must.Get(check.NewTrial(must.Get(check.Propose(c, files, false)))).Report()
}

// tryStep checks one step on a collection c with these fields.
func tryStep(fields, step string) model.CheckedLens {
	parse := func(format, text string) migration.File {
		return must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, format, text)))
	}
	return report(schema.NewCatalog(),
		parse("{version: 1, steps: [{create: c, fields: {%s}}]}", fields),
		parse("{version: 2, steps: [{%s}]}", step),
	).Versions[1].Lenses[0]
}

// A conversion takes a field a to a field b. mistake is part of the refusal, if there must be one.
type conversion struct{ name, a, b, up, down, mistake string }

var conversions = []conversion{
	{"a unit", "number", "number", `a * 6.894757`, `b / 6.894757`, ""},
	{"a unit, roughly", "number", "number", `a * 0.3048`, `b * 3.28`, ""},
	{"a unit with an offset", "number", "number", `a * 1.8 + 32.0`, `(b - 32.0) / 1.8`, ""},
	{"rounding", "number", "int", `int(math.round(a))`, `double(b)`, ""},
	{"pence", "number", "int", `int(math.round(a * 100.0))`, `double(b) / 100.0`, ""},
	{"whole hours", "int", "int", `a / 3600`, `b * 3600`, ""},
	{"text to a number", "string", "number", `double(a)`, `string(b)`, ""},
	{"text with a unit", "string", "int", `int(a.replace(" kg", ""))`, `string(b) + " kg"`, ""},
	{"bool to enum", "bool", "{type: enum, values: [on, off, broken]}", `a ? "on" : "off"`, `b == "on"`, ""},
	{"a count to a bool", "int", "bool", `a > 0`, `b ? 1 : 0`, ""},
	{"bands", "int", "string", `a > 8000 ? "high" : "low"`, `b == "high" ? 9000 : 11`, ""},
	{"codes", "int", "string", `a == 404 ? "gone" : "other"`, `b == "gone" ? 404 : 0`, ""},
	{"a clamp", "int", "int", `a > 5 ? 5 : a`, `b`, ""},
	{"a scale reversed", "int", "int", `6 - a`, `6 - b`, ""},
	{"a date", "string", "timestamp", `timestamp(a + "T00:00:00Z")`, `string(b).substring(0, 10)`, ""},
	{"a format nobody could guess", "string", "string", `a.split("~")[4]`, `b.split("^")[7]`, ""},
	{"lower case", "string", "string", `a.lowerAscii()`, `b`, ""},
	{"tags", "string", "{type: array, of: string}", `a.split(",")`, `b.join(",")`, ""},

	{"out by ten", "number", "number", `a * 10.0`, `b / 100.0`, "down does not undo up"},
	{"out by ten, in ints", "int", "int", `a * 10`, `b / 100`, "down does not undo up"},
	{"the same way twice", "number", "number", `a / 100.0`, `b / 100.0`, "down does not undo up"},
	{"an offset forgotten", "number", "number", `a + 273.15`, `b`, "down does not undo up"},
	{"a bool turned over", "bool", "bool", `!a`, `b`, "down does not undo up"},
	{"times zero", "number", "number", `a * 0.0`, `b`, "down does not undo up"},
	{"a unit that is never taken off", "number", "string", `string(a) + " kg"`, `double(b)`, "down does not undo up"},
	{"a constant up", "number", "number", `1.0`, `b`, "up ignores a"},
	{"a constant down", "string", "string", `a`, `""`, "down ignores b"},
	{"always failing", "int", "int", `a / (a - a)`, `b`, "up fails on every value"},
}

func TestOnlyPlainMistakesAreRefused(t *testing.T) {
	for _, c := range conversions {
		t.Run(c.name, func(t *testing.T) {
			got := tryStep("a: "+c.a,
				fmt.Sprintf("convert: c, from: [a], to: {b: %s}, up: {b: '%s'}, down: {a: '%s'}", c.b, c.up, c.down))
			if (got.Mistake == "") != (c.mistake == "") || !strings.Contains(got.Mistake, c.mistake) {
				t.Errorf("the mistake is %q, want %q", got.Mistake, c.mistake)
			}
			t.Logf("%d of %d generated values do not come back",
				got.Generated.Failed+got.Generated.Inexact, got.Generated.Values)
		})
	}
}

func TestLensesOfSeveralFields(t *testing.T) {
	const two = "a: number, b: number"
	for _, c := range []struct{ fields, step, mistake, warning string }{
		{two, `convert: c, from: [a, b], to: {sum: number}, up: {sum: a + b}, down: {a: sum, b: "0.0"}`,
			"", "only some fields are set"},
		{two, `convert: c, from: [a, b], to: {x: number, y: string}, up: {x: a, y: '"new"'}, down: {a: x, b: "1.0"}`,
			"down ignores y", ""},
		{two, `convert: c, from: [a, b], to: {x: number, y: string}, up: {x: a, y: null}, down: {a: x, b: "1.0"}`,
			"", "up ignores b, so a write of x, y replaces it"},
		{"a: string", `convert: c, from: [a], to: {a: string, b: string}, up: {a: a, b: a}, down: {a: a}`,
			"down ignores b, so any write of a by an older app replaces", ""},
		{"a: {type: int, required: true}", `alter: c.a, required: false`, "", "older versions read null as {\"a\":0}"},
		{two, `convert: c, from: [a, b], to: {x: number, y: number}, up: {x: a, y: b * 10.0}, down: {a: x, b: y / 100.0}`,
			"does not undo", ""},
		{"a: {type: array, of: {url: string}}", `convert: c.a, to: {a: {type: array, of: {url: string, seen: bool}}},
			up: 'a.map(p, {"url": p.url, "seen": false})', down: 'a.map(p, {"url": p.url})'`,
			"down ignores seen in the items of a, so any write of a by an older app wipes it", ""},
		{"a: {type: array, of: {url: string}}", `add: c.a.seen, type: bool`, "", ""},
		{"a: {type: array, of: {url: string, seen: bool}}", `remove: c.a.seen`, "", ""},
		{"a: string", `convert: c.a, to: {a: string, b: string}, up: {a: a, b: 'was.b == null ? a : was.b'}, down: a`, "", ""},
		{"a: string, b: string", `merge: c, from: [a, b], into: whole, separator: " "`, "", ""},
		{"a: string", `split: c.a, into: [x, y], pattern: '^(?P<x>\d+)-(?P<y>.*)$'`, "", ""},
		{"a: {type: array, of: int}", `unwrap: c.a, into: first`, "", ""},
		{"a: {type: array, of: {x: int, y: json}}",
			`convert: c, from: [a], to: {b: json}, up: {b: a}, down: {a: b}`, "", "down fails"},
		{"a: {type: enum, values: [p, q]}", `enum: c.a, values: {one: [p, q]}`, "", "do not come back"},
		{"a: string", `enum: c.a, values: {one: [p]}`, "", "up fails on some values"},
	} {
		got := tryStep(c.fields, c.step)
		if (got.Mistake == "") != (c.mistake == "") || !strings.Contains(got.Mistake, c.mistake) ||
			!strings.Contains(strings.Join(got.Warnings, "\n"), c.warning) {
			t.Errorf("%s: got mistake %q and warnings %q", c.step, got.Mistake, got.Warnings)
		}
	}
}

func TestFernhollowPassesWithTheSameReportEveryTime(t *testing.T) {
	for _, six := range []string{"006-bad.yaml", "006-amended.yaml"} {
		var files []migration.File
		for _, path := range []string{"migrations", "incident/" + six, "incident/007-second-try.yaml"} {
			files = append(files, must.Get(migration.Load(fernhollow+path))...)
		}
		got := report(schema.NewCatalog(), files...)
		if err := check.Refusal(got); err != nil {
			t.Error(err)
		}
		if !reflect.DeepEqual(got, report(schema.NewCatalog(), files...)) {
			t.Error("two checks of the same files differ")
		}
		want := []model.Unseen{
			{Version: 1, Fields: []string{"inspections.priority"}},
			{Version: 3, Fields: []string{"inspections.fax"}},
		}
		if unseen := got.Versions[2].Unseen; !reflect.DeepEqual(unseen, want) {
			t.Errorf("version 3 leaves %v unseen, want %v", unseen, want)
		}
	}
}
