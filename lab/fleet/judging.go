package fleet

import (
	"context"
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/workload"
	"github.com/shapeshift-sync/shapeshift/lab/history"
	"github.com/shapeshift-sync/shapeshift/lab/judge"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// appointJudges chooses the spaces to judge. A judge must know every write to its space, so they get
// names that no earlier run has used, and are loaded afresh.
func (r *run) appointJudges() {
	budget := r.scenario.Checks.HistoryRecords
	for _, s := range r.spaces {
		if budget -= s.model.Records; budget < 0 {
			return
		}
		s.name += "." + r.id
		s.judge = judge.New(judge.Config{Space: s.name, First: r.firstTranslator, Last: r.translator, Fail: r.meter.fail})
	}
}

// judge checks what has become of each write to the judged spaces.
func (r *run) judge(ctx context.Context, nextAPI func() *admin.Client) (err error) {
	var recorder *history.Recorder
	if r.History != "" {
		if recorder, err = history.Create(r.History); err != nil {
			return err
		}
	}
	for _, entry := range r.last.Entries() {
		recorder.Record(history.Event{Catalog: &history.Catalog{Entry: entry}})
	}
	judged := slices.DeleteFunc(slices.Clone(r.spaces), func(s *space) bool { return s.judge == nil })
	err = each(ctx, judged, checkingSpaces, func(_ context.Context, s *space) error { return r.judgeSpace(ctx, nextAPI, s, recorder) })
	if len(judged) > 0 && !r.CheckLater {
		r.say("judged %v", r.judged)
	}
	return errors.Join(err, recorder.Close())
}

// judgeSpace shows the judge what devices with nothing stored are sent: one has the records, and each author's has its conflicts.
func (r *run) judgeSpace(ctx context.Context, nextAPI func() *admin.Client, s *space, recorder *history.Recorder) error {
	editor := workload.NewEditor()
	for seq := range s.model.SeedEdits() {
		edit := lens.Numbered{Writer: loaderWriter, Seq: seq + 1}
		s.judge.Made(loaderAuthor, edit, s.model.Seeder.Number, wire.Freeze(editor.Seed(s.model, s.name, edit.Seq).Append(nil)))
		s.judge.Decided(edit, edit.Seq, false)
	}
	s.ledger.EachVerdict(s.judge.Decided)
	var records *lens.State
	err := each(ctx, s.judge.Authors(), heldCopies, func(ctx context.Context, author string) error {
		copied, err := r.download(ctx, s, author)
		if err != nil {
			return err
		} else if s.judge.Told(author, copied.State()); author == loaderAuthor {
			records = copied.State()
		}
		return nil
	})
	if err != nil {
		return err
	}
	if recorder != nil {
		recorder.Record(history.Event{Case: s.judge.Case(records)})
	}
	if !r.CheckLater {
		tally := s.judge.Judge(records)
		r.meter.update(func(p *report.Report) {
			p.HistorySpaces, p.HistoryEdits = p.HistorySpaces+1, p.HistoryEdits+int64(tally.Edits)
			r.judged.Add(tally)
		})
	}
	return each(ctx, r.last.Versions(), 1, func(_ context.Context, v *schema.Version) error {
		if r.last.Retired(v.Number) {
			return nil
		}
		list := func(collection string) []model.Document { return records.List(v.Number, collection) }
		return r.compare(ctx, nextAPI(), "a download", s, v, list)
	})
}
