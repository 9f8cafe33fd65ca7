package api_test

import (
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A desk is one writer of one space.
type desk struct {
	*server
	space, name string
	seq         int
	seen        string
	onlyNew     bool
}

// crews returns three new spaces, of which the first two are on different shards.
func crews(t *testing.T) (spaces [3]string) {
	for i, n := 0, 0; n < len(spaces); i++ {
		if spaces[n] = fmt.Sprintf("g%d:%.40s", i, strings.ReplaceAll(t.Name(), "/", "-")); routing.Of(spaces[n], 2) == uint32(n%2) {
			n++
		}
	}
	return spaces
}

func (s *server) in(t *testing.T) *server {
	other := *s
	other.t = t
	return &other
}

// desk returns a writer with a token for that space alone.
func (s *server) desk(name, space string) *desk {
	return &desk{server: s.as(auth.Grant{Subject: name, Write: []string{space}}), space: space, name: name, seen: "0"}
}

// look reads the space, so that the desk's next edits have seen all that is there.
func (d *desk) look() *desk {
	d.seen = d.get("/v1/spaces/" + d.space + "/records/inspections?version=1").has(`{}`).header.Get(model.CursorHeader)
	return d
}

func (d *desk) send(version int, edits ...string) answer {
	d.t.Helper()
	var all []string
	for _, ops := range edits {
		d.seq++
		all = append(all, fmt.Sprintf(`{"seq": %d, "seen": %q, "ops": [%s]}`, d.seq, d.seen, ops))
	}
	body := fmt.Sprintf(`{"version": %d, "writer": %q, "onlyNew": %v, "edits": [%s]}`, version, d.name, d.onlyNew, strings.Join(all, ","))
	first := d.postEdits("/v1/spaces/"+d.space, body)
	if again := d.postEdits("/v1/spaces/"+d.space, body); string(again.body) != string(first.body) {
		d.t.Fatalf("the first answer was %s, and the second %s", first.body, again.body)
	}
	return first
}

func (s *server) job(space, id string, version int) answer {
	s.t.Helper()
	return s.get(fmt.Sprintf("/v1/spaces/%s/records/inspections/%s?version=%d", space, id, version))
}

func (s *server) conflictsIn(space string) answer {
	return s.get("/v1/spaces/" + space + "/conflicts?version=1")
}

func photo(id, parent, position string) string {
	return fmt.Sprintf(`{"op": "create", "collection": "inspections.photos", "id": %q, "parent": %q, "position": %q, "set": {"url": %q}}`,
		id, parent, position, id)
}

func (a answer) omits(text string) answer {
	a.t.Helper()
	if strings.Contains(string(a.body), text) {
		a.t.Errorf("%.2000s says %s", a.body, text)
	}
	return a
}

// syncedDesk returns a writer who has seen all of a space.
func (s *server) syncedDesk(name, space string) *desk {
	d := s.desk(name, space)
	d.seen = d.get("/v1/spaces/" + space + "/records/jobs?version=2").header.Get(model.CursorHeader)
	return d
}

func startWithChosenIDs(t *testing.T) *server {
	return startTwoVersions(t, `{create: jobs, fields: {photos: {type: array, of: {id: string, url: string, caption: string}}}}`,
		`{extract: jobs.photos, into: photos, parent: job}`)
}

// createJob has an old app create a job with photos of some ids.
func (s *server) createJob(space, id string, photos ...string) {
	var items []string
	for _, photo := range photos {
		items = append(items, fmt.Sprintf(`{"id": %q}`, photo))
	}
	s.syncedDesk("maker-of-"+id+strings.Join(photos, ""), space).send(1, op("create", "jobs", id, `{"photos": [`+strings.Join(items, ",")+`]}`)).verdicts("applied")
}

func (a answer) says(text string) answer {
	a.t.Helper()
	if !strings.Contains(string(a.body), text) {
		a.t.Fatalf("%.2000s does not say %s", a.body, text)
	}
	return a
}

// logged ranges over the entries of a space's log, as its leader has them.
func (s *server) logged(name string) iter.Seq[*wire.Entry] {
	var changes []*wire.Change
	must.Do(s.t, s.node.Leader.Do(s.t.Context(), s.node.Shards.Of(name), name, func(tx *lead.Tx) error {
		changes = nil
		for change := range tx.Log(0) {
			changes = append(changes, change)
		}
		return nil
	}))
	return func(yield func(*wire.Entry) bool) {
		for _, change := range changes {
			must.Do(s.t, change.Each(nil, new(wire.Entry), func(e *wire.Entry) error { yield(e); return nil }))
		}
	}
}

// keep settles a conflict.
func (d *desk) keep(version int, conflict, side string) answer {
	d.t.Helper()
	d.seq++
	return d.do("POST", "/v1/spaces/"+d.space+"/edits", fmt.Sprintf(
		`{"version": %d, "writer": %q, "edits": [{"seq": %d, "keep": {"conflict": %q, "side": %q}}]}`, version, d.name, d.seq, conflict, side))
}

// conflictKeys returns those of a space's open conflicts, of which there must be some.
func (s *server) conflictKeys(space string) (keys []string) {
	s.t.Helper()
	for _, c := range decode[model.Conflicts](s.conflictsIn(space).has(`{"next": null}`).body).Conflicts {
		keys = append(keys, c.Key)
	}
	if keys == nil {
		s.t.Fatal("there is no conflict")
	}
	return keys
}
