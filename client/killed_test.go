//go:build unix

package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// doomVariable tells a copy of the test's process which file to convert, and when to die.
const doomVariable = "SHAPESHIFT_TEST_DOOM"

// A doomedFile kills its process some time after one of its writes has begun.
type doomedFile struct {
	*client.File
	writes int
	delay  time.Duration
}

func (f *doomedFile) count() {
	if f.writes--; f.writes == -1 {
		time.AfterFunc(f.delay, func() { _ = syscall.Kill(os.Getpid(), syscall.SIGKILL) })
	}
}

func (f *doomedFile) Commit(writes map[string][]byte) error {
	f.count()
	return f.File.Commit(writes)
}

func (f *doomedFile) Compact() error {
	f.count()
	return f.File.Compact()
}

func encryptedIf(is bool, storage client.Storage) client.Storage {
	if !is {
		return storage
	}
	return must.Get(client.Encrypted(storage, make([]byte, client.KeyBytes)))
}

// convertAndDie packs and indexes an old storage, and perhaps encrypts it first.
func convertAndDie(w *world, doom string) {
	var path string
	var encrypts bool
	var file doomedFile
	must.Get(fmt.Sscanf(doom, "%q %t %d %d", &path, &encrypts, &file.writes, &file.delay))
	file.File = must.Get(client.OpenFile(path))
	c, s := w.open(w.config(1, encryptedIf(encrypts, &file)))
	c.Pack()
	must.Get(s.Find(inspections, query.Query{Search: "valve"}))
	must.Do(w, c.Close())
	file.writes = min(file.writes, 0)
	file.count()
	time.Sleep(time.Minute)
}

func TestARealKillWhileAnOldFileIsConvertedLosesNoEdit(t *testing.T) {
	if doom := os.Getenv(doomVariable); doom != "" {
		convertAndDie(&world{t, t.Context(), "http://127.0.0.1:1", "north:crew"}, doom) // it stays offline
		return
	}
	w, oldPath := &world{t, t.Context(), startNode(t), "north:crew"}, filepath.Join(t.TempDir(), "old.db")
	old, restore := must.Get(client.OpenFile(oldPath)), client.NeverPack()
	w.withManyRecords(old)
	restore()
	must.Do(t, old.Close())
	for run := range 24 {
		dir, encrypts := t.TempDir(), run%2 == 1
		path := filepath.Join(dir, "device.db")
		must.Do(t, os.WriteFile(path, must.Get(os.ReadFile(oldPath)), 0o600))
		child := exec.CommandContext(w.ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), fmt.Sprintf("%s=%q %t %d %d", doomVariable, path, encrypts, run/2%4, time.Duration(run/8*run)*100*time.Microsecond))
		if output, _ := child.CombinedOutput(); child.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			t.Fatalf("run %d was not killed: %s", run, output)
		}
		file := must.Get(client.OpenFile(path))
		c, s := w.open(w.config(1, encryptedIf(encrypts, file)))
		if w.showsAll(s); len(c.Pending()) != 1 {
			t.Errorf("run %d ends with %d edits", run, len(c.Pending()))
		}
		must.Do(t, errors.Join(c.Damage(), c.Close(), file.Close()))
		for _, left := range must.Get(filepath.Glob(filepath.Join(dir, "*"))) {
			if encrypts && bytes.Contains(must.Get(os.ReadFile(left)), []byte("Valve 1")) {
				t.Errorf("run %d leaves plain values in %s", run, filepath.Base(left))
			}
		}
	}
}
