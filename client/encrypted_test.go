package client_test

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

var key = bytes.Repeat([]byte{7}, client.KeyBytes)

func TestAnEncryptedFileShowsNothingOfWhatItHeldOrHolds(t *testing.T) {
	t.Parallel()
	w, path := &world{t, t.Context(), startNode(t), "north:crew"}, filepath.Join(t.TempDir(), "device.db")
	file := must.Get(client.OpenFile(path))
	t.Cleanup(func() { file.Close() })
	w.withManyRecords(file)
	for range 2 {
		c, s := w.open(w.config(1, must.Get(client.Encrypted(file, key))))
		w.showsAll(s)
		must.Get(s.Update(inspections, "1", fields{"notes": "Valve " + must.Get(c.AddFile(strings.NewReader("Valve photo"), ""))}))
		must.Do(t, errors.Join(c.Damage(), c.Close()))
		for _, secret := range []string{"Valve", "north", "inspections", "edit/"} {
			if bytes.Contains(must.Get(os.ReadFile(path)), []byte(secret)) {
				t.Errorf("the file has %q", secret)
			}
		}
	}
}

func TestAnEncryptedStorageIsLeftAloneWithoutItsKey(t *testing.T) {
	t.Parallel()
	w, storage := &world{t, t.Context(), startNode(t), "north:crew"}, client.NewMemory()
	w.withPendingEdits(must.Get(client.Encrypted(storage, key)))
	before := must.Get(storage.Load())
	_, withAnother := client.Encrypted(storage, make([]byte, client.KeyBytes))
	_, withNone := client.Open(w.config(1, storage))
	_, withAShortOne := client.Encrypted(storage, key[1:])
	if !errors.Is(withAnother, client.ErrWrongKey) || !errors.Is(withNone, client.ErrWrongKey) || withAShortOne == nil || !maps.EqualFunc(before, must.Get(storage.Load()), bytes.Equal) {
		t.Errorf("the errors are %v, %v and %v", withAnother, withNone, withAShortOne)
	}
}

func TestDamageToAnEncryptedStorageCostsAtMostOneValue(t *testing.T) {
	t.Parallel()
	w, sound := &world{t, t.Context(), startNode(t), "north:crew"}, client.NewMemory()
	bodies := w.withPendingEdits(must.Get(client.Encrypted(sound, key)))
	for name, value := range must.Get(sound.Load()) {
		if strings.HasPrefix(name, "~reserve") {
			continue
		}
		storage, value := sound.Clone(), bytes.Clone(value)
		value[len(value)/2] ^= 1
		must.Do(t, storage.Commit(map[string][]byte{name: value}))
		c, s := w.open(w.config(1, must.Get(client.Encrypted(storage, key))))
		s.List(inspections)
		if w.keepsOrTells(c, bodies, name); len(c.Pending()) < len(bodies)-1 {
			t.Errorf("damage to %s has left %d edits", name, len(c.Pending()))
		}
		w.sync(c)
		must.Do(t, c.Close())
		c, s = w.open(w.config(1, must.Get(client.Encrypted(storage, key))))
		w.shows(s, "b", "title", "Pump")
		must.Do(t, c.Damage())
	}
}

func TestAKillWhileAStorageIsEncryptedLosesNothing(t *testing.T) {
	t.Parallel()
	w, plain := &world{t, t.Context(), startNode(t), "north:crew"}, client.NewMemory()
	w.withManyRecords(plain)
	for run := range 4 {
		storage := &dying{plain.Clone(), run / 2, run%2 == 1}
		if _, err := client.Encrypted(storage, key); err == nil {
			t.Errorf("run %d was not killed", run)
		}
		c, s := w.open(w.config(1, must.Get(client.Encrypted(storage.Memory, key))))
		w.showsAll(s)
		must.Do(t, c.Damage())
	}
}
