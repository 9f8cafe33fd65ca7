package revert

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A spaceRun is what a run knows of one space.
type spaceRun struct {
	*run
	*sending
	name   string
	listed model.Space
	// began is the space's head when the run began.
	began uint64
	// left is what the last pass left alone.
	left []model.Reversal
}

// A sending is what a run has sent to one space.
type sending struct {
	// seq is the number of the last edit that was sent.
	seq uint64
	// rejected has, by collection and id, why a record's edit was rejected. The run does not send such a record again.
	rejected map[[2]string]string
	// shown has the records whose edits a dry run has reported.
	shown map[[2]string]bool
}

// revert makes one pass over the space.
func (s *spaceRun) revert(ctx context.Context) error {
	if s.left = nil; s.listed.Quarantined {
		s.leave(model.Reversal{}, model.LeftAlone{Why: model.LeftQuarantined})
		return nil
	}
	request := s.Revert
	request.LeftAfter = s.leftAfter()
	for after := new(string); after != nil; {
		request.After = *after
		page, err := s.Client.PlanRevert(ctx, s.name, request)
		if err != nil {
			return err
		}
		if err := s.carryOut(ctx, &page); err != nil {
			return err
		}
		s.noteDepartures(page.Departed)
		s.noteRead(page.Read)
		after = page.Next
	}
	return nil
}

// carryOut sends the edits of a page that are due.
func (s *spaceRun) carryOut(ctx context.Context, page *model.RevertPlan) error {
	for due := s.sort(page.Records); len(due) > 0; {
		count := fitting(due)
		if err := s.send(ctx, page.Version, due[:count]); err != nil {
			return err
		}
		due = due[count:]
	}
	return nil
}

// sort returns the records whose edits are to be sent now, and notes what becomes of the rest.
func (s *spaceRun) sort(records []model.Reversal) (due []model.Reversal) {
	for _, record := range records {
		s.leave(record, s.withinScope(record.Left)...)
		reason, wasRejected := s.rejected[[2]string{record.Collection, record.ID}]
		switch {
		case len(record.Edits) == 0:
		case s.DryRun:
			s.show(record)
		case wasRejected:
			s.leave(record, model.LeftAlone{Why: model.LeftRejected, Detail: reason})
		case record.Waits || s.pass > writingPasses:
			s.leave(record, model.LeftAlone{Why: model.LeftUnsettled})
		default:
			due = append(due, record)
		}
	}
	return due
}

// show reports a dry run's edits to a record, unless it has done so in this space.
func (s *spaceRun) show(record model.Reversal) {
	if name := [2]string{record.Collection, record.ID}; !s.shown[name] {
		s.shown[name] = true
		s.noteChange(s.name, record)
	}
}

// withinScope says that a record is elsewhere only if it has gone to a space which the job does not cover.
func (s *spaceRun) withinScope(all []model.LeftAlone) []model.LeftAlone {
	for i, left := range all {
		if left.Why == model.LeftMoved && !s.covers(left.Detail) {
			all[i].Why = model.LeftElsewhere
		}
	}
	return slices.DeleteFunc(all, func(left model.LeftAlone) bool { return left.Why == model.LeftElsewhere && s.covers(left.Detail) })
}

func (s *spaceRun) leave(record model.Reversal, left ...model.LeftAlone) {
	if len(left) > 0 {
		s.left = append(s.left, model.Reversal{Collection: record.Collection, ID: record.ID, Left: left})
	}
}

// fitting returns how many of some records go into one request, which is at least one.
func fitting(records []model.Reversal) int {
	size := 0
	for i := range records {
		encoded, _ := json.Marshal(records[i]) // it has just been decoded
		if size += len(encoded); size > admin.BodyBytes {
			return max(i, 1)
		}
	}
	return len(records)
}

// send submits the edits of some records, as a caller at a version.
func (s *spaceRun) send(ctx context.Context, version uint32, records []model.Reversal) error {
	// OnlyNew keeps an edit from being held. A later plan would not know of it, and would undo the same work again.
	request := model.Edits{Version: version, Writer: s.writer, OnlyNew: true}
	for _, record := range records {
		for i := range record.Edits {
			s.seq++
			record.Edits[i].Seq = s.seq
		}
		request.Edits = append(request.Edits, record.Edits...)
	}
	verdicts, err := s.Client.Submit(ctx, s.name, request)
	if err != nil {
		return err
	} else if len(verdicts) != len(request.Edits) {
		return fmt.Errorf("%d edits got %d verdicts", len(request.Edits), len(verdicts))
	}
	for _, record := range records {
		record.Edits = slices.DeleteFunc(record.Edits, func(edit model.Edit) bool {
			verdict := verdicts[edit.Seq-request.Edits[0].Seq]
			if verdict.Status != model.Applied {
				reason := fmt.Sprintf("%s: %s", verdict.Code, verdict.Reason)
				s.rejected[[2]string{record.Collection, record.ID}] = reason
				s.leave(record, model.LeftAlone{Why: model.LeftRejected, Detail: reason})
			}
			return verdict.Status != model.Applied
		})
		s.noteChange(s.name, record)
	}
	return nil
}
