package backup_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/shapeshift-sync/shapeshift/model/lens"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Two records change places once the first shard has been copied, and before the last is.
func TestARecordThatMovesDuringABackupIsRestoredToOneSpace(t *testing.T) {
	t.Parallel()
	const shards = 8
	var spaces [shards]string
	for i := 0; spaces[0] == "" || spaces[shards-1] == ""; i++ {
		spaces[routing.Of(fmt.Sprint(i, ":crew"), shards)] = fmt.Sprint(i, ":crew")
	}
	early, late := spaces[0], spaces[shards-1]
	old := start(t, local.Config{Shards: shards, Migrations: migrations})
	old.write(early, "ana", edit(1, "create", "x", fields{"title": "Pump"}))
	old.write(late, "bo", edit(1, "create", "y", fields{"title": "Valve"}))
	dir := t.TempDir()
	must.Get(backup.Take(old.ctx, old.Client, dir, func(p backup.Progress) {
		if p.Done == shards/2 {
			must.Get(old.Move(old.ctx, early, "inspections", "x", 1, late))
			must.Get(old.Move(old.ctx, late, "inspections", "y", 1, early))
		}
	}))
	must.Get(old.Move(old.ctx, early, "inspections", "y", 1, late)) // the backup has let moves go on

	restored := start(t, local.Config{Shards: 3})
	must.Do(t, must.Get(backup.Open(dir)).Restore(restored.ctx, restored.Client, quiet))
	restored.write(early, "ana", edit(2, "update", "x", fields{"notes": "late"}))
	restored.write(late, "bo", edit(2, "update", "y", fields{"notes": "late"}))
	found := map[any]int{}
	for _, space := range []string{early, late} {
		for _, record := range must.Get(restored.AllRecords(restored.ctx, space, "inspections", 1)) {
			if found[record["id"]]++; record["notes"] != "late" {
				t.Errorf("%s has %v", space, record)
			}
		}
	}
	if found["x"] != 1 || found["y"] != 1 {
		t.Errorf("the records are in so many spaces: %v", found)
	}
}

// An unsafe recovery can leave a shard without a move that another has heard of. Here, parts of two backups make such a cluster.
func TestAClusterThatHasLostHalfOfAMoveCanBeBackedUp(t *testing.T) {
	t.Parallel()
	var spaces [2][]string
	for i := 0; len(spaces[0]) < 2 || len(spaces[1]) < 2; i++ {
		shard := routing.Of(fmt.Sprint(i, ":crew"), 2)
		spaces[shard] = append(spaces[shard], fmt.Sprint(i, ":crew"))
	}
	old := start(t, local.Config{Shards: 2, Migrations: migrations})
	old.write(spaces[0][0], "ana", edit(1, "create", "x", fields{"title": "Pump"}))
	_, before := old.backUpAfter("")
	old.write(spaces[0][1], "ana", edit(1, "create", "y", fields{"title": "Valve"})) // the whole of this space is lost
	must.Get(old.Move(old.ctx, spaces[0][0], "inspections", "x", 1, spaces[1][0]))
	must.Get(old.Move(old.ctx, spaces[0][1], "inspections", "y", 1, spaces[1][1]))
	b, after := old.backUpAfter("")

	mixed := start(t, local.Config{Shards: 2})
	must.Get(mixed.BeginRestore(mixed.ctx, "mixed", model.FirstBackupFormat, 2))
	for part, dir := range []string{before, after} {
		must.Do(t, mixed.RestorePart(mixed.ctx, "mixed", part, filepath.Join(dir, fmt.Sprintf("shard-%04d.zst", part))))
	}
	must.Do(t, mixed.FinishRestore(mixed.ctx, model.RestoreEnd{Backup: "mixed", Catalog: b.Catalog}))
	restored := start(t, local.Config{Shards: 1})
	must.Do(t, mixed.backUp().Restore(restored.ctx, restored.Client, quiet))
	restored.holds(mixed.contents())
}

// Shard 0 has heard of a position in shard 1 that has been lost, so it cannot tell of lower ones by that. The holds have no
// effect here, as when moves were under way before them.
func TestAMoveBelowALostPositionIsNotMissed(t *testing.T) {
	t.Parallel()
	var spaces [2]string
	for i := 0; spaces[0] == "" || spaces[1] == ""; i++ {
		spaces[routing.Of(fmt.Sprint(i, ":crew"), 2)] = fmt.Sprint(i, ":crew")
	}
	old := start(t, local.Config{Shards: 2, Migrations: migrations})
	for i := range 50 {
		old.write(spaces[0], "ana", edit(i+1, "create", fmt.Sprint(i), fields{"title": "Pump"}))
	}
	old.write(spaces[1], "bo", edit(1, "create", "own", fields{"title": "Valve"}))
	_, before := old.backUpAfter("")
	for i := range 50 {
		old.write(spaces[1], "bo", edit(i+2, "update", "own", fields{"title": "lost"}))
	}
	must.Get(old.Move(old.ctx, spaces[0], "inspections", "0", 1, spaces[1]))
	b, after := old.backUpAfter("")
	mixed := start(t, local.Config{Shards: 2})
	must.Get(mixed.BeginRestore(mixed.ctx, "mixed", model.FirstBackupFormat, 2))
	for part, dir := range []string{after, before} {
		must.Do(t, mixed.RestorePart(mixed.ctx, "mixed", part, filepath.Join(dir, fmt.Sprintf("shard-%04d.zst", part))))
	}
	must.Do(t, mixed.FinishRestore(mixed.ctx, model.RestoreEnd{Backup: "mixed", Catalog: b.Catalog}))

	// In each of the first three rounds a record moves between the two copies. In the third, the new space's comes first.
	var copies [2]atomic.Int32
	moved := []chan struct{}{make(chan struct{}), make(chan struct{}), make(chan struct{})}
	node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(mixed.URLs[0])))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		shard := slices.Index([]string{"/v1/admin/backup/0", "/v1/admin/backup/1"}, r.URL.Path)
		if r.URL.Path == "/v1/admin/moves/hold" {
			fmt.Fprint(w, "{}")
		} else if shard < 0 {
			node.ServeHTTP(w, r)
		} else if round := int(copies[shard].Add(1)) - 1; round < len(moved) && shard == round/2 {
			node.ServeHTTP(w, r)
			must.Get(mixed.Move(mixed.ctx, spaces[0], "inspections", fmt.Sprint(round+1), 1, spaces[1]))
			close(moved[round])
		} else {
			<-moved[min(round, len(moved)-1)]
			node.ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	through := *mixed
	through.Client = &admin.Client{URLs: []string{proxy.URL}, Patience: patience}
	restored := start(t, local.Config{Shards: 1})
	must.Do(t, through.backUp().Restore(restored.ctx, restored.Client, quiet))
	if got := must.Get(restored.AllRecords(restored.ctx, spaces[1], "inspections", 1)); len(got) != 4 {
		t.Errorf("the new space has %v", got)
	}
}

// spliced returns a part that has one space as an earlier part has it, and all others as a later one does. That is what a
// node writes when a backup goes on from a later moment.
func spliced(earlier, later []byte, first string) []byte {
	var stream []byte
	for i, part := range [][]byte{earlier, later} {
		_ = backup.Unpack(bytes.NewReader(part), func(r io.Reader) error { // a failure leaves records out, which the test sees
			return space.ReadBackup(r, func(item space.Item) error {
				if (item.Space() == first) == (i == 0) {
					stream = wire.AppendString(wire.AppendString(stream, "\x00\x00\x00\x00"+item.Key), item.Value)
				}
				return nil
			})
		})
	}
	stream = append(stream, 0)
	stream = binary.BigEndian.AppendUint32(stream, crc32.Checksum(stream, crc32.MakeTable(crc32.Castagnoli)))
	return must.Get(zstd.NewWriter(nil)).EncodeAll(stream, nil)
}

// The cluster has one shard. A record moves between the two moments of its first copy, and back between those of its second.
func TestARecordThatMovesBetweenTwoMomentsOfOnePartIsRestoredToOneSpace(t *testing.T) {
	t.Parallel()
	const from, to = "north:crew", "south:crew"
	for name, c := range map[string]struct {
		first string
		isNew bool
	}{"the old space first": {from, false}, "the new space first": {to, false}, "a space that did not exist first": {to, true}} {
		t.Run(name, func(t *testing.T) {
			old := start(t, local.Config{Shards: 1, Migrations: migrations})
			old.write(from, "ana", edit(1, "create", "x", fields{"title": "Pump"}))
			if !c.isNew {
				old.write(to, "bo", edit(1, "create", "y", fields{"title": "Valve"}))
			}
			var copies atomic.Int32
			node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(old.URLs[0])))
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/admin/moves/hold" { // as when a move was under way before the hold
					fmt.Fprint(w, "{}")
				} else if r.URL.Path != "/v1/admin/backup/0" || copies.Add(1) > 2 {
					node.ServeHTTP(w, r)
				} else {
					earlier, later, ends := httptest.NewRecorder(), httptest.NewRecorder(), []string{from, to}
					node.ServeHTTP(earlier, r)
					must.Get(old.Move(old.ctx, ends[copies.Load()-1], "inspections", "x", 1, ends[2-copies.Load()]))
					node.ServeHTTP(later, r)
					_, _ = w.Write(spliced(earlier.Body.Bytes(), later.Body.Bytes(), c.first))
				}
			}))
			defer proxy.Close()
			through := *old
			through.Client = &admin.Client{URLs: []string{proxy.URL}, Patience: patience}
			restored := start(t, local.Config{Shards: 2})
			must.Do(t, through.backUp().Restore(restored.ctx, restored.Client, quiet))
			restored.write(from, "ana", edit(2, "update", "x", fields{"notes": "late"}))
			var notes []any
			for _, space := range []string{from, to} {
				for _, record := range must.Get(restored.AllRecords(restored.ctx, space, "inspections", 1)) {
					if record["id"] == "x" {
						notes = append(notes, record["notes"])
					}
				}
			}
			if !slices.Equal(notes, []any{"late"}) || copies.Load() != 3 {
				t.Errorf("after %d copies, the record's notes are %v", copies.Load(), notes)
			}
		})
	}
}

// Each story is of the job j in a space of its own. The writer reads at "read", and writes with that cursor once all is over.
func TestAnHTTPWriteWithALostCursorReachesNoNamesake(t *testing.T) {
	t.Parallel()
	stories := []struct {
		kept, lost, later string
		want              lens.Code
	}{
		{"create", "read", "", ""},
		{"create read", "", "leave", ""},
		{"create leave create", "other read", "", ""},
		{"create leave", "create read", "", lens.RecordMissing},
		{"create", "leave create read", "", lens.RecordMissing},
		{"other", "create read", "create", lens.RecordMissing},
		{"create", "read", "leave create", lens.RecordMissing},
		{"create bare", "", "", ""},
		{"other", "create bare", "create", lens.RecordMissing},
		{"create bare", "", "leave create", lens.RecordMissing},
		{"create leave return", "", "", ""},
		{"create leave return", "", "leave create", lens.RecordMissing},
		{"create leave", "return", "create", lens.RecordMissing},
	}
	old, restored := start(t, local.Config{Shards: 1, Migrations: migrations}), start(t, local.Config{Shards: 1})
	cursors, writers := make([]model.Cursor, len(stories)), 0
	play := func(s *site, i int, steps string) {
		space := fmt.Sprint("crew:", i)
		for step := range strings.FieldsSeq(steps) {
			var now model.Cursor
			if log, err := s.Do(s.ctx, http.MethodGet, "/v1/spaces/"+space+"/records/inspections?version=1", nil); err == nil {
				now = must.Get(model.ParseCursor(log.Header.Get(model.CursorHeader)))
				must.Do(t, log.Body.Close())
			}
			switch writers++; step {
			case "read":
				cursors[i] = now
			case "bare":
				cursors[i] = model.Cursor{Position: now.Position}
			case "leave":
				must.Get(s.Move(s.ctx, space, "inspections", "j", 1, space+"-away"))
			case "return":
				cursors[i] = must.Get(s.Move(s.ctx, space+"-away", "inspections", "j", 1, space)).Arrived
			default:
				create := edit(1, "create", map[string]string{"create": "j", "other": "other"}[step], fields{"title": "Pump"})
				create.Seen = now
				s.write(space, fmt.Sprint("office-", writers), create)
			}
		}
	}
	for i, story := range stories {
		play(old, i, story.kept)
	}
	taken := old.backUp()
	for i, story := range stories {
		play(old, i, story.lost)
	}
	must.Do(t, taken.Restore(restored.ctx, restored.Client, quiet))
	for i, story := range stories {
		play(restored, i, story.later)
		write := edit(1, "update", "j", fields{"notes": "Leaks"})
		write.Seen = cursors[i]
		if verdict := restored.write(fmt.Sprint("crew:", i), "jo", write)[0]; verdict.Code != story.want {
			t.Errorf("%+v got %+v", story, verdict)
		}
	}
	again, write := edit(1, "create", "k", fields{"title": "Valve"}), edit(2, "update", "k", fields{"notes": "Leaks"})
	again.Seen, write.Seen = cursors[4], cursors[4]
	if verdict := restored.write("crew:4", "al", again, write)[1]; verdict.Code != "" {
		t.Errorf("a write to the request's own record got %+v", verdict)
	}
	// A writer replays its lost edits in a request each. That is safe unless an id has changed hands.
	for i, want := range map[int]lens.Code{0: "", 4: lens.RecordMissing} {
		again, write := edit(1, "create", "l", fields{"title": "Valve"}), edit(2, "update", "l", fields{"notes": "Leaks"})
		again.Seen, write.Seen = cursors[i], cursors[i]
		restored.write(fmt.Sprint("crew:", i), "cy", again)
		if verdict := restored.write(fmt.Sprint("crew:", i), "cy", write)[0]; verdict.Code != want {
			t.Errorf("in story %d, a write to the record of an earlier request got %+v", i, verdict)
		}
	}
}
