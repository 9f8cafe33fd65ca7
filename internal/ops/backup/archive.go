package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
)

const (
	ownerName     = "archive.json"
	pointsFolder  = "points"
	objectsFolder = "objects"

	// downloadTries bounds the attempts at a download that breaks off.
	downloadTries = 4

	// TimeLayout shows a time precisely enough to name a restore point.
	TimeLayout = "2006-01-02T15:04:05.000Z07:00"
)

var (
	errDamaged = errors.New("is damaged or missing")
	errForeign = errors.New("give a new destination")
)

// An Archive is a directory or a bucket that holds a numbered series of backups of one cluster, called restore points.
//
//	archive.json    whose it is
//	points/N        a restore point, which is written after all that it needs, and only if its number is free
//	objects/N-HASH  a chunk or a file, which was written for point N
//
// It needs no lock. Point N uses only the objects of point N-1 and those written for N. So once a point exists, an object of its
// number or a lower one that it does not use will never be used again, and may be deleted after any delay.
type Archive struct {
	location string
	store    filestore.Store
	// progress is called whenever some bytes have been transferred.
	progress func()
}

// An owner is the history that an archive follows. A restored cluster has the same id as its original, and another epoch.
type owner struct {
	Cluster uint64 `json:"cluster,string"`
	Epoch   uint64 `json:"epoch,string"`
	Format  int    `json:"format"` // when the archive was begun. Each point has its own
}

func ownerOf(info *model.BackupInfo) owner {
	return owner{files.ClusterOf(info.Catalog), info.Epoch, info.Format}
}

// A Point is one backup in an archive. It has every edit that was acknowledged before it began, and none made after it finished.
type Point struct {
	Number   uint64    `json:"number"`
	Began    time.Time `json:"began"`
	Finished time.Time `json:"finished"`
	// Erasures counts the points, up to this one, that lack erased values which the point before them may have.
	Erasures uint64 `json:"erasures"`
	// ErasedAt is a time before which none of the erasures that were counted last was made. It is zero if they could not be dated.
	ErasedAt time.Time `json:"erasedAt,omitzero"`
	// Contents names the chunks of its [contents], which are large and change little.
	Contents []string `json:"contents"`
}

// contents says what a point consists of.
type contents struct {
	Manifest Manifest     `json:"manifest"`
	Parts    [][]string   `json:"parts"` // the chunks of each
	Files    []listedFile `json:"files"`
	// FileObjects has the object of each file, by its hash.
	FileObjects map[string]string `json:"fileObjects"`
	// Heads is nil in a point from before release 0.5.
	Heads heads `json:"heads"`
	erasureMarks
}

// IsBucket reports whether a location is a URL.
func IsBucket(location string) bool { return strings.Contains(location, "://") }

// IsArchive reports whether a location is to be read as an archive. A bucket can hold no other kind of backup.
func IsArchive(location string) bool {
	return IsBucket(location) || isFile(filepath.Join(location, ownerName))
}

// OpenArchive returns the archive in a directory, or at the URL of a bucket. It reads and writes nothing.
func OpenArchive(location string) (*Archive, error) {
	if location == "" {
		return nil, errors.New("give a directory, or the URL of a bucket")
	}
	store, err := filestore.OpenPatientStore(location)
	return &Archive{location, store, func() {}}, err
}

// claim makes an empty archive a cluster's, and otherwise fails unless it is that cluster's already.
func (a *Archive) claim(ctx context.Context, want owner) error {
	if want.Cluster == 0 {
		return errors.New("the cluster has no schema, so there is nothing to follow yet")
	}
	names, err := a.store.List(ctx, "")
	if err != nil {
		return fmt.Errorf("%s: %w", a.location, err)
	}
	if !slices.Contains(names, ownerName) {
		if slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }) {
			return fmt.Errorf("%s is not empty, and --follow did not write it: %w", a.location, errForeign)
		} else if err := a.create(ctx, ownerName, want); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if err := a.checkOwner(ctx, want); err != nil {
		return err
	} else if err = a.create(ctx, ownerName, want); err == nil {
		return fmt.Errorf("%s ignores If-None-Match, so two followers could damage it: use another service, or a directory", a.location)
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (a *Archive) checkOwner(ctx context.Context, want owner) error {
	var found owner
	switch err := a.read(ctx, ownerName, &found); {
	case err != nil:
		return err
	case found.Cluster != want.Cluster:
		return fmt.Errorf("%s is the backup of another cluster: check --url, or %w", a.location, errForeign)
	case found.Epoch != want.Epoch:
		return fmt.Errorf("%s holds another history of this cluster, which a restore or a recovery has parted from this one: check --url, or %w",
			a.location, errForeign)
	}
	if err := model.CheckBackupFormat(found.Format); err != nil {
		return fmt.Errorf("%s: %w: %w", a.location, err, errForeign)
	}
	return nil
}

// create stores a small value with its checksum, unless the name is taken.
func (a *Archive) create(ctx context.Context, name string, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		encoded, err = json.Marshal(sealed{checksum(encoded), encoded})
	}
	if err != nil {
		return err
	}
	return a.store.Create(ctx, name, encoded)
}

// read decodes what create has stored.
func (a *Archive) read(ctx context.Context, name string, value any) error {
	return a.open(ctx, name, func(r io.Reader) error {
		var s sealed
		if data, err := io.ReadAll(r); err != nil {
			return err
		} else if json.Unmarshal(data, &s) != nil || checksum(s.Manifest) != s.SHA256 {
			return filestore.ErrWrongHash
		}
		return json.Unmarshal(s.Manifest, value)
	})
}

// open calls read with the bytes of something in the archive. It tells damage, which is errDamaged, from a failure that may pass.
// It calls read again, from the start, if a download breaks off.
func (a *Archive) open(ctx context.Context, name string, read func(io.Reader) error) (err error) {
	for range downloadTries {
		var body io.ReadSeekCloser
		var size int64
		if body, size, err = filestore.OpenWatched(ctx, a.store, name); err != nil {
			break
		}
		rest := &io.LimitedReader{R: progressReader{body, a.progress}, N: size}
		err = read(rest)
		if _ = body.Close(); err == nil || rest.N == 0 {
			break
		} else if errors.Is(err, filestore.ErrWrongHash) {
			err = fmt.Errorf("reading %s/%s: %w", a.location, name, io.ErrUnexpectedEOF)
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, filestore.ErrWrongHash) {
		return fmt.Errorf("%s/%s %w", a.location, name, errDamaged)
	}
	return err
}

// A progressWriter discards what it is given, and reports each write.
type progressWriter func()

func (report progressWriter) Write(p []byte) (int, error) {
	report()
	return len(p), nil
}

// A progressReader reports each read. It can seek, without which an upload would not be tried again.
type progressReader struct {
	io.ReadSeeker
	report func()
}

func (r progressReader) Read(p []byte) (int, error) {
	r.report()
	return r.ReadSeeker.Read(p)
}

func pointName(number uint64) string { return fmt.Sprintf("%012d", number) }

// numbers returns those of the points, in order.
func (a *Archive) numbers(ctx context.Context) (numbers []uint64, _ error) {
	names, err := a.store.List(ctx, pointsFolder)
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (a *Archive) point(ctx context.Context, number uint64) (p Point, err error) {
	err = a.read(ctx, path.Join(pointsFolder, pointName(number)), &p)
	return p, err
}

// Points returns the restore points, oldest first, and fails if there is none. It leaves out those that are damaged, with a warning.
func (a *Archive) Points(ctx context.Context, warn func(error)) (points []Point, _ error) {
	numbers, err := a.numbers(ctx)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", a.location, err)
	}
	for _, number := range numbers {
		if p, err := a.point(ctx, number); err == nil {
			points = append(points, p)
		} else if errors.Is(err, errDamaged) {
			warn(err)
		} else {
			return nil, err
		}
	}
	if len(points) == 0 {
		return nil, fmt.Errorf("%s has no restore point: `backup --follow` has not finished one there", a.location)
	}
	return points, nil
}

func (a *Archive) contents(ctx context.Context, p Point) (*contents, error) {
	var encoded bytes.Buffer
	if err := a.join(ctx, &encoded, p.Contents); err != nil {
		return nil, err
	}
	c := new(contents)
	return c, json.Unmarshal(encoded.Bytes(), c)
}

func (a *Archive) load(ctx context.Context, number uint64) (p Point, c *contents, err error) {
	if p, err = a.point(ctx, number); err == nil {
		c, err = a.contents(ctx, p)
	}
	return p, c, err
}
