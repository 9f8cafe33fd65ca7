package upkeep

import (
	"math"
	"slices"
)

// Once a node's logs are over their budget, each is allowed what it has lately gained, and one length besides. What is recent matters most:
// a device that returns from an outage needs it, and so does a download that a fold has overtaken, or that must begin its pages again.
// Recent gains get at most half of the budget, so a quiet space keeps its history however busy the others are.
// journal/hot-crews-at-their-pace.md has the measurements.

const (
	// A gain is recent in its own period and in the next. A period is so many measurements of the load.
	measuresPerPeriod = 120
	// surveyedPerReview is how many spaces a review may look at on average, in order to share out the disk for history.
	surveyedPerReview = 8192
)

// An allowance says how many stored bytes the trims that are due will leave of each log.
type allowance struct {
	length uint64
	// recentShare is the share of its recent gains that a log keeps besides.
	recentShare float64
}

var unlimited = allowance{length: math.MaxUint64}

// gains are the stored bytes that a log has gained in one period, and in the one before.
type gains struct {
	period       int
	now, earlier uint64
}

// in returns the gains as of a period.
func (g gains) in(period int) gains {
	switch period {
	case g.period:
		return g
	case g.period + 1:
		return gains{period: period, earlier: g.now}
	}
	return gains{period: period}
}

// The caller of each function below holds u.mu.

func (u *Upkeep) noteGain(s *spaceState, bytes uint64) {
	s.gains = s.gains.in(u.measures / measuresPerPeriod)
	s.gains.now += bytes
}

// recentBytes returns how much of a log is recent.
func (u *Upkeep) recentBytes(s *spaceState) uint64 {
	g := s.gains.in(u.measures / measuresPerPeriod)
	return min(g.now+g.earlier, s.layout.LogBytes)
}

func (u *Upkeep) sparedBytes(s *spaceState) uint64 {
	return uint64(u.allowance.recentShare * float64(u.recentBytes(s)))
}

func (u *Upkeep) allowedBytes(s *spaceState) uint64 { return u.allowance.length + u.sparedBytes(s) }

func (u *Upkeep) trimIsDue(s *spaceState) bool {
	return s.layout.LogBytes > u.allowedBytes(s) && s.layout.Floor < s.layout.Folded && s.layout != s.trimmed
}

// shareHistory brings the node's logs an eighth below their budget once they are over it. Each node trims the spaces that it leads, and
// takes the others' leaders to do likewise. It alone must look at every space, so the more there are, the more reviews it leaves out.
func (u *Upkeep) shareHistory() {
	room := uint64(u.config.HistoryBytes - u.config.HistoryBytes/8)
	if u.history <= room {
		u.allowance = unlimited
	}
	u.unsurveyed = max(u.unsurveyed-surveyedPerReview, 0)
	if u.history <= uint64(u.config.HistoryBytes) || u.unsurveyed > 0 {
		return
	}
	u.unsurveyed = len(u.spaces)
	var recent uint64
	for _, s := range u.spaces {
		recent += u.recentBytes(s)
	}
	u.allowance.recentShare = min(float64(room/2)/float64(max(recent, 1)), 1)
	sizes := make([]uint64, 0, len(u.spaces))
	for _, s := range u.spaces {
		spared := u.sparedBytes(s)
		sizes, room = append(sizes, s.layout.LogBytes-spared), room-spared
	}
	slices.Sort(sizes)
	for i, size := range sizes {
		if u.allowance.length = room / uint64(len(sizes)-i); size > u.allowance.length {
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
