package client_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestStorage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device.db")
	file := must.Get(client.OpenFile(path))
	defer file.Close()
	if second, err := client.OpenFile(path); err == nil {
		second.Close()
		t.Error("a file in use was opened again")
	}
	for name, storage := range map[string]client.Storage{"memory": client.NewMemory(), "file": file} {
		must.Get(0, storage.Commit(map[string][]byte{"a": {1}, "b": {2}, "c": {3}}))
		must.Get(0, storage.Commit(map[string][]byte{"a": nil, "b": {4}, "absent": nil}))
		clear(must.Get(storage.Load()))
		if got := must.Get(storage.Load()); !reflect.DeepEqual(got, map[string][]byte{"b": {4}, "c": {3}}) {
			t.Errorf("%s holds %v", name, got)
		}
	}
}

// A limited storage has room for so many bytes. As in a file, a commit must fit beside what it replaces.
type limited struct {
	*client.Memory
	room int
}

func (s *limited) Commit(writes map[string][]byte) error {
	var used, added int
	for _, value := range must.Get(s.Load()) {
		used += len(value)
	}
	for _, value := range writes {
		added += len(value)
	}
	if added > 0 && used+added > s.room {
		return syscall.ENOSPC
	}
	return s.Memory.Commit(writes)
}

func TestAStorageThatIsFullOfEditsDrains(t *testing.T) {
	t.Parallel()
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	config := w.config(1, &limited{client.NewMemory(), 1_200_000})
	c, s := w.open(config)
	must.Get(s.Create(inspections, "a", fields{"title": "Valve"}))
	w.sync(c)
	for range 2 {
		for _, size := range []int{10_000, 1000, 1} {
			for err := error(nil); err == nil; {
				_, err = s.Update(inspections, "a", fields{"notes": strings.Repeat("x", size)})
			}
		}
		if len(c.Pending()) == 0 {
			t.Fatal("no edit could be saved")
		}
		must.Do(t, c.Close())
		c, s = w.open(config)
		w.sync(c)
	}
}

// A copy of the device has sent its edits, so the next connection brings a download that holds them all, ahead of their verdicts.
func TestEditsThatADownloadHoldsLeaveAStorageWithNoRoomToWriteThemAgain(t *testing.T) {
	t.Parallel()
	w, storage := &world{t, t.Context(), startNode(t), "north:crew"}, client.NewMemory()
	c, s := w.open(w.config(1, storage))
	must.Get(s.Create(inspections, "a", fields{"title": "Valve"}))
	w.sync(c)
	all := make([]byte, 1<<20)
	must.Get(rand.NewChaCha8([32]byte{}).Read(all))
	for noise := range slices.Chunk(all, 2<<10) {
		must.Get(s.Update(inspections, "a", fields{"notes": hex.EncodeToString(noise)}))
	}
	must.Get(s.Update(inspections, "a", fields{"notes": "Last"}))
	full := &limited{client.NewMemory(), 0}
	must.Do(t, full.Memory.Commit(must.Get(storage.Load())))
	for _, value := range must.Get(full.Load()) {
		full.room += len(value)
	}
	w.sync(c)

	c, s = w.open(w.config(1, full))
	w.sync(c)
	w.shows(s, "a", "notes", "Last")
}

func TestABacklogGetsThroughAlthoughTheFeedHasTakenAllTheRoom(t *testing.T) {
	t.Parallel()
	for name, hasReserve := range map[string]bool{"a download takes the reserve": true, "not even a migration fits": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, full := &world{t, t.Context(), startNode(t), "north:crew"}, &limited{client.NewMemory(), 0}
			random := rand.NewChaCha8([32]byte{})
			noise := func() string {
				b := make([]byte, 1<<10)
				must.Get(random.Read(b))
				return hex.EncodeToString(b)
			}
			ana, hers := w.open(w.config(1, full.Memory))
			bo, his := w.open(w.config(1, client.NewMemory()))
			must.Get(hers.Create(inspections, "a", fields{"title": "Valve"}))
			w.sync(ana)
			for i := range 1500 {
				must.Get(hers.Update(inspections, "a", fields{"notes": noise(), "title": fmt.Sprint(i)}))
			}
			must.Do(t, ana.Close())
			for i := range 4000 {
				must.Get(his.Create(inspections, fmt.Sprint(i), fields{"title": noise()}))
			}
			w.sync(bo)
			for key, value := range must.Get(full.Load()) {
				if hasReserve {
					full.room += len(value)
				} else if strings.HasSuffix(key, "/0000000000000005") && strings.Contains(string(value), `"publish"`) {
					must.Do(t, full.Memory.Commit(map[string][]byte{key: nil})) // as if it had been published since
				}
			}

			ana, _ = w.open(w.config(1, full))
			ana.Connect()
			bo.Connect()
			for changed := bo.Changed(); ; changed = bo.Changed() {
				if doc, _ := his.Get(inspections, "a"); doc["title"] == "1499" {
					return
				}
				<-changed
			}
		})
	}
}

// A cramped storage has no room for the values of one kind while it holds, or is given, the steps of a download.
type cramped struct {
	*client.Memory
	kind     string
	refusals int
}

func has(values map[string][]byte, kind string) bool {
	for key, value := range values {
		if value != nil && strings.HasPrefix(key, kind+"/") {
			return true
		}
	}
	return false
}

func (s *cramped) Commit(writes map[string][]byte) error {
	if has(writes, s.kind) && (has(writes, "staged") || has(must.Get(s.Load()), "staged")) {
		s.refusals++
		return syscall.ENOSPC
	}
	return s.Memory.Commit(writes)
}

func worldWithALargeRecord(t *testing.T) *world {
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	bo, his := w.open(w.config(1, client.NewMemory()))
	noise := make([]byte, 100<<10)
	must.Get(rand.NewChaCha8([32]byte{}).Read(noise))
	must.Get(his.Create(inspections, "a", fields{"title": "Valve", "notes": hex.EncodeToString(noise)}))
	w.sync(bo)
	return w
}

func TestADownloadEndsAlthoughItsStepsFindNoRoomOrTakeItAll(t *testing.T) {
	t.Parallel()
	w := worldWithALargeRecord(t)
	for _, kind := range []string{"staged", "record"} {
		storage := &cramped{Memory: client.NewMemory(), kind: kind}
		c, _ := w.open(w.config(1, storage))
		w.sync(c)
		if must.Do(t, c.Close()); storage.refusals == 0 {
			t.Errorf("there was room for every %s value", kind)
		}
		_, s := w.open(w.config(1, storage))
		w.shows(s, "a", "title", "Valve")
	}
}

// An interrupted storage keeps a copy of what it held after the first step of a download.
type interrupted struct {
	*client.Memory
	left map[string][]byte
}

func (s *interrupted) Commit(writes map[string][]byte) error {
	err := s.Memory.Commit(writes)
	if s.left == nil && has(writes, "staged") {
		s.left = must.Get(s.Load())
	}
	return err
}

func TestAMigrationArrivesAlthoughADownloadHasTakenAllTheRoom(t *testing.T) {
	t.Parallel()
	w, first := worldWithALargeRecord(t), &interrupted{Memory: client.NewMemory()}
	c, _ := w.open(w.config(1, first))
	w.sync(c)
	delete(first.left, "catalog/0000000000000005") // as if it had been published since
	storage := &cramped{Memory: client.NewMemory(), kind: "catalog"}
	must.Do(t, storage.Memory.Commit(first.left))
	c, s := w.open(w.config(1, storage))
	w.sync(c)
	if w.shows(s, "a", "title", "Valve"); storage.refusals == 0 {
		t.Error("there was room for the migration")
	}
}
