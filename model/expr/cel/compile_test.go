package cel_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/expr/cel"
	"github.com/shapeshift-sync/shapeshift/model/expr/internal/random"
)

func TestMistakesAreExplained(t *testing.T) {
	for _, c := range []struct {
		source string
		result expr.Type
		want   string
	}{
		{`d / 100`, expr.Number, `column 3: / does not apply to (double, int); write 100.0`},
		{`d * i`, expr.Number, `use double(x) on the int`},
		{`d == 0`, expr.Bool, `write 0.0`},
		{`b ? d : 0`, expr.Number, `write 0.0`},
		{`d % 2.0`, expr.Number, `only ints have a remainder`},
		{`s + d`, expr.String, `use string(x)`},
		{`math.round(i)`, expr.Number, `use double(x) on the int`},
		{`d`, expr.Int, `gives double, but the field is int; use int(x)`},
		{`b ? null : "a"`, expr.Number, `gives string, but the field is number; use double(x)`},
		{`counts`, expr.ListOf(expr.String), `gives list(int), but the field is array of string`},
		{`tgas[0]`, expr.String, `column 1: tgas is not an input; the inputs are tags, `},
		{`s.toLowerCase()`, expr.String, `toLowerCase is outside the subset; use lowerAscii`},
		{`s.substr(1)`, expr.String, `the nearest inside it are substring, `},
		{`round(d)`, expr.Number, `the nearest inside it are math.round, `},
		{`Math.floor(d)`, expr.Number, `the nearest inside it are math.floor, `},
		{`math.pow(d, 2.0)`, expr.Number, `pow is outside the subset`},
		{`math.max(d, 2.0)`, expr.Number, `use math.greatest`},
		{`tags.exists(i, s, true)`, expr.Bool, `exists has the wrong arguments`},
		{"tags" + strings.Repeat(".map(x, {x: x})", 20), expr.Dyn, `too intricate to check`},
		{`now()`, expr.Timestamp, `now is outside the subset`},
		{`math.bitNot(i)`, expr.Int, `math.bitNot is outside the subset; the nearest inside it are math.bit`},
		{`1u`, expr.Dyn, `uint is outside the subset`},
		{`b"x"`, expr.Dyn, `bytes is outside the subset`},
		{`type(j) == int`, expr.Bool, `every number has the type double`},
		{`9007199254740992`, expr.Int, `write 9007199254740992.0`},
		{`{1: "a"}.map(k, k + 1)`, expr.Dyn, `write the keys as strings`},
		{`regex.extract(s, "a") + "b"`, expr.String, `use .orValue(default)`},
		{`s.matches(s)`, expr.Bool, `column 11: a pattern must be a literal`},
		{strings.Repeat("regex.replace(s, ", 40) + `"x"` + strings.Repeat(`, "")`, 40), expr.String, `a pattern must be a literal`},
		{`s.matches("(?=a)")`, expr.Bool, `no lookaround`},
		{`s.matches("a{1000}b{1000}c")`, expr.Bool, `pattern is too large`},
		{`regex.extract(s, "(a)(b)")`, expr.String, `write the others as (?:...)`},
		{`timestamp("2026-03-01")`, expr.Timestamp, `is not a timestamp`},
		{`t + duration("1d")`, expr.Timestamp, `the units are h, m, s`},
		{`t.getHours("Europe/London")`, expr.Int, `is not a zone`},
		{`parseTime(s, "DD/MM/YYYY")`, expr.Timestamp, `is not a layout; write it as "%d/%m/%Y`},
		{`formatTime(t, "%Q")`, expr.String, `is not a layout`},
		{`"%e".format([d])`, expr.String, `use %s, %d`},
		{"s +\n  (", expr.String, `line 2, column 4: Syntax error`},
		{``, expr.String, `column 1: Syntax error`},
		{strings.Repeat("d + ", 220) + "d", expr.Number, `nested more than 200 deep`},
		{strings.Repeat(" ", 30_000) + "d", expr.Number, `exceeds limit`},
	} {
		_, err := cel.Compile(c.source, random.Inputs, c.result)
		var mistake *cel.Error
		if !errors.As(err, &mistake) || mistake.Fix == "" || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.60s\n got %v\nwant %s", c.source, err, c.want)
		}
	}
}

func TestResultsThatFit(t *testing.T) {
	for source, result := range map[string]expr.Type{
		`i`:       expr.Number,
		`j.count`: expr.Int,
		`null`:    expr.Bool,
		`dyn(null).map(x, x).map(x, x).map(x, x)`: expr.Dyn,
		`[]`:                        expr.ListOf(expr.Int),
		`[null, s]`:                 expr.ListOf(expr.String),
		`s + "T00:00:00Z"`:          expr.Timestamp,
		`regex.extract(s, "a")`:     expr.String,
		`t == null ? null : t`:      expr.Timestamp,
		`b ? tags : null`:           expr.ListOf(expr.String),
		`b ? null : (b ? null : 1)`: expr.Int,
	} {
		compile(t, source, random.Inputs, result)
	}
}

// A field may be named after a function, a namespace or a type.
func TestInputsWithAwkwardNames(t *testing.T) {
	for _, name := range strings.Fields("size type math regex duration timestamp string list map int site.type") {
		program := compile(t, name+` + "!"`, []cel.Input{{Name: name, Type: expr.String}}, expr.String)
		if got, err := program.Eval([]any{"a"}); got != "a!" {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func TestTreeKnowsItsInputsAndLevel(t *testing.T) {
	tree, err := cel.Compile(`tags.map(s, s + site.city + site.city)`, random.Inputs, expr.Dyn)
	if err != nil {
		t.Fatal(err)
	}
	if got := tree.Inputs(); !slices.Equal(got, []int{1, 6}) || tree.Level() != 1 {
		t.Errorf("inputs %v, level %d", got, tree.Level())
	}
	if level := expr.Call("not", expr.Call("later")).Level(); level <= expr.Level {
		t.Errorf("an unknown operation has level %d", level)
	}
}

// Whatever an author types, the answer is a tree or an *Error.
func FuzzCompile(f *testing.F) {
	r := random.New(1)
	for range 50 {
		f.Add(r.Expression())
	}
	f.Fuzz(func(t *testing.T, source string) {
		var mistake *cel.Error
		if _, err := cel.Compile(source, random.Inputs, expr.String); err != nil && !errors.As(err, &mistake) {
			t.Fatal(err)
		}
	})
}

func BenchmarkEval(b *testing.B) {
	args := random.New(1).Arguments()
	args[0], args[3], args[5] = "53.5,-1.25", 54.25, "2026-03-01T09:30:00Z"
	args[6], args[7], args[8] = []any{}, []any{}, []any{}
	theirs, variables := newReference(b), activation(args)
	for _, c := range [][2]string{
		{"units", `d * 6.894757`},
		{"parse", `double(s.split(",")[1])`},
		{"print", `string(d) + "," + string(d)`},
		{"pattern", `regex.extract(s, r",(-?[\d.]+)").orValue("")`},
		{"failure", `double(s)`},
	} {
		b.Run(c[0], func(b *testing.B) {
			program := compile(b, c[1], random.Inputs, expr.Dyn)
			b.ReportAllocs()
			for b.Loop() {
				_, _ = program.Eval(args)
			}
		})
		b.Run(c[0]+"/cel-go", func(b *testing.B) {
			program := theirs.compile(b, c[1])
			b.ReportAllocs()
			for b.Loop() {
				_, _, _ = program.Eval(variables)
			}
		})
	}
}
