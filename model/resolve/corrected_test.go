package resolve_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// A misreading is a record that version 2 shows through a lens which divides by 10, where it should divide by 100.
type misreading struct {
	*story.Space
	steps string
	ana   *story.Device
}

func newMisreading(first, steps string, record values) *misreading {
	s := story.NewSpace(translator(first, strings.ReplaceAll(steps, "BY", "10.0")))
	office := s.NewDevice("office")
	must.Get(office.Edit(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: record}}, false))
	office.Sync()
	return &misreading{s, steps, s.NewDevice("ana")}
}

func (m *misreading) amend(divisor string) {
	file := migrationFile(2, 1, strings.ReplaceAll(m.steps, "BY", divisor))
	must.Get(0, m.Migrate(entryOf(migration.Amend(m.Translator().Catalog(), file))))
}

func (m *misreading) conflicts() []lens.Conflict { return m.Record(m.Keys()[0].Table, "r").Conflicts }

// eachOrder plays some edits of Ana's with the amendment after each number of them, and after a first amendment that is wrong too.
func eachOrder(t *testing.T, start func() *misreading, edits int, check func(*testing.T, *misreading)) {
	for sent := range edits + 1 {
		for _, divisors := range [][]string{{"100.0"}, {"1000.0", "100.0"}} {
			t.Run(fmt.Sprint(sent, " sent before ", divisors), func(t *testing.T) {
				m := start()
				for range sent {
					m.ana.Send(m.ana.Unsent(), "")
				}
				for _, divisor := range divisors {
					m.amend(divisor)
				}
				m.ana.Sync()
				check(t, m)
			})
		}
	}
}

const metres = `{convert: c.cm, to: {m: {type: array, of: number%s}}, up: 'cm.map(x, x / BY)', down: 'm.map(x, x * BY)'}`

func TestEditsOnTopOfEachOtherKeepTheirMeaningWheneverTheLensIsAmended(t *testing.T) {
	for _, rule := range []string{"", ", merge: set"} {
		start := func() *misreading {
			m := newMisreading(`{create: c, fields: {cm: {type: array, of: number}}}`, fmt.Sprintf(metres, rule), values{"cm": []any{100, 200, 300, 400}})
			for _, saved := range [][]any{{10, 30, 40}, {10, 30, 40, 7}, {10, 40, 7}} {
				must.Get(m.ana.Edit(2, update("c", "r", values{"m": saved}), false))
			}
			return m
		}
		eachOrder(t, start, 3, func(t *testing.T, m *misreading) {
			if doc, _ := m.Public.Get(1, "c", "r"); story.Show(doc["cm"]) != "[100,400,700]" || len(m.conflicts()) > 0 {
				t.Errorf("with the rule %q, the depths are %v, with %d conflicts", rule, doc["cm"], len(m.conflicts()))
			}
		})
	}
}

const pitRows = `{convert: c.pits, to: {rows: {type: array, of: {name: string, m: number}}},
	up: 'pits.map(k, {"name": dyn(k), "m": dyn(pits[k] / BY)})%s', down: 'fromEntries(rows.map(r, [dyn(r.name), dyn(r.m * BY)]))'},
	{extract: c.rows, into: pits, parent: job, key: name}, {add: pits.note, type: string}`

func newPits(filter string) *misreading {
	return newMisreading(`{create: c, fields: {pits: {type: map, of: number}}}`, fmt.Sprintf(pitRows, filter), values{"pits": values{"east": 100, "north": 200, "south": 300}})
}

func (m *misreading) editPit(op, name string, set values) {
	rows := m.Public.List(2, "pits")
	id := rows[slices.IndexFunc(rows, func(row values) bool { return row["name"] == name })]["id"].(string)
	must.Get(m.ana.Edit(2, []lens.NamedOp{{Op: op, Collection: "pits", ID: id, Set: set}}, false))
}

func TestWhatWasWrittenToComputedRowsOutlastsAnAmendment(t *testing.T) {
	start := func() *misreading {
		m := newPits("")
		m.editPit("update", "east", values{"note": "Collapsing"})
		m.editPit("delete", "north", nil)
		m.editPit("update", "south", values{"m": 3.5})
		return m
	}
	eachOrder(t, start, 3, func(t *testing.T, m *misreading) {
		var rows []string
		for _, row := range m.Public.List(2, "pits") {
			rows = append(rows, fmt.Sprint(row["name"], " ", row["m"], " ", row["note"]))
		}
		if slices.Sort(rows); !slices.Equal(rows, []string{"east 1 Collapsing", "south 3.5 <nil>"}) || len(m.conflicts()) > 0 {
			t.Errorf("the rows are %q, with %d conflicts", rows, len(m.conflicts()))
		}
	})
}

func TestARepairKeepsTheConflictOfAChangeToARowThatOnlyTheWrongLensGave(t *testing.T) {
	start := func() *misreading {
		m := newPits(`.filter(p, p.m > 1.0)`)
		m.editPit("update", "east", values{"note": "Collapsing"})
		return m
	}
	eachOrder(t, start, 1, func(t *testing.T, m *misreading) {
		holdsNote := func(c lens.Conflict) bool { return strings.Contains(string(c.Lost.Sets[0].Value), "Collapsing") }
		if !slices.ContainsFunc(m.conflicts(), holdsNote) {
			t.Errorf("no conflict has the note, and the rows are %v", m.Public.List(2, "pits"))
		}
	})
}

func TestAWriteThatEndsAFormulaStandsAfterARelaunch(t *testing.T) {
	s := story.NewSpace(translator(`{create: jobs, fields: {title: string, crew: string}}`, `{add: jobs.signers, type: array, of: string, from: 'crew.split(", ")'}`))
	saveJob(s.NewDevice("office"), 1, "create", values{"crew": "Ana, Bob"})
	ana := s.NewDevice("ana")
	must.Get(ana.Edit(2, update("jobs", "j", values{"title": "Valve 4"}), false))
	ana.Relaunch()
	must.Get(ana.Edit(2, update("jobs", "j", values{"signers": []any{"Ana"}}), false))
	saveJob(s.NewDevice("bo"), 1, "update", values{"crew": "Ana, Bob Lee"})
	ana.Sync()
	if doc, _ := s.Public.Get(2, "jobs", "j"); story.Show(doc["signers"]) != `["Ana"]` {
		t.Errorf("the signers are %v", doc["signers"])
	}
}

// There are 29 items, which the wrong lens shows as 9 boxes. To take 8 boxes away would overdraw them, so the typed figure stands.
func TestAFigureThatStandsOverAWrongOneKeepsTheRemainder(t *testing.T) {
	const boxes = `{convert: c.n, to: {boxes: int}, up: n / 12, down: boxes * 12}`
	s := story.NewSpace(translator(`{create: c, fields: {n: {type: int, merge: sum}}}`, strings.ReplaceAll(boxes, "12", "3")))
	ana := s.NewDevice("ana")
	must.Get(ana.Edit(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: values{"n": 29}}}, false))
	ana.Sync()
	must.Get(ana.Edit(2, update("c", "r", values{"boxes": 1}), false))
	must.Get(0, s.Migrate(entryOf(migration.Amend(s.Translator().Catalog(), migrationFile(2, 1, boxes)))))
	ana.Sync()
	if doc, _ := s.Public.Get(1, "c", "r"); number(doc["n"]) != 17 {
		t.Errorf("there are %v items", doc["n"])
	}
}

func TestAProgramThatSavesAWrongViewAgainWithNoBaseIsTold(t *testing.T) {
	for typed, conflicts := range map[int]int{30: 1, 31: 0} {
		m := newMisreading(`{create: c, fields: {cm: number}}`, `{convert: c.cm, to: {m: number}, up: cm / BY, down: m * BY}`, values{"cm": 300})
		m.amend("100.0")
		e := &pending.Edit{Writer: 7, Seq: 1, Version: 2}
		author := lower.Author{Version: 2, Program: true, Cursor: m.Head()}
		ops, _, err := lower.Edit(m.Translator(), &author, update("c", "r", values{"m": typed}))
		e.Ops = must.Get(ops, err)
		m.Submit("office", e, "")
		if doc, _ := m.Public.Get(2, "c", "r"); number(doc["m"]) != typed || len(m.conflicts()) != conflicts {
			t.Errorf("to save %d gives %v, with %d conflicts", typed, doc["m"], len(m.conflicts()))
		}
	}
}

func TestAMoveOfItemsThatCannotBeFoundIsAConflict(t *testing.T) {
	const steps = `{convert: c.cm, to: {rows: {type: array, of: {label: string}, merge: set}}, up: 'cm.map(x, {"label": string(x / BY)})', down: 'rows.map(r, double(r.label) * BY)'}`
	start := func() *misreading {
		m := newMisreading(`{create: c, fields: {cm: {type: array, of: number}}}`, steps, values{"cm": []any{200, 300}})
		must.Get(m.ana.Edit(2, update("c", "r", values{"rows": []any{values{"label": "30"}, values{"label": "20"}}}), false))
		return m
	}
	eachOrder(t, start, 1, func(t *testing.T, m *misreading) {
		if doc, _ := m.Public.Get(1, "c", "r"); len(m.conflicts()) == 0 {
			t.Errorf("the depths are %v, with no conflict", doc["cm"])
		}
	})
}

func TestOnlyAnAmendedFieldWithPiecesMayBeCorrected(t *testing.T) {
	m := newMisreading(`{create: c, fields: {cm: {type: array, of: number}}}`, `{convert: c.cm, to: {m: {type: array, of: number}}, up: 'cm.map(x, x / BY)', down: 'm.map(x, x * BY)'}`, values{"cm": []any{300}})
	mayCorrect := func() bool { return resolve.New(m.Translator(), nil).MayCorrect(schema.MakeSlot(2, 0)) }
	if mayCorrect() {
		t.Error("no lens has been amended yet")
	}
	if m.amend("100.0"); !mayCorrect() {
		t.Error("the lens has been amended")
	}
}

func TestAChangeWhosePlaceOnlyAWrongLensGaveIsAConflict(t *testing.T) {
	for name, c := range map[string]struct {
		def, from    string
		first, saved any
	}{
		"a filter that is the wrong way round": {`{type: array, of: number}`, `x.filter(t, (t < 0.0) == (BY < 50.0))`, []any{7.5, -1}, []any{}},
		"a word among words that were changed": {`{type: string, merge: text}`, `BY < 50.0 ? x.substring(20).upperAscii() : x.trim()`, "Inlet not isolated.\nOutlet checked.", "OUTLET not CHECKED."},
	} {
		m := newMisreading(`{create: c, fields: {x: `+c.def+`}}`, `{alter: c.x, from: '`+c.from+`'}`, values{"x": c.first})
		must.Get(m.ana.Edit(2, update("c", "r", values{"x": c.saved}), false))
		m.amend("100.0")
		if m.ana.Sync(); len(m.conflicts()) == 0 {
			t.Errorf("%s gives no conflict", name)
		}
	}
}

func TestAnAmendmentRemovesNoFigureInPlaceOfAnother(t *testing.T) {
	const figures, byPit = `{type: array, of: number}`, `{type: map, of: {type: array, of: number}}`
	for name, c := range map[string]struct {
		def, wrong, right, down string
		first, saved            any
		// want has the figures that are left, and is "" if a conflict is due.
		want string
	}{
		"converted and reversed":   {figures, `x.map(t, t / BY).reverse()`, `x.map(t, t / BY)`, `y.map(t, t * BY)`, []any{300, 100, 200}, []any{20, 10}, ""},
		"converted and filtered":   {figures, `x.filter(t, t < 0.0).map(t, t / BY)`, `x.filter(t, t > 0.0).map(t, t / BY)`, `y.map(t, t * BY)`, []any{750, -100}, []any{}, ""},
		"reversed inside a map":    {byPit, `{"a": x.a.map(t, t / BY).reverse()}`, `{"a": x.a.map(t, t / BY)}`, `{"a": y.a.map(t, t * BY)}`, values{"a": []any{300, 100}}, values{"a": []any{10}}, ""},
		"only converted, in a map": {byPit, `{"a": x.a.map(t, t / BY)}`, `{"a": x.a.map(t, t / BY)}`, `{"a": y.a.map(t, t * BY)}`, values{"a": []any{300, 100}}, values{"a": []any{10}}, `{"a":[100]}`},
		"reversed, two or more":    {figures, `(x[1] > 0.0 ? x.map(t, t / BY).reverse() : [])`, `x.map(t, t / BY)`, `y.map(t, t * BY)`, []any{300, 100, 200}, []any{20, 10}, ""},
		"converted, two or more":   {figures, `(x[1] > 0.0 ? x.map(t, t / BY) : [])`, `x.map(t, t / BY)`, `y.map(t, t * BY)`, []any{300, 100, 200}, []any{30, 10}, "[300,100]"},
		"reversed, never alike":    {figures, `(1 / int(x[0] - x[1]) > 5 ? [] : x.map(t, t / BY).reverse())`, `x.map(t, t / BY)`, `y.map(t, t * BY)`, []any{300, 100, 200}, []any{20, 10}, ""},
		"only reversed":            {figures, `x.reverse()`, `x`, `y`, []any{1, 2, 3}, []any{3, 2}, "[2,3]"},
		"filtered, and added to":   {figures, `x.filter(t, t < 250.0).map(t, t / BY)`, `x.map(t, t / BY)`, `y.map(t, t * BY)`, []any{300, 200}, []any{20, 4}, "[300,200,400]"},
	} {
		steps := fmt.Sprintf(`{convert: c.x, to: {y: %s}, up: 'BY < 50.0 ? %s : %s', down: '%s'}`, c.def, c.wrong, c.right, c.down)
		for sent := range 2 {
			m := newMisreading(`{create: c, fields: {x: `+c.def+`}}`, steps, values{"x": c.first})
			must.Get(m.ana.Edit(2, update("c", "r", values{"y": c.saved}), false))
			if sent == 1 {
				m.ana.Sync()
			}
			m.amend("100.0")
			m.ana.Sync()
			doc, _ := m.Public.Get(1, "c", "r")
			if got, isTold := story.Show(doc["x"]), len(m.conflicts()) > 0; isTold != (c.want == "") || !isTold && got != c.want {
				t.Errorf("%s, with %d sent before: the figures are %s, with %d conflicts", name, sent, got, len(m.conflicts()))
			}
		}
	}
}

// The wrong lens shows [2, 3, 4]. The 2 that Ana removes is the 1, and the record has a 2 as well.
func TestARemovalThatCannotBePlacedIsAConflictEvenIfItsFigureIsThere(t *testing.T) {
	const steps = `{convert: c.x, to: {y: {type: array, of: number}}, up: 'x.map(t, BY < 50.0 ? t + 1.0 : t)', down: 'y.map(t, BY < 50.0 ? t - 1.0 : t)'}`
	m := newMisreading(`{create: c, fields: {x: {type: array, of: number}}}`, steps, values{"x": []any{1, 2, 3}})
	must.Get(m.ana.Edit(2, update("c", "r", values{"y": []any{3, 4}}), false))
	m.amend("100.0")
	m.ana.Sync()
	if doc, _ := m.Public.Get(1, "c", "r"); story.Show(doc["x"]) != "[2,3]" && len(m.conflicts()) == 0 {
		t.Errorf("the figures are %v, with no conflict", doc["x"])
	}
}

// The wrong lens shows 5 and -5 as each other. Ana removes the first member on show, which is really 5.
func TestARemovalOfAMemberThatOnlyLooksFamiliarIsPlacedOrTold(t *testing.T) {
	const negated = `{convert: c.cm, to: {m: {type: array, of: number}}, up: 'cm.map(x, BY == 100.0 ? x : -x)', down: 'm.map(x, BY == 100.0 ? x : -x)'}`
	for _, colleagues := range [][]any{nil, {5, -5, 0}} {
		start := func() *misreading {
			m := newMisreading(`{create: c, fields: {cm: {type: array, of: number, merge: set}}}`, negated, values{"cm": []any{5, -5}})
			if bo := m.NewDevice("bo"); colleagues != nil {
				must.Get(bo.Edit(1, update("c", "r", values{"cm": colleagues}), false))
				bo.Sync()
			}
			must.Get(m.ana.Edit(2, update("c", "r", values{"m": []any{5}}), false))
			return m
		}
		eachOrder(t, start, 1, func(t *testing.T, m *misreading) {
			if doc, _ := m.Public.Get(1, "c", "r"); slices.Contains(doc["cm"].([]any), any(5.0)) && len(m.conflicts()) == 0 {
				t.Errorf("the set is %v, with no conflict", doc["cm"])
			}
		})
	}
}

func TestARemovalIsToldIfAWrongLensShowedOtherMembersAsTheSameArray(t *testing.T) {
	const mirrored = `{convert: c.cm, to: {m: {type: array, of: number}},
		up: 'BY == 100.0 ? cm : cm.map(x, -x).reverse()', down: 'BY == 100.0 ? m : m.map(x, -x).reverse()'}`
	start := func() *misreading {
		m := newMisreading(`{create: c, fields: {cm: {type: array, of: number}}}`, mirrored, values{"cm": []any{-5, 5}})
		must.Get(m.ana.Edit(2, update("c", "r", values{"m": []any{5}}), false)) // the -5 on show is the 5
		return m
	}
	eachOrder(t, start, 1, func(t *testing.T, m *misreading) {
		if doc, _ := m.Public.Get(1, "c", "r"); slices.Contains(doc["cm"].([]any), any(5.0)) && len(m.conflicts()) == 0 {
			t.Errorf("the array is %v, with no conflict", doc["cm"])
		}
	})
}

func TestAMisledEditDoesNotReadTheEditsBeforeIt(t *testing.T) {
	m := newMisreading(`{create: c, fields: {cm: {type: array, of: number}}}`, fmt.Sprintf(metres, ""), values{"cm": []any{100, 200}})
	const edits, measured = 400, 20
	for i := range edits {
		must.Get(m.ana.Edit(2, update("c", "r", values{"m": []any{10, 20, 31 + i}}), false))
	}
	m.amend("100.0")
	allocations := func(edits int) float64 {
		return testing.AllocsPerRun(edits-1, func() { m.ana.Send(m.ana.Unsent(), "") })
	}
	early := allocations(measured)
	allocations(edits - 2*measured)
	if late := allocations(measured); late > 2*early {
		t.Errorf("an early edit makes %v allocations, and a late one %v", early, late)
	}
	m.ana.Sync()
	if doc, _ := m.Public.Get(1, "c", "r"); story.Show(doc["cm"]) != "[100,200,43000]" || len(m.conflicts()) > 0 {
		t.Errorf("the depths are %v, with %d conflicts", doc["cm"], len(m.conflicts()))
	}
}
