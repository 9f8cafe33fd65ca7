package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
)

const ownInspections = `version: 1
scopes:
  - {collection: inspections, match: [{record: inspector, token: auth.sub}], lookup: %v}
hide:
  - {collection: inspections, fields: [notes, address], unless: auth.role == "boss"}
  - {collection: inspections.photos, fields: [caption]}
`

func (s *server) publishScopes(format string, args ...any) answer {
	s.t.Helper()
	return s.do("POST", "/v1/admin/rules/publish", `{"file": `+fileJSON(format, args...)+`}`)
}

func (s *server) withPart(subject string, claims map[string]any) *server {
	other, grant := *s, auth.Grant{Subject: subject, WritePart: []string{"north:*"}, Expires: time.Now().Add(time.Hour)}
	other.token = must.Get(s.signer.Sign(auth.Claims{Grant: grant, Audience: auth.DefaultAudience, Extra: claims}))
	return &other
}

func startDepot(t *testing.T) *server {
	admin := start(t)
	const secrets = `"notes": "secret", "address": "1 secret St, York, YO1", "photos": [{"url": "u", "caption": "secret"}]`
	admin.write(1, "w", 1, create("hers", `{"title": "Pump", "inspector": "ana", `+secrets+`}`), create("his", `{"title": "Valve", "inspector": "bo", `+secrets+`}`)).
		verdicts("applied", "applied")
	admin.publishScopes(ownInspections, false).says("is hidden too")
	return admin
}

func TestATokenWithAPartLooksUpOnlyWhatItMayRead(t *testing.T) {
	admin := startDepot(t)
	ana := admin.withPart("ana", nil)
	for version := 1; version <= 5; version++ {
		hers := ana.get(fmt.Sprintf("%s/records/inspections/hers?version=%d", crew, version)).has(`{"title": "Pump"}`)
		if strings.Contains(string(hers.body), "secret") {
			t.Errorf("version %d shows a hidden value: %s", version, hers.body)
		}
	}
	admin.withPart("ana", map[string]any{"role": "boss"}).get(crew + "/records/inspections/hers?version=1").has(`{"notes": "secret", "photos": [{"url": "u"}]}`)
	his, nobodys := ana.get(crew+"/records/inspections/his?version=1").fails(model.NoRecord), ana.get(crew+"/records/inspections/nil?version=1")
	if strings.ReplaceAll(string(his.body), "his", "nil") != string(nobodys.body) {
		t.Errorf("she can tell another's record from none:\n%s\n%s", his.body, nobodys.body)
	}
	admin.publishScopes(ownInspections, true).has(`{}`)
	if his := ana.get(crew + "/records/inspections/his?version=1").has(`{"title": "Valve", "photos": [{"url": "u"}]}`); strings.Contains(string(his.body), "secret") {
		t.Errorf("a look-up shows a hidden value: %s", his.body)
	}
}

func TestATokenWithAPartWaitsForTheUpgrade(t *testing.T) {
	mixed := start(t, func(c *node.Config) { c.Cluster.Protocols = peer.Protocols{Oldest: 20, Newest: 20} })
	mixed.withPart("ana", nil).get(crew + "/records/inspections/x?version=1").fails(model.Unavailable).says("upgraded to node protocol 21")
}

func TestAnAdminAsksWhyAUserHasOrLacksARecord(t *testing.T) {
	admin := startDepot(t)
	why := func(id, claims string) answer {
		return admin.do("POST", "/v1/admin/spaces/north:crew/why/inspections/"+id+"?version=1", `{"claims": `+claims+`}`)
	}
	why("hers", `{"sub": "ana"}`).has(`{"holds": true}`).says(`[inspector] holds`).says("inspections.notes")
	why("his", `{"sub": "ana"}`).has(`{"holds": false, "mayLookUp": false}`).says(`fails: the record gives \"bo\", and the token \"ana\"`)
	why("none", `{"sub": "ana"}`).has(`{"holds": false, "reasons": ["the space has no such record"]}`)
	why("his", `{"sub": "ana", "spaces": {"read": ["north:*"], "write_part": ["north:crew"]}}`).has(`{"holds": true}`).says("whole space")
	why("hers", `{"sub": "ana", "spaces": {"write_part": ["south:*"]}}`).has(`{"holds": false}`)
	why("hers", `["ana"]`).fails(model.BadRequest)
	must.Get(admin.client().Retire(t.Context(), 1))
	why("hers", `{"sub": "ana"}`).has(`{"holds": true}`)
}

func TestACheckSaysWhatAMigrationDoesToScopes(t *testing.T) {
	admin := startDepot(t)
	for steps, want := range map[string]string{
		`{remove: inspections.notes}`:                                                     "the hidden fields of inspections do not fit, since version 6 no longer has inspections.notes",
		`{remove: inspections.inspectors}`:                                                "the scope of inspections does not fit",
		`{create: invoices, fields: {text: string}}`:                                      "no scope gives invoices",
		`{create: parts, fields: {of: {type: ref, to: inspections, on_delete: cascade}}}`: "parts go to whoever may read the inspections",
		`{add: inspections.gist, type: string, from: notes}`:                              "inspections.gist is hidden too",
	} {
		admin.do("POST", "/v1/admin/catalog/check", `{"files": [`+fileJSON("version: 6\nsteps: [%s]", steps)+`]}`).says(want)
	}
}
