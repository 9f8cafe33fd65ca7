// Package integrity finds damage to a Pebble store that Pebble itself passes over: in its MANIFEST and its tables.
//
// Pebble takes a record that fails its checksum for a torn write, and opens the store as it was
// before that record. The files that the later records named are then deleted. So one flipped bit
// quietly throws away what may be the only copy.
//
// Only something outside the file can tell a torn write from damage. After each sync of a MANIFEST,
// and before Pebble may act on it, the guard puts the synced length and its checksum in the name of
// an empty file: the seal. At the next open, the MANIFEST must begin with those bytes.
//
// Pebble does find damage to a table, but only in a block that it reads. [CheckTable] reads them all.
package integrity

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	manifestPrefix = "MANIFEST-"
	// markerPrefix begins the name of Pebble's file that ends in the name of the current MANIFEST.
	markerPrefix  = "marker.manifest."
	sealPrefix    = "seal."
	optionsPrefix = "OPTIONS-"
)

// Open is pebble.Open for a store whose MANIFEST is guarded. If that is damaged, the error is
// pebble.ErrCorruption. options.FS must be set.
func Open(dir string, options *pebble.Options) (*pebble.DB, error) {
	if err := check(options.FS, dir); err != nil {
		return nil, err
	}
	options = options.Clone()
	options.FS = guard{options.FS}
	return pebble.Open(dir, options)
}

// IsDamage reports whether an error from opening a store is due to what its files hold, to the lack of one, or to a sector
// that cannot be read. Pebble calls only some of those corruption. The rest are failures of the system's calls.
func IsDamage(err error) bool {
	if failed, ok := errors.AsType[*fs.PathError](err); ok && failed.Op == "read" && failed.Err == syscall.EIO {
		return true
	}
	var errno syscall.Errno
	return err != nil && (!errors.As(err, &errno) || errors.Is(err, fs.ErrNotExist))
}

func sealName(manifest string, length int64, sum uint32) string {
	return fmt.Sprintf("%s%s.%d.%08x", sealPrefix, manifest, length, sum)
}

// check compares the current MANIFEST with its seal, and removes the seals of others.
//
// It also removes the OPTIONS file, which Pebble writes anew at each open. That has no checksum, and
// Pebble takes a flipped bit in it for a change of settings, and refuses to open a sound store.
func check(files vfs.FS, dir string) error {
	if _, err := files.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock, err := pebble.LockDirectory(dir, files) // or the changes of a store that is in use could pass for damage
	if err != nil {
		return err
	}
	defer lock.Close()
	names, err := files.List(dir)
	// Without its marker, Pebble would begin a new store here and delete the tables of this one.
	hasMarker := slices.ContainsFunc(names, func(n string) bool { return strings.HasPrefix(n, markerPrefix) })
	if !hasMarker && slices.ContainsFunc(names, func(n string) bool { return strings.HasSuffix(n, ".sst") }) {
		return fmt.Errorf("%w: %s has tables, but no file that names its MANIFEST", pebble.ErrCorruption, dir)
	}
	for _, name := range names {
		if strings.HasPrefix(name, optionsPrefix) {
			err = errors.Join(err, files.Remove(files.PathJoin(dir, name)))
		}
		sealed, isSeal := strings.CutPrefix(name, sealPrefix)
		manifest, rest, _ := strings.Cut(sealed, ".")
		isMarker := func(n string) bool { return strings.HasPrefix(n, markerPrefix) && strings.HasSuffix(n, "."+manifest) }
		var length int64
		if _, malformed := fmt.Sscanf(rest, "%d.", &length); !isSeal || malformed != nil {
			continue
		}
		if !slices.ContainsFunc(names, isMarker) {
			err = errors.Join(err, files.Remove(files.PathJoin(dir, name)))
		} else if sum, readErr := checksum(files, files.PathJoin(dir, manifest), length); readErr != nil {
			err = errors.Join(err, readErr)
		} else if sealName(manifest, length, sum) != name {
			return fmt.Errorf("%w: %s is not as it was when it was synced",
				pebble.ErrCorruption, files.PathJoin(dir, manifest))
		}
	}
	return err
}

// checksum covers the first length bytes of a file, or all that it has if it is shorter.
func checksum(files vfs.FS, path string, length int64) (uint32, error) {
	file, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	sum := crc32.NewIEEE()
	_, err = io.Copy(sum, io.LimitReader(file, length))
	return sum.Sum32(), err
}

type guard struct{ vfs.FS }

func (g guard) Unwrap() vfs.FS { return g.FS }

func (g guard) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(g.PathBase(path), manifestPrefix) {
		return file, err
	}
	return &sealedFile{File: file, files: g.FS, dir: g.PathDir(path), name: g.PathBase(path)}, nil
}

type sealedFile struct {
	vfs.File
	files     vfs.FS
	dir, name string
	length    int64
	sum       uint32
	seal      string // the path of its seal, once it has one
}

func (f *sealedFile) Write(p []byte) (int, error) {
	// A file may scribble on p, so the sum comes first. After a failed write Pebble gives up.
	f.length, f.sum = f.length+int64(len(p)), crc32.Update(f.sum, crc32.IEEETable, p)
	return f.File.Write(p)
}

func (f *sealedFile) SyncData() error { return f.Sync() }

func (f *sealedFile) Sync() error {
	next := f.files.PathJoin(f.dir, sealName(f.name, f.length, f.sum))
	if err := f.File.Sync(); err != nil || next == f.seal {
		return err
	}
	if err := f.moveSeal(next); err != nil {
		return err
	}
	f.seal = next
	dir, err := f.files.OpenDir(f.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f *sealedFile) moveSeal(to string) error {
	if f.seal != "" {
		return f.files.Rename(f.seal, to)
	}
	seal, err := f.files.Create(to, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return seal.Close()
}
