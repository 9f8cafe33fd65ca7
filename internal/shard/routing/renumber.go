package routing

import (
	"context"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

type renumberingQuestion struct {
	Space string
	// Records are tried in turn.
	Records []lens.Key
	After   lens.Cursor
}

var readRenumbering = query.Read[renumberingQuestion, seat.Renumbering]{
	Name: "renumbering of a move before the upgrade",
	Only: func(q renumberingQuestion) string { return q.Space },
	Run: func(r *space.Reader, q renumberingQuestion) (n seat.Renumbering, _ error) {
		v := r.Space(q.Space)
		for i := 0; i < len(q.Records) && n.To == "" && slices.Index(v.Epochs(), q.After.Epoch) == 0; i++ {
			n = seat.RenumberingAfter(v, q.Records[i], q.After.Position)
		}
		return n, nil
	},
}

// renumber takes an edit that was made on a copy from release 0.1 through the moves of that release which it had not seen.
// It returns the run with the places in lists that it now means, and what [decide.Visit.Renumbered] is to have.
func (c *Client) renumber(ctx context.Context, run Run, found *finding) (_ Run, cursors []uint64, _ error) {
	var edit wire.Edit
	if !found.isRenumbered || found.Space == run.Space && run.Redo != nil || found.apart || len(run.Drafts) > 0 || edit.Decode(new(wire.NewReader(run.Edits.Joined())).Text()) != nil {
		return run, nil, nil
	}
	cursors = make([]uint64, len(edit.Ops))
	for i := range edit.Ops {
		op := &edit.Ops[i]
		if !op.Provisional || op.Seen.Cursor.Position == 0 {
			continue
		}
		end, err := c.renumberOp(ctx, &run, op)
		if err != nil {
			return run, nil, err
		} else if end.Space == found.Space && len(op.Seen.Except) == 0 {
			cursors[i] = end.After.Position
		}
	}
	run.Edits = wire.MakeEdits(wire.Freeze(edit.Append(nil)))
	return run, cursors, nil
}

// renumberOp follows an op's record, or else its parent, for as long as release 0.1 moved it. The question that it returns is about the last space.
func (c *Client) renumberOp(ctx context.Context, run *Run, op *lens.Op) (renumberingQuestion, error) {
	t, q := c.Translator(), renumberingQuestion{Space: run.Space, Records: []lens.Key{op.Key}, After: op.Seen.Cursor}
	isPlace := func(w lens.Write) bool {
		return t.Slot(w.Slot) != nil && t.Slot(w.Slot).IsOrder() && w.Value.Check() == nil && w.Value.Text() != ""
	}
	if op.Kind() != lens.Delete && !slices.ContainsFunc(op.Writes, isPlace) {
		return q, nil
	}
	for link, id := range op.Links(t.LinksOf(run.Version, op.Table)) {
		q.Records = append(q.Records, lens.Key{Table: link.Table, ID: id})
	}
	for _, parent := range op.Parents {
		q.Records = append(q.Records, parent.Key)
	}
	for range maxHops {
		n, err := AskAbout(ctx, c, q.Space, readRenumbering, q)
		if err != nil || n.To == "" {
			return q, err
		}
		for i, w := range op.Writes {
			if isPlace(w) {
				op.Writes[i].Value, _ = value.Encode(n.OrderKey(w.Value.Text())) // any text can be encoded
				op.Writes[i].Base = ""
			}
		}
		q.Space, q.After.Position = n.To, n.Position(q.After.Position)
	}
	return q, nil
}
