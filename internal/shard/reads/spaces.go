package reads

import (
	"iter"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Spaces lists the spaces of a shard whose names follow AfterKey.
var Spaces = query.Read[Question, model.Spaces]{Name: "spaces", Run: listSpaces}

func listSpaces(r *space.Reader, q Question) (model.Spaces, error) {
	return describeSpaces(r, r.Spaces(q.AfterKey), q.budget(), true), r.Covers(q.End)
}

// describeSpaces counts records only if it is asked to, since that reads the tail of each log.
func describeSpaces(r *space.Reader, names iter.Seq[string], room pageRoom, count bool) (page model.Spaces) {
	for name := range names {
		if room.spent() {
			page.Next = &page.Spaces[len(page.Spaces)-1].Name
			break
		}
		room.take(len(name))
		v := r.Space(name)
		listed := model.Space{Name: name, Head: v.Head(), Floor: v.Floor(), Quarantined: v.Quarantined()}
		if count {
			listed.Records, listed.MoveSteps = v.Count(), move.Steps(v)
		}
		page.Spaces = append(page.Spaces, listed)
	}
	return page
}

// CountHeld counts, by space, the edits that wait for a rule to be mended. It stops once it has counted so many.
var CountHeld = query.Read[int, map[string]int]{Name: "held edits", Run: func(r *space.Reader, most int) (map[string]int, error) {
	held := map[string]int{}
	for name := range r.SpacesWith(decide.HeldRows) {
		v := r.Space(name)
		for position := range decide.Held(v, 0) {
			if kept := decide.KeptAt(v, position); kept == nil || kept.Code != lens.RuleUndecided { // it waits for what a restore has lost
				continue
			} else if held[name], most = held[name]+1, most-1; most == 0 {
				return held, nil
			}
		}
	}
	return held, nil
}}
