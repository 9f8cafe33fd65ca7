package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// startWithMovedPhotos returns an office whose jobs each have a photo in an extracted array. The job "moves" has gone to the second space.
func startWithMovedPhotos(t *testing.T) (s *server, office *desk, spaces [3]string) {
	t.Parallel()
	s, spaces = startTwoVersions(t, `{create: inspections, fields: {title: string, photos: {type: array, of: {url: string, caption: string}}}}`,
		`{extract: inspections.photos, into: photos, parent: job, key: url}`), crews(t)
	office = s.desk("office", spaces[0])
	for _, job := range []string{"moves", "stays"} {
		office.send(2, create(job, `{}`), op("create", "photos", "of-"+job, fmt.Sprintf(`{"job": %q, "url": %[1]q}`, job)))
	}
	s.tour("moves", spaces[0], spaces[1])
	return s, office, spaces
}

func TestALateEditFindsAnItemByItsIDAndShowsNothingOfTheNewSpace(t *testing.T) {
	s, office, spaces := startWithMovedPhotos(t)
	giveTo := func(id, job string) string { return op("update", "photos", id, fmt.Sprintf(`{"job": %q}`, job)) }
	s.desk("cleo", spaces[1]).send(2, op("update", "photos", "of-moves", `{"caption": "secret"}`)).verdicts("applied")
	late := op("update", "photos", "of-moves", `{"url": "late"}`)
	office.send(2, op("update", "photos", "of-moves", `{"url": 5}`), giveTo("of-moves", "stays"), giveTo("of-stays", "moves"),
		late+","+update("stays", `{"title": "Late"}`), op("update", "photos", "unknown", `{"url": "late"}`), late,
	).omits("secret").verdicts("invalid", "parted", "parted", "parted", "record_missing", "applied")
	s.get("/v1/spaces/" + spaces[1] + "/records/photos/of-moves?version=2").has(`{"url": "late", "caption": "secret"}`)
	for _, path := range []string{"/records/photos?version=2", "/log", "/rejections", "/conflicts?version=2", "/changes?version=2&follow=false"} {
		s.get("/v1/spaces/" + spaces[0] + path).omits("secret")
	}
}

func TestALateEditToAnItemOfADeletedRecordIsKept(t *testing.T) {
	s, office, spaces := startWithMovedPhotos(t)
	s.desk("bo", spaces[1]).send(2, op("delete", "inspections", "moves", "")).verdicts("applied")
	office.send(2, op("update", "photos", "of-moves", `{"caption": "Leaks"}`)).verdicts("record_deleted")
	s.get("/v1/spaces/" + spaces[1] + "/rejections").says("Leaks")
}

func TestADeleteOfAnItemThatHasLeftWithAnotherRecordIsAConflict(t *testing.T) {
	s, office, spaces := startWithMovedPhotos(t)
	s.desk("bo", spaces[0]).send(2, create("van", `{}`), op("update", "photos", "of-stays", `{"job": "van"}`)).verdicts("applied", "applied")
	s.tour("van", spaces[0], spaces[1])
	office.send(2, based("delete", "photos", "of-stays", `{}`, `{"job": "stays", "url": "stays"}`)).verdicts("applied")
	s.conflictsIn(spaces[0]).has(`{"conflicts": [{"id": "stays", "rejected": true, "lost": {"author": "office"}}]}`)
	s.get("/v1/spaces/" + spaces[1] + "/records/photos/of-stays?version=2").has(`{"job": "van"}`)
}

func TestAPartDoesNotMove(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {cost: int}}`, `{extract: jobs, fields: [cost], into: bills, parent: job_id}`)
	s.write(1, "ana", 1, op("create", "jobs", "7", `{"cost": 90}`)).verdicts("applied")
	s.do("POST", crew+"/records/bills/7/move?version=2", `{"to": "north:other"}`).says("parts of other records")
}

func TestAnEntityMovesOnlyIfItTakesAllThatReferToIt(t *testing.T) {
	t.Parallel()
	for cascade, want := range map[string]string{"": "would go on showing", `, {alter: orders.customer_id, type: ref, to: customers, on_delete: cascade}`: "arrived"} {
		s := startTwoVersions(t, `{create: orders, fields: {customer: string}}`,
			`{extract: orders, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}`+cascade)
		s.write(2, "ana", 1, op("create", "customers", "c7", `{}`), op("create", "orders", "a", `{"customer_id": "c7"}`)).verdicts("applied", "applied")
		s.do("POST", crew+"/records/customers/c7/move?version=2", `{"to": "north:other"}`).says(want)
	}
}

func TestAValueThatIsSentBackToAMovedRecordIsNotWritten(t *testing.T) {
	t.Parallel()
	s, spaces := start(t), crews(t)
	office := s.desk("office", spaces[0])
	office.send(2, create("j", `{"title": "Pump", "street": "Flat 2, 5 High St", "city": "Leeds"}`))
	s.tour("j", spaces[0], spaces[1])
	office.send(1, update("j", `{"title": "Valve", "address": "Flat 2, 5 High St, Leeds"}`)).verdicts("applied")
	s.job(spaces[1], "j", 2).has(`{"city": "Leeds"}`)
}

func TestAMoveIsNoWayRoundARuleOnDeletes(t *testing.T) {
	t.Parallel()
	admin := start(t)
	ana, bob := admin.member("ana", nil), admin.member("bob", map[string]any{"role": "dispatcher"})
	ana.write(1, "a", 1, create("i1", `{"title": "t", "inspector": "ana"}`)).verdicts("applied")
	admin.publishRules(5, strings.Replace(ownership, "before.inspector == auth.sub", "auth.sub in before.inspectors", 1)).has(`{}`)
	bob.move("i1", "north:crew", "north:other").fails(model.RuleRefused)
	ana.move("i1", "north:crew", "north:other").has(`{}`)

	admin.publishRules(1, ownership, `{name: dispatch, collection: inspections, on: move, allow: auth.role == "dispatcher"}`).has(`{}`)
	ana.move("i1", "north:other", "north:crew").fails(model.RuleRefused)
	bob.move("i1", "north:other", "north:crew").has(`{}`)
	bob.write(1, "b", 1, op("delete", "inspections", "i1", "")).verdicts("rule_refused")
}

func TestRulesAreNotTriedOnTheOpsOfAMove(t *testing.T) {
	t.Parallel()
	admin := start(t)
	ana := admin.desk("ana", "north:crew")
	ana.send(1, create("i1", `{"title": "t", "depth_cm": 1}`))
	ana.look()
	admin.move("i1", "north:crew", "north:other").has(`{}`)
	ana.send(1, update("i1", `{"notes": "late"}`)).verdicts("applied")
	file := fileJSON("version: 1\nrules: [%s]", `{name: depth, collection: inspections, valid: depth_cm != null}`)
	admin.do("POST", "/v1/admin/rules/try", `{"file": `+file+`}`).has(`{"edits": 2, "complete": true}`)
}

func TestAJobMovesThoughItsPhotoHasTheKeyAndFirstJobOfOneThere(t *testing.T) {
	s, office, spaces := startWithMovedPhotos(t)
	for _, job := range []string{"first", "second", "third"} {
		office.send(1, op("create", "inspections", job, `{}`)).verdicts("applied")
	}
	giveTo := func(job string) {
		office.send(1, op("update", "inspections", "first", `{"photos": [{"url": "pump.png"}]}`)).verdicts("applied")
		photos := decode[model.Records](s.get("/v1/spaces/" + spaces[0] + "/records/photos?version=2").body).Records
		photo := photos[slices.IndexFunc(photos, func(p model.Document) bool { return p["job"] == "first" })]
		office.send(2, op("update", "photos", photo["id"].(string), `{"job": "`+job+`"}`)).verdicts("applied")
	}
	giveTo("second")
	s.tour("second", spaces[0], spaces[1])
	giveTo("third")
	s.tour("third", spaces[0], spaces[1])
}
