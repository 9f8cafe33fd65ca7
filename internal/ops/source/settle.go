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
	taken  []key
	writes *commit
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
	s := settling{delivery: d, writes: d.begin()}
	for i, v := range d.verdicts {
		e, was := d.Edits[i], &d.outcomes[i]
		if v == nil || was.IsRefused {
			continue
		}
		isGone, err := d.isAlreadyGone(ctx, e, v)
		if err != nil {
			return err
		} else if was.Elsewhere = v.Space; v.Code == "" || lens.IsHold(v.Code, v.Reason) || isGone {
			s.accept(e, was, v)
		} else if err := s.refuse(ctx, e, was, v); err != nil {
			return err
		}
		// An edit that waits for a lost record is deferred, and has no verdict to revise.
		if v.Code != "" && !isGone && e.Origin == 0 && !d.isRewound {
			s.writes.saveVerdict(openVerdict{e, d.number, i, cmp.Or(v.Space, e.Space)}, lens.IsHold(v.Code, v.Reason))
		}
	}
	for i, err := range d.refusals {
		if k := (key{d.Moves[i].Table, d.Moves[i].ID}); err != nil {
			d.outcomes[len(d.Edits)+i].IsRefused = true
			d.shadows[k].hold(values{spaceOf: d.Moves[i].From}, d.number)
			s.problems = append(s.problems, problem{k, toCluster, err.Error(), awaitsRecord})
			s.taken = slices.DeleteFunc(s.taken, func(other key) bool { return other == k })
		} else if reason := d.whyOverruled(i); reason != "" {
			s.problems = append(s.problems, problem{key: k, kind: moved, reason: reason})
		}
	}
	c := s.writes
	c.queue("SELECT set_config('synchronous_commit', 'off', true)") // if this is lost, the batch is sent again
	c.saveShadows(d.shadows, keys)
	c.resolve(toCluster, s.taken)
	d.noteWaiting(c)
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
			s.hasVerdicts = true
			s.problems = append(s.problems, problem{row.key(), undecided, v.Reason, editName(e.Space, e.Seq)})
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
		isPart := s.isRewound && len(places) > 0 || e.Origin != 0
		isFirst := len(shadow.Deferred) > 0 && shadow.Deferred[0].Batch == e.Origin
		if isPart && s.isRewound {
			shadow.deferPart(deferred{cmp.Or(e.Origin, s.number), row.Was, set[row.key()], places})
		} else if isFirst && v.Code == lens.Restored { // to set edits aside is not meant for the database's changes, so it goes as a new one
			shadow.Deferred[0].Places, p.reason = nil, ""
		} else if isFirst && v.Code != lens.RecordMissing {
			shadow.amendPart(s.tables.named(row.Table))
		}
		if isPart {
			maps.DeleteFunc(held, func(name string, _ any) bool { return isField(name) })
		}
		// What the batch's own plan has held takes the edit for applied.
		maps.DeleteFunc(shadow.Held, func(name string, h heldValue) bool { _, isUndone := held[name]; return isUndone && h.Batch == s.number })
		shadow.hold(held, s.number)
		s.problems = append(s.problems, p)
	}
	return nil
}

// whyOverruled returns "" unless a move has taken a record from a space to which somebody else had moved it, and that should have been written back.
func (d *delivery) whyOverruled(i int) string {
	m, from := d.Moves[i], d.outcomes[len(d.Edits)+i].Elsewhere
	if t := d.tables.named(m.Table); d.isRepeat || d.isResumed() || from == "" || from == m.To || !t.writesBack() {
		return ""
	}
	return fmt.Sprintf("its record was moved to %s while its row was given %s, and has followed the row. Move it again if that is wrong, and delete this line", from, m.To)
}

// isAlreadyGone reports whether an edit was rejected only for deleting a record that is not there. One that is missing after a restore
// may yet come back, and one that a filter hides still shows in other versions. The delete of one that is hidden with a parent is owed until it shows.
func (d *delivery) isAlreadyGone(ctx context.Context, e *edit, v *model.Verdict) (bool, error) {
	isAbsent := v.Code == lens.RecordDeleted || v.Code == lens.RecordErased || v.Code == lens.RecordMissing && !d.isRewound
	if !isAbsent || len(e.Rows) > 1 || e.Rows[0].Was[lifeOf] != live {
		return false, nil
	}
	k, t := e.Rows[0].key(), d.tables.named(e.Rows[0].Table)
	isGone := v.Code != lens.RecordMissing || !e.Rows[0].WasHeld
	if t == nil || v.Code == lens.RecordErased || v.Code == lens.RecordDeleted && len(t.shape.Parents()) == 0 {
		return isGone, nil
	}
	isOrphan := false
	if t.parent != nil {
		parent := t.parentKeyIn(d.shadows[k].Values)
		if err := d.loadShadows(ctx, d.shadows, []key{parent}); err != nil {
			return false, err
		}
		isOrphan = d.shadows[parent].Values[lifeOf] != live
	}
	seen, err := d.Client.Look(ctx, cmp.Or(v.Space, e.Space), t.shape.Name, k.id, d.Version)
	hasDeletedParent := isOrphan || t.parent == nil && v.Code == lens.RecordDeleted // a filtered record's absence does not say
	switch {
	case err == nil && (seen.Absence == admin.Hidden || seen.Absence == admin.Filtered && hasDeletedParent):
		d.shadows[k].OwesDelete = d.shadows[k].Values[lifeOf] != live
		return true, nil
	case admin.Is(err, model.Forbidden) || admin.Is(err, model.Quarantined): // it has moved there, and the delete is tried again
		return false, nil
	case seen.Absence == admin.Deleted || seen.Absence == admin.Erased:
		return true, err
	case seen.Absence == admin.Filtered:
		v.Reason = "its row has been deleted, but a filter of the source's version hides its record. Delete that at a version which shows it"
		return false, err
	}
	return isGone && (v.Code == lens.RecordMissing || isOrphan && seen.Record == nil), err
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
