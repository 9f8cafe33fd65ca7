package routing

import (
	"context"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An edit that was following its record when release 0.1 stopped is held by the upgrade. It may have been applied already, in a space
// that the record has since left. Only that space knows, so each one that has had the record is asked. Their answers never change.

type followedQuestion struct {
	Space, Via string
	Record     lens.Key
	Edit       lens.Numbered
}

// readFollowed returns the part of a record's trace that concerns one edit.
var readFollowed = query.Read[followedQuestion, seat.Trace]{
	Name: "edits that followed before the upgrade",
	Only: func(q followedQuestion) string { return q.Space },
	Run: func(r *space.Reader, q followedQuestion) (seat.Trace, error) {
		t := seat.ReadTrace(r.Space(q.Space), q.Record)
		t.Applied = slices.DeleteFunc(t.Applied, func(f seat.Followed) bool { return f.Via != q.Via || f.Numbered != q.Edit })
		return t, nil
	},
}

// skipApplied takes out of a held edit's run the ops that release 0.1 had applied. If that is all of them, it gives the run its verdict.
func (c *Client) skipApplied(ctx context.Context, run *Run) error {
	var edit wire.Edit
	if len(run.Drafts) > 0 || edit.Decode(new(wire.NewReader(run.Edits.Joined())).Text()) != nil {
		return nil
	}
	var rest []lens.Op
	var applied *wire.Verdict
	for _, op := range edit.Ops {
		if verdict, err := c.findApplied(ctx, run, op.Address); err != nil {
			return err
		} else if verdict == nil {
			rest = append(rest, op)
		} else {
			applied = verdict
		}
	}
	if edit.Ops = rest; len(rest) == 0 {
		run.Redo.Decided = applied
	} else if applied != nil {
		run.Edits = wire.MakeEdits(wire.Freeze(edit.Append(nil)))
	}
	return nil
}

// findApplied returns where release 0.1 applied a run's edit to a record that then moved on, or nil.
func (c *Client) findApplied(ctx context.Context, run *Run, record lens.Address) (*wire.Verdict, error) {
	spaces := []string{run.Space}
	for i := 0; i < len(spaces) && seat.IsConverted(record.Home); i++ {
		t, err := AskAbout(ctx, c, spaces[i], readFollowed, followedQuestion{spaces[i], run.Space, record.Key, lens.Numbered{Writer: run.Writer, Seq: run.Seq}})
		if err != nil {
			return nil, err
		} else if len(t.Applied) > 0 {
			verdict := &wire.Verdict{Seq: run.Seq, Count: 1, At: t.Applied[0].At}
			if i > 0 {
				verdict.Space = spaces[i]
			}
			return verdict, nil
		}
		spaces = append(spaces, slices.DeleteFunc(t.Onward, func(name string) bool { return slices.Contains(spaces, name) })...)
	}
	return nil, nil
}

// spareUnborn lets an edit create the children that release 0.1 was sending after their parent when it stopped. The next space has not
// heard of such a child, so its seat is still at its home, where no move has cut anybody off. The parent's place says who may write.
func spareUnborn(search *decide.Search, places []Place) {
	for i, a := range search.Named {
		isBirth := func(b decide.Birth) bool { return b.Child == a && b.Parent != a }
		if p := &places[i]; seat.IsConverted(p.Space) && !p.Exists && slices.ContainsFunc(search.Births, isBirth) {
			p.IsCutOff = false
		}
	}
}
