package backup_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// destroy kills every node, and deletes their disks and the file store.
func (s *site) destroy() {
	must.Do(s.t, s.cluster.Kill())
	for _, n := range s.cluster.Nodes {
		must.Do(s.t, os.RemoveAll(n.Dir))
		must.Do(s.t, os.RemoveAll(filepath.Join(filepath.Dir(n.Dir), "files")))
	}
}

func TestErasureReachesAFollower(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Shards: 2, Migrations: migrations, Args: []string{"--erase-within", "4s"}})
	spaces, secrets := oneOnEachShard(2, "crew"), []string{"Qz7-name", "Xk9-fax", photo}
	must.Get(old.Publish(old.ctx, model.File{Name: "006-scan.yaml", Source: "version: 6\nsteps:\n  - add: inspections.scan\n    type: file\n"}))
	old.storyWithPhoto(spaces[0])
	old.write(spaces[0], "cy", edit(1, "update", "a", fields{"fax": secrets[1]}))
	scan := fmt.Sprintf("sha256:%s:%d:image/jpeg", photoHash, len(photo))
	must.Get(old.Submit(old.ctx, spaces[0], model.Edits{Version: 6, Writer: "di", Edits: []model.Edit{edit(1, "create", "x", fields{"title": secrets[0], "scan": scan})}}))

	patient, prompt := newDestination(t), newDestination(t)
	keeper, eraser := old.follower(patient, keepAll), old.follower(prompt, backup.Retention{Keep: time.Hour})
	held := func(destination string) (found []string) {
		all := old.unpacked(destination, false)
		for _, secret := range secrets {
			if strings.Contains(all, secret) {
				found = append(found, secret)
			}
		}
		return found
	}
	before := old.round(keeper)
	// The search finds the two values as well, unless a checkpoint has compressed them by now.
	if old.round(eraser); !slices.Contains(held(prompt), photo) {
		t.Fatalf("the search finds only %q", held(prompt))
	}
	must.Get(old.Move(old.ctx, spaces[0], "inspections", "x", 6, spaces[1]))
	old.round(eraser)
	must.Get(old.Retire(old.ctx, 1))
	must.Get(old.Retire(old.ctx, 2))
	single, erasing := old.backUpTo(), time.Now()
	must.Get(old.EraseRecord(old.ctx, spaces[1], "inspections", "x", 6, model.Erase{}))
	must.Get(old.EraseField(old.ctx, model.EraseField{Version: 1, Field: "inspections.fax"}))
	for len(held(prompt)) > 0 {
		old.round(eraser)
	}
	if oldest := old.points(prompt)[0]; oldest.Finished.Before(erasing) {
		t.Errorf("the point of %v is kept", oldest.Finished)
	}
	old.round(keeper)
	if first := old.points(patient)[0]; len(first.Erased) < 2 {
		t.Errorf("a restore to the first point would repeat only the erasures %v", first.Erased)
	}
	old.destroy()

	restores := [][]string{{patient, "--at", before}, {prompt}}
	if !backup.IsBucket(patient) {
		restores = append(restores, []string{single, "--since", patient})
	}
	for _, args := range restores {
		fresh := restoredFrom(t, args[0], args[1:]...)
		if log := must.Get(admin.Get[json.RawMessage](fresh.ctx, fresh.Client, "/v1/spaces/"+spaces[0]+"/log")); strings.Contains(string(log), secrets[1]) {
			t.Errorf("%v shows the erased field", args)
		}
		erased := string(must.Get(json.Marshal(must.Get(fresh.Erasures(fresh.ctx, "")))))
		left := len(must.Get(fresh.AllRecords(fresh.ctx, spaces[0], "inspections", 6))) + len(must.Get(fresh.AllRecords(fresh.ctx, spaces[1], "inspections", 6)))
		if left != 2 || !strings.Contains(erased, "inspections.fax") {
			t.Errorf("%v has %d records, and has erased %s", args, left, erased)
		}
		again := newDestination(t)
		f := fresh.follower(again, keepLatest)
		for fresh.round(f); len(held(again)) > 0; {
			fresh.round(f)
		}
	}
}

func TestAFollowerKeepsThePointsThatAreOlderThanTheSpaceOfAnErasure(t *testing.T) {
	t.Parallel()
	s, destination := start(t, local.Config{Shards: 1, Migrations: migrations}), newDestination(t)
	f := s.follower(destination, backup.Retention{Keep: time.Hour})
	s.story(crew)
	s.round(f)
	s.story("south:new")
	must.Get(s.EraseRecord(s.ctx, "south:new", "inspections", "a", 1, model.Erase{}))
	s.round(f)
	if points := s.points(destination); len(points) != 2 {
		t.Errorf("%d points are kept", len(points))
	}
}

func TestAnOldErasureCostsNoLaterRestorePoint(t *testing.T) {
	t.Parallel()
	const young = "south:new"
	for name, c := range map[string]struct {
		space string
		edits uint64
		play  func(*site)
	}{
		"a new space meets an erased field": {young, 0, func(s *site) {
			must.Do(s.t, s.cluster.Stop())
			must.Do(s.t, s.cluster.Start())
			must.Do(s.t, s.cluster.WaitReady(s.ctx))
		}},
		"a late edit adds to an erased record": {crew, 1, func(s *site) {
			s.write(crew, "cy", model.Edit{Seq: 1, Ops: []lens.NamedOp{{Op: "create", Collection: "inspections.photos", ID: "p", Parent: "a"}}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, local.Config{Shards: 1, Migrations: migrations, Args: []string{"--erase-within", "1m"}})
			head := func(space string) uint64 { return must.Get(s.Log(s.ctx, space, 0)).Head }
			// The log announces an erasure after so many edits.
			awaitErasure := func(space string, edits uint64) {
				for head(space) <= edits {
					time.Sleep(20 * time.Millisecond)
				}
			}
			eraseRecord := func() { must.Get(s.EraseRecord(s.ctx, crew, "inspections", "a", 3, model.Erase{})) }
			edits := uint64(len(s.story(crew)))
			if c.space == young {
				must.Get(s.Retire(s.ctx, 1))
				must.Get(s.Retire(s.ctx, 2))
				must.Get(s.EraseField(s.ctx, model.EraseField{Version: 1, Field: "inspections.fax"}))
				awaitErasure(crew, edits)
			}
			eraseRecord()
			must.Get(s.Submit(s.ctx, young, model.Edits{Version: 3, Writer: "di", Edits: []model.Edit{edit(1, "create", "x", fields{"title": "New"})}}))
			destination, before := newDestination(t), head(c.space)
			f := s.follower(destination, backup.Retention{Keep: time.Hour})
			s.round(f)

			c.play(s)
			awaitErasure(c.space, before+c.edits)
			eraseRecord() // which returns once its space has nothing left to do
			if s.round(f); len(s.points(destination)) != 2 {
				t.Errorf("%d points are kept", len(s.points(destination)))
			}
		})
	}
}

func TestAnErasedFileThatIsUploadedAgainCostsNoRestorePoint(t *testing.T) {
	t.Parallel()
	s, destination := start(t, local.Config{Shards: 1, Migrations: migrations}), newDestination(t)
	must.Get(s.Publish(s.ctx, model.File{Name: "006-scan.yaml", Source: "{version: 6, steps: [{add: inspections.scan, type: file}]}"}))
	attach := func(id string) {
		set := fields{"title": id, "scan": fmt.Sprintf("sha256:%s:%d:image/jpeg", photoHash, len(photo))}
		must.Get(s.Submit(s.ctx, crew, model.Edits{Version: 6, Writer: id, Edits: []model.Edit{edit(1, "create", id, set)}}))
		s.uploadPhoto(crew)
	}
	attach("x")
	must.Get(s.EraseRecord(s.ctx, crew, "inspections", "x", 6, model.Erase{}))
	f := s.follower(destination, backup.Retention{Keep: time.Hour})
	s.round(f)
	attach("y")
	if s.round(f); len(s.points(destination)) != 2 {
		t.Errorf("%d points are kept", len(s.points(destination)))
	}
}
