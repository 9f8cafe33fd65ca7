package client_test

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// smallDisk runs the test again in a namespace of its own, and there returns a real file system of some size. Outside it returns "".
func smallDisk(t *testing.T, size string) string {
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
	must.Do(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size="+size))
	t.Cleanup(func() { must.Do(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

func TestADeviceOnAFullDiskOpensAndSyncs(t *testing.T) {
	t.Parallel()
	for name, edits := range map[string]int{"its own edits": 10_000, "other apps": 50} {
		t.Run(name, func(t *testing.T) {
			disk := smallDisk(t, "4m")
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

func TestADeviceThatHasFilledItsDiskWorksOnOnceItHasSynced(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t, "12m")
	if disk == "" {
		return
	}
	w, path := worldWithFiles(t), filepath.Join(disk, "device.db")
	file := must.Get(client.OpenFile(path))
	t.Cleanup(func() { file.Close() })
	c, s := w.open(w.config(1, file))
	w.sync(c)
	for n := 0; ; n++ {
		if _, err := s.Create(jobs, fmt.Sprint(n), fields{"title": hex.EncodeToString(photo(byte(n), 1000))}); err != nil {
			break
		}
	}
	office, theirs := w.open(w.config(1, client.NewMemory()))
	must.Get(theirs.Create(jobs, "news", fields{"title": "From the office"}))
	w.sync(office, c)
	w.holds(s, jobs, "news", fields{"title": "From the office"})
	must.Get(s.Create(jobs, "next", fields{"title": "Pump"}))
}

func TestFilesLeaveADiskWithNoRoomForTheCopyThatAnErasureNeeds(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t, "64m")
	if disk == "" {
		return
	}
	w, path := worldWithFiles(t), filepath.Join(disk, "device.db")
	file := must.Get(client.OpenFile(path))
	t.Cleanup(func() { file.Close() })
	c, s := w.open(w.config(1, file))
	must.Get(s.Create(jobs, "customer", fields{"title": "Secret"}))
	w.sync(c)
	data := photo(1, 8<<20)
	ref := attach(c, s, "a", data)
	var room syscall.Statfs_t
	must.Do(t, syscall.Statfs(disk, &room))
	must.Do(t, os.WriteFile(filepath.Join(disk, "other"), make([]byte, int64(room.Bavail)*int64(room.Bsize)-6<<20), 0o600))
	must.Get(admin.New(w.url, "").EraseRecord(w.ctx, w.space, jobs, "customer", 1, model.Erase{}))
	if w.syncsOnce(c); bytes.Contains(must.Get(os.ReadFile(path)), []byte("Secret")) {
		t.Error("the erased value is still in the file")
	}
	_, theirs := w.open(w.config(1, client.NewMemory()))
	w.hasFile(theirs, ref, data)
}
