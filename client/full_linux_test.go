package client_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// smallDisk runs the test again in a namespace of its own, and there returns a real file system of 4 MB. Outside it returns "".
func smallDisk(t *testing.T) string {
	const mark = "SHAPESHIFT_TEST_MAY_MOUNT"
	if os.Getenv(mark) == "" {
		again := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), mark+"=1")
		if output, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return ""
	}
	dir := t.TempDir()
	must.Do(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=4m"))
	t.Cleanup(func() { must.Do(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

func TestADeviceOnAFullDiskOpensAndSyncs(t *testing.T) {
	t.Parallel()
	for name, edits := range map[string]int{"its own edits": 10_000, "other apps": 50} {
		t.Run(name, func(t *testing.T) {
			disk := smallDisk(t)
			if disk == "" {
				return
			}
			w, path := &world{t, t.Context(), startNode(t), "north:crew"}, filepath.Join(disk, "device.db")
			file := must.Get(client.OpenFile(path))
			c, s := w.open(w.config(1, file))
			must.Get(s.Create(inspections, "a", fields{"title": "Valve"}))
			w.sync(c)
			saved := 0
			for _, size := range []int{400, 40, 1} {
				for ; saved < edits; saved++ {
					if _, err := s.Update(inspections, "a", fields{"title": fmt.Sprint(saved + 1), "notes": strings.Repeat(rand.Text(), size)}); err != nil {
						break
					}
				}
			}
			_ = c.Close() // it has no room to tidy up
			must.Do(t, file.Close())
			if err := os.WriteFile(filepath.Join(disk, "other"), make([]byte, 4<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the disk is not full: %v", err)
			}

			file = must.Get(client.OpenFile(path))
			t.Cleanup(func() { file.Close() })
			c, _ = w.open(w.config(1, file))
			office, theirs := w.open(w.config(1, client.NewMemory()))
			w.sync(c, office)
			w.shows(theirs, "a", "title", fmt.Sprint(saved))
		})
	}
}
