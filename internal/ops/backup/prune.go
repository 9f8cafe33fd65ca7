package backup

import (
	"context"
	"errors"
	"maps"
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

// Oldest returns the number of the oldest point to keep, of at least one, which are in order.
func (r Retention) Oldest(points []Point, now time.Time) uint64 {
	horizon := points[len(points)-1].Finished.Add(-r.Keep)
	for i := len(points) - 1; i > 0; i-- {
		p, earlier := points[i], points[i-1]
		// An erasure that the earlier point lacks cannot have come before that began.
		if !p.Finished.After(horizon) || p.Erasures != earlier.Erasures && now.Sub(earlier.Began) >= r.EraseWithin {
			return p.Number
		}
	}
	return points[0].Number
}

// prune removes the points that are due, and then the objects that no point uses or can come to use.
func (f *Follower) prune(ctx context.Context) error {
	objects, err := f.refresh(ctx)
	if err != nil || f.points[f.latest] == nil { // only the latest point says what later ones may use
		return err
	}
	oldest := f.Oldest(f.soundPoints(), time.Now())
	var due, unused []string
	for number := range f.points {
		if number < oldest {
			due = append(due, pointName(number))
		}
	}
	if err := f.archive.remove(ctx, pointsFolder, due); err != nil {
		return err
	}
	maps.DeleteFunc(f.lastUse, func(_ string, point uint64) bool { return point < oldest })
	for _, name := range objects {
		if point, _, ok := parseObject(name); ok && point <= f.latest && f.lastUse[name] == 0 {
			unused = append(unused, name)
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
