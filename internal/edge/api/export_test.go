package api_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A pacedRecorder lets a test act between two pages of a stream.
type pacedRecorder struct {
	*httptest.ResponseRecorder
	after func(page string)
}

func (r pacedRecorder) Write(page []byte) (int, error) {
	defer r.after(string(page))
	return r.ResponseRecorder.Write(page)
}

// export returns an export of every space at version 2.
func (s *server) export(afterPage func(string)) string {
	lines := s.exportOf("", afterPage)
	if why := failureOf(lines); why != "" {
		s.t.Fatalf("the export broke off: %s", why)
	}
	return lines
}

// exportOf returns the lines of an export. If it breaks off, the last must say why.
func (s *server) exportOf(space string, afterPage func(string)) (lines string) {
	out, request := pacedRecorder{httptest.NewRecorder(), afterPage}, httptest.NewRequest(http.MethodGet, s.url+"/v1/admin/export?version=2&space="+space, nil)
	request.Header.Set("Authorization", "Bearer "+s.token)
	request.Header.Set("Shapeshift-Problem", "line")
	defer func() {
		why := recover()
		if why != nil && why != http.ErrAbortHandler {
			panic(why)
		}
		lines = out.Body.String()
		if (why != nil) != (failureOf(lines) != "") {
			s.t.Errorf("the export ended with %v, and with the problem %q", why, failureOf(lines))
		}
	}()
	s.node.ServeHTTP(out, request)
	return lines
}

// failureOf returns why an export has broken off, or "".
func failureOf(lines string) string {
	_, last, isThere := strings.Cut(lines, `{"problem":`)
	if !isThere {
		return ""
	}
	return decode[model.Problem]([]byte(strings.TrimSuffix(last, "}\n"))).Detail
}

// withTwoSites returns two spaces in the order of an export. Each has a job named after it, at the site Mill.
func withTwoSites(t *testing.T, adjust ...func(*node.Config)) (s *server, spaces []string) {
	t.Parallel()
	s = startTwoVersions(t, `{create: jobs, fields: {place: string, notes: string}}`, `{extract: jobs, key: [place], into: sites, reference: site}`, adjust...)
	return s, s.addTwoJobs()
}

func (s *server) addTwoJobs() (spaces []string) {
	for _, space := range []string{"north:a", "north:b"} {
		s.addJob(space, space)
	}
	for space := range s.client().Spaces(s.t.Context()) {
		spaces = append(spaces, space.Name)
	}
	return spaces
}

func (s *server) addJob(space, id string) {
	op := lens.NamedOp{Op: "create", Collection: "jobs", ID: id, Set: map[string]any{"place": "Mill", "notes": strings.Repeat(id, 200)}}
	s.submit(space, model.Edits{Version: 1, Writer: id, Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{op}}}}).verdicts("applied")
}

func TestAnExportHasEachSpacesOwnEntityAfterAMove(t *testing.T) {
	s, spaces := withTwoSites(t)
	move := sync.OnceFunc(func() { must.Get(s.client().Move(t.Context(), spaces[0], "jobs", spaces[0], 2, spaces[1])) })
	out := s.export(func(page string) {
		if strings.Contains(page, `"sites"`) {
			move()
		}
	})
	if strings.Count(out, `"sites"`) != 2 {
		t.Errorf("got %s", out)
	}
}

// trimLog adds jobs to a space until its log has lost all that it has now.
func (s *server) trimLog(space string) {
	count, head := 0, s.get("/v1/spaces/"+space+"/records/jobs?version=1&limit=1").header.Get(model.CursorHeader)
	eventually(s.t, "the log is trimmed", func() bool {
		count++
		s.addJob(space, fmt.Sprint("job", count))
		return s.get("/v1/spaces/"+space+"/changes?version=1&follow=false&limit=1&after="+head).status == http.StatusGone
	})
}

func TestAnExportOutlastsTheLogOfABusySpace(t *testing.T) {
	s, spaces := withTwoSites(t, func(c *node.Config) { c.LogBytes = 1 })
	fill := sync.OnceFunc(func() { s.trimLog(spaces[1]) })
	if out := s.export(func(string) { fill() }); strings.Count(out, `"sites"`) != 2 {
		t.Errorf("got %.500s", out)
	}
}

func TestAnExportOutlastsMovesThatTheLogHasLost(t *testing.T) {
	s, spaces := withTwoSites(t, func(c *node.Config) { c.LogBytes = 1 })
	disturb := sync.OnceFunc(func() {
		for i, space := range spaces {
			must.Get(s.client().Move(t.Context(), space, "jobs", space, 2, spaces[1-i]))
		}
		s.trimLog(spaces[1])
	})
	out := s.export(func(string) { disturb() })
	for _, id := range spaces {
		if count := strings.Count(out, `"id":"`+id+`"`); count != 1 {
			t.Errorf("%s is there %d times", id, count)
		}
	}
}

func TestAnExportFetchesARecordThatHasMovedAndThenChangedItsCollection(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {place: string, notes: string}}`, `{partition: jobs, into: repairs, where: 'place == "Shop"'}`)
	spaces := s.addTwoJobs()
	s.addJob(spaces[1], "stays")
	move := sync.OnceFunc(func() { must.Get(s.client().Move(t.Context(), spaces[1], "jobs", spaces[1], 1, spaces[0])) })
	out := s.export(func(page string) {
		if move(); strings.Contains(page, `"stays"`) {
			s.desk("ana", spaces[0]).send(1, op("update", "jobs", spaces[1], `{"place": "Shop"}`)).verdicts("applied")
		}
	})
	if count := strings.Count(out, `"id":"`+spaces[1]+`"`); count != 1 {
		t.Errorf("it is there %d times", count)
	}
}

// exportMovingVisit returns how often an export has a visit that goes to another job, after which a job leaves the space.
// It returns -1 if the export breaks off, and gives that as the reason.
// By then the export has read the jobs a and m0 to m998, but not y or z.
func exportMovingVisit(t *testing.T, space, from, to, leaving string) int {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {visits: {type: list, of: {who: string}}}}`, `{add: jobs.x, type: int}`)
	office, others := s.desk("office", "north:a"), op("create", "jobs", to, `{}`)
	for i := range reads.DefaultPageItems {
		others += "," + op("create", "jobs", fmt.Sprint("m", i), `{}`)
	}
	office.send(1, others, op("create", "jobs", from, `{"visits": [{"id": "v", "who": "Ana"}]}`))
	disturb := sync.OnceFunc(func() {
		office.send(1, `{"op": "update", "collection": "jobs.visits", "id": "v", "parent": "`+to+`"}`).verdicts("applied")
		must.Get(s.client().Move(t.Context(), office.space, "jobs", leaving, 1, "north:b"))
	})
	out := s.exportOf(space, func(string) { disturb() })
	if why := failureOf(out); strings.Contains(why, "an entry of jobs.visits in north:") {
		return -1
	} else if why != "" {
		t.Fatalf("the export broke off: %s", why)
	}
	return strings.Count(out, "Ana")
}

func TestAnExportHasAnItemWhoseFormerParentThenMoves(t *testing.T) {
	if count := exportMovingVisit(t, "", "y", "z", "y"); count != 1 {
		t.Errorf("it is there %d times", count)
	}
}

func TestAnExportSaysThatAnItemHasLeftWithAParentThatWasAlreadySent(t *testing.T) {
	if count := exportMovingVisit(t, "", "z", "a", "a"); count != -1 {
		t.Errorf("the export has succeeded, and has it %d times", count)
	}
}

func TestAnExportHasAnItemOnceOrFailsIfEitherParentMoves(t *testing.T) {
	t.Parallel()
	for _, c := range [][4]string{{"", "z", "a", "z"}, {"", "z", "a", "a"}, {"", "a", "z", "a"}, {"", "a", "z", "z"}, {"", "y", "z", "z"}, {"north:a", "z", "a", "z"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			if count := exportMovingVisit(t, c[0], c[1], c[2], c[3]); count != 1 && count != -1 {
				t.Errorf("it is there %d times", count)
			}
		})
	}
}

func TestAnExportHasEachRecordAndItemOnceWhileTheyChangePlaces(t *testing.T) {
	t.Parallel()
	for name, isTrimmed := range map[string]bool{"with its log": false, "with a trimmed log": true} {
		t.Run(name, func(t *testing.T) {
			s := startTwoVersions(t, `{create: jobs, fields: {place: string, notes: string, visits: {type: list, of: {who: string}}, parts: {type: array, of: {sku: string}}}}`,
				`{extract: jobs.parts, into: parts, parent: job}, {partition: jobs, into: repairs, where: 'place == "Shop"'}`, func(c *node.Config) {
					if isTrimmed {
						c.LogBytes = 1
					}
				})
			office, between := s.desk("office", "north:a"), []string{}
			for i := range reads.DefaultPageItems {
				id := fmt.Sprint("m", i)
				between = append(between, op("create", "jobs", id, `{"parts": [{}]}`))
			}
			office.send(1, strings.Join(between, ","), op("create", "jobs", "b", `{"place": "Shop", "notes": "Mended"}`), op("create", "jobs", "c", `{"notes": "Broken"}`),
				op("create", "jobs", "a", `{"visits": [{"id": "v", "who": "Ana"}], "parts": [{"sku": "Seal"}]}`),
				op("create", "jobs", "z", `{"visits": [{"id": "w", "who": "Ben"}], "parts": [{"sku": "Valve"}]}`))
			disturb := sync.OnceFunc(func() {
				office.send(1, op("update", "jobs", "b", `{"place": "Mill"}`), op("update", "jobs", "c", `{"place": "Shop"}`),
					`{"op": "update", "collection": "jobs.visits", "id": "v", "parent": "z"}, {"op": "update", "collection": "jobs.visits", "id": "w", "parent": "a"}`,
				).verdicts("applied", "applied", "applied")
				if isTrimmed {
					s.trimLog(office.space)
				}
			})
			out := s.export(func(string) { disturb() })
			for _, text := range []string{"Mended", "Broken", "Ana", "Ben", "Seal", "Valve"} {
				if count := strings.Count(out, `"`+text+`"`); count != 1 {
					t.Errorf("%s is there %d times", text, count)
				}
			}
		})
	}
}

func TestAnExportHasEachRecordOnceWhileTheyMove(t *testing.T) {
	t.Parallel()
	// A route is the spaces through which a job moves, in the order of the export, once the second has been read. The last is new.
	for _, route := range [][]int{{3, 0}, {0, 3}, {0, 2, 3}, {2, 3}, {3, 2, 0}, {0, 3, 0}, {3, 0, 3}, {0, 1}, {3, 4}, {0, 4, 3}} {
		t.Run(fmt.Sprint(route), func(t *testing.T) {
			s := startTwoVersions(t, jobs, `{extract: jobs.photos, into: photos, parent: job}`)
			create := func(space, id string) {
				op := lens.NamedOp{Op: "create", Collection: "jobs", ID: id, Set: map[string]any{"photos": []any{map[string]any{"url": id}}}}
				s.submit(space, model.Edits{Version: 1, Writer: id, Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{op}}}}).verdicts("applied")
			}
			for i := range 4 {
				create(fmt.Sprint("north:", i), "stays")
			}
			var spaces []string
			for space := range s.client().Spaces(t.Context()) {
				spaces = append(spaces, space.Name)
			}
			spaces = append(spaces, "north:new")
			create(spaces[route[0]], "moves")
			out := s.export(func(page string) {
				for ; strings.Contains(page, spaces[1]) && len(route) > 1; route = route[1:] {
					must.Get(s.client().Move(t.Context(), spaces[route[0]], "jobs", "moves", 1, spaces[route[1]]))
				}
			})
			got := map[string]int{}
			for line := range strings.Lines(out) {
				got[fmt.Sprint(decode[model.Exported]([]byte(line)).Collection, " ", strings.Contains(line, "moves"))]++
			}
			if want := map[string]int{"jobs true": 1, "photos true": 1, "jobs false": 4, "photos false": 4}; !maps.Equal(got, want) || len(route) > 1 {
				t.Errorf("got %v:\n%s", got, out)
			}
		})
	}
}

func TestAnExportMarksWhatItCouldNotTranslate(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {depth: string}}`,
		`{convert: jobs, from: [depth], to: {depth: {type: number, required: true}}, up: {depth: double(depth)}, down: {depth: string(depth)}}`)
	s.write(1, "ana", 1, op("create", "jobs", "j", `{"depth": "1,5"}`)).verdicts("applied")
	s.get("/v1/admin/export?version=2").holds(`{"untranslated": [{}]}`)
}

func TestASearchFoldsCase(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "ana", 1, create("a", `{"title": "ΟΔΟΣ"}`), create("b", `{"title": "οδος"}`), create("c", `{"title": "Straße"}`))
	const both = `{"id": "a"}, {"id": "b"}`
	for text, want := range map[string]string{"οδος": both, "ΟΔΟΣ": both, "STRASSE": `{"id": "c"}`} {
		s.get(crew + "/records/inspections?version=1&search=" + url.QueryEscape(text)).has(`{"records": [` + want + `]}`)
	}
}

func TestAnEntityThatNobodyHasWrittenHasAnEmptyHistory(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: orders, fields: {customer: string}}`, `{extract: orders, key: customer, into: customers, reference: customer_id}`)
	s.write(1, "ana", 1, op("create", "orders", "o", `{"customer": "Acme"}`)).verdicts("applied")
	s.get(crew + "/records/customers/Acme/history?version=2").has(`{"history": []}`)
	s.get(crew + "/records/customers/Nobody/history?version=2").fails(model.NoRecord)
}
