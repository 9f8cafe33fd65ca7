package native

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// withJobs opens a device that has never synced.
func withJobs(t *testing.T) *host {
	dir := t.TempDir()
	source := filepath.Join(dir, "1.yaml")
	must.Do(t, os.WriteFile(source, []byte("{version: 1, steps: [{create: jobs, fields: {title: string, site: {rank: {type: int, default: 3}}, tags: {type: list, of: string}, photos: {type: list, of: {caption: string}}}}]}"), 0o600))
	must.Do(t, os.WriteFile(filepath.Join(dir, "2.yaml"), []byte("{version: 2, steps: [{add: jobs.score, type: int, from: site.rank * 2}]}"), 0o600))
	bundle := must.Get(json.Marshal(must.Get(migration.Catalog(dir)).Bundle(2)))
	given := config{Level: level, Path: filepath.Join(dir, "device"), Bundle: string(bundle), URLs: []string{"http://127.0.0.1:0"}, Offline: true}
	h := newHost(t)
	h.ask(`{"id":1,"do":"open","config":`+string(must.Get(json.Marshal(given)))+"}", "null")
	return h
}

func TestATypedCreateWritesADefaultThatItsEditSets(t *testing.T) {
	h := withJobs(t)
	h.write(`{"id":2,"do":"edit","space":"north:crew","ops":[` +
		`{"op":"create","collection":"jobs","id":"j","set":{},"unchanged":{"title":null,"site":{"rank":3},"tags":[],"score":null}},` +
		`{"op":"update","collection":"jobs","id":"j","set":{"title":null,"site.rank":3}}]}`)
	if e := h.next(); !strings.Contains(string(e.Item), `"op":"create","collection":"jobs","id":"j","set":{"site":{"rank":3},"title":null}`) {
		t.Errorf("the edit is %s, with the error %v", e.Item, e.Error)
	}
}

func TestATypedCreateOfALiveRecordDropsNoDefaultUntold(t *testing.T) {
	h := withJobs(t)
	create := func(call, fields, want string) {
		t.Helper()
		h.ask(`{"id":`+call+`,"do":"edit","space":"north:crew","ops":[{"op":"create","collection":"jobs","id":"j",`+fields+`}]}`, want)
	}
	const withDefault = `"set":{},"unchanged":{"title":null,"site":{"rank":3},"tags":[],"score":null}`
	create("2", withDefault, "{")
	create("3", withDefault, "{")
	create("4", `"set":{"site":{"rank":1}},"unchanged":{"title":null,"site":{"rank":1}}`, "{")
	create("5", withDefault, "invalid")
	create("6", `"set":{"title":"Untyped"}`, "{")
	create("7", withDefault+`},{"op":"update","collection":"jobs","id":"j","set":{"title":"Another field"}`, "invalid")
	create("8", withDefault+`},{"op":"update","collection":"jobs","id":"j","set":{"site.rank":3}`, "invalid: jobs \"j\" exists, and create cannot tell whether to reset its title")
	create("9", withDefault+`},{"op":"update","collection":"jobs","id":"j","set":{"site.rank":3,"title":null}`, "{")
	create("10", withDefault, "{")
	create("11", `"set":{"tags":["gas"]}`, "{")
	create("12", withDefault, "invalid: jobs \"j\" exists, and create cannot tell whether to reset its tags")
}

func TestAnEntryThatIsPutBackLosesAValueThatItsUserHasCleared(t *testing.T) {
	const photos = `"photos":[{"id":"p","caption":null}]`
	for name, op := range map[string]string{
		"by a create": `{"op":"create","collection":"jobs","id":"k","set":{"photos":[{"id":"p"}]},"unchanged":{` + photos + `}}`,
		"by a form":   `{"op":"update","collection":"jobs","id":"j","shown":{"fields":{"id":"j","photos":[]}},"unchanged":{"photos":[]},"set":{` + photos + `}}`,
	} {
		t.Run(name, func(t *testing.T) {
			h := withJobs(t)
			edit := func(call, op string) string {
				return `{"id":` + call + `,"do":"edit","space":"north:crew","ops":[` + op + `]}`
			}
			h.ask(edit("2", `{"op":"create","collection":"jobs","id":"j","set":{"photos":[{"id":"p","caption":"Wrong house"}]}}`), "{")
			h.ask(edit("3", `{"op":"delete","collection":"jobs.photos","id":"p"}`), "{")
			h.write(edit("4", op))
			if e := h.next(); !strings.Contains(string(e.Item), `"caption":null`) {
				t.Errorf("the edit is %s, with the error %v", e.Item, e.Error)
			}
		})
	}
}
