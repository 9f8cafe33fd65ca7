package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/segmentio/encoding/json"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A sentEdit is a [model.Edit] whose ops are encoded already.
type sentEdit struct {
	Seq    uint64          `json:"seq"`
	Ops    json.RawMessage `json:"ops"`
	Former []model.Cursor  `json:"former,omitempty"`

	index int // in its batch
}

// noOps makes an edit that is rejected, and so only uses up its number.
var noOps = json.RawMessage("[]")

// A delivery is one sending of a batch.
type delivery struct {
	*session
	*batch
	// isRepeat says that a restore has lost the batch. If it has only waited for some spaces, waited has those.
	isRepeat bool
	waited   map[string]bool
	shadows  shadows
	// verdicts has nil for an edit that is not sent, and refusals for a move that has been made.
	verdicts []*model.Verdict
	refusals []error
}

// deliver sends a batch's edits, makes its moves, and stores what became of them. While it waits for the cluster it calls
// meanwhile, unless that is nil, which may read the store and must not change it.
func (r *session) deliver(ctx context.Context, b *batch, meanwhile func() error) error {
	d := &delivery{
		session: r, batch: b, isRepeat: b.outcomes != nil && b.isRewound, waited: b.waitingSpaces(),
		shadows: shadows{}, verdicts: make([]*model.Verdict, len(b.Edits)), refusals: make([]error, len(b.Moves)),
	}
	if b.outcomes == nil {
		b.outcomes = make([]outcome, len(b.Edits)+len(b.Moves))
	}
	bySpace, err := d.editsToSend(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	if meanwhile != nil {
		group.Go(meanwhile)
	}
	group.Go(func() error { return d.post(ctx, bySpace) })
	if err := group.Wait(); err != nil {
		return err
	} else if err := d.withdrawDefaults(ctx); err != nil {
		return err
	}
	return d.settle(ctx)
}

func (d *delivery) isResumed() bool { return len(d.waited) > 0 && !d.isRewound }

// post sends the edits, and then makes the moves. It does not use the database.
func (d *delivery) post(ctx context.Context, bySpace map[string][]sentEdit) error {
	err := inParallel(ctx, slices.Collect(maps.Keys(bySpace)), func(ctx context.Context, name string) error { return d.sendEdits(ctx, name, bySpace[name]) })
	if err != nil || d.isResumed() {
		return err
	}
	waiting := d.waitingSpaces()
	movesFrom := map[string][]int{} // a space makes one move at a time
	for i, m := range d.Moves {
		if waiting[m.From] { // its edit must come first
			d.refusals[i] = errQuarantined(m.From)
		} else {
			movesFrom[m.From] = append(movesFrom[m.From], i)
		}
	}
	return inParallel(ctx, slices.Collect(maps.Values(movesFrom)), func(ctx context.Context, moves []int) (err error) {
		for i := 0; i < len(moves) && err == nil; i++ {
			if err = d.makeMove(ctx, moves[i]); admin.Is(err, model.Quarantined) && !d.isRewound {
				d.refusals[moves[i]], err = err, nil
			}
		}
		return err
	})
}

// editsToSend leaves out what a restored space still has. It empties an edit that must have no effect this time: one that was
// refused before, and one that builds on a change which has just been refused.
func (d *delivery) editsToSend(ctx context.Context) (map[string][]sentEdit, error) {
	if d.isRewound {
		if err := d.loadShadows(ctx, d.shadows, keysOf(d.Edits...)); err != nil {
			return nil, err
		}
	}
	bySpace := map[string][]sentEdit{}
	for i, e := range d.Edits {
		was, last := &d.outcomes[i], d.space(e.Space).Decided
		if d.isResumed() && !was.IsWaiting {
			continue
		}
		was.IsWaiting = false
		sent := sentEdit{Seq: e.Seq, Ops: e.Ops, Former: slices.Concat(e.Former, was.Places), index: i}
		isBlocked := d.isRewound && slices.ContainsFunc(e.Rows, func(row changedRow) bool { return d.shadows[row.key()].isHeldBefore(cmp.Or(e.Origin, d.number)) })
		if e.Seq > last && (was.IsRefused || isBlocked) {
			sent.Ops, sent.Former = noOps, nil
		} else if d.isRepeat && e.Seq <= last && (was.IsRefused || was.Elsewhere == "") {
			continue
		}
		bySpace[e.Space] = append(bySpace[e.Space], sent)
	}
	return bySpace, nil
}

func keysOf(edits ...*edit) (keys []key) {
	for _, e := range edits {
		for i := range e.Rows {
			keys = append(keys, e.Rows[i].key())
		}
	}
	return keys
}

func (r *session) submit(ctx context.Context, space string, edits []sentEdit) ([]model.Verdict, error) {
	request := struct {
		model.Edits
		Sent []sentEdit `json:"edits"`
	}{model.Edits{Version: r.Version, Fingerprint: r.state.Fingerprint, Writer: r.state.Writer, Places: true}, edits}
	answer, err := admin.Post[model.Verdicts](ctx, r.Client, "/v1/spaces/"+url.PathEscape(space)+"/edits", request)
	return answer.Verdicts, err
}

func (d *delivery) sendEdits(ctx context.Context, space string, edits []sentEdit) error {
	const overhead = 128 // bytes of JSON around an edit's ops
	for len(edits) > 0 {
		count := 1
		for size := len(edits[0].Ops); count < len(edits); count++ {
			if size += overhead + len(edits[count].Ops); size > admin.BodyBytes {
				break
			}
		}
		verdicts, err := d.submit(ctx, space, edits[:count])
		problem, _ := errors.AsType[*model.Problem](err)
		switch {
		case admin.Is(err, model.Quarantined) && !d.isRewound:
			for _, e := range edits {
				d.outcomes[e.index].IsWaiting = true
			}
			return nil
		case admin.Is(err, model.Gap):
			return errRestored
		case admin.Is(err, model.NumberUsed) && d.isRepeat: // the edit is too old to be compared
			verdicts, count = problem.Verdicts, len(problem.Verdicts)+1
		case admin.Is(err, model.NumberUsed):
			return d.errAhead(space)
		case err != nil:
			return err
		}
		for i := range verdicts {
			if at := verdicts[i].At; at != nil && at.Epoch != d.state.Epoch && edits[i].Seq > d.spaces[space].Decided && !d.isRewound {
				return errRestored
			}
			d.verdicts[edits[i].index] = &verdicts[i]
		}
		edits = edits[count:]
	}
	return nil
}

// makeMove takes a record to its row's space, from wherever it is. After a restore it only repeats the move that it made before,
// since a record that is elsewhere has been moved since.
func (d *delivery) makeMove(ctx context.Context, i int) error {
	m, was := &d.Moves[i], &d.outcomes[len(d.Edits)+i]
	t, from := d.tables.named(m.Table), m.From
	if t == nil || was.IsRefused || m.IsMade && !d.hasLostAllIn(m.From) {
		return nil
	} else if was.Elsewhere != "" {
		from = was.Elsewhere
	}
	for from != m.To {
		_, err := d.Client.MoveOnce(ctx, from, t.shape.Name, m.ID, d.Version, m.To, fmt.Sprint(d.state.Writer, "-", d.number))
		if !isRefusedMove(err) {
			return err
		}
		_, in, _, failure := d.Client.Locate(ctx, from, t.shape.Name, m.ID, d.Version)
		if failure != nil {
			return failure
		} else if in == from {
			d.refusals[i] = err
			return nil
		} else if d.isRepeat || m.IsMade {
			return nil
		}
		from, was.Elsewhere = in, in
	}
	return nil
}

// hasLostAllIn reports whether a restore has lost all of the batch's edits to a space. If it has kept one, it has the moves that others
// made from there before. Those have no key of the source's, so to repeat one would undo whatever came after.
func (d *delivery) hasLostAllIn(space string) bool {
	return d.isRewound && d.numbers()[space][0] > d.spaces[space].Decided
}

func isRefusedMove(err error) bool {
	problem, ok := errors.AsType[*model.Problem](err)
	statuses := []int{http.StatusForbidden, http.StatusNotFound, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}
	return ok && problem.Code != "" && slices.Contains(statuses, problem.Status)
}
