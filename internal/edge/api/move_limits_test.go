package api_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// withPhotos gives the record x so many photos, each with a caption.
func (d *desk) withPhotos(from, count int, caption string) {
	var ops []string
	for i := range count {
		ops = append(ops, strings.Replace(photo(fmt.Sprint("p", from+i), "x", ""), `"set": {`, `"set": {"caption": "`+caption+`", `, 1))
		if len(ops)*(len(caption)+128) >= 256<<10 || i == count-1 {
			d.send(1, strings.Join(ops, ",")).verdicts("applied")
			ops = nil
		}
	}
}

// The parcel is larger than one command, and crosses between nodes on at least one of its ways.
func TestALargeFamilyMovesWhole(t *testing.T) {
	t.Parallel()
	const photos = 6000
	n := nodetest.Start(t, 3, func(config *node.Config) {
		config.Cluster.Shards, config.API, config.Migrations = 6, api.Options{Wait: patience}, must.Get(migration.Load(fernhollow+"migrations"))
	})[0]
	s := &server{t: t, waited: new(atomic.Int64), node: n.Node, url: n.URL}
	ana := &desk{server: s, space: "a:crew", name: "ana", seen: "0"}
	ana.send(1, create("x", `{"title": "Pump"}`))
	ana.withPhotos(0, photos, strings.Repeat("c", 1500))
	began := time.Now()
	s.tour("x", "a:crew", "b:crew", "c:crew", "d:crew")
	t.Log("three moves took", time.Since(began))
	ana.send(1, op("update", "inspections.photos", "p5999", `{"url": "late"}`)).verdicts("applied")
	s.get("/v1/spaces/a:crew/records/photos?version=5").has(`{"records": []}`)
	if moved := must.Get(s.client().AllRecords(t.Context(), "d:crew", "photos", 5)); len(moved) != photos {
		t.Errorf("%d photos have arrived", len(moved))
	}
	s.get("/v1/spaces/d:crew/records/photos/p5999?version=5").has(`{"url": "late"}`)
}

func TestAFamilyThatIsTooLargeStaysWhereItIs(t *testing.T) {
	t.Parallel()
	const each = 900 << 10
	s, spaces := start(t), crews(t)
	ana := &desk{server: s, space: spaces[0], name: "ana", seen: "0"}
	ana.send(1, create("x", `{"title": "Pump"}`))
	ana.withPhotos(0, move.MaxBytes/each+1, strings.Repeat("c", each))
	s.move("x", spaces[0], spaces[1]).fails(model.TooLarge)
	ana.send(1, update("x", `{"notes": "still here"}`)).verdicts("applied")
}

func TestTheRulesJudgeAMove(t *testing.T) {
	t.Parallel()
	s, spaces := start(t), crews(t)
	as := func(name string) *server { return s.as(auth.Grant{Subject: name, Write: spaces[:]}) }
	s.desk("ana", spaces[0]).send(1, create("x", `{"title": "Pump", "inspector": "ana"}`))
	s.publishRules(1, `{name: own, collection: inspections, on: delete, allow: before.inspector == auth.sub}`).has(`{}`)
	as("bo").move("x", spaces[0], spaces[1]).fails(model.RuleRefused)
	as("ana").move("x", spaces[0], spaces[1]).has(`{}`)
	s.publishRules(1, `{name: broken, collection: inspections, on: move, allow: "1 / (size(before.title) - 4) > 0"}`).has(`{}`)
	as("ana").move("x", spaces[1], spaces[2]).fails(model.RuleUndecided)
	s.job(spaces[1], "x", 1).has(`{}`)
}

func TestAChildThatItsOtherParentHidesArrivesDeleted(t *testing.T) {
	t.Parallel()
	s := startWith(t, version(1, `{create: inspections}, {create: meters}, {create: readings, fields: {note: string,
		job: {type: ref, to: inspections, on_delete: cascade}, meter: {type: ref, to: meters, on_delete: cascade}}}`))
	spaces := crews(t)
	s.desk("ana", spaces[0]).send(1, create("x", `{}`), op("create", "meters", "m", `{}`),
		op("create", "readings", "r", `{"job": "x", "meter": "m", "note": "high"}`), op("delete", "meters", "m", ""))
	s.tour("x", spaces[:]...)
	reading := "/v1/spaces/" + spaces[2] + "/records/readings/r?version=1"
	s.get(reading).fails(model.NoRecord)
	s.desk("cy", spaces[2]).look().send(1, op("restore", "readings", "r", "")).verdicts("applied")
	s.get(reading).has(`{"note": "high"}`)
	s.conflictsIn(spaces[2]).has(`{"conflicts": []}`)
}

func TestAnEditThatMayOnlyCreateLeavesARecordThatHasMovedAlone(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "tablet", 1, create("i1", `{"title": "mine"}`)).verdicts("applied")
	s.tour("i1", "north:crew", "south:crew")
	body := fmt.Sprintf(`{"version": 1, "writer": "import", "onlyNew": true, "edits": [{"seq": 1, "seen": 1, "ops": [%s]}]}`, create("i1", `{"title": "imported"}`))
	s.do("POST", crew+"/edits", body).verdicts("id_taken")
	s.job("south:crew", "i1", 1).has(`{"title": "mine"}`)
}

func TestAVerdictOutlivesItsReasonAndItsPosition(t *testing.T) {
	t.Parallel()
	s := start(t, func(config *node.Config) { config.Retention = time.Second })
	edits := []string{update("x", `{"title": "early"}`), create("x", `{"title": "Pump"}`), update("x", `{"title": "old"}`)}
	s.write(1, "w", 1, edits...).says("does not exist")
	s.write(1, "other", 1, update("x", `{"title": "new"}`))
	eventually(t, "the reason to expire", func() bool { return !strings.Contains(string(s.write(1, "w", 1, edits...).body), "does not exist") })
	s.write(1, "w", 1, edits...).verdicts("record_missing", "applied", "applied")
	s.job("north:crew", "x", 1).has(`{"title": "new"}`)
}
