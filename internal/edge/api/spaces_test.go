package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/node"
)

const adminCrew = "/v1/admin/spaces/north:crew"

var ana = auth.Grant{Subject: "ana", Write: []string{"north:*"}}

func TestARejectedEditIsKeptShownAndAppliedAgain(t *testing.T) {
	t.Parallel()
	admin := start(t)
	s := admin.as(ana)
	const photo = `{"op": "create", "collection": "inspections.photos", "id": "p1", "parent": "i1", "set": {"url": "a.jpg"}}`
	notes, misspelt := update("i1", `{"notes": "gas smell"}`), update("i1", `{"ntoes": "and a crack"}`)
	s.write(1, "w", 1, create("i1", `{"title": "t"}`), op("delete", "inspections", "i1", ""), notes, photo, misspelt, update("i2", `{}`)).
		verdicts("applied", "applied", "record_deleted", "record_deleted", "invalid", "record_missing")

	kept := func(position int, code, op string) string {
		return fmt.Sprintf(`{"position": %d, "subject": "ana", "version": 1, "code": %q, "ops": [%s]}`, position, code, op)
	}
	three := kept(3, "record_deleted", notes) + "," + kept(4, "record_deleted", photo) + "," + kept(5, "invalid", misspelt)
	next := decode[model.Rejections](s.get(crew + "/rejections?limit=3").has(`{"rejections": [` + three + `]}`).body).Next
	s.get(crew + "/rejections?after=" + *next).has(`{"rejections": [{"position": 6}], "next": null}`)
	s.get(crew + "/records/inspections/i1/history?version=5").has(`{"rejected": [` + three + `]}`)
	s.get(crew + "/log?after=2&limit=1").has(`{"edits": [{"status": "rejected", "ops": [], "rejection": ` + kept(3, "record_deleted", notes) + `}]}`)

	admin.do("POST", adminCrew+"/rejections/1/apply", `{}`).fails(model.NoRejection)
	admin.do("POST", adminCrew+"/rejections/5/apply", `{}`).fails(model.Refused)
	admin.do("POST", adminCrew+"/rejections/4/apply", `{}`).fails(model.Refused)
	for range 2 {
		admin.do("POST", adminCrew+"/rejections/4/apply", `{"restore": true}`).has(`{"position": 7}`)
	}
	admin.do("POST", adminCrew+"/rejections/3/apply", `{}`).has(`{"position": 8}`)
	s.get(crew + "/records/inspections/i1?version=1").has(`{"notes": "gas smell", "photos": [{"url": "a.jpg"}]}`)
	s.get(crew + "/records/inspections/i1/history?version=1").has(`{"rejected": [{"reapplied": 8}, {"reapplied": 7}, {}]}`)
	s.write(1, "w", 3, notes).verdicts("applied") // a repeat is told what has become of it
}

func TestNoRejectedEditCanSpoilTheListOfThem(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, strings.Repeat("[", 9995)+strings.Repeat("]", 9995), "\"\xff\"", `null, 7`).verdicts("invalid", "invalid", "invalid")
	all := decode[model.Rejections](s.get(crew + "/rejections").has(`{"rejections": [{}, {}, {"ops": [null, 7]}]}`).body).Rejections
	if len(all[0].Raw) != 2*9996 || string(all[1].Raw) != "[\"\xff\"]" {
		t.Errorf("they are kept as %.20q and %q", all[0].Raw, all[1].Raw)
	}
}

func TestAFullRecordRejectsClearlyAndLosesNothing(t *testing.T) {
	t.Parallel()
	admin := start(t, func(c *node.Config) { c.Quotas.Record = 10_000 })
	s := admin.as(ana)
	s.write(1, "w", 1, create("i1", `{"title": "t", "fax": "`+strings.Repeat("9", 10_000)+`"}`)).verdicts("applied")
	s.write(1, "w", 2, update("i1", `{"notes": "gas smell"}`), create("i2", `{"title": "t"}`), update("i1", `{"fax": null}`)).
		verdicts("quota_exceeded", "applied", "applied")
	admin.do("POST", adminCrew+"/rejections/2/apply", `{}`).has(`{}`)
	s.get(crew + "/records/inspections/i1?version=1").has(`{"notes": "gas smell"}`)
}

func TestAQuarantinedSpaceWaitsWhileItsShardGoesOn(t *testing.T) {
	t.Parallel()
	admin := start(t)
	s := admin.as(ana)
	s.write(1, "w", 1, create("i1", `{"title": "t"}`)).verdicts("applied")
	admin.do("POST", adminCrew+"/quarantine", `{}`).has(`{"quarantined": true}`)

	s.write(1, "w", 2, update("i1", `{"notes": "held"}`)).fails(model.Quarantined)
	s.get(crew + "/records/inspections/i1?version=1").fails(model.Quarantined)
	s.do("POST", "/v1/spaces/north:depot/edits", `{"version": 1, "writer": "w", "edits": [{"seq": 1, "ops": [`+
		create("i1", `{"title": "t"}`)+`]}]}`).verdicts("applied")
	admin.get(crew + "/log").has(`{"head": 1}`)
	admin.get("/v1/admin/spaces").has(`{"spaces": [{"name": "north:crew", "quarantined": true}, {"quarantined": null}]}`)

	admin.do("POST", adminCrew+"/quarantine", `{"quarantined": false}`).has(`{}`)
	s.write(1, "w", 2, update("i1", `{"notes": "held"}`)).verdicts("applied")
}
