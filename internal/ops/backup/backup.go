// Package backup copies a running cluster to a directory, and a directory into an empty cluster of
// any size. docs/operations.md is the guide.
//
// A backup has one part for each shard, and a manifest. A part has each group at one moment, with
// every edit that it had acknowledged when the backup began: records, logs, conflicts, and each
// writer's numbers and rejections. The manifest has the parts' checksums, the catalog, the revocations and the erasures. It is
// written last, so a directory that has one is whole, and the catalog is read after the parts, so it
// has every version that they use.
//
// The bytes of every file that the parts name are copied after them, and named by their hashes (files.go).
//
// A backup is not one instant across shards, but no part has a step of a move without another having the step before it (cut.go).
// A restore does not undo revocations or erasures, as far as it can learn of them (lists.go).
//
// A follower takes a backup again and again (follow.go), into an archive that stores what they share only once (archive.go).
//
// This package is the operator's end, which speaks only HTTP. What a cluster does with a part is in package routing.
package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	manifestName  = "manifest.json"
	partialSuffix = ".partial"

	partsAtOnce = 4
	// A part whose transfer breaks off is tried this often in all, with this pause between.
	partTries = 8
	partPause = time.Second
)

// A Manifest describes a whole backup.
type Manifest struct {
	Format   int            `json:"format"`
	Epoch    uint64         `json:"epoch"` // of the cluster that it came from
	Began    time.Time      `json:"began"`
	Finished time.Time      `json:"finished"`
	Parts    []Part         `json:"parts"`
	Catalog  []schema.Entry `json:"catalog"`
	Files    Files          `json:"files"`
	Lists
	// FileStore and Confirmed are those of [model.BackupInfo].
	FileStore string    `json:"fileStore,omitempty"`
	Confirmed time.Time `json:"confirmed,omitzero"`
}

// A Part is the file of one shard.
type Part struct {
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// Bytes returns the size of all the parts and files.
func (m *Manifest) Bytes() (total int64) {
	for _, part := range m.Parts {
		total += part.Bytes
	}
	return total + m.Files.Bytes
}

// sealed is a manifest as it is stored. Its checksum is also the backup's id.
type sealed struct {
	SHA256   string          `json:"sha256"`
	Manifest json.RawMessage `json:"manifest"`
}

func checksum(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// PartPath returns the file of a part in a directory.
func PartPath(dir string, part int) string {
	return filepath.Join(dir, fmt.Sprintf("shard-%04d.zst", part))
}

// Progress counts the parts that are done, and their bytes.
type Progress struct {
	Done, Parts int
	Bytes       int64
}

// Take backs a cluster up to dir, which must not hold a finished backup. What an interrupted one
// left there is replaced. The backup may lack files that the store has lost: see [Files.Lacking].
func Take(ctx context.Context, client *admin.Client, dir string, report func(Progress)) (*Manifest, error) {
	before, err := client.BackupInfo(ctx)
	if err != nil {
		return nil, err
	}
	claimed, err := claim(dir)
	if err != nil {
		return nil, err
	}
	defer claimed.Close()
	m, err := copyCluster(ctx, client, &before, directory(dir), report)
	if err != nil {
		return nil, err
	}
	return m, writeManifest(dir, m)
}

// A target receives the parts and the files of a backup.
type target interface {
	// takePart replaces any earlier copy of a part, and calls each with its items.
	takePart(part int, body io.Reader, each func(command.Item)) (Part, error)
	takeFiles(ctx context.Context, client *admin.Client, rows []spaceFile) (Files, error)
}

// A directory is the target of a single backup.
type directory string

func (d directory) takePart(part int, body io.Reader, each func(command.Item)) (taken Part, err error) {
	err = WriteDurably(PartPath(string(d), part), func(file io.Writer) (err error) {
		taken, err = inspect(io.TeeReader(body, file), each)
		return err
	})
	return taken, err
}

// copyCluster copies the cluster that has just given some information, and returns the manifest of the copy.
func copyCluster(ctx context.Context, client *admin.Client, before *model.BackupInfo, to target, report func(Progress)) (*Manifest, error) {
	m := &Manifest{Epoch: before.Epoch, Began: time.Now().UTC(), Parts: make([]Part, before.Shards)}
	cuts, rows := make([]cut, before.Shards), make([][]spaceFile, before.Shards)
	copyPart := func(ctx context.Context, part int) error {
		return persevere(ctx, func() (err error) {
			cuts[part], rows[part] = cut{}, nil
			m.Parts[part], err = download(ctx, client, part, to, func(item command.Item) {
				cuts[part].add(item)
				rows[part] = noteFile(rows[part], item)
			})
			return err
		})
	}
	if err := eachPart(ctx, m, report, copyPart); err != nil {
		return nil, err
	}
	if err := catchUp(ctx, client, m, cuts, copyPart); err != nil {
		return nil, err
	}
	var err error
	if m.Files, err = to.takeFiles(ctx, client, slices.Concat(rows...)); err != nil {
		return nil, err
	}
	after, err := client.BackupInfo(ctx)
	if err != nil {
		return nil, err
	}
	if after.Epoch != before.Epoch {
		return nil, errors.New("two different clusters answered, or the cluster began a new epoch meanwhile: check --url, and take the backup again")
	} else if after.Shards != before.Shards {
		return nil, errors.New("a shard was split meanwhile: take the backup again")
	}
	m.Format = max(before.Format, after.Format) // the last node may have been upgraded meanwhile
	m.Catalog, m.FileStore, m.Confirmed, m.Finished = after.Catalog, after.FileStore, after.Confirmed, time.Now().UTC()
	m.Lists, err = listsOf(ctx, client, &after)
	return m, err
}

// claim makes a directory, and keeps other backups out of it until the result is closed.
func claim(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	// Any other error means that the file system has no such locks.
	if errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("another backup is being written to %s: give a new directory", dir), file.Close())
	} else if _, err := os.Stat(filepath.Join(dir, manifestName)); err == nil || IsArchive(dir) {
		return nil, errors.Join(fmt.Errorf("%s holds a backup already: give a new directory", dir), file.Close())
	}
	return file, nil
}

// download reads a part through as it stores it, so that one that could not be restored fails now.
func download(ctx context.Context, client *admin.Client, shard int, to target, each func(command.Item)) (part Part, err error) {
	body, err := client.BackupShard(ctx, shard)
	if err != nil {
		return part, err
	}
	defer body.Close()
	return to.takePart(shard, body, each)
}

// inspect decodes every item of a part, and measures it.
func inspect(r io.Reader, each func(command.Item)) (Part, error) {
	var size counter
	hash := sha256.New()
	r = io.TeeReader(r, io.MultiWriter(hash, &size))
	err := routing.Unpack(r, func(r io.Reader) error {
		_, err := machine.ReadBackup(r, func(item command.Item) error {
			each(item)
			return nil
		})
		return err
	})
	if err == nil {
		_, err = io.Copy(io.Discard, r)
	}
	return Part{int64(size), hex.EncodeToString(hash.Sum(nil))}, err
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

func writeManifest(dir string, m *Manifest) error {
	encoded, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return WriteDurably(filepath.Join(dir, manifestName), func(file io.Writer) error {
		return json.NewEncoder(file).Encode(sealed{checksum(encoded), encoded})
	})
}

// WriteDurably makes a file appear at path only once it is whole and on the disk.
func WriteDurably(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path+partialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// eachPart does work on a few parts at a time, and reports as each is done.
func eachPart(ctx context.Context, m *Manifest, report func(Progress), work func(context.Context, int) error) error {
	var mu sync.Mutex
	progress := Progress{Parts: len(m.Parts)}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for part := range m.Parts {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := work(ctx, part); err != nil {
				return fmt.Errorf("shard %d: %w", part, err)
			}
			mu.Lock()
			defer mu.Unlock()
			progress.Done++
			progress.Bytes += m.Parts[part].Bytes
			report(progress)
			return nil
		})
	}
	return group.Wait()
}

// persevere repeats a step through a failover, but not one that was refused or met a bad local disk.
func persevere(ctx context.Context, step func() error) error {
	for try := 1; ; try++ {
		err := step()
		if _, local := errors.AsType[*os.PathError](err); err == nil || local || admin.IsFinal(err) || try == partTries {
			return err
		}
		if !pause.For(ctx, partPause) {
			return err
		}
	}
}
