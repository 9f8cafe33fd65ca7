package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
)

// Retention says which restore points an archive keeps. It always keeps the latest.
type Retention struct {
	// Keep is how far before the latest point a restore can go.
	Keep time.Duration
	// EraseWithin is how long a point may outlive an erasure that it lacks.
	EraseWithin time.Duration
}

// thinTo is both how long every point is kept, and how far apart the older ones are.
const thinTo = time.Hour

// Kept returns the numbers of the points to keep, of at least one. Both are in order.
func (r Retention) Kept(points []Point, now time.Time) (numbers []uint64) {
	points = points[r.oldest(points, now):]
	recent := points[len(points)-1].Finished.Add(-thinTo)
	for i, p := range points {
		isFirstOfHour := i == 0 || points[i-1].Finished.Before(p.Finished.Truncate(thinTo))
		// The last point before an erasure says when that was.
		if isFirstOfHour || p.Finished.After(recent) || p.Erasures != points[i+1].Erasures {
			numbers = append(numbers, p.Number)
		}
	}
	return numbers
}

// oldest returns the index of the oldest point to keep.
func (r Retention) oldest(points []Point, now time.Time) int {
	horizon := points[len(points)-1].Finished.Add(-r.Keep)
	for i := len(points) - 1; i > 0; i-- {
		p, earlier := points[i], points[i-1]
		// An erasure that the earlier point lacks cannot have come before that began.
		if !p.Finished.After(horizon) || p.Erasures != earlier.Erasures && now.Sub(earlier.Began) >= r.EraseWithin {
			return i
		}
	}
	return 0
}

// prune removes the points that are due, and then the objects that no point uses or can come to use.
func (f *Follower) prune(ctx context.Context) error {
	objects, err := f.refresh(ctx)
	if err != nil || f.points[f.latest] == nil { // only the latest point says what later ones may use
		return err
	}
	kept := f.Kept(f.soundPoints(), time.Now())
	var due, unused []string
	for number := range f.points {
		if _, isKept := slices.BinarySearch(kept, number); !isKept {
			due = append(due, pointName(number))
		}
	}
	if err := f.archive.remove(ctx, pointsFolder, due); err != nil {
		return err
	}
	maps.DeleteFunc(f.lastUse, func(_ string, point uint64) bool { return point < kept[0] })
	for _, name := range objects {
		// An object is used by every point from its own to the last that uses it.
		point, _, ok := parseObject(name)
		if next, _ := slices.BinarySearch(kept, point); ok && next < len(kept) && kept[next] > f.lastUse[name] {
			unused = append(unused, name)
			delete(f.lastUse, name)
		}
	}
	return f.archive.remove(ctx, objectsFolder, unused)
}

func (a *Archive) remove(ctx context.Context, folder string, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(chunksAtOnce)
	for _, name := range names {
		group.Go(func() error {
			defer a.progress()
			return a.store.Remove(ctx, folder, name)
		})
	}
	return group.Wait()
}

// removeUnfinished deletes the half-written files of followers that were killed. A bucket has none. It can fail another follower's
// round, so only one that has just added a point calls it.
func (a *Archive) removeUnfinished() error {
	if dir, ok := a.store.(filestore.Dir); ok {
		return errors.Join(dir.RemoveUnfinished(objectsFolder), dir.RemoveUnfinished(pointsFolder))
	}
	return nil
}
