package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// PointAt returns the latest of some points that holds nothing from after a time, to the millisecond.
func PointAt(points []Point, at time.Time) (Point, error) {
	for _, p := range slices.Backward(points) {
		if !p.Finished.Truncate(time.Millisecond).After(at) {
			return p, nil
		}
	}
	return Point{}, fmt.Errorf("the backup does not reach back to %s: its oldest restore point is of %s, and any earlier ones have expired or held erased values",
		at.UTC().Format(TimeLayout), points[0].Finished.Format(TimeLayout))
}

// Extract copies a restore point to an empty directory, and returns it as a backup with the archive's latest revocations and erasures.
func (a *Archive) Extract(ctx context.Context, p Point, dir string, report func(Progress)) (*Backup, error) {
	c, err := a.contents(ctx, p)
	if err != nil {
		return nil, err
	}
	b := &Backup{Manifest: c.Manifest, ID: checksum([]byte(strings.Join(p.Contents, " "))), ListsAsOf: p.Finished, dir: dir, parts: dir, archive: a.location}
	if err := model.CheckBackupFormat(b.Format); err != nil {
		return nil, fmt.Errorf("%s: %w", a.location, err)
	}
	err = eachPart(ctx, &b.Manifest, report, func(ctx context.Context, part int) error {
		return WriteDurably(PartPath(dir, part), func(file io.Writer) (err error) {
			b.Parts[part], err = a.extractPart(ctx, file, c.Parts[part])
			return err
		})
	})
	if err != nil {
		return nil, err
	} else if b.Files.SHA256, err = directory(dir).writeList(c.Files); err != nil {
		return nil, err
	}
	var begun sync.Map // several spaces may list one file
	err = eachFile(ctx, b.listed, func(ctx context.Context, row spaceFile) error {
		if _, isRepeat := begun.LoadOrStore(row.Hash, true); isRepeat {
			return nil
		}
		return a.open(ctx, path.Join(objectsFolder, c.FileObjects[row.Hash]), func(r io.Reader) error {
			_, err := directory(dir).writeFile(row.Hash, r)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	latest, err := a.latestManifest(ctx)
	if err != nil {
		return nil, err
	}
	b.learnFromLater(latest)
	b.keepFieldsErased(latest.Catalog)
	return b, nil
}

// keepFieldsErased extends the catalog with a later one of the same history, up to its last erasure of a field, which needs the
// retirements before it. Any backup's catalog may be later than its parts.
func (b *Backup) keepFieldsErased(later []schema.Entry) {
	for own, i := len(b.Catalog), len(b.Catalog); i < len(later); i++ {
		if later[i].Kind == schema.Erase {
			b.Catalog, b.LaterEntries = later[:i+1], i+1-own
		}
	}
}

// extractPart compresses a part's chunks as one stream, and measures that.
func (a *Archive) extractPart(ctx context.Context, w io.Writer, chunks []string) (Part, error) {
	var size counter
	hash := sha256.New()
	packer, err := zstd.NewWriter(io.MultiWriter(w, hash, &size), zstd.WithWindowSize(maxChunkBytes), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return Part{}, err
	}
	err = errors.Join(a.join(ctx, packer, chunks), packer.Close())
	return Part{int64(size), hex.EncodeToString(hash.Sum(nil))}, err
}

// latestManifest returns that of the latest point that can be read. Its lists include those of all earlier ones.
func (a *Archive) latestManifest(ctx context.Context) (*Manifest, error) {
	numbers, err := a.numbers(ctx)
	if err != nil {
		return nil, err
	}
	for _, number := range slices.Backward(numbers) {
		if _, c, err := a.load(ctx, number); err == nil {
			return &c.Manifest, nil
		} else if !errors.Is(err, errDamaged) { // a restore says up to what time its lists reach
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s has no restore point that can be read", a.location)
}
