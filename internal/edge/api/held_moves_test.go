package api_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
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

// leaveHeld has a device make some edits, of which a rule holds the first. Their job then moves, and the rule is removed.
func leaveHeld(t *testing.T, edit func(*server, *client.Space)) (admin *server, there string) {
	t.Parallel()
	admin = start(t, func(config *node.Config) { config.Files.Store = filestore.Dir{Path: t.TempDir()} })
	const from, steps = "north:crew", `{version: 6, steps: [{create: jobs, fields: {risk: int, photo: file, notes: {type: string, merge: text}}}]}`
	admin.do("POST", "/v1/admin/catalog/publish", `{"files": [`+fileJSON("%s", steps)+`]}`).has(`{}`)
	admin.write(6, "office", 1, op("create", "jobs", "j", `{"risk": 1, "notes": "valve on main"}`)).verdicts("applied")
	admin.publishRules(6, `{name: risk, collection: jobs, on: update, allow: 100 / after.risk > 0}`).has(`{}`)
	device := admin.member("ana", nil).tablet(6, client.NewMemory(), from)
	edit(admin, device.Space(from))
	device.Connect()
	must.Do(t, device.Sync(t.Context()))
	admin.awaitHeld(1)

	const to = "south:other"
	admin.freezeIn(6, "jobs", "j", from, to) // as release 0.3 did, although an edit is held
	admin.do("POST", crew+"/records/jobs/j/move?version=6", fmt.Sprintf(`{"to": %q}`, to)).has(`{}`)
	admin.get("/v1/spaces/" + to + "/records/jobs/j?version=6").has(`{"risk": 1}`)
	admin.publishRules(6).has(`{}`)
	admin.awaitHeld(0)
	return admin, "/v1/spaces/" + to
}

func TestAHeldWordThatFollowsItsRecordMergesWithNoConflict(t *testing.T) {
	admin, there := leaveHeld(t, func(_ *server, space *client.Space) {
		must.Get(space.Update("jobs", "j", map[string]any{"risk": 0, "notes": "valve in main"}))
		must.Get(space.Update("jobs", "j", map[string]any{"notes": "valve in spare"}))
	})
	admin.get(there + "/records/jobs/j?version=6").has(`{"risk": 0, "notes": "valve in spare"}`)
	admin.get(there + "/conflicts?version=6").has(`{"conflicts": []}`)
}

func TestAHeldPhotoFollowsItsRecord(t *testing.T) {
	const content = "a leaking valve"
	var ref string
	admin, there := leaveHeld(t, func(s *server, space *client.Space) {
		ref = s.upload("north:crew", content)
		must.Get(space.Update("jobs", "j", map[string]any{"risk": 0, "photo": ref}))
	})
	admin.get(there + "/records/jobs/j?version=6").has(fmt.Sprintf(`{"photo": %q}`, ref))
	file := admin.open("GET", fmt.Sprintf("%s/files/%x", there, sha256.Sum256([]byte(content))), "")
	defer file.Body.Close()
	if got := string(must.Get(io.ReadAll(file.Body))); got != content {
		t.Errorf("the new space answers %s with %q", file.Status, got)
	}
}

func TestAFormerHoldersLateEditIsAppliedOnceItIsReleased(t *testing.T) {
	t.Parallel()
	admin, spaces := start(t), crews(t)
	const own = `{name: own, collection: inspections, on: update, allow: before.inspector == auth.sub || auth.sub == "sue", former_holders: {by: inspector, for: 168h}}`
	ana, sue := admin.desk("ana", spaces[0]), admin.desk("sue", spaces[1])
	ana.send(1, create("x", `{"title": "Pump", "inspector": "ana"}`)).verdicts("applied")
	ana.look()
	admin.move("x", spaces[0], spaces[1]).has(`{}`)
	sue.look().send(1, update("x", `{"inspector": "cy"}`)).verdicts("applied")
	admin.publishRules(1, own, `{name: broken, collection: inspections, on: update, allow: int(after.title) > 0}`).has(`{}`)
	ana.send(1, update("x", `{"notes": "Gas leak"}`)).verdicts("rule_undecided")
	admin.publishRules(1, own).has(`{}`)
	eventually(t, "no edit to be held", func() bool { return len(decode[model.Rules](admin.get("/v1/admin/rules").body).Held) == 0 })
	admin.job(spaces[1], "x", 1).has(`{"notes": "Gas leak"}`)
}

func TestAnEditThatARuleHoldsOutlastsTheRetention(t *testing.T) {
	t.Parallel()
	admin := start(t, func(config *node.Config) { config.Retention = time.Second })
	ana := admin.desk("ana", "north:crew")
	ana.send(1, create("x", `{"title": "Pump"}`)).verdicts("applied")
	admin.publishRules(1, `{name: broken, collection: inspections, on: update, allow: int(after.title) > 0}`).has(`{}`)
	ana.look().send(1, update("x", `{"notes": "Gas leak"}`), update("x", `{"title": 1}`)).verdicts("rule_undecided", "invalid")
	eventually(t, "the invalid edit to expire", func() bool { return !strings.Contains(string(admin.get(crew+"/rejections").body), `"invalid"`) })
	admin.publishRules(1).has(`{}`)
	admin.awaitHeld(0)
	admin.job("north:crew", "x", 1).has(`{"notes": "Gas leak"}`)
}

func TestAnAdditionThatIsHeldBeyondTheRetentionUndoesNoLaterRemoval(t *testing.T) {
	t.Parallel()
	admin := start(t, func(config *node.Config) { config.Retention = time.Second },
		withSteps("{create: inspections, fields: {title: string, tags: {type: array, of: string, merge: set}}}"))
	ana, bo := admin.desk("ana", "north:crew"), admin.desk("bo", "north:crew")
	ana.send(1, create("j", `{"title": "Pump", "tags": []}`)).verdicts("applied")
	admin.publishRules(1, `{name: broken, collection: inspections, on: update, fields: [title], allow: int(after.title) > 0}`).has(`{}`)
	ana.look().send(1, save(`{"title": "Valve", "tags": ["gas"]}`, `{"title": "Pump", "tags": []}`)).verdicts("rule_undecided")
	bo.look().send(1, save(`{"tags": ["gas"]}`, `{"tags": []}`)).verdicts("applied")
	bo.look().send(1, save(`{"tags": []}`, `{"tags": ["gas"]}`)).verdicts("applied")
	for range 2 { // the second expires only after a whole sweep that has followed the removal
		bo.send(1, update("j", `{"title": 1}`)).verdicts("invalid")
		eventually(t, "the invalid edit to expire", func() bool { return !strings.Contains(string(admin.get(crew+"/rejections").body), `"invalid"`) })
	}
	admin.publishRules(1).has(`{}`)
	admin.awaitHeld(0)
	if job := admin.job("north:crew", "j", 1); strings.Contains(string(job.body), "gas") || !strings.Contains(string(job.body), "Valve") {
		t.Errorf("the job is %s", job.body)
	}
}
