package api_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// saveAfterMoves has the office's change of a job's hours held once the job has made so many of its two moves. After both, the office
// saves the old hours again through a space. It returns the job as it is once the held edit has been applied.
func saveAfterMoves(t *testing.T, heldAfter int, through string) answer {
	t.Parallel()
	admin, route := start(t), []string{"north:crew", "north:second", "north:third"}
	for _, steps := range []string{
		`{version: 6, steps: [{create: jobs, fields: {risk: int, title: string, hours: string}}]}`,
		`{version: 7, steps: [{convert: jobs.hours, to: {hours: number}, up: double(hours), down: string(hours)}]}`,
	} {
		admin.do("POST", "/v1/admin/catalog/publish", `{"files": [`+fileJSON("%s", steps)+`]}`).has(`{}`)
	}
	office := admin.member("office", nil).desk("office", route[0])
	office.send(6, op("create", "jobs", "j", `{"hours": "2.0", "risk": 1}`)).verdicts("applied")
	admin.publishRules(6, `{name: risk, collection: jobs, on: update, allow: 100 / after.risk > 0}`).has(`{}`)
	for i, to := range route[1:] {
		if i == heldAfter {
			office.look().send(7, op("update", "jobs", "j", `{"hours": 3, "risk": 0}`)).verdicts("rule_undecided")
		}
		admin.freezeIn(6, "jobs", "j", route[i], to) // as release 0.3 did, although an edit is held
		admin.do("POST", "/v1/spaces/"+route[i]+"/records/jobs/j/move?version=6", fmt.Sprintf(`{"to": %q}`, to)).has(`{}`)
	}
	if through != route[0] {
		office = admin.member("office", nil).desk("office", through)
	}
	office.look().send(7, op("update", "jobs", "j", `{"title": "Pump", "hours": 2}`)).verdicts("applied")
	admin.publishRules(6).has(`{}`)
	eventually(t, "no edit to be held", func() bool { return len(decode[model.Rules](admin.get("/v1/admin/rules").body).Held) == 0 })
	job := "/v1/spaces/" + route[2] + "/records/jobs/j?version=7"
	admin.get(job).has(`{"risk": 0, "title": "Pump"}`)
	// The first of these finds that nothing is held any more, and the second need not ask.
	office.look().send(7, op("update", "jobs", "j", `{"risk": 4}`), op("update", "jobs", "j", `{"title": "Valve"}`)).verdicts("applied", "applied")
	return admin.get(job).has(`{"risk": 4, "title": "Valve"}`)
}

func TestAWholeSaveUndoesItsWritersHeldEditAfterTheRecordHasMoved(t *testing.T) {
	for moves := range 2 {
		for _, through := range []string{"north:crew", "north:third"} {
			t.Run(fmt.Sprint("held after ", moves, " moves and saved through ", through), func(t *testing.T) {
				saveAfterMoves(t, moves, through).has(`{"hours": 2}`)
			})
		}
	}
}
