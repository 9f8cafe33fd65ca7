package source

import (
	"context"
	"fmt"
	"reflect"

	"github.com/jackc/pgx/v5"
	"github.com/segmentio/encoding/json"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A verdict can change: a mended rule refuses an edit that was held, or an admin applies one that was refused. The source keeps such edits.
// When it learns of a change, it corrects what the shadows say the cluster has, and the rows' next edits make up the difference.

// An openVerdict is one that may yet change.
type openVerdict struct {
	Edit *edit `json:"edit"`
	// Batch and Index find its outcome in the journal.
	Batch int64 `json:"batch"`
	Index int   `json:"index"`
	// Space is where it was decided.
	Space string `json:"space"`
}

func (c *commit) saveVerdict(v openVerdict, isHeld bool) {
	c.hasVerdicts = true
	c.queue(`INSERT INTO @.verdicts (name, is_held, data) VALUES ($1, $2, $3) ON CONFLICT (name) DO UPDATE SET is_held = excluded.is_held, data = excluded.data`,
		editName(v.Edit.Space, v.Edit.Seq), isHeld, pack(v))
}

func (db *store) loadVerdicts(ctx context.Context, condition string, args ...any) ([]openVerdict, error) {
	rows, _ := db.conn.Query(ctx, db.sql("SELECT data FROM @.verdicts WHERE "+condition+" ORDER BY since"), args...)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (v openVerdict, _ error) {
		var data []byte
		if err := row.Scan(&data); err != nil {
			return v, err
		}
		err := unpack(data, &v)
		return v, err
	})
}

// noteApplied takes the names of the source's edits that the feed has brought, and so are applied.
func (r *session) noteApplied(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	refused, err := r.loadVerdicts(ctx, "name = ANY($1) AND NOT is_held", names)
	for _, v := range refused {
		if err == nil {
			err = r.revise(ctx, v, true)
		}
	}
	if err != nil {
		return err
	}
	_, err = r.conn.Exec(ctx, r.sql("WITH ended AS (DELETE FROM @.verdicts WHERE name = ANY($1)) DELETE FROM @.problems WHERE kind = $2 AND detail = ANY($1)"), names, undecided)
	return err
}

// followHeld asks what has become of the edits that were held.
func (r *session) followHeld(ctx context.Context) error {
	held, err := r.loadVerdicts(ctx, "is_held")
	refused := map[string]map[uint64]bool{}
	for i := len(held) - 1; i >= 0 && err == nil; i-- { // the latest is undone first
		v := held[i]
		if refused[v.Space] == nil {
			refused[v.Space], err = r.refusedIn(ctx, v.Space)
		}
		if err == nil && refused[v.Space][v.Edit.digest()] {
			err = r.revise(ctx, v, false)
		}
	}
	return err
}

// refusedIn returns the source's edits that a space has refused, and neither holds nor has applied since.
func (r *session) refusedIn(ctx context.Context, space string) (map[uint64]bool, error) {
	refused := map[uint64]bool{}
	for after := new(string); after != nil; {
		page, err := r.Client.Rejections(ctx, space, *after)
		if admin.Is(err, model.Quarantined) {
			break
		} else if err != nil {
			return nil, err
		}
		for _, j := range page.Rejections {
			if j.Author == r.state.Writer && j.Reapplied == 0 && !lens.IsHold(j.Code, j.Reason) {
				refused[(&edit{Seq: j.Seq, Ops: j.Ops}).digest()] = true
			}
		}
		after = page.Next
	}
	return refused, nil
}

// digest tells an edit from one with the same number that has followed its record from another space.
func (e *edit) digest() uint64 {
	var ops []lens.NamedOp
	_ = json.Unmarshal(e.Ops, &ops) // an edit that is not kept has none, and is then like no other
	text := fmt.Sprint(e.Seq)
	for _, op := range ops {
		text += fmt.Sprintf(" %s %q", op.Collection, op.ID)
	}
	return xxh3.HashString(text)
}

// revise stores that an edit has been applied after all, or has been refused after all.
func (r *session) revise(ctx context.Context, v openVerdict, isApplied bool) error {
	keys, rows, name := keysOf(v.Edit), shadows{}, editName(v.Edit.Space, v.Edit.Seq)
	set, err := r.tables.valuesSet(v.Edit)
	if err != nil {
		return err
	} else if err := r.loadShadows(ctx, rows, keys); err != nil {
		return err
	}
	var retries []problem
	found := leads{}
	for _, row := range v.Edit.Rows {
		if k, t := row.key(), r.tables.named(row.Table); t != nil {
			rows[k].revise(t, row.Was, set[k], isApplied, r.state.Batches+1)
			retries, found[k] = append(retries, problem{key: k, kind: toCluster}), lead{Space: v.Space}
		}
	}
	waits, err := r.waitsFor(ctx, found)
	if err != nil {
		return err
	}
	c := r.begin()
	if err := c.reviseOutcome(ctx, v, isApplied); err != nil {
		return err
	}
	c.saveShadows(rows, keys)
	r.report(c, append(retries, waits...))
	c.queue("DELETE FROM @.problems WHERE kind = $1 AND detail = $2", undecided, name)
	if isApplied {
		c.queue("DELETE FROM @.verdicts WHERE name = $1", name)
	} else {
		c.saveVerdict(v, false)
	}
	return c.do(ctx)
}

// reviseOutcome has the journal send the edit after a restore, or leave it out.
func (c *commit) reviseOutcome(ctx context.Context, v openVerdict, isApplied bool) error {
	var packed []byte
	var outcomes []outcome
	if err := c.conn.QueryRow(ctx, c.sql("SELECT outcomes FROM @.journal WHERE number = $1"), v.Batch).Scan(&packed); err == pgx.ErrNoRows {
		return nil // every backup has it
	} else if err != nil {
		return err
	} else if err := unpack(packed, &outcomes); err != nil {
		return err
	}
	outcomes[v.Index].IsRefused = !isApplied
	c.queue("UPDATE @.journal SET outcomes = $2 WHERE number = $1", v.Batch, pack(outcomes))
	return nil
}

// revise corrects what the record is known to have, by an edit that replaces some values with others. A sum changes by their difference.
// Any other value does only if no later edit has settled it.
func (s *shadow) revise(t *table, was, set values, isApplied bool, batch int64) {
	known, from, to := s.known(), was, set
	if !isApplied {
		from, to = set, was
	}
	_, changesLife := was[lifeOf]
	for name := range was {
		_, isHeld := s.Held[name]
		if t.isSum(name) && !changesLife && reflect.DeepEqual(known[name], from[name]) {
			known[name] = to[name] // with no rounding
		} else if t.isSum(name) && !changesLife {
			known[name] = figure(known[name]) + figure(to[name]) - figure(from[name])
		} else if reflect.DeepEqual(known[name], from[name]) && (isHeld || !isApplied) {
			known[name] = to[name]
		}
	}
	s.Held = nil
	s.hold(replaced(known, s.Values), batch)
}
