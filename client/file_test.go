package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// keepsACommit closes a file after a commit, and checks that the file at path has that.
func keepsACommit(t *testing.T, file *client.File, path string) {
	t.Helper()
	must.Do(t, errors.Join(file.Commit(map[string][]byte{"edit": {1}}), file.Close()))
	file = must.Get(client.OpenFile(path))
	defer file.Close()
	if stored := must.Get(file.Load()); stored["edit"] == nil || len(stored) != 1 {
		t.Errorf("the next launch finds %v", stored)
	}
}

func TestAFileThatIsCompactedWhileAnotherWaitsForItKeepsThatOnesCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, second := filepath.Join(t.TempDir(), "device.db"), make(chan *client.File)
		first := must.Get(client.OpenFile(path))
		go func() { second <- must.Get(client.OpenFile(path)) }()
		synctest.Wait()
		must.Do(t, errors.Join(first.Compact(), first.Close()))
		keepsACommit(t, <-second, path)
	})
}

func TestAFileStaysInItsPlaceWhenTheDirectoryChanges(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	file := must.Get(client.OpenFile("device.db"))
	t.Chdir(t.TempDir())
	must.Do(t, file.Compact())
	keepsACommit(t, file, filepath.Join(dir, "device.db"))
}

func TestAFileThatAFullDiskLeftUnfinishedOpens(t *testing.T) {
	for pages := range 3 {
		path := filepath.Join(t.TempDir(), "device.db")
		must.Do(t, must.Get(client.OpenFile(path)).Close())
		must.Do(t, os.Truncate(path, int64((pages+1)*os.Getpagesize())))
		keepsACommit(t, must.Get(client.OpenFile(path)), path)

		must.Do(t, os.Truncate(path, int64((pages+1)*os.Getpagesize())))
		if _, err := client.OpenFile(path); err == nil {
			t.Error("a file that has lost its commits was taken for a new one")
		}
	}
}
