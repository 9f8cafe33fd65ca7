package api_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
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

// The office reads its own write at another version, and gives that as its base. It has kept its first cursor.
func TestAWriterHasNoConflictWithItsOwnWriteAtAnotherVersion(t *testing.T) {
	t.Parallel()
	s := startWithSteps(t, `{create: inspections, fields: {hours: string}}`,
		`{convert: inspections.hours, to: {hours: number}, up: double(hours), down: string(hours)}`)
	for _, text := range []string{"3", "3.0"} {
		t.Run(text, func(t *testing.T) {
			s, space := s.in(t), ownSpace(t)
			s.desk("ana", space).send(1, create("j", `{"hours": "2"}`))
			office := s.desk("office", space).look()
			office.send(1, save(`{"hours": "`+text+`"}`, `{"hours": "2"}`))
			office.send(2, save(`{"hours": 4}`, `{"hours": 3}`))
			s.job(space, "j", 2).has(`{"hours": 4}`)
			if got := s.conflictsIn(space); strings.Contains(string(got.body), `"office"`) {
				must.KnownBug(t, "the conflicts are %s", got.body)
			}
		})
	}
}

func TestASaveOfAnItemUndoesItsWritersHeldEditAtAnOlderVersion(t *testing.T) {
	t.Parallel()
	held := based("update", "jobs", "j", `{"parts": [{"sku": "seal", "note": "Bent", "length": "2.0"}]}`, asItWas)
	if got := saveAfterHeld(t, "office", 6, held, op("update", "parts", "p", wornSeal)); !strings.Contains(string(got.body), "Worn") {
		must.KnownBug(t, "the job is %s", got.body)
	}
}

func TestAValueThatIsSentBackToADeletedRecordIsNotWritten(t *testing.T) {
	t.Parallel()
	s, space := start(t), ownSpace(t)
	office := s.desk("office", space)
	office.send(2, create("j", `{"title": "Pump", "street": "Flat 2, 5 High St", "city": "Leeds"}`), op("delete", "inspections", "j", ""))
	office.send(1, op("restore", "inspections", "j", ""), update("j", `{"title": "Valve", "address": "Flat 2, 5 High St, Leeds"}`)).verdicts("applied", "applied")
	if got := s.job(space, "j", 2); !strings.Contains(string(got.body), `"city":"Leeds"`) {
		must.KnownBug(t, "the record is %s", got.body)
	}
}

func TestADeleteThatMissesAMoveIsAConflictThoughItsEditHasChangedTheItem(t *testing.T) {
	t.Parallel()
	s, space := startWithSteps(t, `{create: inspections, fields: {parts: {type: array, of: {sku: string, note: string}}}}`,
		`{extract: inspections.parts, into: parts, parent: job, key: sku}`), ownSpace(t)
	const read = `{"job": "j", "sku": "seal", "note": "Worn"}`
	ana := s.desk("ana", space)
	ana.send(2, create("j", `{}`), create("k", `{}`), op("create", "parts", "p", read))
	office := s.desk("office", space).look()
	ana.look().send(2, op("update", "parts", "p", `{"job": "k"}`))
	office.send(2, based("update", "parts", "p", `{"note": "Bent"}`, read)+","+based("delete", "parts", "p", `{}`, read)).verdicts("applied")
	if !strings.Contains(string(s.conflictsIn(space).body), `"ana"`) {
		must.KnownBug(t, "Ana is in no conflict")
	}
}

// A photo goes from one job to a second, which moves. An old app gives the first job that URL again, and that photo goes to a third.
func TestAJobMovesThoughItsPhotoHasTheKeyAndFirstJobOfOneThere(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	office := s.desk("office", spaces[0])
	for _, job := range []string{"first", "second", "third"} {
		office.send(1, op("create", "jobs", job, `{}`)).verdicts("applied")
	}
	giveTo := func(job string) {
		office.send(1, op("update", "jobs", "first", `{"photos": [{"url": "pump.png"}]}`)).verdicts("applied")
		photo := decode[model.Records](s.get("/v1/spaces/" + spaces[0] + "/records/photos?version=2").body).Records[0]
		office.send(2, op("update", "photos", photo["id"].(string), `{"job": "`+job+`"}`)).verdicts("applied")
	}
	giveTo("second")
	s.moveJob("second", spaces[0], spaces[1])
	giveTo("third")
	if got := s.do("POST", "/v1/spaces/"+spaces[0]+"/records/jobs/third/move?version=1", `{"to": "`+spaces[1]+`"}`); got.status != 200 {
		must.KnownBug(t, "the move gives %s", got.body)
	}
}
