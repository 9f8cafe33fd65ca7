package api_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests show bugs that are still open. See the known issues in the README.

// A job gives its photo away, and an old app then adds another with the same id. That one is erased with the job (P16).
func TestAnErasureKeepsARejectedEditToAnEarlierItemOfItsRecordWithTheSameID(t *testing.T) {
	t.Parallel()
	s, spaces := startWithChosenIDs(t), crews(t)
	s.createJob(spaces[0], "erased", "p")
	s.createJob(spaces[0], "leaves")
	s.syncedDesk("ana", spaces[0]).send(2, invalidWorkOn("p"), give("p", "leaves")).verdicts("invalid", "applied")
	s.moveJob("leaves", spaces[0], spaces[1])
	s.syncedDesk("bo", spaces[0]).send(1, op("update", "jobs", "erased", `{"photos": [{"id": "p"}]}`)).verdicts("applied")
	s.eraseJob(spaces[0], "erased", "").has(`{}`)
	if !strings.Contains(string(s.get("/v1/spaces/"+spaces[0]+"/rejections").body), "Work on p") {
		must.KnownBug(t, "the edit is no longer kept")
	}
}

func TestTwoFormsOfTwoVersionsInOneRequestConflict(t *testing.T) {
	t.Parallel()
	s, space := start(t), ownSpace(t)
	s.desk("ana", space).send(1, create("j", `{"title": "Pump"}`))
	s.do("POST", "/v1/spaces/"+space+"/edits", `{"version": 2, "writer": "office", "edits": [
		{"seq": 1, "version": 1, "ops": [`+save(`{"title": "A"}`, `{"title": "Pump"}`)+`]},
		{"seq": 2, "ops": [`+save(`{"title": "B"}`, `{"title": "Pump"}`)+`]}]}`).verdicts("applied", "applied")
	if !strings.Contains(string(s.conflictsIn(space).body), `"A"`) {
		must.KnownBug(t, "the first title is in no conflict")
	}
}

func TestAValueThatIsSentBackToAMovedRecordIsNotWritten(t *testing.T) {
	t.Parallel()
	s, spaces := start(t), crews(t)
	office := s.desk("office", spaces[0])
	office.send(2, create("j", `{"title": "Pump", "street": "Flat 2, 5 High St", "city": "Leeds"}`))
	s.tour("j", spaces[0], spaces[1])
	office.send(1, update("j", `{"title": "Valve", "address": "Flat 2, 5 High St, Leeds"}`)).verdicts("applied")
	if got := s.job(spaces[1], "j", 2); !strings.Contains(string(got.body), `"city":"Leeds"`) {
		must.KnownBug(t, "the record is %s", got.body)
	}
}

// A photo is given to a job that leaves, and that gives it on. Another photo with its id is erased in the first space, and so is that job (P16).
func TestAnErasureKeepsARejectedEditToAnItemThatWasGivenOnThoughANamesakeIsErased(t *testing.T) {
	t.Parallel()
	s, spaces := startWithChosenIDs(t), crews(t)
	s.createJob(spaces[0], "first", "p")
	s.createJob(spaces[0], "second")
	s.createJob(spaces[1], "third")
	s.syncedDesk("ana", spaces[0]).send(2, invalidWorkOn("p"), give("p", "second")).verdicts("invalid", "applied")
	s.moveJob("second", spaces[0], spaces[1])
	s.syncedDesk("bo", spaces[1]).send(2, give("p", "third")).verdicts("applied")
	s.createJob(spaces[0], "other", "p")
	s.eraseJob(spaces[0], "other", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work on p")
	s.eraseJob(spaces[1], "second", "").has(`{}`)
	if !strings.Contains(string(s.get("/v1/spaces/"+spaces[0]+"/rejections").body), "Work on p") {
		must.KnownBug(t, "the edit is no longer kept")
	}
}

func TestTheHistoryOfARecordOfAUnionSaysWhatItsFieldsHeld(t *testing.T) {
	t.Parallel()
	s := startWithSteps(t, `{create: calls, fields: {who: string}}, {create: emails, fields: {who: string}}`, `{union: [calls, emails], into: contacts, by: kind}`)
	s.write(2, "office", 1, op("create", "contacts", "a", `{"kind": "calls", "who": "Ada"}`), op("update", "contacts", "a", `{"who": "Al"}`))
	if got := s.get(crew + "/records/contacts/a/history?version=2").has(`{"complete": true}`); !strings.Contains(string(got.body), `"previous":{"who":"Ada"}`) {
		must.KnownBug(t, "the history is %s", got.body)
	}
}

// An old app changes two photos in one write.
func TestTheHistoryOfAnItemHasItsOwnChange(t *testing.T) {
	t.Parallel()
	s, space := startWithChosenIDs(t), crews(t)[0]
	s.createJob(space, "j", "p", "q")
	s.syncedDesk("ana", space).send(1, op("update", "jobs", "j", `{"photos": [{"id": "p", "caption": "Pump"}, {"id": "q", "caption": "Quay"}]}`)).verdicts("applied")
	got := s.get("/v1/spaces/" + space + "/records/photos/p/history?version=2").has(`{"complete": true}`)
	if !strings.Contains(string(got.body), `"set":{"caption":"Pump"}`) {
		must.KnownBug(t, "the history is %s", got.body)
	}
}
