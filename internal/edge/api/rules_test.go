package api_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
)

const ownership = `{name: own, collection: inspections, on: [update, delete], allow: before.inspector == auth.sub || auth.role == "boss"}`

func (s *server) member(subject string, claims map[string]any) *server {
	other, grant := *s, auth.Grant{Subject: subject, Write: []string{"north:*"}, Expires: time.Now().Add(time.Hour)}
	other.token = must.Get(s.signer.Sign(auth.Claims{Grant: grant, Audience: auth.DefaultAudience, Extra: claims}))
	return &other
}

func fileJSON(format string, args ...any) string {
	return string(must.Get(json.Marshal(model.File{Name: "f.yaml", Source: fmt.Sprintf(format, args...)})))
}

func (s *server) publishRules(version int, rules ...string) answer {
	s.t.Helper()
	return s.do("POST", "/v1/admin/rules/publish", `{"file": `+fileJSON("version: %d\nrules: [%s]", version, strings.Join(rules, ","))+`}`)
}

func (s *server) awaitHeld(edits int) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint(edits, " edits to be held"), func() bool {
		return decode[model.Rules](s.get("/v1/admin/rules").body).Held["north:crew"] == edits
	})
}

func TestARefusedEditNamesItsRuleAndIsKeptForTheOffice(t *testing.T) {
	t.Parallel()
	admin := start(t)
	ana, bob := admin.member("ana", nil), admin.member("bob", map[string]any{"role": "technician"})
	ana.write(1, "a", 1, create("i1", `{"title": "t", "inspector": "ana"}`)).verdicts("applied") // before there are rules
	admin.publishRules(1, ownership).has(`{"results": [{"changed": true}]}`)
	admin.publishRules(1, ownership).has(`{"results": [{"changed": false}]}`)

	bob.write(5, "b", 1, update("i1", `{"notes": "gas smell"}`), create("i2", `{"title": "t"}`)).
		verdicts("rule_refused", "applied").has(`{"verdicts": [{"rule": "own"}, {}]}`)
	admin.member("sue", map[string]any{"role": "boss"}).write(5, "s", 1, update("i1", `{"inspectors": ["bob"]}`)).verdicts("applied")
	bob.write(5, "b", 1, update("i1", `{"notes": "gas smell"}`)).verdicts("rule_refused") // a repeat
	bob.write(5, "b", 3, update("i1", `{"priority": 1}`)).verdicts("applied")
	ana.write(1, "a", 2, update("i1", `{"fax": "1"}`)).verdicts("rule_refused")

	admin.get(crew + "/rejections").has(`{"rejections": [{"subject": "bob", "position": 2}, {"subject": "ana", "rule": "own", "position": 6, "ops": [{"set": {"fax": "1"}}]}]}`)
	admin.do("POST", adminCrew+"/rejections/6/apply", `{}`).has(`{}`)
	ana.get(crew + "/records/inspections/i1?version=1").has(`{"fax": "1", "notes": null}`)
}

func TestRulesAreTriedOnRecentEditsAsTheirRecordsWereThen(t *testing.T) {
	t.Parallel()
	admin := start(t)
	ana, bob := admin.member("ana", nil), admin.member("bob", nil)
	ana.write(1, "a", 1, create("i1", `{"title": "t", "inspector": "ana"}`), update("i1", `{"inspector": "bob"}`), update("i1", `{"notes": "late"}`))
	bob.write(5, "b", 1, update("i1", `{"depth_cm": -1}`), update("i1", `{"depth_cm": 1}`))
	file := fileJSON("version: 1\nrules: [%s, {name: depth, collection: inspections, valid: depth_cm >= 0.0}]", ownership)
	admin.do("POST", "/v1/admin/rules/try", `{"file": `+file+`}`).has(`{"edits": 5, "complete": true, "rules": [
		{"name": "depth", "refused": 1, "examples": [{"position": 4, "subject": "bob"}]}, {"name": "own", "refused": 0, "unknown": 1}]}`)
	admin.do("POST", "/v1/admin/rules/try", `{"file": `+file+`, "claims": {"ana": {"role": "boss"}}}`).has(`{"rules": [{"name": "depth"}]}`)
	admin.get("/v1/admin/rules").has(`{"version": 0, "rules": []}`)
}

func TestAWrongRulesFileIsRefusedWithItsFix(t *testing.T) {
	t.Parallel()
	admin := start(t)
	for rule, want := range map[string]string{
		`{name: a, collection: inspection, allow: "true"}`:                  `did you mean \"inspections\"`,
		`{name: a, collection: inspections, fields: stauts, allow: "true"}`: `did you mean \"status\"`,
		`{name: a, collection: inspections, allow: before.notes == ""}`:     "on: [update, delete]",
		`{name: a, collection: inspections, valid: title}`:                  "gives string",
		`{name: a, collection: inspections, valid: fax != ""}`:              "version 5 no longer has inspections.fax",
		ownership + "," + ownership:                                         "two rules named",
	} {
		if got := admin.publishRules(1, rule).fails(model.Refused).body; !strings.Contains(string(got), want) {
			t.Errorf("%s: got %s", rule, got)
		}
	}
}

func TestAnEditUnderABadLensIsAppliedOnceTheLensIsAmended(t *testing.T) {
	t.Parallel()
	admin := start(t)
	const lens = "version: 6\nsteps: [{convert: inspections, from: [location], to: {lat: number}, up: {lat: '%s'}, down: {location: string(lat)}}]"
	admin.do("POST", "/v1/admin/catalog/publish", `{"allowLoss": true, "files": [`+fileJSON(lens, "double(location)")+`]}`).has(`{}`)
	admin.publishRules(6, `{name: north, collection: inspections, valid: lat > 50.0}`).has(`{}`)
	ana := admin.member("ana", nil)
	ana.write(1, "a", 1,
		create("i1", `{"title": "t", "location": "54N"}`), update("i1", `{"notes": "follows its create"}`),
		create("i2", `{"title": "t", "location": "10N"}`), update("i2", `{"notes": "so does this"}`),
		create("i3", `{"title": "t", "location": "unknown"}`),
		create("i4", `{"title": "t"}`), update("i4", `{"location": "51N", "notes": "stale", "fax": "1"}`), update("i4", `{"notes": "fresh"}`),
	).verdicts("rule_undecided", "rule_undecided", "rule_undecided", "rule_undecided", "rule_undecided", "applied", "rule_undecided", "applied")
	admin.awaitHeld(6)

	admin.do("POST", "/v1/admin/catalog/amend", `{"allowLoss": true, "file": `+fileJSON(lens, `double(location.replace("N", ""))`)+`}`).has(`{}`)
	admin.awaitHeld(1)
	ana.get(crew + "/records/inspections?version=1").has(`{"records": [
		{"id": "i1", "location": "54N", "notes": "follows its create"}, {"id": "i4", "location": "51N", "notes": "fresh", "fax": "1"}]}`)
	ana.get(crew + "/rejections").has(`{"rejections": [{"reapplied": 9}, {"reapplied": 10},
		{"code": "rule_refused"}, {"code": "record_missing"}, {"code": "rule_undecided"}, {"reapplied": 11}]}`)
	ana.get(crew + "/log?after=10").has(`{"edits": [{"subject": "ana", "author": "a"}]}`)
}

func TestARuleThatAMigrationLeavesBehindIsReportedAndLosesNothing(t *testing.T) {
	t.Parallel()
	admin := start(t, func(c *node.Config) { c.Quotas.Rejected = 2400 })
	admin.publishRules(5, `{name: p, collection: inspections, on: update, fields: priority, allow: auth.role == "boss"}`).has(`{}`)
	files := `{"files": [` + fileJSON("version: 6\nsteps: [{remove: inspections.priority}, {add: inspections.urgency, type: int}]") + `]}`
	for _, command := range []string{"check", "publish"} {
		if got := admin.do("POST", "/v1/admin/catalog/"+command, files).has(`{}`).body; !strings.Contains(string(got), "rule p does not fit") {
			t.Errorf("%s says %s", command, got)
		}
	}
	admin.get("/v1/admin/rules").has(`{"rules": [{"misfit": "version 6 no longer has inspections.priority"}]}`)
	sue, bob := admin.member("sue", map[string]any{"role": "boss"}), admin.member("bob", nil)
	urgency := func(n int) string { return update("i1", fmt.Sprintf(`{"urgency": %d}`, n)) }
	edits := []string{create("i1", `{"title": "t"}`), urgency(1), urgency(2), urgency(3), urgency(4)}
	sue.write(6, "s", 1, edits...).fails(model.RateLimited) // there is no room to hold the last, so it has no verdict
	bob.write(6, "b", 1, urgency(9)).verdicts("rule_undecided")

	admin.publishRules(6, `{name: p, collection: inspections, on: update, fields: urgency, allow: auth.role == "boss"}`).has(`{}`)
	admin.awaitHeld(0)
	sue.get(crew + "/records/inspections/i1?version=6").has(`{"urgency": 3}`)
	sue.write(6, "s", 1, edits...).verdicts("applied", "applied", "applied", "applied", "applied")
}

func TestEditsThatAreCostlyToJudgeAllGetVerdicts(t *testing.T) {
	t.Parallel()
	admin := start(t)
	ana := admin.member("ana", nil)
	notes := func(bytes int) string { return `{"title": "t", "notes": "` + strings.Repeat("n", bytes) + `"}` }
	ana.write(1, "a", 1, create("large", notes(50_000)), create("huge", notes(100_000))).verdicts("applied", "applied")
	admin.publishRules(1, `{name: n, collection: inspections, on: update, allow: '!before.notes.contains("sealed")'}`).has(`{}`)
	small := update("large", `{"fax": "1"}`)
	edits, want := strings.Fields(strings.Repeat("- ", 40)), strings.Fields(strings.Repeat("applied ", 40))
	for i := range edits {
		edits[i] = small
	}
	edits = append(edits, strings.Repeat(small+",", 200)+small, update("huge", `{"fax": "1"}`), update("large", notes(70_000)), small)
	ana.write(1, "a", 3, edits...).verdicts(append(want, "rule_undecided", "applied", "applied", "applied")...)
}

func TestTheGuidesRulesDoWhatItSays(t *testing.T) {
	t.Parallel()
	admin := start(t)
	_, rest, _ := strings.Cut(string(must.Get(os.ReadFile("../../../docs/rules.md"))), "```yaml\n")
	source, _, _ := strings.Cut(rest, "```")
	admin.do("POST", "/v1/admin/rules/publish", `{"file": `+fileJSON("%s", source)+`}`).has(`{}`)
	admin.member("tom", nil).write(1, "t", 1,
		create("i1", `{"title": "t"}`), create("i1", `{"title": "t", "inspector": "tom"}`),
		update("i1", `{"status": "Closed"}`), update("i1", `{"depth_cm": -1000000000}`), update("i1", `{"status": "wip"}`),
	).verdicts("rule_refused", "applied", "rule_refused", "rule_refused", "applied")
	admin.member("sue", map[string]any{"role": "supervisor"}).write(3, "s", 1, update("i1", `{"status": "done"}`)).verdicts("applied")
}
