package client_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestBadBlocksCostAFileOnlyThePagesInThem(t *testing.T) {
	t.Parallel()
	const pages, block = 300, 4096
	key := func(n int) string { return fmt.Sprintf("%sspace/%08x", client.PagePrefix, n) }
	for _, bad := range [][]int{{0}, {150}, {pages - 1}, {0, 40, 150, 270}} {
		path, writes := filepath.Join(t.TempDir(), "device.db"), map[string][]byte{"edit/1": []byte("unsent")}
		for n := range pages {
			writes[key(n)] = append(photo(byte(n), 500), key(n)+" ends"...)
		}
		file := must.Get(client.OpenFile(path))
		must.Do(t, file.Commit(writes))
		must.Do(t, file.Close())
		data, lost := must.Get(os.ReadFile(path)), []byte(nil)
		for _, n := range bad {
			at := bytes.Index(data, writes[key(n)]) / os.Getpagesize() * os.Getpagesize()
			lost = append(lost, data[at:at+os.Getpagesize()]...)
			clear(data[at : at+block])
		}
		must.Do(t, os.WriteFile(path, data, 0o600))

		file = must.Get(client.OpenFile(path))
		t.Cleanup(func() { file.Close() })
		must.Do(t, file.Commit(map[string][]byte{key(bad[0]): []byte("downloaded again")}))
		stored := must.Get(file.Load())
		for name, want := range writes {
			if !bytes.Contains(lost, want) && !bytes.Equal(stored[name], want) {
				t.Errorf("with bad blocks at %v, %s is lost", bad, name)
			}
		}
		if got := string(stored[key(bad[0])]); got != "downloaded again" {
			t.Errorf("the commit has stored %q", got)
		}
	}
}
