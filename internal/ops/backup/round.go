package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

// A round makes one restore point. It keeps the parts in temporary files until it has them all, so that a slow destination does not
// hold moves back, and a cluster that cannot give a whole backup does not fill the archive.
type round struct {
	upload
	parts []*os.File
	marks []erasureMarks // of each part
	heads []*headFinder  // likewise
	files []listedFile

	// known has the sizes of the last point's files. Its keys have no size.
	known     map[listedFile]int64
	last      *contents
	lastPoint Point
}

// erasureMarks has, for every space, a text that changes whenever erased values leave it. The list of erasures would not do,
// since an erasure is listed when it begins, and a field's can take long.
type erasureMarks struct {
	Rewrites map[string]string `json:"rewrites"`
	// ErasedFiles has the space of each, by a hash of both. One that is uploaded again leaves the set, and that is no erasure.
	ErasedFiles map[string]string `json:"erasedFiles,omitempty"`
	// States is what release 0.2 writes and compares. It also changes with erasures that remove nothing.
	States map[string]string `json:"marks"`
	// IsErasing says that some space may still have values that are to be erased.
	IsErasing bool `json:"isErasing,omitempty"`
}

func newErasureMarks() erasureMarks {
	return erasureMarks{Rewrites: map[string]string{}, ErasedFiles: map[string]string{}, States: map[string]string{}}
}

func (m *erasureMarks) add(item command.Item) {
	if _, isDue := erase.DueRows.Of(item); isDue {
		m.IsErasing = true
	}
	extend := func(marks map[string]string, text string) {
		marks[strings.Clone(item.Space)] = checksum([]byte(marks[item.Space] + text))
	}
	_, isKnown := m.States[item.Space]
	_, isState := erase.StateRows.Of(item)
	switch file, _ := files.In(item); {
	case file.Erased:
		extend(m.States, item.Key+item.Value)
		m.ErasedFiles[checksum([]byte(item.Space + file.Hash))[:16]] = strings.Clone(item.Space)
	case isState:
		extend(m.States, item.Key+item.Value)
		if count := erase.DecodeState(item.Value).Rewrites; count > 0 {
			extend(m.Rewrites, fmt.Sprint(count))
		}
	case !isKnown:
		m.States[strings.Clone(item.Space)] = ""
	}
}

// erasedSince ignores new spaces, of which the earlier point has nothing.
func (m *erasureMarks) erasedSince(earlier erasureMarks) bool {
	is, was := m.Rewrites, earlier.Rewrites
	if was == nil {
		is, was = m.States, earlier.States
	}
	for file, space := range m.ErasedFiles {
		if _, isKnown := earlier.States[space]; isKnown && earlier.Rewrites != nil && earlier.ErasedFiles[file] == "" {
			return true
		}
	}
	for space := range earlier.States {
		if is[space] != was[space] {
			return true
		}
	}
	return false
}

// scratchFile returns a file with no name, so that its bytes cannot outlive the process.
func scratchFile() (*os.File, error) {
	file, err := os.CreateTemp("", "shapeshift-follow-")
	if err != nil {
		return nil, err
	} else if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (r *round) run(ctx context.Context, client *admin.Client, info *model.BackupInfo) (*Manifest, error) {
	r.parts, r.marks = make([]*os.File, info.Shards), make([]erasureMarks, info.Shards)
	r.heads = make([]*headFinder, info.Shards)
	for part := range r.parts {
		file, err := scratchFile()
		if err != nil {
			return nil, err
		}
		defer file.Close()
		r.parts[part] = file
	}
	m, err := copyCluster(ctx, client, info, r, func(Progress) {})
	if err != nil {
		return nil, err
	}
	c := contents{Manifest: *m, Parts: make([][]string, len(m.Parts)), Files: r.files, FileObjects: map[string]string{}, erasureMarks: newErasureMarks()}
	c.Heads = heads{}
	var forked []string
	for _, finder := range r.heads {
		maps.Copy(c.Heads, finder.found)
		forked = append(forked, finder.forked...)
	}
	if err := c.checkContinues(r.last, forked); err != nil {
		return nil, err
	}
	// A revocation is in no log, so old disks can lack one and nothing else.
	c.Manifest.Add(Lists{Revoked: r.last.Manifest.Revoked})
	for _, marks := range r.marks {
		c.IsErasing = c.IsErasing || marks.IsErasing
		maps.Copy(c.Rewrites, marks.Rewrites)
		maps.Copy(c.ErasedFiles, marks.ErasedFiles)
		maps.Copy(c.States, marks.States)
	}
	for _, file := range r.files {
		c.FileObjects[file.Hash], _ = r.find(file.Hash)
	}
	err = eachPart(ctx, m, func(Progress) {}, func(ctx context.Context, part int) error {
		return routing.Unpack(io.NewSectionReader(r.parts[part], 0, m.Parts[part].Bytes), func(stream io.Reader) (err error) {
			c.Parts[part], err = r.split(ctx, stream)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return m, r.commit(ctx, &c)
}

func (r *round) commit(ctx context.Context, c *contents) error {
	encoded, err := json.Marshal(c)
	if err != nil {
		return err
	}
	m := &c.Manifest
	p := Point{Number: r.point, Began: m.Began, Finished: m.Finished, Erasures: r.lastPoint.Erasures, ErasedAt: r.lastPoint.ErasedAt}
	if c.erasedSince(r.last.erasureMarks) {
		p.Erasures, p.ErasedAt = p.Erasures+1, c.firstErasureSince(r.last)
	}
	if p.Contents, err = r.split(ctx, bytes.NewReader(encoded)); err != nil {
		return err
	} else if err = r.archive.create(ctx, path.Join(pointsFolder, pointName(p.Number)), p); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("another follower has added restore point %d first", p.Number)
	}
	return err
}

// firstErasureSince returns the time of the first erasure whose values an earlier point may have, or zero if that had begun already.
func (c *contents) firstErasureSince(earlier *contents) time.Time {
	later := model.Lacking(earlier.Manifest.Erased, c.Manifest.Erased)
	if earlier.IsErasing || len(later) == 0 {
		return time.Time{}
	}
	first := slices.MinFunc(later, func(a, b model.Erasure) int { return a.Time.Compare(b.Time) }).Time
	if first.After(c.Manifest.Finished) { // the cluster's clock is ahead of the follower's
		return c.Manifest.Finished
	}
	return first
}

func (r *round) takePart(part int, body io.Reader, each func(command.Item)) (Part, error) {
	r.marks[part], r.heads[part] = newErasureMarks(), newHeadFinder(r.last.Heads)
	file := io.MultiWriter(io.NewOffsetWriter(r.parts[part], 0), progressWriter(r.archive.progress))
	return inspect(io.TeeReader(body, file), func(item command.Item) {
		r.marks[part].add(item)
		r.heads[part].add(item)
		each(item)
	})
}

func (r *round) takeFiles(ctx context.Context, client *admin.Client, rows []spaceFile) (Files, error) {
	c := &fileCopy{keeper: r}
	err := c.run(ctx, client, rows)
	r.files = slices.SortedFunc(slices.Values(c.list), func(a, b listedFile) int { // so that the list's chunks stay the same
		return cmp.Or(strings.Compare(a.Hash, b.Hash), cmp.Compare(a.Generation, b.Generation))
	})
	return c.taken, err
}

// fetch asks the cluster for a file that is new to its space even if the archive has the bytes, since it may not have arrived there.
func (r *round) fetch(ctx context.Context, client *admin.Client, row spaceFile) (int64, error) {
	r.archive.progress()
	_, isHeld := r.find(row.Hash)
	if size, isKnown := r.known[listedFile{Hash: row.Hash, Generation: row.Generation}]; isHeld && isKnown {
		return size, nil
	}
	body, _, err := row.open(ctx, client)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	if isHeld {
		return r.soundCopy(ctx, row.Hash)
	}
	file, err := scratchFile()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	size, err := copyChecked(io.MultiWriter(file, progressWriter(r.archive.progress)), body, row.Hash)
	if err != nil {
		return 0, err
	}
	return size, r.put(ctx, row.Hash, io.NewSectionReader(file, 0, size), size, row.Hash)
}

// soundCopy trusts an object, which was checked as it was written.
func (r *round) soundCopy(ctx context.Context, hash string) (int64, error) {
	name, ok := r.find(hash)
	if !ok {
		return 0, fs.ErrNotExist
	}
	body, size, err := r.archive.store.Open(ctx, path.Join(objectsFolder, name))
	if err != nil {
		return 0, err
	}
	return size, body.Close()
}
