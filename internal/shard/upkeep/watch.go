package upkeep

import "slices"

// A node may have a million spaces, and every transaction that it applies needs Upkeep.mu. So what is done often looks only at the watched
// spaces: those that have work due, and those that have lately changed and would have some if memory ran short. An idle space costs nothing.

// watchedMeasures is for how many measurements of the load a space stays watched after a change, if nothing is due.
// That is about as long as the leader counts it as busy.
const watchedMeasures = 60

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
