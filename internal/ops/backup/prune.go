package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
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

// nearGaps is how many gaps between points are around one, on each side.
const nearGaps = 3

// Kept returns the numbers of the points to keep, of at least one. Both are in order.
func (r Retention) Kept(points []Point, now time.Time) (numbers []uint64) {
	oldest := r.oldest(points, now)
	points, ages := points[oldest:], agesOf(points)[oldest:]
	for i, p := range points {
		isFirstOfHour := i == 0 || points[i-1].Finished.Before(p.Finished.Truncate(thinTo))
		// The last point before an erasure says when that was.
		if isFirstOfHour || ages[i] < thinTo || p.Erasures != points[i+1].Erasures {
			numbers = append(numbers, p.Number)
		}
	}
	return numbers
}

// oldest returns the index of the oldest point to keep.
func (r Retention) oldest(points []Point, now time.Time) int {
	ages := agesOf(points)
	for i := len(points) - 1; i > 0; i-- {
		p, earlier := points[i], points[i-1]
		if ages[i] >= r.Keep || p.Erasures != earlier.Erasures && now.Sub(erasedBetween(earlier, p)) >= r.EraseWithin {
			return i
		}
	}
	return 0
}

// erasedBetween returns a time before which no erasure was made that a point has and an earlier one lacks.
func erasedBetween(earlier, p Point) time.Time {
	if p.Erasures == earlier.Erasures+1 && p.ErasedAt.After(earlier.Began) {
		return p.ErasedAt
	}
	return earlier.Began
}

// agesOf returns how long before the last point each had finished. A gap that runs backwards, or is far longer than most others and than
// most of those around it, counts as a usual one. It may come from a wrong clock, on whose word nothing is removed.
func agesOf(points []Point) []time.Duration {
	ages := make([]time.Duration, len(points))
	gaps := make([]time.Duration, len(points)-1)
	if len(gaps) == 0 {
		return ages
	}
	for i := range gaps {
		gaps[i] = points[i+1].Finished.Sub(points[i].Finished)
	}
	median := func(of []time.Duration) time.Duration { return max(0, slices.Sorted(slices.Values(of))[(len(of)-1)/2]) }
	usual := median(gaps)
	for i, gap := range slices.Backward(gaps) {
		nearby := median(gaps[max(i-nearGaps, 0):min(i+nearGaps+1, len(gaps))]) // --every may have been changed
		if gap < 0 || gap > 2*max(usual, nearby, thinTo) {
			gap = usual
		}
		ages[i] = ages[i+1] + gap
	}
	return ages
}

// keptPoints returns the numbers of the points to keep, in order. One that cannot be read today may be readable tomorrow, so it stays
// until its neighbours show that it is too old, or that it may hold erased values. The latest point must be sound.
func (f *Follower) keptPoints(sound []Point, now time.Time) []uint64 {
	var all []Point
	next := 0
	for _, number := range slices.Sorted(maps.Keys(f.points)) {
		if p := f.points[number]; p != nil {
			all, next = append(all, *p), next+1
		} else if next > 0 {
			all = append(all, Point{Number: number, Began: sound[next-1].Began, Finished: sound[next].Began, Erasures: sound[next-1].Erasures})
		} else {
			all = append(all, Point{Number: number, Began: sound[0].Began, Finished: sound[0].Began})
		}
	}
	kept := f.Kept(sound, now)
	for _, p := range all[f.oldest(all, now):] {
		if f.points[p.Number] == nil {
			kept = append(kept, p.Number)
		}
	}
	slices.Sort(kept)
	return kept
}

// prune removes the points that are due, and then the objects that no point uses or can come to use.
func (f *Follower) prune(ctx context.Context) error {
	objects, err := f.refresh(ctx)
	if err != nil || f.points[f.latest] == nil { // only the latest point says what later ones may use
		return err
	}
	sound := f.soundPoints()
	kept := f.keptPoints(sound, time.Now())
	var due, unused []string
	for number := range f.points {
		if _, isKept := slices.BinarySearch(kept, number); !isKept {
			due = append(due, pointName(number))
		}
	}
	if err := f.archive.remove(ctx, pointsFolder, due); err != nil {
		return err
	}
	for _, name := range objects {
		// An object may be used by every point from its own on, until a sound one is known to do without it.
		point, _, ok := parseObject(name)
		end := sort.Search(len(sound), func(i int) bool { return sound[i].Number >= max(point, f.lastUse[name]+1) })
		if next, _ := slices.BinarySearch(kept, point); ok && end < len(sound) && kept[next] >= sound[end].Number {
			unused = append(unused, name)
			delete(f.lastUse, name)
		}
	}
	maps.DeleteFunc(f.lastUse, func(_ string, point uint64) bool { return point < kept[0] })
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
