// Package filestore keeps the bytes of files, in a directory or an S3-compatible bucket. It knows nothing of spaces.
package filestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// ErrFull says that a store has no room.
var ErrFull = errors.New("the file store is full")

// A Store keeps objects under names such as "9f/9f86…-1a2b/data". It is safe for concurrent use, by all
// the nodes of a cluster.
type Store interface {
	// Put stores size bytes from r, whose SHA-256 is hash unless r fails. The object appears whole and durable,
	// or not at all. A bucket tries a failed request again only if r can seek.
	Put(ctx context.Context, name string, r io.Reader, size int64, hash string) error
	// Create stores a small object as Put does, or fails with [fs.ErrExist] if the name is taken.
	Create(ctx context.Context, name string, data []byte) error
	// Open reads an object, or fails with [fs.ErrNotExist].
	Open(ctx context.Context, name string) (_ io.ReadSeekCloser, size int64, _ error)
	// List returns the last parts of the names of the objects in a folder.
	List(ctx context.Context, folder string) ([]string, error)
	// Folders returns the whole names of the folders that begin with a prefix, such as "9f/9f86".
	Folders(ctx context.Context, prefix string) ([]string, error)
	// Remove deletes these objects of a folder. With none given, it deletes the folder and all that is in it.
	Remove(ctx context.Context, folder string, names ...string) error
	// HasFiles reports whether it holds the bytes of any file.
	HasFiles(ctx context.Context) (bool, error)
}

// OpenStore returns the store at a directory, or at the http or https URL of an S3 bucket.
func OpenStore(location string) (Store, error) { return open(location, nodeTries) }

// OpenPatientStore is [OpenStore] for long work that one failed request would end.
func OpenPatientStore(location string) (Store, error) { return open(location, patientTries) }

// IsBucket reports whether a location is a URL, and not a directory.
func IsBucket(location string) bool { return strings.Contains(location, "://") }

func open(location string, tries int) (Store, error) {
	if IsBucket(location) {
		return openBucket(location, tries)
	}
	return Dir{Path: location}, nil
}

const (
	// A directory may share its disk with the node's log. So it leaves a twentieth of the disk free, up to
	// maxReserveBytes, and syncs a large file in steps, which keeps the log's own syncs short.
	reserveShare    = 20
	maxReserveBytes = 2 << 30
	syncStepBytes   = 1 << 20

	temporaryPrefix = "."
)

// A Dir is a store in a directory, which is made when it is first needed.
type Dir struct{ Path string }

// Put implements [Store].
func (d Dir) Put(_ context.Context, name string, r io.Reader, size int64, _ string) error {
	err := d.put(filepath.Join(d.Path, name), r, size, os.Rename)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// Create implements [Store].
func (d Dir) Create(_ context.Context, name string, data []byte) error {
	return d.put(filepath.Join(d.Path, name), bytes.NewReader(data), int64(len(data)), func(temporary, path string) error {
		defer os.Remove(temporary)
		return os.Link(temporary, path)
	})
}

// RemoveUnfinished deletes what interrupted writes have left in a folder. A write that is under way there fails.
func (d Dir) RemoveUnfinished(folder string) error {
	entries, err := os.ReadDir(filepath.Join(d.Path, folder))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), temporaryPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.Path, folder, entry.Name())))
		}
	}
	return err
}

func (d Dir) put(path string, r io.Reader, size int64, publish func(temporary, path string) error) error {
	folder := filepath.Dir(path)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	var disk syscall.Statfs_t
	if err := syscall.Statfs(folder, &disk); err != nil {
		return err
	}
	if block := int64(disk.Bsize); int64(disk.Bavail)*block-size < min(int64(disk.Blocks)*block/reserveShare, maxReserveBytes) {
		return syscall.ENOSPC
	}
	file, err := os.CreateTemp(folder, temporaryPrefix)
	if err != nil {
		return err
	}
	for left := size; left > 0 && err == nil; left -= syncStepBytes {
		if _, err = io.CopyN(file, r, min(left, syncStepBytes)); err == nil {
			err = file.Sync()
		}
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = publish(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // if this fails too, the file goes with its folder
		return err
	}
	// Any folder on the way may be new. To sync one that is not costs next to nothing.
	for top := filepath.Dir(filepath.Clean(d.Path)); ; folder = filepath.Dir(folder) {
		if err := syncFolder(folder); err != nil || folder == top {
			return err
		}
	}
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) { // it is above the store, and somebody else's
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Open implements [Store].
func (d Dir) Open(_ context.Context, name string) (io.ReadSeekCloser, int64, error) {
	file, err := os.Open(filepath.Join(d.Path, name))
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// List implements [Store].
func (d Dir) List(_ context.Context, folder string) (names []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(d.Path, folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), temporaryPrefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Folders implements [Store].
func (d Dir) Folders(ctx context.Context, prefix string) (folders []string, _ error) {
	names, err := d.List(ctx, filepath.Dir(prefix))
	for _, name := range names {
		if folder := filepath.Dir(prefix) + "/" + name; strings.HasPrefix(folder, prefix) {
			folders = append(folders, folder)
		}
	}
	return folders, err
}

// Remove implements [Store].
func (d Dir) Remove(_ context.Context, folder string, names ...string) (err error) {
	if len(names) == 0 {
		return os.RemoveAll(filepath.Join(d.Path, folder))
	}
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(d.Path, folder, name)))
	}
	return err
}

// HasFiles implements [Store].
func (d Dir) HasFiles(ctx context.Context) (bool, error) {
	for first := range 256 {
		folder := fmt.Sprintf("%02x", first)
		if names, err := d.List(ctx, folder); err != nil || len(names) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}
