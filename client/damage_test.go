package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// withPendingEdits fills a storage with two records of a later version, and three edits. It returns the bodies of those.
func (w *world) withPendingEdits(storage client.Storage) map[string]bool {
	office, theirs := w.open(w.config(5, client.NewMemory()))
	must.Get(theirs.Create(inspections, "a", fields{"title": "Valve", "site": fields{"city": "York"}}))
	must.Get(theirs.Create(inspections, "b", fields{"title": "Pump"}))
	c, s := w.open(w.config(1, storage))
	w.sync(office, c)
	bodies := map[string]bool{}
	for i := range 3 {
		bodies[string(must.Get(s.Update(inspections, "a", fields{"notes": fmt.Sprint("Meter ", i)})).Body())] = true
	}
	must.Do(w, c.Close())
	return bodies
}

// keepsOrTells checks that a device has changed none of its edits, and says so if it has lost one.
func (w *world) keepsOrTells(c *client.Client, bodies map[string]bool, harm any) {
	for _, e := range c.Pending() {
		if !bodies[string(e.Body())] {
			w.Errorf("damage to %v has changed an edit", harm)
		}
	}
	if len(c.Pending()) < len(bodies) && !errors.Is(c.Damage(), client.ErrDamaged) {
		w.Errorf("damage to %v has lost an edit without a word", harm)
	}
}

func TestAFlippedBitInAnyValueCostsAtMostThatValue(t *testing.T) {
	t.Parallel()
	w, sound := &world{t, t.Context(), startNode(t), "north:crew"}, client.NewMemory()
	bodies := w.withPendingEdits(sound)
	for key, value := range must.Get(sound.Load()) {
		if strings.HasPrefix(key, "~reserve") {
			continue
		}
		storage, value := sound.Clone(), bytes.Clone(value)
		value[len(value)/2] ^= 1
		must.Do(t, storage.Commit(map[string][]byte{key: value}))
		c, s := w.open(w.config(1, storage))
		s.List(inspections)
		w.keepsOrTells(c, bodies, key)
		if lost := len(bodies) - len(c.Pending()); lost != strings.Count(key, "edit/") {
			t.Errorf("damage to %s has lost %d edits", key, lost)
		}
		w.sync(c)
		must.Do(t, c.Close())
		c, s = w.open(w.config(1, storage))
		w.shows(s, "a", "title", "Valve")
		w.shows(s, "b", "title", "Pump")
		must.Do(t, c.Damage())
	}
}

func TestAFileSaysSoIfItsOwnPagesHaveLostAnEdit(t *testing.T) {
	t.Parallel()
	w, path := &world{t, t.Context(), startNode(t), "north:crew"}, filepath.Join(t.TempDir(), "device.db")
	file := must.Get(client.OpenFile(path))
	bodies := w.withPendingEdits(file)
	must.Do(t, file.Close())
	sound, size := must.Get(os.ReadFile(path)), os.Getpagesize()
	const lastKey, commitAt, countAt = "edit/0000000000000003", 64, 10
	for name, harm := range map[string]func(page []byte, number int){
		"the first header":  func(page []byte, number int) { page[commitAt] ^= flipIf(number == 0) },
		"the second header": func(page []byte, number int) { page[commitAt] ^= flipIf(number == 1) },
		"a key":             func(page []byte, _ int) { copy(page, bytes.ReplaceAll(page, []byte(lastKey), []byte("u"+lastKey[1:]))) },
		"a page's count": func(page []byte, _ int) {
			if isLeaf := page[8] == 2; isLeaf && bytes.Contains(page, []byte(lastKey)) {
				page[countAt] = 1
			}
		},
	} {
		harmed := bytes.Clone(sound)
		for number := range len(harmed) / size {
			harm(harmed[number*size:][:size], number)
		}
		must.Do(t, os.WriteFile(path, harmed, 0o600))
		for launch := range 2 {
			file := must.Get(client.OpenFile(path))
			c, _ := w.open(w.config(1, file))
			if launch == 0 {
				w.keepsOrTells(c, bodies, name)
			} else if c.Damage() != nil {
				t.Errorf("damage to %s was not repaired", name)
			}
			must.Do(t, errors.Join(c.Close(), file.Close()))
		}
	}
}

func flipIf(holds bool) byte {
	if holds {
		return 1
	}
	return 0
}

func TestAStoreWithoutChecksumsGetsThemOnceItHasRoom(t *testing.T) {
	restore := client.NeverPack()
	w, storage := &world{t, t.Context(), startNode(t), "north:crew"}, &limited{client.NewMemory(), 0}
	bodies, old := w.withPendingEdits(storage.Memory), map[string][]byte{}
	for key, value := range must.Get(storage.Load()) {
		if old[key] = value[:len(value)-4]; key == "identity" {
			old[key] = bytes.Replace(value, []byte(`"format":5`), []byte(`"format":4`), 1)
		}
	}
	old["identity/copy"] = nil
	restore()
	must.Do(t, storage.Memory.Commit(old))
	for _, storage.room = range []int{0, 1 << 30} {
		c, s := w.open(w.config(1, storage))
		w.shows(s, "a", "notes", "Meter 2")
		if isSealed := must.Get(storage.Load())["identity/copy"] != nil; len(c.Pending()) != len(bodies) || isSealed != (storage.room > 0) {
			t.Errorf("with room for %d bytes it has %d edits, and checksums: %v", storage.room, len(c.Pending()), isSealed)
		}
		must.Do(t, errors.Join(c.Damage(), c.Close()))
	}
}
