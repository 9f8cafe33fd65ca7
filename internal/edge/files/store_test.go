package files_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// newLocation returns where a test keeps its files. With the tag s3, that is a bucket.
var newLocation = func(t *testing.T) string { return filepath.Join(t.TempDir(), "files") }

func hashOf(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

func TestTheContractOfAStore(t *testing.T) {
	ctx, store := t.Context(), must.Get(filestore.OpenStore(newLocation(t)))
	lists := func(want ...string) {
		t.Helper()
		if got := slices.Sorted(slices.Values(must.Get(store.List(ctx, "a/b")))); !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	lists()
	for name, content := range map[string]string{"a/b/1": "first", "a/b/2": "", "a/b/3": "third", "a/bc/1": "neighbour"} {
		must.Do(t, store.Put(ctx, name, strings.NewReader(content), int64(len(content)), hashOf(content)))
	}
	for _, name := range []string{"a/b/1", "a/b/4"} {
		half := strings.Repeat("x", 1<<20) // enough to have left the client's buffers
		broken := io.MultiReader(strings.NewReader(half), iotest.ErrReader(io.ErrClosedPipe))
		if store.Put(ctx, name, broken, 2<<20, hashOf(half+half)) == nil {
			t.Error("half of an object was taken")
		}
	}
	lists("1", "2", "3")

	r, size, err := store.Open(ctx, "a/b/1")
	must.Do(t, err)
	defer r.Close()
	must.Get(r.Seek(2, io.SeekStart))
	if rest := string(must.Get(io.ReadAll(r))); size != 5 || rest != "rst" {
		t.Errorf("read %q of %d bytes", rest, size)
	}
	must.Do(t, store.Remove(ctx, "a/b", "1", "4"))
	lists("2", "3")
	for range 2 {
		must.Do(t, store.Remove(ctx, "a/b"))
	}
	lists()
	if _, _, err := store.Open(ctx, "a/b/3"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a removed object gave %v", err)
	} else if len(must.Get(store.List(ctx, "a/bc"))) != 1 {
		t.Error("a folder's neighbour went with it")
	}

	before := must.Get(store.HasFiles(ctx))
	must.Do(t, store.Put(ctx, "9f/9f86-1/data", strings.NewReader("x"), 1, hashOf("x")))
	if before || !must.Get(store.HasFiles(ctx)) {
		t.Error("HasFiles does not tell files from other objects")
	}
	for _, name := range []string{"9f/9f86-1/part", "9f/9f86-2/data", "9f/9f87-1/data"} {
		must.Do(t, store.Put(ctx, name, strings.NewReader("x"), 1, hashOf("x")))
	}
	if got := strings.Join(must.Get(store.Folders(ctx, "9f/9f86-")), " "); got != "9f/9f86-1 9f/9f86-2" {
		t.Errorf("the folders of one hash are %s", got)
	}
}

func TestADirectoryLeavesRoomOnItsDisk(t *testing.T) {
	if err := (filestore.Dir{Path: t.TempDir()}).Put(t.Context(), "a/b", strings.NewReader(""), 1<<60, ""); !errors.Is(err, filestore.ErrFull) {
		t.Error(err)
	}
}
