package client_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestACommitLeavesNoneOfTheFileInMemory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device.db")
	file := must.Get(client.OpenFile(path))
	defer file.Close()
	for _, count := range []int{500, 3} {
		writes := map[string][]byte{}
		for i := range count {
			writes[fmt.Sprint(client.PagePrefix, i*7)] = make([]byte, 8<<10)
		}
		must.Do(t, file.Commit(writes))
		_, mapping, _ := strings.Cut(string(must.Get(os.ReadFile("/proc/self/smaps"))), must.Get(filepath.EvalSymlinks(path)))
		_, resident, _ := strings.Cut(mapping, "Rss:")
		if kilobytes := strings.Fields(resident)[0]; kilobytes != "0" {
			t.Errorf("%s kB are resident after a commit of %d pages", kilobytes, count)
		}
	}
}

// Its header then claims more than is mapped, and the program's own memory lies beyond that.
func TestAFileThatIsCutShortLeavesOtherMemoryAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device.db")
	file := must.Get(client.OpenFile(path))
	for _, value := range [][]byte{make([]byte, 30_000), nil} {
		writes := map[string][]byte{}
		for i := range 500 {
			writes[fmt.Sprint(client.PagePrefix, i)] = value
		}
		must.Do(t, file.Commit(writes))
	}
	for range 6 { // these move all that is live to the front
		must.Do(t, file.Commit(map[string][]byte{"key": []byte("value")}))
	}
	must.Do(t, file.Close())
	must.Do(t, os.Truncate(path, 2<<20))

	// Linux maps from the top down, so the file comes just below this.
	other := must.Get(syscall.Mmap(-1, 0, 64<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	defer syscall.Munmap(other)
	for i := range other {
		other[i] = 1
	}
	file = must.Get(client.OpenFile(path))
	defer file.Close()
	if values := must.Get(file.LoadUnpaged()); string(values["key"]) != "value" {
		t.Errorf("the file has %q", values)
	}
	must.Do(t, file.Commit(map[string][]byte{"key": nil}))
	if at := bytes.IndexByte(other, 0); at >= 0 {
		t.Errorf("other memory was cleared at byte %d", at)
	}
}
