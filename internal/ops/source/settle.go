package source

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// awaitsRecord is the detail of a problem that ends once some record has been created.
const awaitsRecord = "missing"

// A settling gathers what a batch's verdicts mean for its rows.
type settling struct {
	*delivery
	problems []problem
	// taken are the rows that had been refused before, and have now been accepted.
	taken []key
}

// settle holds what was refused, so that it is tried again with whatever its rows have become.
func (d *delivery) settle(ctx context.Context) error {
	var keys []key
	for i, v := range d.verdicts {
		if v != nil && (v.Code != "" || d.Edits[i].Origin != 0) {
			keys = append(keys, keysOf(d.Edits[i])...)
		}
	}
	for i, m := range d.Moves {
		if d.refusals[i] != nil {
			keys = append(keys, key{m.Table, m.ID})
		}
	}
	if err := d.loadShadows(ctx, d.shadows, keys); err != nil {
		return err
	}
	s := settling{delivery: d}
	for i, v := range d.verdicts {
		e, was := d.Edits[i], &d.outcomes[i]
		if v == nil || was.IsRefused {
			continue
		}
		if was.Elsewhere = v.Space; v.Code == "" || lens.IsHold(v.Code, v.Reason) || d.isAlreadyGone(e, v) {
			s.accept(e, was, v)
		} else if err := s.refuse(ctx, e, was, v); err != nil {
			return err
		}
	}
	for i, err := range d.refusals {
		if k := (key{d.Moves[i].Table, d.Moves[i].ID}); err != nil {
			d.outcomes[len(d.Edits)+i].IsRefused = true
			d.shadows[k].hold(values{spaceOf: d.Moves[i].From}, d.number)
			s.problems = append(s.problems, problem{k, toCluster, err.Error(), awaitsRecord})
			s.taken = slices.DeleteFunc(s.taken, func(other key) bool { return other == k })
		}
	}
	c := d.begin()
	c.queue("SELECT set_config('synchronous_commit', 'off', true)") // if this is lost, the batch is sent again
	c.saveShadows(d.shadows, keys)
	c.resolve(toCluster, s.taken)
	d.report(c, s.problems)
	c.markSent(d.batch)
	return c.do(ctx)
}

func (s *settling) accept(e *edit, was *outcome, v *model.Verdict) {
	if v.At != nil && !slices.Contains(was.Places, *v.At) {
		was.Places = append(was.Places, *v.At)
	}
	for _, row := range e.Rows {
		if lens.IsHold(v.Code, v.Reason) {
			s.status.Problems++
			s.problems = append(s.problems, problem{row.key(), undecided, v.Reason, fmt.Sprint(e.Space, " ", e.Seq)})
		}
		if row.WasHeld && !s.isRepeat {
			s.taken = append(s.taken, row.key())
		}
		if e.Origin != 0 && !s.isRepeat {
			s.shadows[row.key()].dropPart(e.Origin)
			s.problems = append(s.problems, problem{key: row.key(), kind: toCluster})
		}
	}
}

func (s *settling) refuse(ctx context.Context, e *edit, was *outcome, v *model.Verdict) error {
	was.IsRefused = true
	set, err := s.tables.valuesSet(e)
	if err != nil {
		return err
	}
	places, isAlone := slices.Concat(e.Former, was.Places), len(e.Rows) == 1 && !s.isRewound
	for _, row := range e.Rows {
		shadow, held, p := s.shadows[row.key()], maps.Clone(row.Was), problem{key: row.key(), kind: toCluster}
		if isAlone && (e.Origin != 0 || !correctLife(held, e, v)) { // the rows of any other edit are tried one by one first
			p.reason = v.Reason
		}
		if v.Code == lens.RecordMissing {
			p.detail = awaitsRecord
		} else if t := s.tables.named(row.Table); v.Code == lens.IDTaken && held[lifeOf] == taken && t != nil && t.parent == nil {
			// The record may have left the row's space, and must then be brought back. If it cannot be read, the next edit's verdict says why.
			if _, in, _, err := s.Client.Locate(ctx, e.Space, t.shape.Name, row.ID, s.Version); err == nil {
				held[spaceOf] = in
			} else if !admin.Is(err, model.Forbidden) {
				return err
			}
		}
		if s.isRewound && len(places) > 0 {
			shadow.deferPart(deferred{cmp.Or(e.Origin, s.number), row.Was, set[row.key()], places})
		} else if v.Code != lens.RecordMissing && e.Origin != 0 { // no wait will help, so the row's net change takes over
			shadow.giveUpParts(s.tables.named(row.Table), s.number)
		}
		if isPart := s.isRewound && len(places) > 0 || e.Origin != 0; isPart {
			maps.DeleteFunc(held, func(name string, _ any) bool { return isField(name) })
		}
		shadow.hold(held, s.number)
		s.problems = append(s.problems, p)
	}
	return nil
}

// isAlreadyGone reports whether an edit was rejected only for deleting a record that is not there.
// One that is missing after a restore may yet come back.
func (d *delivery) isAlreadyGone(e *edit, v *model.Verdict) bool {
	isGone := v.Code == lens.RecordDeleted || v.Code == lens.RecordErased || v.Code == lens.RecordMissing && !d.isRewound && !e.Rows[0].WasHeld
	return isGone && len(e.Rows) == 1 && e.Rows[0].Was[lifeOf] == live
}

// correctLife reports whether a rejection shows that the cluster has a deleted or moved record where the source knew of none, or the reverse.
// It then corrects what the row replaces. A row that has been refused before is corrected too, but is reported.
func correctLife(was values, e *edit, v *model.Verdict) bool {
	life, isChanged := was[lifeOf]
	switch {
	case isChanged && (life == nil || life == taken) && v.Code == lens.RecordDeleted:
		was[lifeOf], was[spaceOf] = gone, e.Space
	case isChanged && life == nil && v.Code == lens.IDTaken:
		was[lifeOf], was[spaceOf] = taken, e.Space
	case life == gone && v.Code == lens.RecordMissing:
		was[lifeOf] = nil
	default:
		return false
	}
	return !e.Rows[0].WasHeld
}
