package api_test

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// tablet returns a device with the server's token, which has synced and is then offline.
func (s *server) tablet(version uint32, storage client.Storage, space string) *client.Client {
	device := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: []string{s.url}, Token: func(context.Context) (string, error) { return s.token, nil }},
		Bundle:  s.node.Shards.Translator().Catalog().Bundle(version), Storage: storage, Spaces: []string{space},
	}))
	s.t.Cleanup(func() { device.Close() })
	must.Do(s.t, device.Sync(s.t.Context()))
	device.Disconnect()
	return device
}

// The caption is renamed and then removed. Its values are in cells, memories, a conflict, a move, rejected edits and a departed copy.
// Another version is published before a late edit brings one more.
func TestAnErasedFieldOfItemsLeavesNoValueAndChangesNoOther(t *testing.T) {
	t.Parallel()
	s, spaces := startSiteOf(t, 1), crews(t)
	for _, steps := range []string{
		`{version: 6, steps: [{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}]}`,
		`{version: 7, steps: [{rename: jobs.photos.caption, to: label}, {extract: jobs.photos, into: shots, parent: job}]}`,
		`{version: 8, steps: [{remove: shots.label}]}`,
	} {
		s.do("POST", "/v1/admin/catalog/publish", `{"files": [`+fileJSON("%s", steps)+`]}`).has(`{}`)
	}
	ana, bo := s.desk("ana", spaces[0]), s.desk("bo", spaces[0])
	for _, id := range []string{"j", "k", "moves"} {
		ana.send(6, op("create", "jobs", id, `{"photos": [{"url": "kept-old.", "caption": "gone-old."}]}`)).verdicts("applied")
	}
	ana.send(7, op("create", "shots", "p", `{"job": "j", "url": "kept-new.", "label": "gone-first."}`), op("update", "shots", "p", `{"label": "gone-loser."}`))
	bo.send(7, op("update", "shots", "p", `{"label": "gone-winner."}`), op("update", "shots", "p", `{"job": "k"}`),
		op("update", "shots", "p", `{"label": "gone-invalid.", "nonsense": "kept-invalid."}`)).verdicts("applied", "applied", "invalid")
	bo.send(6, op("update", "jobs", "missing", `{"photos": [{"url": "kept-rejected.", "caption": "gone-rejected."}]}`),
		op("update", "jobs", "j", `{"nonsense": 1, "photos": [{"url": "kept-draft.", "caption": "gone-draft."}]}`)).verdicts("record_missing", "invalid")
	s.do("POST", "/v1/spaces/"+spaces[0]+"/records/jobs/moves/move?version=8", fmt.Sprintf(`{"to": %q}`, spaces[1])).has(`{}`)
	storage := client.NewMemory()
	old := s.tablet(7, storage, spaces[0])
	must.Get(old.Space(spaces[0]).Update("shots", "p", map[string]any{"url": "kept-late.", "label": "gone-late."}))
	must.Do(t, old.Close())
	shots := func() string {
		return string(s.get("/v1/spaces/" + spaces[0] + "/records/shots?version=8").has(`{}`).body)
	}
	before := decode[model.Records]([]byte(strings.Replace(shots(), "kept-new.", "kept-late.", 1))).Records

	erase := func() answer {
		return s.do("POST", "/v1/admin/catalog/erase", `{"version": 7, "field": "shots.label"}`)
	}
	s.do("POST", "/v1/admin/catalog/retire", `{"version": 7}`).has(`{}`)
	erase().fails(model.Refused).says("version 6 is not retired")
	s.do("POST", "/v1/admin/catalog/retire", `{"version": 6}`).has(`{}`)
	erase().has(`{"results": [{"changed": true}]}`)
	s.do("POST", "/v1/admin/catalog/publish", `{"files": [`+fileJSON("%s", `{version: 9, steps: [{add: jobs.title, type: string}]}`)+`]}`).has(`{}`)
	kept := []string{"kept-old.", "kept-new.", "kept-invalid.", "kept-rejected.", "kept-draft."}
	s.holds(kept...)

	upgraded := s.tablet(8, storage, spaces[0])
	s.holds(append(kept, "kept-late.")...)
	if after := decode[model.Records]([]byte(shots())).Records; fmt.Sprint(after) != fmt.Sprint(before) || fmt.Sprint(upgraded.Space(spaces[0]).List("shots")) != fmt.Sprint(after) {
		t.Errorf("the server has %v, and the device %v, but both should have %v", after, upgraded.Space(spaces[0]).List("shots"), before)
	}
	erase().has(`{"results": [{"changed": false}]}`)
	must.Do(t, upgraded.Close())
	if stored := fmt.Sprintf("%s", must.Get(storage.Load())); strings.Contains(stored, "gone-") || !strings.Contains(stored, "kept-late.") {
		t.Errorf("the device holds %q", regexp.MustCompile(`(gone|kept)-\w+`).FindAllString(stored, -1))
	}
}
