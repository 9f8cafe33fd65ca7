package backup_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const (
	migrations = "../../../examples/fernhollow/migrations"
	crew       = "north:crew"
	patience   = 2 * time.Minute
)

type fields = map[string]any

func quiet(backup.Progress) {}

// A site is a cluster of real processes, and its operator.
type site struct {
	*admin.Client
	t       *testing.T
	ctx     context.Context
	cluster *local.Cluster
}

func start(t *testing.T, config local.Config) *site {
	config.Binary = localtest.Binary(t)
	cluster := localtest.Start(t, config)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return &site{&admin.Client{URLs: cluster.URLs(), Patience: patience}, t, ctx, cluster}
}

func (s *site) backUp() *backup.Backup {
	dir := s.t.TempDir()
	must.Get(backup.Take(s.ctx, s.Client, dir, quiet))
	b := must.Get(backup.Open(dir))
	must.Do(s.t, b.Verify(s.ctx, quiet))
	return b
}

func edit(seq int, op, id string, set fields) model.Edit {
	return model.Edit{Seq: uint64(seq), Ops: []lens.NamedOp{{Op: op, Collection: "inspections", ID: id, Set: set}}}
}

func (s *site) write(space, writer string, edits ...model.Edit) []model.Verdict {
	return must.Get(s.Submit(s.ctx, space, model.Edits{Version: 1, Writer: writer, Edits: edits}))
}

// story gives a space a list, a delete, a rejection and a conflict, and returns the verdicts.
func (s *site) story(space string) []model.Verdict {
	overwrite := edit(1, "update", "a", fields{"title": "theirs"})
	overwrite.Seen.Position = 1
	return slices.Concat(s.write(space, "ana",
		edit(1, "create", "a", fields{"title": space, "photos": []any{fields{"url": "u"}}}),
		edit(2, "update", "a", fields{"title": "mine"}),
		edit(3, "update", "late", fields{"title": "too early"}),
		edit(4, "create", "late", fields{"title": "late"}),
		edit(5, "create", "gone", fields{"title": "gone"}),
		edit(6, "delete", "gone", nil),
	), s.write(space, "bo", overwrite))
}

// contents returns all that can be read of a cluster, with its epoch taken out.
func (s *site) contents() map[string]string {
	epoch := strings.TrimPrefix(model.Cursor{Epoch: must.Get(s.BackupInfo(s.ctx)).Epoch}.String(), "0")
	paths := []string{"/v1/catalog"}
	for space, err := range s.Spaces(s.ctx) {
		must.Do(s.t, err)
		for _, read := range []string{"records/inspections?version=1",
			"records/inspections?version=5", "conflicts?version=5", "rejections", "log"} {
			paths = append(paths, "/v1/spaces/"+space.Name+"/"+read)
		}
	}
	all := map[string]string{}
	for _, path := range paths {
		all[path] = strings.ReplaceAll(string(must.Get(admin.Get[json.RawMessage](s.ctx, s.Client, path))), epoch, "")
	}
	return all
}

func (s *site) holds(want map[string]string) {
	s.t.Helper()
	got := s.contents()
	for _, path := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
		if got[path] != want[path] {
			s.t.Fatalf("%s:\ngot  %.1000s\nwant %.1000s", path, got[path], want[path])
		}
	}
}

func TestANodeBecomesAClusterAndBack(t *testing.T) {
	t.Parallel()
	single := start(t, local.Config{Shards: 2, Migrations: migrations})
	verdicts := map[string][]model.Verdict{}
	for i := range 8 {
		space := fmt.Sprintf("g%d:crew", i)
		verdicts[space] = single.story(space)
	}
	// More edits than a tail holds, so that some of this space is folded, and one change that is
	// too large for one command.
	var bulk []model.Edit
	for i := range 5000 {
		bulk = append(bulk, edit(i+1, "create", fmt.Sprint(i),
			fields{"title": strings.Repeat("t", 400), "photos": []any{fields{"id": fmt.Sprint("p", i), "url": "u"}}}))
	}
	single.write("bulk:all", "loader", bulk...)
	want := single.contents()
	if !strings.Contains(want["/v1/spaces/g0:crew/conflicts?version=5"], "mine") {
		t.Fatal("the story made no conflict")
	}

	three := start(t, local.Config{Nodes: 3, Shards: 5})
	must.Do(t, single.backUp().Restore(three.ctx, three.Client, quiet))
	three.holds(want)
	again := start(t, local.Config{Shards: 1})
	must.Do(t, three.backUp().Restore(again.ctx, again.Client, quiet))
	again.holds(want)

	for _, s := range []*site{three, again} {
		for space, first := range verdicts {
			if got := s.write(space, "ana", edit(3, "update", "late", fields{"title": "too early"})); !reflect.DeepEqual(got[0], first[2]) {
				t.Errorf("%s: the verdict was %v, and is now %v", space, first[2], got[0])
			}
			got := s.write(space,
				"ana", edit(7, "update", "gone", fields{"title": "x"}), edit(8, "update", "late", fields{"title": "x"}))
			if got[0].Code != lens.RecordDeleted || got[1].Status != model.Applied {
				t.Errorf("%s: new edits got %v", space, got)
			}
		}
		_, err := s.Submit(s.ctx, "g0:crew", model.Edits{
			Version: 1, Writer: "ana", Edits: []model.Edit{edit(1, "delete", "a", nil)},
		})
		if !admin.Is(err, model.NumberUsed) {
			t.Errorf("a used number got %v", err)
		}
	}
}

// A backup under writes, which loses a node half way, holds a prefix of each writer's edits that
// includes all that were acknowledged when it began.
func TestABackupUnderLoadHoldsWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	live := start(t, local.Config{Nodes: 3, Shards: 12, Migrations: migrations})
	var acknowledged [8]atomic.Int64
	var writers sync.WaitGroup
	var stop atomic.Bool
	for i := range acknowledged {
		write := func() {
			seq := int(acknowledged[i].Load()) + 1
			live.write(fmt.Sprintf("g%d:crew", i), "w", edit(seq, "create", fmt.Sprintf("%08d", seq), fields{"title": "t"}))
			acknowledged[i].Add(1)
		}
		write()
		writers.Go(func() {
			for !stop.Load() {
				write()
			}
		})
	}
	var before [len(acknowledged)]int
	for i := range before {
		before[i] = int(acknowledged[i].Load())
	}
	dir := t.TempDir()
	_, err := backup.Take(live.ctx, live.Client, dir, func(p backup.Progress) {
		if p.Done == 2 {
			_ = live.cluster.Nodes[0].Kill()
		}
	})
	stop.Store(true)
	writers.Wait()
	must.Do(t, err)

	restored := start(t, local.Config{Shards: 2})
	must.Do(t, must.Get(backup.Open(dir)).Restore(restored.ctx, restored.Client, quiet))
	for i, least := range before {
		records := must.Get(restored.AllRecords(restored.ctx, fmt.Sprintf("g%d:crew", i), "inspections", 1))
		if len(records) < least || records[len(records)-1]["id"] != fmt.Sprintf("%08d", len(records)) {
			t.Errorf("writer %d had %d edits acknowledged, and the backup has %d, up to %v",
				i, least, len(records), records[len(records)-1]["id"])
		}
	}
}

func TestAnUnfinishedRestoreOnlyDelaysAndIsResumed(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Shards: 8, Migrations: migrations})
	old.story(crew)
	want, b := old.contents(), old.backUp()

	fresh := start(t, local.Config{Nodes: 3, Shards: 3, Args: []string{"--http-wait", "2s"}})
	ctx, interrupt := context.WithCancel(fresh.ctx)
	if b.Restore(ctx, fresh.Client, func(backup.Progress) { interrupt() }) == nil {
		t.Fatal("the restore was not interrupted")
	}
	must.Do(t, fresh.cluster.Kill())
	must.Do(t, fresh.cluster.Start())
	must.Do(t, fresh.cluster.WaitReady(fresh.ctx))

	once := admin.New(fresh.URLs[1], "")
	_, _, readErr := once.Record(fresh.ctx, crew, "inspections", "a", 1)
	_, logErr := once.Log(fresh.ctx, crew, 0)
	_, writeErr := once.Submit(fresh.ctx, crew, model.Edits{
		Version: 1, Writer: "w", Edits: []model.Edit{edit(1, "delete", "a", nil)},
	})
	_, publishErr := once.Publish(fresh.ctx, must.Get(admin.LoadFiles(migrations))...)
	for _, err := range []error{readErr, logErr, writeErr, publishErr} {
		if !admin.Is(err, model.Unavailable) {
			t.Errorf("got %v, want a delay", err)
		}
	}
	if err := fresh.FinishRestore(fresh.ctx, model.RestoreEnd{Backup: b.ID, Catalog: b.Catalog}); !admin.Is(err, model.Refused) {
		t.Errorf("finishing early got %v", err)
	}
	if err := old.backUp().Restore(fresh.ctx, fresh.Client, quiet); !admin.Is(err, model.Refused) {
		t.Errorf("another backup got %v", err)
	}
	if state := must.Get(fresh.BeginRestore(fresh.ctx, b.ID, model.BackupFormat, len(b.Parts))); len(state.Imported) == 0 || state.Finished {
		t.Errorf("the cluster has got to %+v", state)
	}

	must.Do(t, b.Restore(fresh.ctx, fresh.Client, quiet))
	fresh.holds(want)

	// Once more, after new edits, it changes nothing, and says so.
	fresh.write(crew, "cy", edit(1, "update", "a", fields{"title": "newer"}))
	want = fresh.contents()
	if err := b.Restore(fresh.ctx, fresh.Client, quiet); !errors.Is(err, backup.ErrRestored) {
		t.Errorf("a second restore got %v", err)
	}
	fresh.holds(want)
	if err := b.Restore(old.ctx, old.Client, quiet); !admin.Is(err, model.Refused) {
		t.Errorf("a cluster with data got %v", err)
	}
}

func TestDamageIsFoundBeforeAnythingIsSent(t *testing.T) {
	t.Parallel()
	s, dir := start(t, local.Config{Shards: 1, Migrations: migrations}), t.TempDir()
	s.story(crew)
	must.Get(backup.Take(s.ctx, s.Client, dir, quiet))
	if _, err := backup.Take(s.ctx, s.Client, dir, quiet); err == nil {
		t.Error("a finished backup was overwritten")
	}
	for _, path := range must.Get(filepath.Glob(dir + "/*")) {
		whole := must.Get(os.ReadFile(path))
		flipped := slices.Clone(whole)
		flipped[len(whole)/2] ^= 1
		for _, damaged := range [][]byte{nil, whole[:len(whole)-2], flipped, append(slices.Clone(whole), 0)} {
			must.Do(t, os.WriteFile(path, damaged, 0o600))
			if b, err := backup.Open(dir); err == nil && b.Verify(s.ctx, quiet) == nil {
				t.Errorf("%s passes with %d of its %d bytes", path, len(damaged), len(whole))
			}
		}
		must.Do(t, os.WriteFile(path, whole, 0o600))
	}
}

// Bo has read a sum of 5, and adds 1. The backup has no value for it, and whoever added the 5 sends that again.
func TestAnHTTPWriteOnTopOfALostOneMakesOnlyItsOwnChange(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	source := "{version: 1, steps: [{create: inspections, fields: {used: {type: int, default: 0, merge: sum}}}]}"
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte(source), 0o600))
	old, restored := start(t, local.Config{Shards: 1, Migrations: dir}), start(t, local.Config{Shards: 1})
	old.write(crew, "ana", edit(1, "create", "a", nil), edit(2, "create", "b", nil))
	must.Do(t, old.backUp().Restore(restored.ctx, restored.Client, quiet))
	add := func(seq int, id string, from, to int, seen model.Cursor) model.Edit {
		e := edit(seq, "update", id, fields{"used": to})
		e.Ops[0].Base, e.Seen = fields{"used": from}, seen
		return e
	}
	lost := model.Cursor{Position: 3, Epoch: must.Get(old.BackupInfo(old.ctx)).Epoch}
	for i, seen := range []model.Cursor{lost, {}} {
		id := []string{"a", "b"}[i]
		restored.write(crew, "bo", add(i+1, id, 5, 6, seen))
		restored.write(crew, "ana", add(i+3, id, 0, 5, model.Cursor{}))
		if got := must.Get(admin.Get[fields](restored.ctx, restored.Client, "/v1/spaces/"+crew+"/records/inspections/"+id+"?version=1")); got["used"] != 6.0 {
			t.Errorf("with the cursor %q the sum is %v, want 6", seen, got["used"])
		}
	}
}

func TestABarePositionIsNotTrustedAfterARestore(t *testing.T) {
	t.Parallel()
	old, restored := start(t, local.Config{Shards: 1, Migrations: migrations}), start(t, local.Config{Shards: 1})
	old.write(crew, "ana", edit(1, "create", "a", fields{"title": "first"}))
	must.Do(t, old.backUp().Restore(restored.ctx, restored.Client, quiet))
	for s, conflicts := range map[*site]int{old: 0, restored: 1} {
		s.write(crew, "ana", edit(2, "update", "a", fields{"title": "second"}))
		overwrite := edit(1, "update", "a", fields{"title": "third"})
		overwrite.Seen.Position = 2 // which Bo read before the restore
		s.write(crew, "bo", overwrite)
		if got := must.Get(admin.Get[model.Conflicts](s.ctx, s.Client, "/v1/spaces/"+crew+"/conflicts?version=1")); len(got.Conflicts) != conflicts {
			t.Errorf("the conflicts are %v, want %d", got.Conflicts, conflicts)
		}
		_, err := admin.Get[json.RawMessage](s.ctx, s.Client, "/v1/spaces/"+crew+"/changes?version=1&follow=false&after=2")
		if admin.Is(err, model.Restored) != (s == restored) {
			t.Errorf("the changes after a bare position got %v", err)
		}
		must.Get(s.Log(s.ctx, crew, 2))
	}
}

// Jo has read a job that the restore loses, and the office then creates one at the same address.
func TestAnHTTPWriteWithALostCursorConflictsWithARecordThatWasCreatedAgain(t *testing.T) {
	t.Parallel()
	old, restored := start(t, local.Config{Shards: 1, Migrations: migrations}), start(t, local.Config{Shards: 1})
	old.write(crew, "ana", edit(1, "create", "other", fields{"title": "Tap"}))
	taken := old.backUp()
	old.write(crew, "ana", edit(2, "create", "j", fields{"title": "Lost"}))
	read := must.Get(old.Do(old.ctx, http.MethodGet, "/v1/spaces/"+crew+"/records/inspections?version=1", nil))
	must.Do(t, read.Body.Close())
	write := edit(1, "update", "j", fields{"title": "Jo's"})
	write.Seen = must.Get(model.ParseCursor(read.Header.Get(model.CursorHeader)))

	must.Do(t, taken.Restore(restored.ctx, restored.Client, quiet))
	restored.write(crew, "office", edit(1, "create", "j", fields{"title": "Another"}))
	verdict := restored.write(crew, "jo", write)[0]
	conflicts := must.Get(admin.Get[model.Conflicts](restored.ctx, restored.Client, "/v1/spaces/"+crew+"/conflicts?version=1")).Conflicts
	if verdict.Code != "" || len(conflicts) != 1 {
		t.Errorf("the verdict is %+v, and the conflicts are %+v", verdict, conflicts)
	}
}
