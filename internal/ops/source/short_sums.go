package source

import (
	"context"
	"fmt"
	"strings"

	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// After a restore, a row's sum may have an addition that its record has lost. A change to it in the row is then ambiguous: the
// office may be taking out what is lost for good, or making a change of its own. It is sent as a difference, which loses nothing
// if the device returns, and the office is told what that leaves.

// tellOfShortSums gives the figures of both sides in the line of each restored row whose sum is changed while its record's differs.
func (p *planning) tellOfShortSums(ctx context.Context, steps []step) error {
	var hasAny bool // usually none, and that is quicker to ask than to look for each row
	err := p.conn.QueryRow(ctx, p.sql("SELECT EXISTS (SELECT FROM @.problems WHERE kind = $1)"), restored).Scan(&hasAny)
	if err != nil || !hasAny {
		return err
	}
	changing := map[key]*step{}
	var keys []key
	for i := range steps {
		if s := &steps[i]; len(s.changedSums()) > 0 && len(p.shadows[s.key].Deferred) == 0 {
			changing[s.key], keys = s, append(keys, s.key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	lines, err := p.details(ctx, restored, keys)
	for k, detail := range lines {
		if err == nil {
			err = p.tellOfShortSum(ctx, changing[k], detail)
		}
	}
	return err
}

// changedSums returns the paths of the sums that are written back, and that a step changes from a figure.
func (s *step) changedSums() (paths []string) {
	for _, c := range s.table.used {
		if c.isWrittenBack && s.was[c.path] != nil && s.table.isSum(c.path) {
			paths = append(paths, c.path)
		}
	}
	return paths
}

// isSum reports whether a field merges as one. The table may be nil.
func (t *table) isSum(path string) bool {
	return t != nil && t.merges[path] == schema.MergeSum
}

func (t *table) noteMerges(merging *lens.Translator, version uint32) {
	t.merges = map[string]schema.MergeRule{}
	for _, f := range t.shape.Fields {
		if slot := merging.Slot(f.Slot); slot != nil { // a restore may have lost it
			t.merges[f.Path] = merging.MergeRule(slot, version)
		}
	}
}

// followMerging takes up the merge rules of a catalog, if that is another than the last.
func (r *session) followMerging(entries []schema.Entry, revision uint64) error {
	if r.merging.Catalog().Revision() == revision {
		return nil
	}
	catalog, err := schema.Replay(entries)
	if err == nil {
		r.merging, err = lens.New(catalog)
	}
	if err != nil {
		return refusal{err}
	}
	for _, t := range r.tables {
		t.noteMerges(r.merging, r.Version)
	}
	return nil
}

// tellOfShortSum also gives the line the row's new figures, so that it ends once the record has those.
func (p *planning) tellOfShortSum(ctx context.Context, s *step, detail string) error {
	record, _, _, err := p.Client.Locate(ctx, s.space, s.table.shape.Name, s.id, p.Version)
	if admin.Is(err, model.Quarantined) {
		return nil
	} else if err != nil || record == nil {
		return err
	}
	var lost values
	if json.Unmarshal([]byte(detail), &lost) != nil || lost == nil {
		return nil // an operator has spoiled it, which is as good as deleting it
	}
	var changes []string
	for _, path := range s.changedSums() {
		was, recorded := figure(s.was[path]), figure(valueAt(record, path))
		is, isFigure := p.shadows[s.key].Values[path].(float64)
		if isFigure && recorded != was {
			changes = append(changes, fmt.Sprintf("%s went from %.15g to %.15g in the row, and goes from %.15g to %.15g in the record", path, was, is, recorded, recorded+is-was))
			lost[path] = is
		}
	}
	if len(changes) > 0 {
		reason := strings.Join(changes, "; ") + ", since a restore has lost edits that the row has. If their devices will not return, correct the record in the cluster"
		p.problems = append(p.problems, problem{s.key, restored, reason, encode(lost)})
	}
	return nil
}
