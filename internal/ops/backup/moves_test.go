package backup_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Two records change places once the first shard has been copied, and before the last is.
func TestARecordThatMovesDuringABackupIsRestoredToOneSpace(t *testing.T) {
	t.Parallel()
	const shards = 8
	var spaces [shards]string
	for i := 0; spaces[0] == "" || spaces[shards-1] == ""; i++ {
		spaces[routing.Of(fmt.Sprint(i, ":crew"), shards)] = fmt.Sprint(i, ":crew")
	}
	early, late := spaces[0], spaces[shards-1]
	old := start(t, local.Config{Shards: shards, Migrations: migrations})
	old.write(early, "ana", edit(1, "create", "x", fields{"title": "Pump"}))
	old.write(late, "bo", edit(1, "create", "y", fields{"title": "Valve"}))
	dir := t.TempDir()
	must.Get(backup.Take(old.ctx, old.Client, dir, func(p backup.Progress) {
		if p.Done == shards/2 {
			must.Get(old.Move(old.ctx, early, "inspections", "x", 1, late))
			must.Get(old.Move(old.ctx, late, "inspections", "y", 1, early))
		}
	}))
	must.Get(old.Move(old.ctx, early, "inspections", "y", 1, late)) // the backup has let moves go on

	restored := start(t, local.Config{Shards: 3})
	must.Do(t, must.Get(backup.Open(dir)).Restore(restored.ctx, restored.Client, quiet))
	restored.write(early, "ana", edit(2, "update", "x", fields{"notes": "late"}))
	restored.write(late, "bo", edit(2, "update", "y", fields{"notes": "late"}))
	found := map[any]int{}
	for _, space := range []string{early, late} {
		for _, record := range must.Get(restored.AllRecords(restored.ctx, space, "inspections", 1)) {
			if found[record["id"]]++; record["notes"] != "late" {
				t.Errorf("%s has %v", space, record)
			}
		}
	}
	if found["x"] != 1 || found["y"] != 1 {
		t.Errorf("the records are in so many spaces: %v", found)
	}
}

// spliced returns a part that has one space as an earlier part has it, and all others as a later one does. That is what a
// node writes when a backup goes on from a later moment.
func spliced(t *testing.T, earlier, later []byte, first string) []byte {
	var stream []byte
	for i, part := range [][]byte{earlier, later} {
		must.Do(t, routing.Unpack(bytes.NewReader(part), func(r io.Reader) error {
			_, err := machine.ReadBackup(r, func(item command.Item) error {
				if (item.Space == first) == (i == 0) {
					key := binary.BigEndian.AppendUint32([]byte{0, 0, 0, 0, item.Key[0]}, space.Hash(item.Space))
					stream = wire.AppendString(wire.AppendString(stream, string(key)+item.Space+"\x00"+item.Key[1:]), item.Value)
				}
				return nil
			})
			return err
		}))
	}
	stream = append(stream, 0)
	stream = binary.BigEndian.AppendUint32(stream, crc32.Checksum(stream, crc32.MakeTable(crc32.Castagnoli)))
	return must.Get(zstd.NewWriter(nil)).EncodeAll(stream, nil)
}

// The cluster has one shard. A record moves between the two moments of its first copy, and back between those of its second.
func TestARecordThatMovesBetweenTwoMomentsOfOnePartIsRestoredToOneSpace(t *testing.T) {
	t.Parallel()
	const from, to = "north:crew", "south:crew"
	for name, c := range map[string]struct {
		first string
		isNew bool
	}{"the old space first": {from, false}, "the new space first": {to, false}, "a space that did not exist first": {to, true}} {
		t.Run(name, func(t *testing.T) {
			old := start(t, local.Config{Shards: 1, Migrations: migrations})
			old.write(from, "ana", edit(1, "create", "x", fields{"title": "Pump"}))
			if !c.isNew {
				old.write(to, "bo", edit(1, "create", "y", fields{"title": "Valve"}))
			}
			var copies atomic.Int32
			node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(old.URLs[0])))
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/admin/moves/hold" { // as when a move was under way before the hold
					fmt.Fprint(w, "{}")
				} else if r.URL.Path != "/v1/admin/backup/0" || copies.Add(1) > 2 {
					node.ServeHTTP(w, r)
				} else {
					earlier, later, ends := httptest.NewRecorder(), httptest.NewRecorder(), []string{from, to}
					node.ServeHTTP(earlier, r)
					must.Get(old.Move(old.ctx, ends[copies.Load()-1], "inspections", "x", 1, ends[2-copies.Load()]))
					node.ServeHTTP(later, r)
					_, _ = w.Write(spliced(t, earlier.Body.Bytes(), later.Body.Bytes(), c.first))
				}
			}))
			defer proxy.Close()
			through := *old
			through.Client = &admin.Client{URLs: []string{proxy.URL}, Patience: patience}
			restored := start(t, local.Config{Shards: 2})
			must.Do(t, through.backUp().Restore(restored.ctx, restored.Client, quiet))
			restored.write(from, "ana", edit(2, "update", "x", fields{"notes": "late"}))
			var notes []any
			for _, space := range []string{from, to} {
				for _, record := range must.Get(restored.AllRecords(restored.ctx, space, "inspections", 1)) {
					if record["id"] == "x" {
						notes = append(notes, record["notes"])
					}
				}
			}
			if !slices.Equal(notes, []any{"late"}) || copies.Load() != 3 {
				t.Errorf("after %d copies, the record's notes are %v", copies.Load(), notes)
			}
		})
	}
}
