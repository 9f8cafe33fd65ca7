package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// doubtfulReferences returns the records to which a row refers by what looks like an id that a program has spoiled.
func (r *run) doubtfulReferences(it *item) (doubtful []recordID) {
	if r.shape.table == nil {
		return nil
	}
	for _, ref := range r.shape.table.Refs {
		id, _ := it.row.values[r.shape.table.PathOf(ref.Slot)].(string)
		if to := r.version.TableBySlot(ref.Table); to != nil && (floatID.MatchString(id) || roundedID.MatchString(id) || failedFormula.MatchString(id)) {
			doubtful = append(doubtful, recordID{to.Name, id})
		}
	}
	return doubtful
}

// checkReferences refuses such a reference, unless the space or the source has that very id.
func (r *run) checkReferences(it *item, taken map[recordID]bool) error {
	for _, to := range r.doubtfulReferences(it) {
		if !taken[to] && r.lines[keyOf(it.space, to)] == 0 {
			return fmt.Errorf("%s has no record %q, which looks like an id that a program has spoiled: format its column as text, and take the id from the original", to.collection, to.id)
		}
	}
	return nil
}

// checkNewParents makes a row bad that has followed its record to another space, and gives it a parent which is not there.
// The id means what it does in the row's own space, unless that has never had it.
func (r *run) checkNewParents(ctx context.Context, it *item) error {
	table := cmp.Or(it.row.storedIn, it.row.table)
	if !r.Upsert || !it.hasFollowed || it.err != nil || table == nil {
		return nil
	}
	for _, link := range table.Parents() {
		path, above := table.PathOf(link.Slot), r.version.TableBySlot(link.Table)
		id, _ := it.row.values[path].(string)
		if id == "" || !slices.Contains(it.differs, path) || above == nil || r.version.IsEntity(link.Table) {
			continue
		}
		seen, err := r.Client.Look(ctx, it.prepared.space, above.Name, id, r.Version)
		if err == nil && seen.Absence == admin.Missing {
			seen, err = r.Client.Look(ctx, it.space, above.Name, id, r.Version)
		}
		if err != nil && !admin.Is(err, model.Forbidden) {
			return err
		} else if seen.Space != it.space || seen.Absence == admin.Missing {
			it.err = fmt.Errorf("its record has moved to %s, and its new %s, %.60q, is not there: move that too, or give the row a new id", it.space, path, id)
		}
	}
	return nil
}

// checkNewFiles makes a row bad that has followed its record to another space, and gives it a file which is not there.
// A file follows only an edit that was sent to the space which has it.
func (r *run) checkNewFiles(ctx context.Context, it *item) error {
	if !r.Upsert || !it.hasFollowed || it.err != nil || it.record == nil {
		return nil
	}
	had := schema.HashesOfRefs(expr.ToJSON(it.record.content(false)))
	for _, hash := range schema.HashesOfRefs(expr.ToJSON(it.row.content(false))) {
		if slices.Contains(had, hash) {
			continue
		}
		hasArrived, err := r.Client.HasFile(ctx, it.space, hash)
		if err != nil && !admin.Is(err, model.Forbidden) {
			return err
		} else if !hasArrived {
			it.err = fmt.Errorf("its record has moved to %s, which does not have the file %s: upload it there", it.space, hash)
		}
	}
	return nil
}
