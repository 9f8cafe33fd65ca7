package api_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// startContest returns desks for Ana and Bo, once Bo's title has replaced Ana's unseen.
func startContest(t *testing.T) (s *server, ana, bo *desk) {
	s = start(t)
	ana, bo = s.desk("ana", "north:crew"), s.desk("bo", "north:crew")
	ana.send(1, create("j", `{"title": "Pump"}`))
	ana.look()
	bo.look()
	ana.send(1, update("j", `{"title": "Ana's"}`))
	bo.send(5, update("j", `{"title": "Bo's"}`))
	return s, ana, bo
}

func TestAConflictIsSettledForEverybody(t *testing.T) {
	t.Parallel()
	for side, c := range map[string]struct{ title, other string }{model.Lost: {"Ana's", model.Won}, model.Won: {"Bo's", model.Lost}} {
		t.Run(side, func(t *testing.T) {
			s, ana, bo := startContest(t)
			key := s.conflictKeys(ana.space)[0]
			ana.keep(1, key, side).verdicts("applied")
			ana.seq--
			ana.keep(1, key, side).verdicts("applied")
			ana.seq--
			ana.keep(1, key, c.other).fails(model.NumberUsed)
			bo.keep(5, key, side).verdicts("applied")
			bo.keep(5, key, c.other).verdicts("conflict_closed")

			s.job(ana.space, "j", 1).has(fmt.Sprintf(`{"title": %q}`, c.title))
			s.conflictsIn(ana.space).has(`{"conflicts": []}`)
			s.get(crew + "/log?after=3&limit=1").has(fmt.Sprintf(`{"edits": [{"author": "ana", "keep": {"conflict": %q, "side": %q}}]}`, key, side))
			s.get(crew + "/rejections").has(fmt.Sprintf(`{"rejections": [{"keep": {"conflict": %q, "side": %q}}]}`, key, c.other))
		})
	}
}

func TestKeepingTheLostSideLeavesLaterWorkAlone(t *testing.T) {
	t.Parallel()
	s, ana, _ := startContest(t)
	key := s.conflictKeys(ana.space)[0]
	s.desk("cy", ana.space).look().send(1, update("j", `{"title": "Cy's"}`))
	ana.keep(1, key, model.Lost).verdicts("applied")
	s.job(ana.space, "j", 1).has(`{"title": "Cy's"}`)
	s.conflictsIn(ana.space).has(`{"conflicts": [{"lost": {"value": "Ana's"}, "won": {"value": "Cy's"}}]}`)
}

func TestKeepingTheWorkThatLostToADeleteRestoresItsRecord(t *testing.T) {
	t.Parallel()
	s := start(t)
	ana := s.desk("ana", "north:crew")
	ana.send(1, create("j", `{"title": "Pump"}`))
	bo := s.desk("bo", ana.space).look()
	ana.send(1, update("j", `{"notes": "gas smell"}`))
	bo.send(1, op("delete", "inspections", "j", "")).verdicts("applied")
	ana.keep(1, s.conflictKeys(ana.space)[0], model.Lost).verdicts("applied")
	s.job(ana.space, "j", 1).has(`{"notes": "gas smell"}`)
	s.conflictsIn(ana.space).has(`{"conflicts": []}`)
}

func TestAWrongSettlementIsAVerdictAndSettlesNothing(t *testing.T) {
	t.Parallel()
	s, ana, _ := startContest(t)
	key := s.conflictKeys(ana.space)[0]
	for _, wrong := range [][2]string{{key, "both"}, {key, ""}, {"", ""}, {"", model.Lost}, {"?", model.Lost}, {key[:len(key)-4], model.Lost}, {key + "AA", model.Won}} {
		ana.keep(1, wrong[0], wrong[1]).verdicts("invalid")
	}
	s.do("POST", crew+"/edits", fmt.Sprintf(`{"version": 1, "writer": "w", "edits": [{"seq": 1, "keep": {"conflict": %q, "side": "lost"}, "ops": [%s]}]}`,
		key, update("j", `{"title": "x"}`))).verdicts("invalid")
	reader := &desk{server: s.as(auth.Grant{Subject: "cy", Read: []string{"*"}}), space: ana.space, name: "cy"}
	reader.keep(1, key, model.Lost).verdicts("forbidden")
	s.desk("ana", "north:other").keep(1, key, model.Lost).verdicts("record_missing")
	s.conflictsIn(ana.space).has(fmt.Sprintf(`{"conflicts": [{"conflict": %q}]}`, key))
	s.get(crew + "/rejections").has(`{"next": null}`)
}

// Conflicts are opened and settled on both sides of two folds.
func TestOpenConflictsAreListedInOrderWhereverTheyRest(t *testing.T) {
	t.Parallel()
	s := start(t)
	ana, bo := s.desk("ana", "north:crew"), s.desk("bo", "north:crew")
	var want []string
	for round := range 3 {
		for _, id := range []string{"z", "a", "m"} {
			lost := fmt.Sprint(id, round)
			ana.look().send(1, create(id, fmt.Sprintf(`{"title": %q}`, lost)))
			bo.send(1, update(id, `{"title": "Bo's"}`))
			want = append(want, lost)
		}
		ana.keep(1, s.conflictKeys(ana.space)[round], model.Won).verdicts("applied")
		if want = slices.Delete(want, round, round+1); round < 2 {
			must.Do(t, s.node.Fold(t.Context(), ana.space))
		}
		for _, limit := range []int{1, 100} {
			var got []string
			for after := (&model.Cursor{}); after != nil; {
				page := decode[model.Conflicts](s.get(fmt.Sprint(crew, "/conflicts?version=5&limit=", limit, "&after=", after)).has(`{}`).body)
				for _, c := range page.Conflicts {
					got = append(got, c.Lost.Value.(string))
				}
				after = page.Next
			}
			if !slices.Equal(got, want) {
				t.Fatalf("in round %d, %d at a time, the lost values are %v, and not %v", round, limit, got, want)
			}
		}
	}
}

// BenchmarkListingConflicts lists 40 conflicts, in a space whose pages and tail have many records and edits that have none.
func BenchmarkListingConflicts(b *testing.B) {
	s := start(b)
	const records, conflicts = 100_000, 40
	var creates, updates []string
	for i := range records {
		creates = append(creates, create(fmt.Sprint(i), `{"title": "Pump", "address": "5 High St, Leeds, LS1"}`))
	}
	s.write(1, "office", 1, creates...).has(`{}`)
	for i := range conflicts {
		if updates = append(updates, update(fmt.Sprint(i*records/conflicts), `{"address": "1 Low St, Hull, HU1"}`)); i%(conflicts/2) == conflicts/2-1 {
			must.Do(b, s.node.Fold(b.Context(), "north:crew"))
			s.write(1, fmt.Sprint("ana", i), 1, updates...).has(`{}`)
			updates = nil
		}
	}
	if got := len(s.conflictKeys("north:crew")); got != conflicts {
		b.Fatalf("there are %d conflicts", got)
	}
	for b.Loop() {
		must.Get(io.Copy(io.Discard, s.open("GET", crew+"/conflicts?version=5", "").Body))
	}
}

// Whatever kind of field it is, a write that says nothing of what it has seen replaces Ana's value with a conflict.
func TestToOverwriteAColleagueUnseenIsAlwaysAConflict(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {title: string, address: string, cm: int, lead: string, used: {type: int, merge: sum},
			notes: {type: string, merge: text}, tags: {type: array, of: string, merge: set}, codes: {type: array, of: string}, extra: json,
			parts: {type: array, of: {sku: string, note: string}}, rows: {type: array, of: {sku: string, note: string}}}}`,
		`{split: inspections.address, into: [street, city], separator: ", "}, {wrap: inspections.lead, into: crew},
			{convert: inspections.cm, to: {m: number}, up: double(cm) / 100.0, down: int(math.round(m * 100.0))},
			{extract: inspections.rows, into: rows, parent: job, key: sku}`)
	const item, changed = `[{"sku": "a", "note": "Worn"}]`, `[{"sku": "a", "note": "Bent"}]`
	for i, c := range []struct {
		version           int
		anas, replacement string
	}{
		{1, `"title": "Pump"`, `"title": "Valve"`},
		{1, `"address": "Elm, Ely"`, `"address": "Oak, York"`},
		{1, `"address": "Elm, Ely"`, `"address": "Elm, York"`},
		{1, `"address": "Elm, Ely"`, `"address": null`},
		{2, `"address": "Elm, Ely"`, `"city": "York"`},
		{1, `"cm": 120`, `"cm": 130`},
		{2, `"cm": 120`, `"m": 3`},
		{1, `"lead": "Ana"`, `"lead": "Bo"`},
		{2, `"lead": "Ana"`, `"crew": ["Bo"]`},
		{1, `"used": 3`, `"used": 7`},
		{1, `"notes": "Gas smell"`, `"notes": "Fine"`},
		{1, `"tags": ["gas"]`, `"tags": ["old"]`},
		{1, `"codes": ["a"]`, `"codes": ["b"]`},
		{1, `"extra": {"a": 1}`, `"extra": {"a": 2}`},
		{1, `"parts": ` + item, `"parts": ` + changed},
		{1, `"parts": ` + item, `"parts": []`},
		{1, `"rows": ` + item, `"rows": ` + changed},
		{1, `"rows": ` + item, `"rows": []`},
	} {
		for _, how := range []string{"create", "update", "based update"} {
			t.Run(fmt.Sprint(i, " ", how), func(t *testing.T) {
				s := node.in(t)
				for _, hasSeen := range []bool{false, true} {
					space := fmt.Sprint(ownSpace(t), hasSeen)
					ana, office := s.desk("ana", space), s.desk("office", space)
					field, _, _ := strings.Cut(c.anas, ":")
					ana.send(1, map[string][]string{
						"create": {create("j", "{"+c.anas+"}")}, "update": {create("j", `{}`), update("j", "{"+c.anas+"}")},
						"based update": {create("j", `{}`), save("{"+c.anas+"}", "{"+field+": null}")},
					}[how]...)
					if hasSeen {
						office.look()
					}
					office.send(c.version, update("j", "{"+c.replacement+"}")).verdicts("applied")
					s.job(space, "j", c.version).has("{" + c.replacement + "}")
					if conflicts := s.conflictsIn(space); hasSeen {
						conflicts.has(`{"conflicts": []}`)
					} else {
						conflicts.has(`{"conflicts": [{"lost": {"author": "ana"}, "won": {"author": "office"}}]}`)
					}
				}
			})
		}
	}
}

func TestAFigureWithNoBaseConflictsWithEachAdditionThatItMissed(t *testing.T) {
	t.Parallel()
	s := startWithSteps(t, `{create: inspections, fields: {used: {type: int, merge: sum}}}`)
	s.write(1, "office", 1, create("j", `{"used": 100}`))
	for _, writer := range []string{"ana", "bo"} {
		s.write(1, writer, 1, save(`{"used": 150}`, `{"used": 100}`))
	}
	s.job("north:crew", "j", 1).has(`{"used": 200}`)
	s.write(1, "office", 2, update("j", `{"used": 7}`))
	s.job("north:crew", "j", 1).has(`{"used": 7}`)
	s.conflictsIn("north:crew").has(`{"conflicts": [{}, {}]}`).says(`"author":"ana"`).says(`"author":"bo"`)
}
