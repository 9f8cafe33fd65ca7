package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
)

func TestRowsReadAsAMapDoesWhereverTheyRest(t *testing.T) {
	r, spaces := startRig(t, Config{}), 0
	keys := rapid.StringOfN(rapid.SampledFrom([]rune("ab\x00")), 0, 3, -1)
	rapid.Check(t, func(t *rapid.T) {
		spaces++
		name, want := fmt.Sprint("a:", spaces), map[string]string{}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				row := command.Row{Key: "A" + keys.Draw(t, "key"), Value: keys.Draw(t, "value"), Deleted: rapid.Bool().Draw(t, "deleted")}
				if want[row.Key] = row.Value; row.Deleted {
					delete(want, row.Key)
				}
				r.install(command.Transaction{Space: name, Rows: []command.Row{row}})
			},
			"write back": func(*rapid.T) { r.writeBack() },
			"read": func(t *rapid.T) {
				rows, prefix, from := r.LazyRows(name), "A"+keys.Draw(t, "prefix"), "A"+keys.Draw(t, "from")
				defer rows.Close()
				wanted, exists := want[from]
				if value, found := rows.Get(from); found != exists || found && value != wanted {
					t.Fatalf("%q reads %q, %t", from, value, found)
				}
				var got, expected []string
				for k, value := range rows.Scan(prefix, from) {
					got = append(got, k+"="+value)
				}
				for _, k := range slices.Sorted(maps.Keys(want)) {
					if strings.HasPrefix(k, prefix) && k >= from {
						expected = append(expected, k+"="+want[k])
					}
				}
				if !slices.Equal(got, expected) {
					t.Fatalf("got %q, want %q", got, expected)
				}
			},
		})
	})
}

func TestRowsStayAsTheyWereOrElseFail(t *testing.T) {
	r := startRig(t, Config{})
	r.put(crew, "Ax", "old")
	pinned, got, scanned := r.Rows(crew), r.LazyRows(crew), r.LazyRows(crew)
	r.put(crew, "Ax", "new")
	r.writeBack()
	if value, _ := pinned.Get("Ax"); value != "old" || pinned.Close() != nil {
		t.Errorf("a snapshot reads %q", value)
	}
	got.Get("Ax")
	for range scanned.Scan("A", "") {
	}
	if got, scanned := got.Close(), scanned.Close(); got != ErrStale || scanned != ErrStale {
		t.Errorf("lazy rows end with %v and %v", got, scanned)
	}
}

func TestTheAppliedIndexReachesTheDiskOnlyWithItsWrites(t *testing.T) {
	disk := vfs.NewCrashableMem()
	r := startRig(t, Config{FS: disk})
	for i := 1; i <= 12; i++ {
		if r.put(crew, "Ax", fmt.Sprint(i)); i%4 == 0 {
			r.writeBack()
		} else if i%3 == 0 {
			r.check(r.store.db.Flush())
		}
		survivor := startRig(t, Config{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
		rows := survivor.Rows(crew)
		if value, _ := rows.Get("Ax"); rows.Revision != survivor.Applied() || rows.Revision > 0 && value != fmt.Sprint(rows.Revision) {
			t.Errorf("at index %d the space has revision %d and reads %q", survivor.Applied(), rows.Revision, value)
		}
		r.check(rows.Close())
	}
}

func TestATransactionThatWouldSpoilTheStoreIsRefused(t *testing.T) {
	r := startRig(t, Config{})
	r.install(command.Transaction{Space: crew, Entries: []command.Entry{{Last: 5, End: 50}}})
	before := r.allRows()
	for name, bad := range map[string]command.Transaction{
		"a header":            {Space: crew, Rows: []command.Row{{Key: headerRow}}},
		"a kind out of range": {Space: crew, Rows: []command.Row{{Key: "\xff"}}},
		"an old position":     {Space: crew, Entries: []command.Entry{{Last: 6, End: 60}, {Last: 6, End: 70}}},
		"another's keys":      {Space: crew + "\x00", Rows: []command.Row{{Key: "A"}}},
	} {
		bad.Revision = must.Get(r.Header(bad.Space)).Revision
		if _, _, err := r.Check(&bad); !errors.Is(err, ErrInvalid) || !maps.Equal(r.allRows(), before) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestLargeKindsHaveTablesOfTheirOwn(t *testing.T) {
	r := startRig(t, Config{})
	r.install(command.Transaction{Space: crew, Rows: []command.Row{{Key: "A"}, {Key: "y"}, {Key: "z"}}, Entries: []command.Entry{{Last: 1}}})
	r.check(r.store.Sync())
	var got []string // the first and last kind in each table
	for _, table := range must.Get(r.store.tablesOf(r.id)) {
		got = append(got, string([]byte{table.Smallest.UserKey[4], table.Largest.UserKey[4]}))
	}
	if slices.Sort(got); !slices.Equal(got, []string{"!n", "xx", "yy", "zz"}) {
		t.Errorf("the tables span %q", got)
	}
}

// slowBackup backs up five spaces, each of more than is written at once. Before each write they all change, and so does a
// further space in each group. It returns the revisions that the backup has.
func slowBackup(t *testing.T, format string, outlast time.Duration) (revisions map[string]uint64, _ error) {
	r := startRig(t, Config{})
	for i := range 5 {
		r.put(fmt.Sprintf(format, i), "Alarge", noise(uint64(i), 3*transferBufferBytes))
	}
	var stream bytes.Buffer
	failed := r.Backup(0, slowLink{&stream, func() {
		for i := range 5 {
			r.put(fmt.Sprintf(format, i), "Asmall", "")
			r.put(fmt.Sprintf(format, i)+"z", "Asmall", "")
		}
		r.outlast(outlast)
	}}, func() error { return nil })
	revisions = map[string]uint64{}
	err := ReadBackup(&stream, func(Fact) error { return nil }, func(item command.Item) error {
		if h, ok, _ := HeaderIn(item); ok {
			revisions[item.Space] = h.Revision
		}
		return nil
	})
	if (err == nil) != (failed == nil) {
		t.Errorf("the backup ends with %v, and reading it with %v", failed, err)
	}
	return revisions, failed
}

func TestASlowBackupTakesEachGroupFromOneMoment(t *testing.T) {
	for format, moments := range map[string]int{"north:crew-%d": 1, "region-%d:crew": 5} {
		revisions, seen := must.Get(slowBackup(t, format, 16*time.Minute)), map[uint64]bool{}
		for i := range 5 {
			name := fmt.Sprintf(format, i)
			if seen[revisions[name]] = true; revisions[name] != revisions[name+"z"]+1 {
				t.Errorf("the spaces of a group are from different moments: %v", revisions)
			}
		}
		if len(seen) != moments {
			t.Errorf("it has the revisions %v, want %d moments", revisions, moments)
		}
	}
}

func TestABackupFailsRatherThanKeepErasedValuesPastTheHour(t *testing.T) {
	if _, err := slowBackup(t, "north:crew-%d", 46*time.Minute); !errors.Is(err, errSlowBackup) {
		t.Errorf("the backup ends with %v", err)
	}
}

func TestCompactingASpaceRidsTheFilesOfWhatItHasDeleted(t *testing.T) {
	disk, secret := vfs.NewMem(), noise(1, 200)
	r := startRig(t, Config{FS: disk})
	holds := func() (found bool) {
		for _, table := range must.Get(r.store.tablesOf(r.id)) {
			file := must.Get(disk.Open(fmt.Sprintf("state/%s.sst", table.BackingSSTNum)))
			found = found || bytes.Contains(must.Get(io.ReadAll(file)), []byte(secret))
			r.check(file.Close())
		}
		return found
	}
	r.put(crew, "Ax", secret)
	r.check(r.store.Sync())
	r.put(crew, "Ax", "")
	before := holds()
	if r.check(r.CompactSpace(t.Context(), crew)); !before || holds() {
		t.Errorf("the files held the value: %t, and hold it now: %t", before, holds())
	}
}

func TestAStoreClosesThoughACopyHasBeenDropped(t *testing.T) {
	s := must.Get(Open(Config{Dir: "state", FS: vfs.NewMem()}))
	shard := must.Get(s.Shard(1))
	must.Get(shard.Transfer())
	shard.Close()
	_ = s.Close() // Pebble may complain of the iterator
	if err := shard.Snapshot().Close(); err != ErrClosed {
		t.Errorf("a later read fails with %v", err)
	}
}
