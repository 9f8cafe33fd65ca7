package reads

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/undo"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// RevertPlan plans the question's Revert for a page of the records after AfterKey. It reads their own histories, and not the log.
var RevertPlan = define("revert plan", func(s *scene) (model.RevertPlan, *model.Problem) {
	page := model.RevertPlan{Records: []model.Reversal{}}
	digits, id, _ := strings.Cut(s.AfterKey, "/")
	table, err := strconv.ParseUint(digits, 10, 32)
	if err != nil && s.AfterKey != "" {
		return page, model.BadRequest.With("after must be the next of an earlier page")
	}
	s.noteMove()
	planner, seen := undo.NewPlanner(s.View, s.Revert, s.withoutErased), *s.cursor(s.Head())
	page.Version = planner.Caller()
	after := lens.Key{Table: schema.Slot(table), ID: id}
	room, late, through := s.budget(), s.timer(historyShare), after
	for key := range s.Keys(after) {
		if page.Read > 0 && (room.spent() || planner.Work > pageWork || late()) {
			page.Next = new(fmt.Sprintf("%d/%s", through.Table, through.ID))
			break
		}
		if plan, ok := planner.Plan(key); ok {
			room.take(len(key.ID))
			for i := range plan.Edits {
				plan.Edits[i].Seen = seen
				room.grow(2 * weighOps(plan.Edits[i].Ops))
			}
			for _, left := range plan.Left {
				room.grow(weigh(left.Was))
			}
			page.Records = append(page.Records, plan)
		}
		through, page.Read = key, page.Read+1
	}
	for key, seats := range seat.After(s.View, after) {
		if page.Next != nil && key.Compare(through) > 0 {
			break
		} else if left := s.departure(seats); left.Why != "" {
			plan := planner.Name(key)
			plan.Left = []model.LeftAlone{left}
			page.Records = append(page.Records, plan)
		}
	}
	return page, nil
})

// departure describes a record that has left the space since the start of the revert's period, or that may have.
func (s *scene) departure(seats seat.Seats) (left model.LeftAlone) {
	owner, _ := seats.Owner()
	if owner.IsHere() || owner.Erased {
		return left
	}
	period := s.Revert.Selection()
	for change := range s.Log(max(owner.Left, 1) - 1) { // this is a later change if the log has been trimmed
		if left.Detail = owner.Pointer; change.Time >= period.Until && owner.Left > s.Floor() {
			left.Why = model.LeftElsewhere
		} else if change.Time >= period.Since {
			left.Why = model.LeftMoved
		}
		break
	}
	return left
}
