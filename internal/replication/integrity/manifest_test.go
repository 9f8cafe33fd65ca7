package integrity

import (
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

type opener func(dir string, options *pebble.Options) (*pebble.DB, error)

func options(files vfs.FS) *pebble.Options {
	return &pebble.Options{FS: files, FormatMajorVersion: pebble.FormatNewest, Logger: quiet{}}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// crashed returns a disk with two keys in table files, and a third only in the write-ahead log.
func crashed(t *testing.T, open opener) *vfs.MemFS {
	files := vfs.NewCrashableMem()
	db, err := open("db", options(files))
	must.Do(t, err)
	defer db.Close()
	for _, key := range []string{"a", "b"} {
		must.Do(t, db.Set([]byte(key), nil, pebble.Sync))
		must.Do(t, db.Flush())
	}
	must.Do(t, db.Set([]byte("c"), nil, pebble.Sync))
	return files.CrashClone(vfs.CrashCloneCfg{})
}

// reopen changes the MANIFEST on a copy of the disk, and returns the keys that the store then has.
func reopen(t *testing.T, disk *vfs.MemFS, open opener, change func([]byte) []byte) (keys string, err error) {
	return reopenWith(t, disk, open, manifestPrefix, change)
}

// reopenWith is reopen for a change to the file whose name has a prefix.
func reopenWith(
	t *testing.T, disk *vfs.MemFS, open opener, prefix string, change func([]byte) []byte,
) (keys string, err error) {
	files := disk.CrashClone(vfs.CrashCloneCfg{})
	names, err := files.List("db")
	must.Do(t, err)
	path := "db/" + names[slices.IndexFunc(names, func(n string) bool { return strings.HasPrefix(n, prefix) })]
	file, err := files.Open(path)
	must.Do(t, err)
	data, err := io.ReadAll(file)
	must.Do(t, err)
	file, err = files.Create(path, vfs.WriteCategoryUnspecified)
	must.Do(t, err)
	_, err = file.Write(change(data))
	must.Do(t, err)

	db, err := open("db", options(files))
	if err != nil {
		return "", err
	}
	defer db.Close()
	it, err := db.NewIter(nil)
	must.Do(t, err)
	for it.First(); it.Valid(); it.Next() {
		keys += string(it.Key())
	}
	return keys, it.Close()
}

// If this fails, Pebble has learnt to tell, and the package can go.
func TestPebbleAloneLeavesAHole(t *testing.T) {
	disk := crashed(t, pebble.Open)
	for i, length := 0, 1; i < length; i++ {
		flip := func(data []byte) []byte { length = len(data); data[i] ^= 1; return data }
		if keys, err := reopen(t, disk, pebble.Open, flip); err == nil && keys == "bc" {
			return
		}
	}
	t.Error("no flipped bit lost the first key and kept the later ones")
}

func TestDamageAnywhereIsFound(t *testing.T) {
	disk := crashed(t, Open)
	for i, length := 0, 1; i < length; i++ {
		flip := func(data []byte) []byte { length = len(data); data[i] ^= 1 << (i % 8); return data }
		for _, change := range []func([]byte) []byte{flip, func(data []byte) []byte { return data[:i] }} {
			if keys, err := reopen(t, disk, Open, change); !pebble.IsCorruptionError(err) {
				t.Fatalf("damaged at byte %d, the store has %q, and the error is %v", i, keys, err)
			}
		}
	}
}

func TestATornWriteIsNotDamage(t *testing.T) {
	tear := func(data []byte) []byte { return append(data, data[:10]...) }
	if keys, err := reopen(t, crashed(t, Open), Open, tear); keys != "abc" || err != nil {
		t.Errorf("the store has %q, and the error is %v", keys, err)
	}
}

func TestDamageToTheOptionsFileIsHarmless(t *testing.T) {
	disk := crashed(t, Open)
	for i, length := 0, 1; i < length; i++ {
		flip := func(data []byte) []byte { length = len(data); data[i] ^= 0x80; return data }
		if keys, err := reopenWith(t, disk, Open, optionsPrefix, flip); keys != "abc" || err != nil {
			t.Fatalf("damaged at byte %d, the store has %q, and the error is %v", i, keys, err)
		}
	}
}

func TestAStoreThatIsInUseIsLeftAlone(t *testing.T) {
	files := vfs.NewMem()
	defer must.Get(Open("db", options(files))).Close()
	before := must.Get(files.List("db"))
	if _, err := Open("db", options(files)); err == nil || IsDamage(err) {
		t.Errorf("a second Open gives %v", err)
	}
	if after := must.Get(files.List("db")); len(after) != len(before) {
		t.Errorf("the files were %v, and are %v", before, after)
	}
}

func TestASectorThatCannotBeReadIsDamageButOneThatCannotBeWrittenIsNot(t *testing.T) {
	for kind, op := range map[errorfs.OpKind]string{errorfs.OpFileRead: "read", errorfs.OpFileWrite: "write"} {
		file := map[string]string{"read": manifestPrefix, "write": ".dbtmp"}[op]
		files := errorfs.Wrap(crashed(t, Open), errorfs.InjectorFunc(func(call errorfs.Op) error {
			if call.Kind == kind && strings.Contains(call.Path, file) {
				return &fs.PathError{Op: op, Path: call.Path, Err: syscall.EIO}
			}
			return nil
		}))
		if _, err := Open("db", options(files)); err == nil || IsDamage(err) != (op == "read") {
			t.Errorf("for %v, IsDamage is %t", err, IsDamage(err))
		}
	}
}
