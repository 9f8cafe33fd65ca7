package api_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests are about edits whose records have left the space to which they are sent.

const jobsWithLists = `{create: inspections, fields: {title: string, used: {type: int, merge: sum}, tags: {type: list, of: string}}}`

// carry moves a job from one space to another.
func (s *server) carry(id, from, to string) {
	s.t.Helper()
	s.do("POST", "/v1/spaces/"+from+"/records/inspections/"+id+"/move?version=1", fmt.Sprintf(`{"to": %q}`, to)).has(`{}`)
}

func TestAnEditThatFollowsItsRecordKeepsItsNumberAndCountsOnce(t *testing.T) {
	t.Parallel()
	s, spaces := startWithSteps(t, jobsWithLists), crews(t)
	a, b, c := spaces[0], spaces[1], spaces[2]
	office := s.desk("office", a)
	office.send(1, create("j", `{"used": 10}`), create("k", `{}`))
	s.carry("j", a, b)
	s.carry("j", b, c)
	add := save(`{"used": 11}`, `{"used": 10}`)
	edits := []string{add, update("k", `{"title": "Here"}`), add + "," + update("k", `{"title": "Apart"}`), update("j", `{"usde": 1}`), add}
	verdicts := []string{"applied", "applied", "parted", "invalid", "applied"}
	office.send(1, edits...).verdicts(verdicts...)
	s.job(c, "j", 1).has(`{"used": 12}`)
	s.job(a, "j", 1).fails(model.NoRecord).holds(fmt.Sprintf(`{"movedTo": %q}`, b))
	s.get("/v1/spaces/" + c + "/log").says(fmt.Sprintf(`"via":%q`, a)).omits("launch")

	s.carry("j", c, a)
	office.seq -= len(edits)
	office.send(1, edits...).verdicts(verdicts...)
	office.seq--
	office.send(1, save(`{"used": 12}`, `{"used": 10}`)).fails(model.NumberUsed).holds(`{"next": 8}`)
	office.send(1, add).verdicts("applied")
	s.job(a, "j", 1).has(`{"used": 13}`)
}

// The first attempt stops at the job's new space, which is out of service.
func TestANumberIsReservedWhileItsEditIsOnItsWay(t *testing.T) {
	t.Parallel()
	s, spaces := startWithSteps(t, jobsWithLists), crews(t)
	office := s.desk("office", spaces[0])
	office.send(1, create("j", `{}`), create("k", `{}`))
	s.carry("j", spaces[0], spaces[1])
	quarantine := func(on bool) { must.Do(t, s.node.Shards.Quarantine(t.Context(), spaces[1], on)) }
	again := func(ops string) answer {
		office.seq = 2
		return office.send(1, ops)
	}
	quarantine(true)
	again(update("j", `{"title": "Late"}`)).fails(model.Quarantined)
	again(update("k", `{"title": "Other"}`)).fails(model.NumberUsed).holds(`{"next": 4}`)
	quarantine(false)
	again(update("j", `{"title": "Late"}`)).verdicts("applied")
	s.job(spaces[1], "j", 1).has(`{"title": "Late"}`)
}

func TestAnEditThatFollowsOneRecordReachesNoOtherThere(t *testing.T) {
	t.Parallel()
	s, spaces := startWithSteps(t, jobsWithLists), crews(t)
	office := s.desk("office", spaces[0])
	office.send(1, create("j", `{}`))
	s.desk("cleo", spaces[1]).send(1, create("theirs", `{"title": "Cleo's"}`))
	s.carry("j", spaces[0], spaces[1])
	office.send(1, update("j", `{"title": "Mine"}`)+","+update("theirs", `{"title": "Mine"}`), create("j", `{}`)).verdicts("parted", "id_taken")
	s.job(spaces[1], "theirs", 1).has(`{"title": "Cleo's"}`)
}

func TestFollowersOfBothSpacesKeepUpWithAMove(t *testing.T) {
	t.Parallel()
	s, spaces := startWithSteps(t, jobsWithLists), crews(t)
	a, b := spaces[0], spaces[1]
	s.desk("ana", a).send(1, create("j", `{"title": "Ana's"}`))
	s.desk("bo", a).send(1, update("j", `{"title": "Bo's"}`))
	cleo := s.desk("cleo", b)
	cleo.send(1, create("1", `{}`), create("2", `{}`), create("3", `{}`))
	before := cleo.look().seen
	s.carry("j", a, b)
	for _, name := range []string{a, b} {
		must.Do(t, s.node.Fold(t.Context(), name))
		f := s.follower(name, 1)
		f.agrees(f.view(), "a follower from the start")
	}
	s.get("/v1/spaces/" + a + "/changes?version=1&follow=false&after=1&limit=1").has(`{"ops": [{"op": "update", "set": {"title": "Bo's"}, "inexact": null}]}`)
	s.get("/v1/spaces/" + a + "/changes?version=1&follow=false&after=2").has(fmt.Sprintf(`{"ops": [{"op": "delete"}], "movedTo": %q}`, b))
	s.get("/v1/spaces/" + b + "/changes?version=1&follow=false&after=" + before).has(fmt.Sprintf(`{"ops": [{"op": "create"}], "movedFrom": %q}`, a))
	s.get("/v1/spaces/" + b + "/conflicts?version=1&after=" + before).has(`{"conflicts": [{"lost": {"value": "Ana's"}}]}`)
	s.get("/v1/spaces/" + b + "/records/inspections/j/history?version=1").has(
		`{"complete": false, "history": [{"written": {"op": "arrive"}}], "earlier": [{"author": "bo"}], "conflicts": [{}]}`)
	s.conflictsIn(a).has(`{"conflicts": []}`)
}

// The op is made from the whole array, as the job's new space has it.
func TestAVerdictShowsNothingOfTheSpaceToWhichAnEditHasFollowedItsItem(t *testing.T) {
	t.Parallel()
	s, spaces := startWithSteps(t, `{create: inspections, fields: {parts: {type: array, of: {name: string, note: string}}}}`,
		`{extract: inspections.parts, into: parts, parent: job, key: name}`), crews(t)
	office := s.desk("office", spaces[0])
	office.send(2, create("j", `{}`), op("create", "parts", "seal", `{"job": "j", "name": "seal"}`))
	s.carry("j", spaces[0], spaces[1])
	s.desk("cleo", spaces[1]).send(1, update("j", `{"parts": [{"name": "secret"}, {"name": "seal"}]}`))
	note := func(text string) string {
		return based("update", "parts", "seal", `{"note": `+text+`}`, `{"job": "j"}`)
	}
	office.send(2, note(`7`), note(`"Leak"`)).verdicts("invalid", "applied").omits("secret").says("another space")
	s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("secret")
	s.job(spaces[1], "j", 1).has(`{"parts": [{"name": "secret"}, {"name": "seal", "note": "Leak"}]}`)
}

// The office may write only to the first space. It says that Cleo's part is one of its own job's.
func TestAnEditThatFollowsOneRecordReachesNoItemOfAnotherThere(t *testing.T) {
	t.Parallel()
	s, spaces := startWithSteps(t, `{create: inspections, fields: {parts: {type: array, of: {name: string}}}}`,
		`{extract: inspections.parts, into: parts, parent: job, key: name}`), crews(t)
	office, cleo := s.desk("office", spaces[0]), s.desk("cleo", spaces[1])
	office.send(2, create("j", `{}`))
	cleo.send(2, create("theirs", `{}`), op("create", "parts", "p", `{"job": "theirs", "name": "Cleo's"}`))
	s.carry("j", spaces[0], spaces[1])
	office.send(2, based("update", "parts", "p", `{"name": "Mine"}`, `{"job": "j"}`), op("create", "parts", "p", `{"job": "j", "name": "Mine"}`)).
		verdicts("parted", "parted")
	s.job(spaces[1], "theirs", 1).has(`{"parts": [{"name": "Cleo's"}]}`)
}
