package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// listName is the list of a backup's files: a line for each, with its hash, its generation and its size.
	listName    = "files.txt"
	listLine    = "%s %d %d\n"
	filesName   = "files"
	filesAtOnce = 16
)

// Files describes the files in a backup.
type Files struct {
	Count int   `json:"count"`
	Bytes int64 `json:"bytes"`
	// Absent is how many had not finished uploading, or were removed during the backup.
	Absent int `json:"absent"`
	// Damaged are the hashes of those that the store gave wrong bytes for, and Lost of those that it had once and has no
	// longer. The backup lacks both. One bad photo must not stop every backup.
	Damaged []string `json:"damaged,omitempty"`
	Lost    []string `json:"lost,omitempty"`
	// Rescued are those that are damaged or lost too, but of which the backup has a sound copy.
	Rescued []string `json:"rescued,omitempty"`
	// SHA256 is of the list, if there is one.
	SHA256 string `json:"sha256,omitempty"`
}

// Lacking returns how many files were confirmed to their uploaders, and are not in the backup.
func (f *Files) Lacking() int { return len(f.Damaged) + len(f.Lost) }

// filePath is the same for equal files of different spaces, so the backup holds them once.
func filePath(dir, hash string) string { return filepath.Join(dir, filesName, hash[:2], hash) }

// A spaceFile is the row of a file, and the space that has it.
type spaceFile struct {
	files.File
	space string
}

// A fileKeeper holds the copies of files.
type fileKeeper interface {
	// fetch makes sure that it has a sound copy of a file. It is never called twice at once for one hash.
	fetch(ctx context.Context, client *admin.Client, row spaceFile) (size int64, _ error)
	// soundCopy fails unless it has one already.
	soundCopy(ctx context.Context, hash string) (size int64, _ error)
}

// A fileCopy is the work of copying the files of one backup.
type fileCopy struct {
	keeper fileKeeper
	// writing keeps two spaces from writing one file at once. It is by the first two digits of the hash.
	writing [256]sync.Mutex

	mu    sync.Mutex
	taken Files
	list  []listedFile
}

// A listedFile is a line of a backup's list of files.
type listedFile struct {
	Hash       string `json:"hash"`
	Generation uint64 `json:"generation"`
	Size       int64  `json:"size"`
}

// takeFiles keeps any sound copy that the directory has already, and removes the copies of all other files.
func (d directory) takeFiles(ctx context.Context, client *admin.Client, rows []spaceFile) (Files, error) {
	c := &fileCopy{keeper: d}
	if err := c.run(ctx, client, rows); err != nil {
		return Files{}, err
	}
	err := d.removeOthers(c.list)
	if err == nil {
		c.taken.SHA256, err = d.writeList(c.list)
	}
	return c.taken, err
}

// writeList writes the list of files, unless it is empty, and returns its checksum.
func (d directory) writeList(list []listedFile) (string, error) {
	if len(list) == 0 {
		return "", nil
	}
	var text []byte
	for _, file := range list {
		text = fmt.Appendf(text, listLine, file.Hash, file.Generation, file.Size)
	}
	return checksum(text), WriteDurably(filepath.Join(string(d), listName), func(w io.Writer) error {
		_, err := w.Write(text)
		return err
	})
}

// run gives the keeper the files of some rows.
func (c *fileCopy) run(ctx context.Context, client *admin.Client, rows []spaceFile) error {
	var absent, damaged, lost []spaceFile
	take := func(ctx context.Context, row spaceFile) error {
		var size int64
		err := persevere(ctx, func() (err error) {
			first, _ := strconv.ParseUint(row.Hash[:2], 16, 8) // it is a hash
			c.writing[first].Lock()
			defer c.writing[first].Unlock()
			size, err = c.keeper.fetch(ctx, client, row)
			return err
		})
		c.mu.Lock()
		defer c.mu.Unlock()
		switch {
		case admin.Is(err, model.NotArrived):
			absent = append(absent, row)
		case admin.Is(err, model.FileLost):
			lost = append(lost, row)
		case errors.Is(err, filestore.ErrWrongHash):
			damaged = append(damaged, row)
		case err != nil:
			return err
		default:
			c.add(row, size)
		}
		return nil
	}
	if err := eachFile(ctx, rowsOf(rows), take); err != nil {
		return err
	}
	c.taken.Absent, c.taken.Damaged, c.taken.Lost = len(absent), c.rescue(ctx, damaged), c.rescue(ctx, lost)
	return nil
}

// open asks the cluster for the file's bytes.
func (f spaceFile) open(ctx context.Context, client *admin.Client) (io.ReadCloser, int64, error) {
	storedIn := ""
	if f.Stored {
		storedIn = f.space
	}
	return client.BackupFile(ctx, f.Hash, f.Generation, storedIn)
}

// fetch checks only the size of the store's copy, if the directory has a sound one.
func (d directory) fetch(ctx context.Context, client *admin.Client, row spaceFile) (int64, error) {
	size, unsound := d.soundCopy(ctx, row.Hash)
	body, stored, err := row.open(ctx, client)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	if unsound != nil {
		return d.writeFile(row.Hash, body)
	} else if stored >= 0 && stored != size {
		return 0, filestore.ErrWrongHash
	}
	return size, nil
}

func (d directory) writeFile(hash string, body io.Reader) (size int64, err error) {
	path := filePath(string(d), hash)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return 0, err
	}
	err = WriteDurably(path, func(w io.Writer) (err error) {
		size, err = copyChecked(w, body, hash)
		return err
	})
	return size, err
}

// copyChecked is [io.Copy] for bytes whose hash is known.
func copyChecked(w io.Writer, r io.Reader, hash string) (int64, error) {
	sum := sha256.New()
	size, err := io.Copy(io.MultiWriter(w, sum), r)
	if err == nil && hex.EncodeToString(sum.Sum(nil)) != hash {
		err = filestore.ErrWrongHash
	}
	return size, err
}

func (d directory) soundCopy(_ context.Context, hash string) (int64, error) {
	path := filePath(string(d), hash)
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Size(), checkFile(path, hash)
}

// add lists a file of which the backup has a sound copy.
func (c *fileCopy) add(row spaceFile, size int64) {
	c.taken.Count, c.taken.Bytes = c.taken.Count+1, c.taken.Bytes+size
	c.list = append(c.list, listedFile{row.Hash, row.Generation, size})
}

// rescue lists those of some files that another space, or an earlier backup, has given a sound copy of. It returns the rest.
func (c *fileCopy) rescue(ctx context.Context, rows []spaceFile) (lacking []string) {
	for _, row := range rows {
		if size, err := c.keeper.soundCopy(ctx, row.Hash); err == nil {
			c.add(row, size)
			c.taken.Rescued = append(c.taken.Rescued, row.Hash)
		} else {
			lacking = append(lacking, row.Hash)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(lacking)))
}

// removeOthers removes the copies that are not listed. They were linked in from an earlier backup, and may have been erased since.
func (d directory) removeOthers(list []listedFile) error {
	held := map[string]bool{}
	for _, file := range list {
		held[file.Hash] = true
	}
	return filepath.WalkDir(filepath.Join(string(d), filesName), func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil || entry.IsDir() || held[entry.Name()] || !schema.IsHash(strings.TrimSuffix(entry.Name(), partialSuffix)) {
			return err
		}
		return os.Remove(path)
	})
}

func checkFile(path, hash string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = copyChecked(io.Discard, file, hash); errors.Is(err, filestore.ErrWrongHash) {
		return fmt.Errorf("%s is damaged: its checksum is wrong", path)
	}
	return err
}

func rowsOf(rows []spaceFile) iter.Seq2[spaceFile, error] {
	return func(yield func(spaceFile, error) bool) {
		for i := 0; i < len(rows) && yield(rows[i], nil); i++ {
		}
	}
}

// noteFile adds to some rows the one that an item of a part holds, if it is a file's.
func noteFile(rows []spaceFile, item command.Item) []spaceFile {
	if row, ok := files.In(item); ok && row.Generation != 0 && !row.IsGuess {
		return append(rows, spaceFile{files.File{Hash: strings.Clone(row.Hash), Generation: row.Generation, Stored: row.Stored}, strings.Clone(item.Space)})
	}
	return rows
}

// listed ranges over the backup's list of files. An error ends it.
func (b *Backup) listed(yield func(spaceFile, error) bool) {
	if b.Files.Count == 0 {
		return
	}
	path := filepath.Join(b.dir, listName)
	err := checkFile(path, b.Files.SHA256)
	var file *os.File
	if err == nil {
		file, err = os.Open(path)
	}
	if err != nil {
		yield(spaceFile{}, err)
		return
	}
	defer file.Close()
	lines := bufio.NewReader(file)
	for range b.Files.Count {
		var row spaceFile
		if _, err := fmt.Fscanf(lines, listLine, &row.Hash, &row.Generation, &row.Size); err != nil || !schema.IsHash(row.Hash) {
			yield(row, fmt.Errorf("%s is damaged", path))
			return
		} else if !yield(row, nil) {
			return
		}
	}
}

func (b *Backup) verifyFiles(ctx context.Context) error {
	return eachFile(ctx, b.listed, func(_ context.Context, row spaceFile) error {
		return checkFile(filePath(b.dir, row.Hash), row.Hash)
	})
}

func (b *Backup) restoreFiles(ctx context.Context, client *admin.Client) error {
	return eachFile(ctx, b.listed, func(ctx context.Context, row spaceFile) error {
		return persevere(ctx, func() error {
			path := filePath(b.dir, row.Hash)
			info, err := os.Stat(path) // an older backup may list the size of a damaged copy
			if err != nil {
				return err
			}
			return client.RestoreFile(ctx, row.Hash, row.Generation, info.Size(), path)
		})
	})
}

// eachFile does work on a few files at a time, and stops at the first error.
func eachFile(ctx context.Context, rows iter.Seq2[spaceFile, error], work func(context.Context, spaceFile) error) error {
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce)
	for row, err := range rows {
		if err != nil || working.Err() != nil {
			return errors.Join(group.Wait(), err, ctx.Err())
		}
		group.Go(func() error {
			if err := work(working, row); err != nil {
				return fmt.Errorf("file %s: %w", row.Hash, err)
			}
			return nil
		})
	}
	return group.Wait()
}
