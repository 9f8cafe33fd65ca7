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

// RevertPlan plans the question's Revert for a page of the records after AfterKey, or for those that it names. It reads their own
// histories, and not the log.
var RevertPlan = define("revert plan", func(s *scene) (model.RevertPlan, *model.Problem) {
	s.noteMove()
	p := &planning{scene: s, planner: undo.NewPlanner(s.View, s.Revert, s.withoutErased), room: s.budget(), isLate: s.timer(historyShare)}
	p.page = model.RevertPlan{Records: []model.Reversal{}, Version: p.planner.Caller()}
	var problem *model.Problem
	if len(s.Revert.Only) > 0 {
		problem = p.planNamed()
	} else {
		problem = p.planPage()
	}
	return p.page, problem
})

// A planning is one page of a plan, as it is made.
type planning struct {
	*scene
	planner *undo.Planner
	room    pageRoom
	isLate  func() bool
	page    model.RevertPlan
}

func formatKey(key lens.Key) string { return fmt.Sprintf("%d/%s", key.Table, key.ID) }

func parseKey(text string) (_ lens.Key, ok bool) {
	digits, id, _ := strings.Cut(text, "/")
	table, err := strconv.ParseUint(digits, 10, 32)
	return lens.Key{Table: schema.Slot(table), ID: id}, err == nil
}

func (p *planning) isFull() bool {
	return p.page.Read > 0 && (p.room.spent() || p.planner.Work > pageWork || p.isLate())
}

func (p *planning) plan(key lens.Key) {
	p.page.Read++
	plan, ok := p.planner.Plan(key)
	if !ok {
		return
	}
	p.room.take(len(key.ID))
	for i := range plan.Edits {
		plan.Edits[i].Seen = *p.cursor(p.Head())
		p.room.grow(2 * weighOps(plan.Edits[i].Ops))
	}
	for _, left := range plan.Left {
		p.room.grow(weigh(left.Was))
	}
	p.page.Records = append(p.page.Records, plan)
}

func (p *planning) planPage() *model.Problem {
	after, ok := parseKey(p.AfterKey)
	if !ok && p.AfterKey != "" {
		return model.BadRequest.With("after must be the next of an earlier page")
	}
	through := after
	for key := range p.Keys(after) {
		if p.isFull() {
			p.page.Next = new(formatKey(through))
			break
		}
		p.plan(key)
		through = key
	}
	for key, seats := range seat.After(p.View, after) {
		if p.page.Next != nil && key.Compare(through) > 0 {
			break
		} else if left := p.departure(seats); left.Why != "" {
			plan := p.planner.Name(key)
			plan.Left = []model.LeftAlone{left}
			p.page.Records = append(p.page.Records, plan)
		}
		if since := p.Revert.LeftAfter; since != nil {
			p.noteDeparture(key, seats, *since)
		}
	}
	return nil
}

func (p *planning) planNamed() *model.Problem {
	for i, text := range p.Revert.Only {
		key, ok := parseKey(text)
		if !ok {
			return model.BadRequest.With("only must have the keys of departures")
		} else if p.isFull() {
			p.page.Unplanned = p.Revert.Only[i:]
			break
		} else if !p.noteDeparture(key, seat.Read(p.View, key), 0) && p.View.Record(key.Table, key.ID).Exists() {
			p.plan(key)
		}
	}
	return nil
}

// noteDeparture lists a record if it has left after a position, and reports whether it has.
func (p *planning) noteDeparture(key lens.Key, seats seat.Seats, after uint64) bool {
	owner, _ := seats.Owner()
	hasLeft := !owner.IsHere() && !owner.Erased && owner.Left > after
	if hasLeft {
		p.page.Departed = append(p.page.Departed, model.Departure{Key: formatKey(key), To: owner.Pointer, Position: owner.Left})
	}
	return hasLeft
}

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
