package api_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func incident(name string) model.File {
	return must.Get(admin.LoadFiles(fernhollow + "incident/" + name))[0]
}

var badSix, amendedSix, secondTry = incident("006-bad.yaml"), incident("006-amended.yaml"), incident("007-second-try.yaml")

func (s *server) post(verb string, body any) answer {
	s.t.Helper()
	return s.do("POST", "/v1/admin/catalog/"+verb, string(must.Get(json.Marshal(body))))
}

func TestADryRunCountsWhatBecomesOfRealValues(t *testing.T) {
	t.Parallel()
	files := must.Get(admin.LoadFiles(fernhollow + "migrations"))
	// On a busy machine even three records can outlast the usual limit on a sample.
	s := start(t, func(c *node.Config) { c.Migrations, c.API.SweepWithin = c.Migrations[:1], time.Hour })
	s.write(1, "w", 1,
		create("a", `{"title": "a", "status": "open", "location": "53.5,-1.25", "depth_cm": 120, "pressure_psi": 33.3, "inspector": "Ana"}`),
		create("b", `{"title": "b", "status": "ask Sam", "location": "unknown"}`),
		create("c", `{"title": "c", "status": "WIP", "location": "53.50, -1"}`),
		create("d", `{"title": "d", "status": "gone"}`), op("delete", "inspections", "d", ""),
	)
	files = append(files, badSix)
	s.post("check", model.Check{Files: files}).has(`{"records": 3, "complete": true, "next": null, "versions": [
		{"version": 2},
		{"lenses": [{"real": {"values": 3, "fellBack": 1, "inexact": 1, "examples": [{"outcome": "exact"},
			{"outcome": "fell_back", "space": "north:crew", "id": "b", "before": {"status": "ask Sam"}, "after": {"status": "other"}},
			{"outcome": "inexact", "back": {"status": "in progress"}}]}}]},
		{"version": 4},
		{"lenses": [{"real": {"values": 1, "inexact": 0}}, {"real": {"values": 1, "inexact": 0}}, {"real": {"values": 3}}]},
		{"lenses": [{"real": {"values": 1}}, {"real": {"values": 3, "failed": 2}}],
		 "previews": [{"id": "a", "before": {"depth_cm": 120}, "after": {"depth_m": 12, "lat": -1.25}}, {}, {}]}]}`)
	s.get("/v1/catalog").has(`{"revision": 1}`)

	s.post("publish", model.Publish{Files: files}).has(`{"revision": 6}`)
	s.post("check", model.Check{Files: files}).has(`{"versions": []}`)
	s.get(crew + "/untranslated?version=2").has(`{"records": [], "next": null}`)
	page := s.get(crew + "/untranslated?version=6&limit=1").has(`{"records": [{"collection": "inspections", "id": "b",
		"fields": [{"field": "lat", "written": [{"field": "location", "value": "unknown"}]}, {"field": "lon"},
			{"field": "status", "written": [{"value": "ask Sam"}]}]}]}`)
	s.get(crew + "/untranslated?version=6&after=" + url.QueryEscape(*decode[model.UntranslatedRecords](page.body).Next)).
		has(`{"records": [{"id": "c"}], "next": null}`)

	s.write(6, "new", 1, create("e", `{"title": "e", "depth_m": 2}`))
	s.post("check", model.Check{Files: []model.File{amendedSix}, Amend: true}).has(`{"versions": [{"amendment": true, "lenses": [
		{"real": {"changed": 2, "examples": [{}, {"outcome": "changed", "before": {"depth_m": 12}, "after": {"depth_m": 1.2}},
			{}, {"id": "e", "before": {"depth_cm": 20}, "after": {"depth_cm": 200}}]}}, {}]}]}`)
}

func TestASampleIsBoundedAndPagesCoverEveryRecord(t *testing.T) {
	t.Parallel()
	const spaces, each = 5, 9000 // some shard has more than a page
	s := start(t)
	for space := range spaces {
		request := model.Edits{Version: 5, Writer: "w"}
		for i := range each {
			if i%1000 == 0 {
				request.Edits = append(request.Edits, model.Edit{Seq: uint64(len(request.Edits) + 1)})
			}
			ops := &request.Edits[len(request.Edits)-1].Ops
			*ops = append(*ops, lens.NamedOp{
				Op: "create", Collection: "inspections", ID: fmt.Sprint(i), Set: model.Document{"title": "x", "depth_cm": 1},
			})
		}
		s.submit(fmt.Sprintf("g%d:crew", space), request)
	}
	request, progress := model.Check{Files: []model.File{badSix}}, []float64{}
	note := func(sum model.Checked) { progress = append(progress, sum.Progress) }
	sample := must.Get(s.client().Check(t.Context(), request, note))
	if sample.Complete || sample.Records == 0 || sample.Records > 4000 {
		t.Errorf("a sample of two shards has %d records, and complete is %t", sample.Records, sample.Complete)
	}
	request.All = true
	all := must.Get(s.client().Check(t.Context(), request, note))
	values := all.Versions[0].Lenses[0].Real.Values
	if !all.Complete || all.Records != spaces*each || values != spaces*each {
		t.Errorf("got %d records and %d values, want %d", all.Records, values, spaces*each)
	}
	if len(progress) < 2 || !slices.IsSorted(progress) {
		t.Errorf("progress was %v", progress)
	}
	request.After = "nonsense"
	s.post("check", request).fails(model.BadRequest)
}

func TestAMistakeIsRefusedUnlessItIsIntended(t *testing.T) {
	t.Parallel()
	s := start(t)
	wrong := model.File{Name: "6.yaml", Source: strings.Replace(badSix.Source, "depth_m * 10.0", "depth_m * 100.0", 1)}
	refused := func(a answer, revision int) {
		t.Helper()
		if a.fails(model.Refused); !strings.Contains(string(a.body), "--allow-loss") {
			t.Errorf("the refusal does not name the way past it: %s", a.body)
		}
		s.get("/v1/catalog").has(fmt.Sprintf(`{"revision": %d}`, revision))
	}
	refused(s.post("publish", model.Publish{Files: []model.File{wrong}}), 5)
	s.post("publish", model.Publish{Files: []model.File{wrong}, AllowLoss: true}).has(`{"revision": 6}`)
	s.post("publish", model.Publish{Files: []model.File{wrong}}).has(`{"results": [{"changed": false}]}`)
	s.post("amend", model.Amend{File: amendedSix}).has(`{"revision": 7}`)
	refused(s.post("amend", model.Amend{File: wrong}), 7)
	refused(s.post("rollback", model.Rollback{Version: 6, Amend: &wrong}), 7)
	s.post("rollback", model.Rollback{Version: 6, Amend: &wrong, AllowLoss: true}).has(`{"revision": 8}`)
}

func TestARollbackSaysWhatItTouched(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "old", 1, create("a", `{"title": "a", "depth_cm": 120}`))
	child := model.File{Name: "7.yaml", Source: "{version: 7, steps: [{add: inspections.cost, type: int}]}"}
	s.post("publish", model.Publish{Files: []model.File{badSix, child}}).has(`{}`)
	s.write(6, "six", 1, update("a", `{"depth_m": 2}`), update("a", `{"risk": 4}`),
		update("nobody", `{}`), create("b", `{"title": "b", "risk": 1}`))
	s.write(7, "seven", 1, update("a", `{"cost": 9, "lat": 54}`))
	s.write(1, "old", 2, update("a", `{"depth_cm": 200}`), update("a", `{"notes": "unrelated"}`))

	s.post("rollback", model.Rollback{Version: 6, Amend: &amendedSix}).has(`{}`)
	s.write(6, "six", 5, update("a", `{"depth_m": 3}`))
	s.get("/v1/admin/catalog/impact?version=6").has(`{"complete": true, "sampled": false,
		"versions": [{"version": 6, "edits": 4}, {"version": 7, "edits": 1}],
		"only": [{"field": "inspections.risk", "values": 2}, {"field": "inspections.cost", "values": 1}]}`)
	s.get("/v1/admin/catalog/review?version=6").has(`{"edits": [
		{"space": "north:crew", "position": 2, "why": "wrote", "ops": [{"set": {"depth_m": 2}}]}, {"position": 3, "why": "saw"},
		{"version": 7, "why": "wrote"}, {"version": 1, "position": 7, "why": "older"}]}`)
	s.get("/v1/admin/catalog/review?version=4").has(`{"edits": [], "next": null}`)
	s.get("/v1/admin/catalog/impact?version=9").fails(model.Unpublished)
}

// version returns the file of a version that follows the one before it.
func version(number int, steps ...string) model.File {
	return model.File{Name: fmt.Sprint(number, ".yaml"), Source: fmt.Sprintf("{version: %d, steps: [%s]}", number, strings.Join(steps, ", "))}
}

// startWith returns a server that has these versions in place of Fernhollow's.
func startWith(t *testing.T, files ...model.File) *server {
	s := start(t, func(c *node.Config) { c.Migrations = nil })
	must.Get(s.client().Publish(t.Context(), files...))
	return s
}

func TestAnAmendmentIsTriedOnWhatTheNewVersionWrote(t *testing.T) {
	t.Parallel()
	convert := func(part int) model.File {
		return version(2, fmt.Sprintf(`{convert: inspections, from: [ref], to: {ref: string},
			up: 'ref.split("/")[0] + "-" + ref.split("/")[1]', down: 'ref.split("-")[0] + "/" + ref.split("-")[%d]'}`, part))
	}
	s := startWith(t, version(1, "{create: inspections, fields: {ref: string}}"), convert(1))
	s.write(2, "new", 1, create("a", `{"ref": "LDS-1"}`), create("b", `{"ref": "LDS-2"}`))
	s.post("check", model.Check{Files: []model.File{convert(2)}, Amend: true}).has(`{"versions": [{"lenses": [
		{"real": {"values": 2, "failed": 2}, "mistake": "it fails on 2 of 2 real values, and --max-failing allows 1%"}]}]}`)
}

func TestAReviewListsTheEditsThatAFormulaMayHaveMisled(t *testing.T) {
	t.Parallel()
	first := version(1, "{create: inspections, fields: {title: string, depth_cm: number}}")
	depth := func(by int) model.File {
		return version(2, fmt.Sprintf("{add: inspections.depth_m, type: number, from: depth_cm / %d.0}", by))
	}
	s := startWith(t, first, depth(10))
	s.write(1, "old", 1, create("a", `{"depth_cm": 120}`), update("a", `{"depth_cm": 121}`))
	s.write(2, "new", 1, update("a", `{"depth_m": 13}`), update("a", `{"title": "too deep"}`))
	s.post("amend", model.Amend{File: depth(100)}).has(`{}`)
	s.get("/v1/admin/catalog/review?version=2").has(`{"edits": [{"position": 3, "why": "wrote"}, {"position": 4, "why": "saw"}]}`)

	s = startWith(t, first, version(2, "{filter: inspections, where: depth_cm == null || depth_cm > 100.0}"))
	s.write(2, "new", 1, create("a", `{"depth_cm": 120}`))
	s.get("/v1/admin/catalog/review?version=2").has(`{"edits": [{"position": 1, "why": "wrote"}]}`)
}

func TestAReviewListsTheEditsOfAVersionThatRestoresTheLens(t *testing.T) {
	t.Parallel()
	metres := func(by int) model.File {
		return version(2, fmt.Sprintf("{convert: inspections.cm, to: {m: number}, up: cm / %d.0, down: m * %[1]d.0}", by))
	}
	s := startWith(t, version(1, "{create: inspections, fields: {cm: number}}"), metres(10))
	s.write(1, "old", 1, create("a", `{"cm": 120}`))
	must.Get(s.client().Rollback(t.Context(), 2, nil))
	must.Get(s.client().Publish(t.Context(), model.File{Name: "3.yaml", Source: "{version: 3, parent: 1, steps: [{restore: inspections.m, from: 2}]}"}))
	s.write(3, "new", 1, update("a", `{"m": 13}`))
	s.post("amend", model.Amend{File: metres(100)}).has(`{}`)
	s.get("/v1/admin/catalog/review?version=2").has(`{"edits": [{"position": 2, "why": "wrote"}]}`)
}

func TestAnImpactHasTheFieldsThatOnlyRetiredVersionsShare(t *testing.T) {
	t.Parallel()
	s := startWith(t, version(1, "{create: inspections, fields: {title: string, fax: string}}"),
		version(2, "{remove: inspections.fax}"), version(3, "{restore: inspections.fax}"))
	s.write(3, "new", 1, create("a", `{"fax": "0113 496 0000"}`))
	s.get("/v1/admin/catalog/impact?version=3").has(`{"only": []}`)
	must.Get(s.client().Retire(t.Context(), 1))
	s.get("/v1/admin/catalog/impact?version=3").has(`{"only": [{"field": "inspections.fax", "values": 1}]}`)
}

// Whichever order they land in, the rollback is made once, and nothing descends from it unwithdrawn.
func TestOperatorsRaceToRollBackAndToPublish(t *testing.T) {
	t.Parallel()
	s := start(t)
	must.Get(s.client().Publish(t.Context(), badSix))
	var operators errgroup.Group
	for range 3 {
		operators.Go(func() error {
			_, err := s.client().Rollback(t.Context(), 6, &amendedSix)
			return err
		})
	}
	operators.Go(func() error {
		_, err := s.client().Publish(t.Context(), model.File{Name: "7.yaml", Source: "{version: 7, steps: []}"})
		if admin.Is(err, model.Refused) {
			return nil
		}
		return err
	})
	if err := operators.Wait(); err != nil {
		t.Fatal(err)
	}
	catalog := must.Get(s.client().Catalog(t.Context()))
	if catalog.Head != 5 || !catalog.Versions[5].Amended || len(catalog.Entries) != len(catalog.Versions)+1 {
		t.Errorf("got %d entries, and %+v", len(catalog.Entries), catalog.Versions)
	}
}

// After the whole incident, every way of reading must tell each version the same story as its record.
func TestEveryReadAgreesAtEveryVersion(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "old", 1,
		create("a", `{"title": "a", "address": "5 High St, Leeds, LS1", "status": "ask Sam", "depth_cm": 120, "location": "53.5,-1.25"}`))
	must.Get(s.client().Publish(t.Context(), badSix))
	s.write(6, "six", 1,
		update("a", `{"depth_m": 2, "lat": 54.25, "risk": 4, "site": {"city": "York"}, "inspectors": ["Ana", "Bo"]}`))
	must.Get(s.client().Rollback(t.Context(), 6, &amendedSix))
	must.Get(s.client().Publish(t.Context(), secondTry))
	s.write(7, "seven", 1, update("a", `{"depth_mm": 3000}`))

	depths := map[int][2]string{6: {`{"depth_m": 2}`, `{"depth_m": 3}`}, 7: {`{"depth_mm": 2000}`, `{"depth_mm": 3000}`}}
	for version := 1; version <= 7; version++ {
		at := fmt.Sprint("?version=", version)
		depth, own := depths[version]
		if !own {
			depth = [2]string{`{"depth_cm": 200}`, `{"depth_cm": 300}`}
		}
		record := s.get(crew + "/records/inspections/a" + at).has(depth[1])
		answer{t: t, body: s.get("/v1/admin/export" + at).body}.holds(`{"record": ` + string(record.body) + `}`)

		var streamed, told []model.Document
		for line := range strings.Lines(string(s.get(crew + "/changes" + at + "&follow=false").body)) {
			if change := decode[model.Change]([]byte(line)); change.Author != "" { // the other is the repair, which changes no value here
				streamed = append(streamed, change.Ops[0].Set)
			}
		}
		history := s.get(crew + "/records/inspections/a/history" + at).
			has(`{"complete": true, "history": [{"version": 1}, {"written": {"set": {"depth_m": 2}}}, {"previous": ` +
				depth[0] + `}]}`)
		for _, event := range decode[model.History](history.body).History {
			told = append(told, event.Translated.Set)
		}
		for _, sets := range [][]model.Document{streamed, told} {
			record.holds(string(must.Get(json.Marshal(overlay(sets...)))))
		}

		conflicts := decode[model.Conflicts](s.get(crew + "/conflicts" + at).body).Conflicts
		last := answer{t: t, body: must.Get(json.Marshal(conflicts[len(conflicts)-1]))}
		last.holds(`{"lost": {"author": "six", "value": 2, "set": ` + depth[0] +
			`}, "won": {"author": "seven", "set": ` + depth[1] + `}}`)
	}
}

// overlay applies sets in order.
func overlay(sets ...model.Document) model.Document {
	sum := model.Document{}
	for _, set := range sets {
		for key, v := range set {
			if inner, ok := v.(model.Document); ok {
				old, _ := sum[key].(model.Document)
				v = overlay(old, inner)
			}
			sum[key] = v
		}
	}
	return sum
}

// The lens cuts the address at the wrong place, and has been in use for longer than histories are kept.
func TestAnAmendmentListsTheRecordsThatItCouldNotRepair(t *testing.T) {
	t.Parallel()
	split := func(separator string) model.File {
		return version(2, fmt.Sprintf("{split: inspections.address, into: [street, city], separator: %q}", separator))
	}
	s := start(t, func(c *node.Config) { c.Migrations, c.Retention = nil, 300*time.Millisecond })
	must.Get(s.client().Publish(t.Context(), version(1, "{create: inspections, fields: {address: string}}"), split(" ")))
	s.write(1, "old", 1, create("plain", `{"address": "Elm, Ely"}`), create("merged", `{"address": "Elm, Ely"}`))
	s.write(2, "new", 1, update("merged", `{"city": "York"}`))
	s.write(1, "old", 3, based("update", "inspections", "merged", `{"address": "Oak, Ely"}`, `{"address": "Elm, Ely"}`))
	const impact = "/v1/admin/catalog/impact?version=2"
	eventually(t, "the histories to expire", func() bool { return len(decode[model.Impact](s.get(impact).body).Unrepaired) > 0 })
	s.post("amend", model.Amend{File: split(", ")}).has(`{"results": [{"mayMissItems": true}]}`)
	s.get(impact).has(`{"complete": true, "unrepaired": [{"space": "north:crew", "collection": "inspections", "id": "merged"}]}`)
}
