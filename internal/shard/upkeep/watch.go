package upkeep

import (
	"math"
	"slices"
)

// A node may have a million spaces, and every transaction that it applies needs Upkeep.mu. So what is done often looks only at the watched
// spaces: those that have work due, and those that have lately changed and would have some if memory ran short. An idle space costs nothing.

const (
	// watchedMeasures is for how many measurements of the load a space stays watched after a change, if nothing is due.
	// That is about as long as the leader counts it as busy.
	watchedMeasures = 60
	// surveyedPerReview is how many spaces a review may look at on average, in order to share out the disk for history.
	surveyedPerReview = 8192
)

// The caller of each function below holds u.mu.

// watch is called whenever a space has changed.
func (u *Upkeep) watch(s *spaceState) {
	s.changed = u.measures
	if !s.isWatched && (u.mayOweFold(s) || u.trimIsDue(s)) {
		s.isWatched, u.watched = true, append(u.watched, s)
	}
}

// unwatch stops watching some spaces.
func (u *Upkeep) unwatch(those func(*spaceState) bool) {
	u.watched = slices.DeleteFunc(u.watched, func(s *spaceState) bool {
		s.isWatched = !those(s)
		return !s.isWatched
	})
}

// isAtRest reports whether a space will need no work until it changes, or until the share of history does.
func (u *Upkeep) isAtRest(s *spaceState) bool {
	if s.busy || u.trimIsDue(s) {
		return false
	}
	return !u.mayOweFold(s) || u.measures-s.changed > watchedMeasures && !u.hasDebt(s)
}

// shareHistory brings the node's logs an eighth below their budget once they are over it, by cutting the longest to one
// length. A quiet space therefore keeps all of its history, however busy the others are. Each node trims the spaces that it leads, and
// takes the others' leaders to do likewise. It alone must look at every space, so the more there are, the more reviews it leaves out.
func (u *Upkeep) shareHistory() {
	room := uint64(u.config.HistoryBytes - u.config.HistoryBytes/8)
	if u.history <= room {
		u.historyShare = math.MaxUint64
	}
	u.unsurveyed = max(u.unsurveyed-surveyedPerReview, 0)
	if u.history <= uint64(u.config.HistoryBytes) || u.unsurveyed > 0 {
		return
	}
	u.unsurveyed = len(u.spaces)
	sizes := make([]uint64, 0, len(u.spaces))
	for _, s := range u.spaces {
		sizes = append(sizes, s.layout.LogBytes)
	}
	slices.Sort(sizes)
	for i, size := range sizes {
		if u.historyShare = room / uint64(len(sizes)-i); size > u.historyShare {
			break
		}
		room -= size
	}
	for _, s := range u.spaces {
		if u.trimIsDue(s) {
			u.watch(s)
		}
	}
}
