package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// stallTime is how long a round may transfer nothing before it is given up.
const stallTime = 5 * time.Minute

var errStalled = fmt.Errorf("the cluster or the destination has not answered for %v", stallTime)

// A Follower keeps an [Archive] current. All that it knows can be read from the archive again.
type Follower struct {
	Retention
	client  *admin.Client
	archive *Archive
	warn    func(error)

	latest  uint64            // the highest number of any point
	points  map[uint64]*Point // nil for one that is damaged
	lastUse map[string]uint64 // for each object, the latest point that uses it
	last    contents          // of the latest sound point
}

// A Report says how a round has ended.
type Report struct {
	// Latest is the archive's latest restore point. It is zero if there is none.
	Latest Point
	// Sent is how many bytes the round has stored.
	Sent int64
	// Lacking are the hashes of the files that the cluster has lost or damaged, and of which the archive has no copy.
	Lacking []string
}

// NewFollower claims a destination for a cluster, or resumes with it. The follower calls warn for each damaged point that it finds.
func NewFollower(ctx context.Context, client *admin.Client, location string, keep Retention, warn func(error)) (*Follower, error) {
	archive, err := OpenArchive(location)
	if err != nil {
		return nil, err
	}
	info, err := client.BackupInfo(ctx)
	if err != nil {
		return nil, err
	} else if err := archive.claim(ctx, ownerOf(&info)); err != nil {
		return nil, err
	}
	return &Follower{Retention: keep, client: client, archive: archive, warn: warn, points: map[uint64]*Point{}, lastUse: map[string]uint64{}}, nil
}

// Run begins a round at every interval, until the context ends, the token is refused, or a cluster answers that does not continue the archive.
func (f *Follower) Run(ctx context.Context, every time.Duration, report func(Report, error)) error {
	for {
		next := time.Now().Add(every)
		result, err := f.Round(ctx)
		problem, isAnswer := errors.AsType[*model.Problem](err)
		if ctx.Err() != nil {
			return nil
		} else if errors.Is(err, errForeign) || isAnswer && (problem.Status == http.StatusUnauthorized || problem.Status == http.StatusForbidden) {
			return err
		}
		if report(result, err); !pause.For(ctx, time.Until(next)) {
			return nil
		}
	}
}

// Round adds a restore point. Even if that fails, it then removes what is due, so that erasure does not wait for the cluster.
func (f *Follower) Round(ctx context.Context) (report Report, err error) {
	err = f.watch(ctx, func(ctx context.Context) error { return f.addPoint(ctx, &report) })
	if !errors.Is(err, errForeign) {
		err = errors.Join(err, f.watch(ctx, f.prune))
	}
	report.Latest = f.lastPoint()
	return report, err
}

// lastPoint returns the latest sound point, or a zero.
func (f *Follower) lastPoint() Point {
	if points := f.soundPoints(); len(points) > 0 {
		return points[len(points)-1]
	}
	return Point{}
}

// watch cancels some work if it stops making progress.
func (f *Follower) watch(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTime, func() { cancel(errStalled) })
	defer timer.Stop()
	f.archive.progress = func() { timer.Reset(stallTime) }
	err := work(ctx)
	if err != nil && context.Cause(ctx) == errStalled {
		return errStalled
	}
	return err
}

func (f *Follower) addPoint(ctx context.Context, report *Report) error {
	info, err := f.client.BackupInfo(ctx)
	if err != nil {
		return err
	} else if err := f.archive.checkOwner(ctx, ownerOf(&info)); err != nil {
		return err
	}
	objects, err := f.refresh(ctx)
	if err != nil {
		return err
	}
	if f.last.Heads == nil {
		if f.last.Heads, err = f.archive.readHeads(ctx, &f.last); err != nil && !errors.Is(err, errDamaged) { // the next point mends damage
			return err
		}
	}
	r := &round{upload: upload{archive: f.archive, point: f.latest + 1}, known: map[listedFile]int64{}, last: &f.last, lastPoint: f.lastPoint()}
	for _, name := range objects {
		if point, key, ok := parseObject(name); ok && (point == r.point || f.latest > 0 && f.lastUse[name] == f.latest) {
			r.usable.Store(key, name)
		}
	}
	for _, file := range f.last.Files {
		r.known[listedFile{Hash: file.Hash, Generation: file.Generation}] = file.Size
	}
	m, err := r.run(ctx, f.client, &info)
	if report.Sent = r.sent.Load(); err == nil {
		report.Lacking = slices.Concat(m.Files.Damaged, m.Files.Lost)
		err = f.archive.removeUnfinished()
	}
	return err
}

// refresh reads the points that are new, whoever has added them, and those that seemed damaged. It then lists the objects.
func (f *Follower) refresh(ctx context.Context) (objects []string, _ error) {
	numbers, err := f.archive.numbers(ctx)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(f.points, func(number uint64, _ *Point) bool {
		_, exists := slices.BinarySearch(numbers, number)
		return !exists
	})
	for _, number := range numbers {
		f.latest = max(f.latest, number)
		if p, isKnown := f.points[number]; p != nil {
			continue
		} else if err := f.load(ctx, number); errors.Is(err, errDamaged) {
			if f.points[number] = nil; !isKnown {
				f.warn(fmt.Errorf("restore point %d cannot be used: %w", number, err))
			}
		} else if err != nil {
			return nil, err
		}
	}
	return f.archive.store.List(ctx, objectsFolder)
}

func (f *Follower) load(ctx context.Context, number uint64) error {
	p, c, err := f.archive.load(ctx, number)
	if err != nil {
		return err
	}
	for _, name := range slices.Concat(p.Contents, slices.Concat(c.Parts...), slices.Collect(maps.Values(c.FileObjects))) {
		f.lastUse[name] = max(f.lastUse[name], number)
	}
	if f.points[number] = &p; number == f.lastPoint().Number {
		f.last = *c
	}
	return nil
}

// soundPoints returns the points that are not known to be damaged, oldest first.
func (f *Follower) soundPoints() (points []Point) {
	for _, number := range slices.Sorted(maps.Keys(f.points)) {
		if p := f.points[number]; p != nil {
			points = append(points, *p)
		}
	}
	return points
}
