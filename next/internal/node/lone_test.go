package node_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/next/client"
)

func TestASingleNodeNoticesALostMigration(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	only := s.local.Nodes[0]
	s.write("kept", 1)
	innocent := s.tablet()
	innocent.Disconnect()
	putBack := s.copyDisks(only)
	s.up(only)
	must.Get(s.Retire(s.ctx, 2))
	must.Get(s.Retire(s.ctx, 4))
	ahead, overtaken := s.tablet(), s.tablet()
	for i, c := range []*client.Client{ahead, overtaken} {
		c.Disconnect()
		must.Get(c.Space(crew).Create("inspections", fmt.Sprint("offline", i), map[string]any{"title": "t"}))
	}
	putBack()
	s.up(only)

	s.agree("kept0 offline0", ahead)
	must.Get(s.Retire(s.ctx, 3))
	must.Get(s.Retire(s.ctx, 4)) // so that the last entries of the two histories are alike
	s.agree("kept0 offline0 offline1", overtaken, ahead, innocent)
	if told := s.metric(only, "shapeshift_cursors_past_head_total"); told != 2 {
		t.Errorf("%v devices were made to start over, not the 2 that held lost entries", told)
	}

	s.check(only.Kill())
	s.up(only)
	s.agree("kept0 offline0 offline1", overtaken, ahead, innocent)
	if told := s.metric(only, "shapeshift_cursors_past_head_total"); told != 0 {
		t.Errorf("a restart made %v devices start over", told)
	}
}

// read returns the body of a read of the crew's space, and the cursor in its header.
func (s *site) read(path string) (body, cursor string, err error) {
	response, err := s.Do(s.ctx, http.MethodGet, "/v1/spaces/"+crew+"/"+path, nil)
	if err != nil {
		return "", "", err
	}
	all, err := io.ReadAll(response.Body)
	return string(all), response.Header.Get(model.CursorHeader), errors.Join(err, response.Body.Close())
}

func TestASingleNodeNoticesAnHTTPCursorFromALostHistory(t *testing.T) {
	t.Parallel()
	const changes = "changes?version=1&follow=false&after="
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	only := s.local.Nodes[0]
	s.write("kept", 1)
	_, kept, err := s.read("records/inspections?version=1")
	s.check(err)
	putBack := s.copyDisks(only)
	s.up(only)
	s.write("lost", 2)
	lines, ofHeader, err := s.read(changes + kept)
	s.check(err)
	ofLine := strings.Split(lines, `"`)[3] // a line begins with its cursor
	ofPage := must.Get(admin.Get[model.Log](s.ctx, s.Client, "/v1/spaces/"+crew+"/log?limit=2")).Next.String()
	putBack()
	s.up(only)

	refused := func(when string) {
		for _, cursor := range []string{ofHeader, ofLine, ofPage} {
			for _, path := range []string{changes, "log?after="} {
				if _, _, err := s.read(path + cursor); !admin.Is(err, model.Restored) {
					t.Errorf("%s, %s%s got %v", when, path, cursor, err)
				}
			}
		}
	}
	refused("ahead of the log")
	s.write("new", 3)
	refused("overtaken")
	if lines, _, err := s.read(changes + kept); err != nil || strings.Count(lines, "\n") != 3 {
		t.Errorf("a cursor from before the copy got %q, %v", lines, err)
	}
}

func TestACursorFromALostHistoryHidesNoConflict(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	only := s.local.Nodes[0]
	head := func() model.Cursor {
		_, cursor, err := s.read("records/inspections?version=1")
		s.check(err)
		return must.Get(model.ParseCursor(cursor))
	}
	retitle := func(writer, id string, seen model.Cursor) (conflicts int) {
		op := lens.NamedOp{Op: "update", Collection: "inspections", ID: id, Set: map[string]any{"title": writer}}
		edit := model.Edit{Seq: 1, Seen: seen, Ops: []lens.NamedOp{op}}
		must.Get(s.Submit(s.ctx, crew, model.Edits{Version: 1, Writer: writer, Edits: []model.Edit{edit}}))
		return len(must.Get(admin.Get[model.Conflicts](s.ctx, s.Client, "/v1/spaces/"+crew+"/conflicts?version=1")).Conflicts)
	}
	s.write("kept", 2)
	putBack := s.copyDisks(only)
	s.up(only)
	s.write("lost", 3)
	lost := head()
	putBack()
	s.up(only)

	retitle("first", "kept0", head())
	retitle("second", "kept1", head())
	if retitle("ahead-of-the-log", "kept0", lost) != 1 || retitle("overtaken", "kept1", lost) != 2 {
		t.Error("a write that its author had not seen was overwritten quietly")
	}
	if retitle("up-to-date", "kept1", head()) != 2 {
		t.Error("a good cursor was not believed")
	}
}

func TestACallerIsToldThatItsVersionHasAnotherFingerprint(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	published := must.Get(migration.Catalog(migrations)).Version(1).Fingerprint
	for fingerprint, refused := range map[string]bool{published: false, "of-a-lost-version": true} {
		edits := creations(fingerprint, 1, func() string { return "t" })
		edits.Fingerprint = fingerprint
		_, writeErr := s.Submit(s.ctx, crew, edits)
		_, _, readErr := s.read("records/inspections?version=1&fingerprint=" + fingerprint)
		for _, err := range []error{writeErr, readErr} {
			if admin.Is(err, model.Restored) != refused || err != nil && !refused {
				t.Errorf("with fingerprint %s, the error is %v", fingerprint, err)
			}
		}
	}
	s.agree(published + "0")
}
