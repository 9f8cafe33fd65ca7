// Package backup copies a running cluster to a directory, and a directory into an empty cluster of
// any size. docs/operations.md is the guide.
//
// A backup has one part for each shard, and a manifest. A part has each group at one moment, with
// every edit that it had acknowledged when the backup began: records, logs, conflicts, and each
// writer's numbers and rejections. The manifest has the parts' checksums, the catalog and the revocations. It is
// written last, so a directory that has one is whole, and the catalog is read after the parts, so it
// has every version that they use.
//
// The bytes of every file that the parts name are copied after them, and named by their hashes (files.go).
//
// A backup is not one instant across shards, but no part has heard of a move or a forwarded edit that another
// lacks: see catchUp.
//
// This file and restore.go are the operator's end, which speaks only HTTP. source.go runs in nodes.
// What a cluster does with a part is in packages shards and space.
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
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/release01/space"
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
	Files    Files          `json:"files"`
	Catalog  []schema.Entry `json:"catalog"`
	Revoked  model.Revoked  `json:"revoked,omitempty"`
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

func partPath(dir string, part int) string {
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
	before, err := client.BackupInfo(ctx, space.BackupFormat)
	if err != nil {
		return nil, err
	}
	claimed, err := claim(dir)
	if err != nil {
		return nil, err
	}
	defer claimed.Close()
	m := &Manifest{
		Format: before.Format, Epoch: before.Epoch, Began: time.Now().UTC(), Parts: make([]Part, before.Shards),
	}
	cuts := make([]cut, before.Shards)
	copyPart := func(ctx context.Context, part int) error {
		return persevere(ctx, func() (err error) {
			cuts[part].Cut = space.NewCut()
			m.Parts[part], err = download(ctx, client, part, partPath(dir, part), cuts[part].Add)
			return err
		})
	}
	if err := eachPart(ctx, m, report, copyPart); err != nil {
		return nil, err
	}
	if err := catchUp(ctx, client, m, cuts, copyPart); err != nil {
		return nil, err
	}
	if m.Files, err = takeFiles(ctx, client, dir, len(m.Parts)); err != nil {
		return nil, err
	}
	after, err := client.BackupInfo(ctx, space.BackupFormat)
	if err != nil {
		return nil, err
	}
	if after.Epoch != before.Epoch {
		return nil, errors.New("two different clusters answered: check --url")
	} else if after.Shards != before.Shards {
		return nil, errors.New("a shard was split meanwhile: take the backup again")
	}
	m.Catalog, m.Revoked, m.Finished = after.Catalog, after.Revoked, time.Now().UTC()
	return m, writeManifest(dir, m)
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
	} else if _, err := os.Stat(filepath.Join(dir, manifestName)); err == nil {
		return nil, errors.Join(fmt.Errorf("%s holds a backup already: give a new directory", dir), file.Close())
	}
	return file, nil
}

// A cut is that of a part, with the round of [catchUp] in which the part was last copied. The first copies are round 0.
type cut struct {
	space.Cut
	round int
	// heardIn is the round since which the part has heard nothing new.
	heardIn int
}

// catchUp copies parts again until none is from before something that another has heard of it. Otherwise a record
// that moved meanwhile could be restored to both its spaces, or to neither. Moves wait while it does so.
func catchUp(ctx context.Context, client *admin.Client, m *Manifest, cuts []cut, copyPart func(context.Context, int) error) error {
	stale := staleParts(cuts)
	if len(stale) == 0 {
		return nil
	}
	holding, release := context.WithCancel(ctx)
	var holder sync.WaitGroup
	defer func() {
		release()
		holder.Wait()
		_ = client.HoldMoves(ctx, false) // the hold runs out anyway
	}()
	if err := persevere(ctx, func() error { return client.HoldMoves(ctx, true) }); err != nil {
		return err
	}
	holder.Go(func() {
		for pause.For(holding, space.HoldTime/4) {
			_ = client.HoldMoves(holding, true) // if it runs out, there is only more to copy
		}
	})
	for round := 1; len(stale) > 0; round, stale = round+1, staleParts(cuts) {
		if round > len(cuts)+partTries {
			return errors.New("the backup could not catch up with the records that move between spaces: take it again")
		}
		err := eachPart(ctx, m, func(Progress) {}, func(ctx context.Context, part int) error {
			if !stale[part] {
				return nil
			}
			c, last := &cuts[part], cuts[part]
			err := copyPart(ctx, part)
			if c.round = round; c.News != last.News {
				c.heardIn = round
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// staleParts returns the parts that are behind what another has heard. A space that is in none may belong in any.
// A part that is still behind when it was copied after the other is not stale: the cluster itself has lost those
// positions, as it may by `cluster abandon`.
func staleParts(cuts []cut) map[int]bool {
	stale, homes := map[int]bool{}, map[string]int{}
	for part, c := range cuts {
		for name := range c.Heads {
			homes[name] = part
		}
	}
	for _, hearer := range cuts {
		behind := func(part int) {
			if cuts[part].round <= hearer.heardIn {
				stale[part] = true
			}
		}
		for name, position := range hearer.Heard {
			if part, found := homes[name]; !found {
				for part := range cuts {
					behind(part)
				}
			} else if cuts[part].Heads[name] < position {
				behind(part)
			}
		}
	}
	return stale
}

// download reads a part through as it stores it, so that one that could not be restored fails now.
func download(ctx context.Context, client *admin.Client, shard int, path string, each func(space.Item)) (part Part, err error) {
	body, err := client.BackupShard(ctx, shard)
	if err != nil {
		return part, err
	}
	defer body.Close()
	err = writeDurably(path, func(file io.Writer) (err error) {
		part, err = inspect(io.TeeReader(body, file), each)
		return err
	})
	return part, err
}

// inspect decodes every item of a part, and measures it.
func inspect(r io.Reader, each func(space.Item)) (Part, error) {
	var size counter
	hash := sha256.New()
	r = io.TeeReader(r, io.MultiWriter(hash, &size))
	err := Unpack(r, func(r io.Reader) error {
		return space.ReadBackup(r, func(item space.Item) error {
			each(item)
			return nil
		})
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
	return writeDurably(filepath.Join(dir, manifestName), func(file io.Writer) error {
		return json.NewEncoder(file).Encode(sealed{checksum(encoded), encoded})
	})
}

// writeDurably makes a file appear at path only once it is whole and on the disk.
func writeDurably(path string, write func(io.Writer) error) error {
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
