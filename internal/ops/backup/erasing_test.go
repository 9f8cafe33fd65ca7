package backup_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Ana has added a photo offline to a record that was erased after the backup. If she got in first, it would stop the erasure.
func TestNobodyIsServedUntilARestoreHasRepeatedItsErasures(t *testing.T) {
	old, storages, ana, _ := withRecord(t)
	b := old.backUp()
	must.Get(ana.Space(crew).Edit(lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: "p", Parent: "a", Set: fields{"url": "u"}}))

	fresh, interrupted := start(t, local.Config{Shards: 1}), errors.New("interrupted")
	b.Erase = func() error { return interrupted }
	if err := b.Restore(fresh.ctx, fresh.Client, quiet); !errors.Is(err, interrupted) {
		t.Fatalf("the restore gave %v", err)
	}
	response := must.Get(http.Get(fresh.URLs[0] + "/v1/spaces/" + crew + "/records/inspections/a?version=1"))
	if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a read got %s", response.Status)
	}
	ana = fresh.tablet(clones(storages, 0)[0])
	ana.Connect()
	for changed := ana.Changed(); !strings.Contains(fmt.Sprint(ana.Status().Err), "being restored"); changed = ana.Changed() {
		if len(ana.Pending()) == 0 || fresh.ctx.Err() != nil {
			t.Fatalf("the device was not told to wait, and is %v", ana.Status())
		}
		select {
		case <-changed:
		case <-fresh.ctx.Done():
		}
	}

	b.Erase = func() error {
		_, err := fresh.EraseRecord(fresh.ctx, crew, "inspections", "a", 1, model.Erase{Childless: true})
		return err
	}
	must.Do(t, b.Restore(fresh.ctx, fresh.Client, quiet))
	ana.Disconnect() // so as not to wait for its next attempt
	if fresh.sync(ana); len(ana.Rejected()) != 1 || must.Get(ana.Rejected()[0].Wait(fresh.ctx)).Code != lens.RecordErased {
		t.Errorf("the rejected edits are %v", ana.Rejected())
	}
	fresh.agree(nil)
}

// The erasure cannot know of the photo, which the restore has lost. Only its returning create says whose child it was.
func TestAChildThatReturnsToAnErasedRecordIsErasedWithItsLaterEdits(t *testing.T) {
	old, storages, ana, _ := withRecord(t)
	b := old.backUp()
	for _, op := range []lens.NamedOp{
		{Op: "create", Collection: "inspections.photos", ID: "p", Parent: "a", Set: fields{"url": "gone-first"}},
		{Op: "update", Collection: "inspections.photos", ID: "p", Set: fields{"url": "gone-second"}},
	} {
		must.Get(ana.Space(crew).Edit(op))
		old.sync(ana)
	}

	spaces := []string{crew, "south:away"}
	for _, last := range spaces {
		t.Run("erased in "+last, func(t *testing.T) {
			t.Parallel()
			fresh := start(t, local.Config{Shards: 1, Args: []string{"--erase-within", "4s"}})
			must.Do(t, b.Restore(fresh.ctx, fresh.Client, quiet))
			if last != crew {
				must.Get(fresh.Move(fresh.ctx, crew, "inspections", "a", 1, last))
			}
			must.Get(fresh.EraseRecord(fresh.ctx, last, "inspections", "a", 1, model.Erase{Now: true}))
			fresh.sync(fresh.tablet(clones(storages, 0)[0]))
			for {
				erased, kept := must.Get(fresh.Erasures(t.Context(), "")).Erasures, ""
				for _, name := range spaces {
					kept += string(must.Get(admin.Get[json.RawMessage](t.Context(), fresh.Client, "/v1/spaces/"+name+"/rejections?version=1")))
				}
				if len(erased) == 2 && !strings.Contains(kept, "gone-") {
					return
				} else if !pause.For(fresh.ctx, 20*time.Millisecond) {
					t.Fatalf("the server has erased %v, and keeps %s", erased, kept)
				}
			}
		})
	}
}

// withLostPhoto returns a cluster whose backup has the inspections "a" and "b". Ana has since added a photo to "a", and Bo has set some
// of its fields. Both devices have seen all that, and run a version in which a photo can change its parent.
func withLostPhoto(t *testing.T, set fields) (fresh *site, ana, bo *client.Client) {
	old, _, _, _ := withRecord(t)
	old.write(crew, "office", edit(1, "create", "b", fields{"title": "York"}))
	b, storages := old.backUp(), []client.Storage{client.NewMemory(), client.NewMemory()}
	ana, bo = old.tabletAt(4, storages[0]), old.tabletAt(4, storages[1])
	old.sync(ana)
	must.Get(ana.Space(crew).Create("photos", "p", fields{"inspection_id": "a", "url": "ana.jpg"}))
	old.sync(ana)
	old.sync(bo)
	must.Get(bo.Space(crew).Update("photos", "p", set))
	old.sync(bo)
	old.sync(ana)

	fresh, _ = old.replace(b)
	storages = clones(storages, 0, 1)
	return fresh, fresh.tabletAt(4, storages[0]), fresh.tabletAt(4, storages[1])
}

func TestALostChildReturnsWholeIfItsFormerParentIsErased(t *testing.T) {
	fresh, ana, bo := withLostPhoto(t, fields{"inspection_id": "b", "caption": "Bo's"})
	must.Get(fresh.EraseRecord(fresh.ctx, crew, "inspections", "a", 1, model.Erase{Now: true}))
	fresh.sync(ana)
	fresh.sync(bo)
	fresh.agree([]*client.Client{ana, bo}, "York")
	photo, err := admin.Get[json.RawMessage](fresh.ctx, fresh.Client, "/v1/spaces/"+crew+"/records/photos/p?version=4")
	for _, want := range []string{`"inspection_id":"b"`, "ana.jpg", "Bo's"} {
		if !strings.Contains(string(photo), want) {
			t.Errorf("the photo is %s (%v), which lacks %s", photo, err, want)
		}
	}
}

func TestAnEditToALostChildIsErasedWithTheParentThatItsDeviceSaw(t *testing.T) {
	fresh, _, bo := withLostPhoto(t, fields{"caption": "secret"})
	isKept := func() bool {
		kept := must.Get(admin.Get[json.RawMessage](fresh.ctx, fresh.Client, "/v1/spaces/"+crew+"/rejections?version=4"))
		return strings.Contains(string(kept), "secret")
	}
	if fresh.sync(bo); !isKept() {
		t.Fatal("the edit to the lost photo is not kept")
	}
	must.Get(fresh.EraseRecord(fresh.ctx, crew, "inspections", "a", 1, model.Erase{Now: true}))
	if isKept() {
		t.Error("its value has outlived the erasure")
	}
}

// The job's present space has its erasure, and says that it has told the former one, which is put back to before that.
func TestARestoreErasesAMovedJobInASpaceThatHasLostItsErasure(t *testing.T) {
	t.Parallel()
	spaces := oneOnEachShard(2, "crew")
	old := start(t, local.Config{Shards: 2, Migrations: migrations})
	old.write(spaces[0], "ana", edit(1, "create", "x", fields{"title": "Secret"}), edit(2, "create", "y", fields{"title": "Pump"}))
	for _, id := range []string{"x", "y"} {
		must.Get(old.Move(old.ctx, spaces[0], "inspections", id, 1, spaces[1]))
	}
	moved := old.backUpTo()
	must.Get(old.EraseRecord(old.ctx, spaces[1], "inspections", "x", 1, model.Erase{}))
	erased := old.backUpTo()

	s := start(t, local.Config{Shards: 2})
	end := s.importTorn(moved, erased)
	for _, end.Erasing = range []bool{true, false} {
		must.Do(t, s.FinishRestore(s.ctx, end))
	}
	if log := string(s.output("log")); strings.Contains(log, "Secret") || !strings.Contains(log, "Pump") {
		t.Errorf("the log is\n%s", log)
	}
}

// Only the space in the middle has the second move and the erasure. The mending of that move gives the last space an erased seat.
func TestARestoreErasesAJobOfWhichOnlyAFormerSpaceHasKeptTheErasure(t *testing.T) {
	t.Parallel()
	for _, last := range []int{0, 2} {
		spaces := oneOnEachShard(3, "crew")
		old := start(t, local.Config{Shards: 3, Migrations: migrations})
		old.write(spaces[0], "ana", edit(1, "create", "x", fields{"title": "Secret"}), edit(2, "create", "y", fields{"title": "Pump"}))
		must.Get(old.Move(old.ctx, spaces[0], "inspections", "x", 1, spaces[1]))
		moved := old.backUpTo()
		must.Get(old.Move(old.ctx, spaces[1], "inspections", "x", 1, spaces[last]))
		must.Get(old.EraseRecord(old.ctx, spaces[last], "inspections", "x", 1, model.Erase{}))
		erased := old.backUpTo()

		s := start(t, local.Config{Shards: 3})
		end := s.importTorn(moved, erased, moved)
		end.Erasing = true
		must.Do(t, s.FinishRestore(s.ctx, end))
		must.Get(s.EraseRecord(s.ctx, spaces[last], "inspections", "x", 1, model.Erase{Reserve: true, Home: spaces[0]})) // as the command repeats it
		end.Erasing = false
		must.Do(t, s.FinishRestore(s.ctx, end))
		if log := string(s.output("log")); strings.Contains(log, "Secret") || !strings.Contains(log, "Pump") {
			t.Errorf("with space %d last, the log is\n%s", last, log)
		}
		if list := string(s.output("erase", "list")); strings.Count(list, `"id":"x"`) != 1 {
			t.Errorf("with space %d last, the list of erasures is\n%s", last, list)
		}
	}
}
