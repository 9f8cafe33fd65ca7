package backup

import (
	"bufio"
	"bytes"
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
	"github.com/shapeshift-sync/shapeshift/internal/release01/space"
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
	space.File
	space string
}

// A fileCopy is the work of copying the files of one backup.
type fileCopy struct {
	client *admin.Client
	dir    string
	// writing keeps two spaces from writing one file at once. It is by the first two digits of the hash.
	writing [256]sync.Mutex

	mu    sync.Mutex
	taken Files
	list  bytes.Buffer
	held  map[string]bool // the hashes in the list
}

// takeFiles copies the files that the parts in dir have rows for. It keeps any sound copy that is there already, and
// removes the copies of all other files.
func takeFiles(ctx context.Context, client *admin.Client, dir string, parts int) (Files, error) {
	c := &fileCopy{client: client, dir: dir, held: map[string]bool{}}
	var absent, damaged, lost []spaceFile
	take := func(ctx context.Context, row spaceFile) error {
		err := persevere(ctx, func() error { return c.fetch(ctx, row) })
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
			return c.add(row)
		}
		return nil
	}
	if err := eachFile(ctx, rowsIn(dir, parts), take); err != nil {
		return Files{}, err
	}
	// A file on its way between two spaces may have reached one after that was asked, and left the other before it was.
	again := rowsOf(absent)
	absent = nil
	if err := eachFile(ctx, again, take); err != nil {
		return Files{}, err
	}
	c.taken.Absent, c.taken.Damaged, c.taken.Lost = len(absent), c.rescue(damaged), c.rescue(lost)
	if err := c.removeOthers(); err != nil || c.taken.Count == 0 {
		return c.taken, err
	}
	c.taken.SHA256 = checksum(c.list.Bytes())
	return c.taken, writeDurably(filepath.Join(dir, listName), func(w io.Writer) error {
		_, err := c.list.WriteTo(w)
		return err
	})
}

// fetch makes sure that the backup has a sound copy of a file. If it had one already, fetch checks only the size of the store's.
func (c *fileCopy) fetch(ctx context.Context, row spaceFile) error {
	first, _ := strconv.ParseUint(row.Hash[:2], 16, 8) // it is a hash
	c.writing[first].Lock()
	defer c.writing[first].Unlock()
	path, storedIn := filePath(c.dir, row.Hash), ""
	if row.Stored {
		storedIn = row.space
	}
	hasCopy := checkFile(path, row.Hash) == nil
	body, size, err := c.client.BackupFile(ctx, row.Hash, row.Generation, storedIn)
	if err != nil {
		return err
	}
	defer body.Close()
	if hasCopy {
		info, err := os.Stat(path)
		if err == nil && size >= 0 && size != info.Size() {
			err = filestore.ErrWrongHash
		}
		return err
	} else if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return writeDurably(path, func(w io.Writer) error {
		sum := sha256.New()
		_, err := io.Copy(io.MultiWriter(w, sum), body)
		if err == nil && hex.EncodeToString(sum.Sum(nil)) != row.Hash {
			err = filestore.ErrWrongHash
		}
		return err
	})
}

// add lists a file of which the backup has a sound copy.
func (c *fileCopy) add(row spaceFile) error {
	info, err := os.Stat(filePath(c.dir, row.Hash))
	if err != nil {
		return err
	}
	c.taken.Count, c.taken.Bytes, c.held[row.Hash] = c.taken.Count+1, c.taken.Bytes+info.Size(), true
	fmt.Fprintf(&c.list, listLine, row.Hash, row.Generation, info.Size())
	return nil
}

// rescue lists those of some files that another space, or an earlier backup, has given a sound copy of. It returns the rest.
func (c *fileCopy) rescue(rows []spaceFile) (lacking []string) {
	for _, row := range rows {
		if checkFile(filePath(c.dir, row.Hash), row.Hash) == nil && c.add(row) == nil {
			c.taken.Rescued = append(c.taken.Rescued, row.Hash)
		} else {
			lacking = append(lacking, row.Hash)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(lacking)))
}

// removeOthers removes the copies that are not listed. They were linked in from an earlier backup, and may have been erased since.
func (c *fileCopy) removeOthers() error {
	return filepath.WalkDir(filepath.Join(c.dir, filesName), func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil || entry.IsDir() || c.held[entry.Name()] || !schema.IsHash(strings.TrimSuffix(entry.Name(), partialSuffix)) {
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
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return err
	} else if hex.EncodeToString(sum.Sum(nil)) != hash {
		return fmt.Errorf("%s is damaged: its checksum is wrong", path)
	}
	return nil
}

var errStopped = errors.New("stopped")

func rowsOf(rows []spaceFile) iter.Seq2[spaceFile, error] {
	return func(yield func(spaceFile, error) bool) {
		for i := 0; i < len(rows) && yield(rows[i], nil); i++ {
		}
	}
}

// rowsIn ranges over the rows of files in the parts of a backup. An error ends it.
func rowsIn(dir string, parts int) iter.Seq2[spaceFile, error] {
	return func(yield func(spaceFile, error) bool) {
		for part := range parts {
			file, err := os.Open(partPath(dir, part))
			if err == nil {
				err = errors.Join(Unpack(file, func(r io.Reader) error {
					return space.ReadBackup(r, func(item space.Item) error {
						if row, ok := item.File(); ok && row.Generation != 0 && !yield(spaceFile{row, item.Space()}, nil) {
							return errStopped
						}
						return nil
					})
				}), file.Close())
			}
			if err != nil {
				_ = errors.Is(err, errStopped) || yield(spaceFile{}, err)
				return
			}
		}
	}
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
