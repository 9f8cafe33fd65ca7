package api_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
)

func TestAMoveThatNobodyWaitsForIsFinished(t *testing.T) {
	t.Parallel()
	s, spaces := start(t), crews(t)
	s.desk("ana", spaces[0]).send(1, create("x", `{"title": "Pump"}`))
	s.freeze("x", spaces[0], spaces[1])
	eventually(t, "the record to leave", func() bool { return s.job(spaces[0], "x", 1).status == model.NoRecord.Status })
	s.job(spaces[1], "x", 1).has(`{"title": "Pump"}`)
}

func TestEditsAreForwardedOnlyForTheRetention(t *testing.T) {
	t.Parallel()
	s, spaces := start(t, func(config *node.Config) { config.Retention = time.Second }), crews(t)
	ana := s.desk("ana", spaces[0])
	ana.send(1, create("x", `{"title": "Pump"}`))
	ana.look()
	s.move("x", spaces[0], spaces[1]).has(`{}`)
	eventually(t, "the old space's writers to be cut off", func() bool {
		return decode[model.Verdicts](ana.send(1, update("x", `{"fax": "1"}`)).body).Verdicts[0].Code == "forbidden"
	})
	ana.send(1, update("x", `{"notes": "too late"}`)).verdicts("forbidden")
	s.job(spaces[0], "x", 1).fails(model.NoRecord).holds(fmt.Sprintf(`{"movedTo": %q}`, spaces[1]))
	s.job(spaces[1], "x", 1).has(`{"title": "Pump", "notes": null}`)
}

func TestTheRulesJudgeAForwardedEditByItsAuthorAndItsRecord(t *testing.T) {
	t.Parallel()
	s, spaces := start(t), crews(t)
	ana, bo := s.desk("ana", spaces[0]), s.desk("bo", spaces[0])
	s.publishRules(1, `{name: own, collection: inspections, on: update, allow: before.inspector == auth.sub}`).has(`{}`)
	ana.send(1, create("x", `{"title": "Pump", "inspector": "ana"}`)).verdicts("applied")
	ana.look()
	bo.look()
	s.move("x", spaces[0], spaces[1]).has(`{}`)
	bo.send(1, update("x", `{"notes": "Bo's"}`)).verdicts("rule_refused")
	ana.send(1, update("x", `{"inspector": "bo"}`)).verdicts("applied")
	s.move("x", spaces[1], spaces[0]).has(`{}`)
	ana.look().send(1, update("x", `{"notes": "Ana's"}`)).verdicts("rule_refused")
	bo.send(1, update("x", `{"notes": "Bo's"}`)).verdicts("applied")
}

// The rejections end the first pages before the arrival.
func TestAPagedHistoryHasTheWritesBeforeAnArrivalOnce(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("i1", `{"title": "Valve"}`), update("i1", `{"title": 1}`), update("i1", `{"title": 2}`)).verdicts("applied", "invalid", "invalid")
	for _, way := range [][2]string{{"north:crew", "south:crew"}, {"south:crew", "north:crew"}} {
		must.Get(s.client().Move(t.Context(), way[0], "inspections", "i1", 1, way[1]))
	}
	var earlier []model.Written
	for after := "0"; ; {
		page := decode[model.History](s.get(crew + "/records/inspections/i1/history?version=1&limit=1&after=" + after).body)
		if earlier = append(earlier, page.Earlier...); page.Next == nil {
			break
		}
		after = page.Next.String()
	}
	if len(earlier) != 1 {
		t.Errorf("got %+v", earlier)
	}
}

// The photo stays behind with another record, so the history reaches back to before its own record left and returned.
func TestAPagedHistorySaysWhatAnEarlierDepartureOverwrote(t *testing.T) {
	t.Parallel()
	s := start(t)
	give := func(parent string) string {
		return fmt.Sprintf(`{"op": "update", "collection": "inspections.photos", "id": "p", "parent": %q}`, parent)
	}
	s.write(1, "w", 1, create("i1", `{"title": "Valve"}`), create("i2", `{"title": "Pump"}`), photo("p", "i2", "a0"), update("i1", `{"notes": "Leaks"}`)).
		verdicts("applied", "applied", "applied", "applied")
	s.tour("i1", "north:crew", "south:crew", "north:crew")
	s.write(1, "w", 5, give("i1")).verdicts("applied")
	path := crew + "/records/inspections/i1/history?version=1"
	var paged []model.Event
	for after := "0"; ; {
		page := decode[model.History](s.get(path + "&limit=1&after=" + after).body)
		if paged = append(paged, page.History...); page.Next == nil {
			break
		}
		after = page.Next.String()
	}
	whole := decode[model.History](s.get(path).body).History
	if got, want := must.Get(json.Marshal(paged)), must.Get(json.Marshal(whole)); string(got) != string(want) {
		t.Errorf("in pages:\n%s\nwhole:\n%s", got, want)
	}
	if !slices.ContainsFunc(whole, func(e model.Event) bool { return e.MovedTo != "" && len(e.Overwritten) == 2 }) {
		t.Errorf("no departure took both writes: %+v", whole)
	}
}

// The visit is hidden, and its note rejected, because its site's customer is deleted.
func TestASecondTryRestoresTheRecordsToWhichReferencesCascade(t *testing.T) {
	t.Parallel()
	s := startWith(t, version(1, `{create: inspections, fields: {title: string}},
		{create: sites, fields: {owner: {type: ref, to: inspections, on_delete: cascade}}},
		{create: visits, fields: {notes: string, site: {type: ref, to: sites, on_delete: cascade}}}`))
	spaces := crews(t)
	for i, way := range [][]string{{spaces[0]}, {spaces[1], spaces[2]}} {
		first, last := way[0], way[i]
		s.desk("ana", first).send(1, create("x", `{}`), op("create", "sites", "s", `{"owner": "x"}`), op("create", "visits", "v", `{"site": "s"}`),
			op("delete", "inspections", "x", ""), op("update", "visits", "v", `{"notes": "rust"}`), op("restore", "inspections", "x", "")).
			verdicts("applied", "applied", "applied", "applied", "record_deleted", "applied")
		s.tour("x", way...)
		s.desk("cy", last).look().send(1, op("delete", "inspections", "x", ""))
		s.do("POST", "/v1/admin/spaces/"+first+"/rejections/5/apply", `{"restore": true}`).has(`{}`)
		s.get("/v1/spaces/" + last + "/records/visits/v?version=1").has(`{"notes": "rust"}`)
	}
}

func TestAMovedChildNeverBelongsToANamesakeOfItsOtherParent(t *testing.T) {
	t.Parallel()
	s := startWith(t, version(1, `{create: inspections, fields: {title: string}}, {create: meters},
		{create: readings, fields: {job: {type: ref, to: inspections, on_delete: cascade}, meter: {type: ref, to: meters, on_delete: cascade}}}`))
	spaces := crews(t)
	a, b, c := spaces[0], spaces[1], spaces[2]
	ana, bo := s.desk("ana", a), s.desk("bo", b)
	for _, id := range []string{"live", "deleted"} {
		ana.send(1, create(id, `{}`), op("create", "meters", id, `{}`), op("create", "readings", id, fmt.Sprintf(`{"job": %q, "meter": %q}`, id, id)))
		bo.send(1, op("create", "meters", id, `{}`))
	}
	bo.send(1, op("delete", "meters", "deleted", ""))
	for _, id := range []string{"live", "deleted"} {
		s.move(id, a, b).fails(model.IDTaken)
		s.get("/v1/spaces/" + a + "/records/readings/" + id + "?version=1").has(`{}`)
	}
	// The reading has lost its meter on the way, and is still not to be hidden. It may go back to its own.
	s.move("deleted", a, c).has(`{}`)
	s.move("deleted", c, b).fails(model.IDTaken)
	s.move("deleted", c, a).has(`{}`)
	s.get("/v1/spaces/" + a + "/records/readings/deleted?version=1").has(`{}`)
	// A reading may also follow its meter.
	s.move("live", a, c).has(`{}`)
	s.do("POST", "/v1/spaces/"+a+"/records/meters/live/move?version=1", fmt.Sprintf(`{"to": %q}`, a+"2")).has(`{}`)
	s.move("live", c, a+"2").has(`{}`)
}

func TestAMoveLeavesTheItemsOfTheNewSpaceTheirIDs(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: inspections, fields: {photos: {type: array, of: {url: string}}}}`,
		`{extract: inspections.photos, into: photos, parent: job, key: url}`)
	spaces := crews(t)
	a, b := spaces[0], spaces[1]
	ana, bo := s.desk("ana", a), s.desk("bo", b)
	with := func(job, photo string) []string {
		return []string{create(job, `{}`), op("create", "photos", photo, fmt.Sprintf(`{"job": %q, "url": "a.jpg"}`, job))}
	}
	ana.send(2, slices.Concat(with("x", "1"), with("y", "2"), with("z", "3"))...)
	bo.send(2, slices.Concat(with("theirs", "1"), with("gone", "2"), []string{op("delete", "inspections", "gone", "")})...)
	s.move("x", a, b).fails(model.IDTaken)
	s.tour("y", a, b)
	s.tour("z", a, b, a, b)
	s.get("/v1/spaces/" + b + "/records/photos/1?version=2").has(`{"job": "theirs"}`)
	// An id that comes from a key starts with that of its record.
	ana.send(1, create("old", `{"photos": [{"url": "b.jpg"}]}`))
	bo.send(1, create("older", `{"photos": [{"url": "b.jpg"}]}`))
	s.move("old", a, b).has(`{}`)
}

// Each job numbers its lines from 1, so two jobs of one space share ids as a matter of course.
func TestItemsThatEachRecordNumbersNeverStopAMove(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][2]string{
		"in an array": {`{create: inspections, fields: {lines: {type: array, of: {id: string, sku: string}}}}`},
		"by key":      {`{create: inspections, fields: {lines: {type: array, of: {id: string, sku: string}}}}`, `, key: sku`},
		"in a list":   {`{create: inspections, fields: {lines: {type: array, of: {sku: string}}}}, {alter: inspections.lines, type: list}`},
	} {
		t.Run(name, func(t *testing.T) {
			s := startTwoVersions(t, steps[0], `{extract: inspections.lines, into: lines, parent: job`+steps[1]+`}`)
			spaces := crews(t)
			a, b := spaces[0], spaces[1]
			ana, one := s.desk("ana", a), `{"id": "1", "sku": "seal"}`
			two := one + `, {"id": "2", "sku": "bolt"}`
			ana.send(1, create("x", `{"lines": [`+one+`]}`), create("y", `{"lines": [`+one+`]}`)).verdicts("applied", "applied")
			s.desk("bo", b).send(1, create("theirs", `{"lines": [`+two+`]}`))
			ana.look()
			s.tour("x", a, b, a, b)
			ana.send(1, update("x", `{"lines": [`+two+`]}`)).verdicts("applied")
			s.get("/v1/spaces/" + b + "/records/lines/2@x?version=2").has(`{"sku": "bolt"}`)
		})
	}
}

func TestALateEditLeavesTheItemsOfTheNewSpaceTheirIDs(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: inspections, fields: {photos: {type: array, of: {url: string}}}}`,
		`{extract: inspections.photos, into: photos, parent: job, key: url}`)
	spaces := crews(t)
	a, b, c := spaces[0], spaces[1], spaces[2]
	ana, bo := s.desk("ana", a), s.desk("bo", b)
	add := func(id, job string) string {
		return op("create", "photos", id, fmt.Sprintf(`{"job": %q, "url": "%s.jpg"}`, job, id))
	}
	ana.send(2, create("x", `{}`), create("y", `{}`), add("own", "x"))
	bo.send(2, create("theirs", `{}`), add("1", "theirs"))
	ana.look()
	s.tour("x", a, b)
	s.tour("y", a, c, b)
	ana.send(2, add("1", "x"), add("1", "y")).verdicts("parted", "parted")
	ana.send(2, add("2", "x"), op("update", "photos", "own", `{"url": "new.jpg"}`)).verdicts("applied", "applied")
	s.get("/v1/spaces/" + b + "/records/photos/1?version=2").has(`{"job": "theirs"}`)
	s.get("/v1/spaces/" + b + "/records/photos/2?version=2").has(`{"job": "x"}`)
}

func TestALateEditCannotGiveAChildAParentThatHasStayed(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: inspections, fields: {title: string}}`,
		`{create: visits, fields: {job: {type: ref, to: inspections, on_delete: cascade}}}`)
	spaces := crews(t)
	a, b := spaces[0], spaces[1]
	office := s.desk("office", a)
	give := func(job string) string { return op("update", "visits", "v", fmt.Sprintf(`{"job": %q}`, job)) }
	office.send(2, create("x", `{}`), create("stays", `{}`), create("goes", `{}`), op("create", "visits", "v", `{"job": "x"}`))
	s.tour("x", a, b)
	s.tour("goes", a, b)
	office.send(2, give("stays")).verdicts("record_missing")
	s.get("/v1/spaces/" + b + "/records/visits/v?version=2").has(`{"job": "x"}`)
	office.send(2, give("goes")).verdicts("applied")
	s.get("/v1/spaces/" + b + "/records/visits/v?version=2").has(`{"job": "goes"}`)
}
