package sink

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// The sink's own tables can hold any record. But a value may be too long for an index that the database's owner has added,
// or be refused by a trigger, or have a character that the database's encoding lacks.
// Any writer can make such a record, so it must stop nothing else.
// The sink finds such records by trial, and writes all the rest.
// Each has no row until the feed sends it in a form that fits. Until then the sink names its space, holds as_of back,
// and stores a cursor that copies the space again, so that the next run finds the record too.
//
// A trigger may refuse only for a while. So its refusal leaves the rows as they are, and the sink starts again from time to time.
// Only a row that may have an erased value is deleted or replaced meanwhile: see erased.go.

// A rowName names a record within its space.
type rowName struct{ collection, id string }

// refusedRows has, by space, the records that have no row, and why.
type refusedRows map[string]map[rowName]error

// isAboutValues reports whether PostgreSQL has refused bad data or met one of its limits, or a trigger has refused a change.
func isAboutValues(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (failure.Code[:2] == "22" || failure.Code[:2] == "54") || isFromTrigger(err)
}

// isFromTrigger reports whether a trigger has raised an exception. That may have any code, but one of class 22 or 54 says that
// the values are bad for good, and one of class 40 asks for another try at once.
func isFromTrigger(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (failure.Code[:2] == "P0" || failure.Routine == "exec_stmt_raise" && !slices.Contains([]string{"22", "54", "40"}, failure.Code[:2]))
}

// writeShare commits lines in one transaction, but for the records that PostgreSQL refuses.
func (db *database) writeShare(ctx context.Context, conn *pgx.Conn, refused *refusedRows, lines []model.FeedLine) error {
	err := db.transact(ctx, conn, refused, refused.withCursors(lines, func(line *model.FeedLine, change *model.FeedChange) {
		refused.forget(line.Space, change)
	}))
	// A deferred trigger may judge several rows together, which a trial would part. So those are asked only once they have refused a commit.
	for _, how := range []trialKind{immediateTrial, deferredTrial} {
		if isAboutValues(err) {
			err = db.writeNarrowed(ctx, conn, refused, lines, how)
		}
	}
	return err
}

// A trialKind says whether a trial also fires the triggers that would wait for a commit.
type trialKind bool

const immediateTrial, deferredTrial trialKind = false, true

// writeNarrowed commits what passes its trials. It does not change the lines.
func (db *database) writeNarrowed(ctx context.Context, conn *pgx.Conn, refused *refusedRows, lines []model.FeedLine, how trialKind) error {
	var failure error
	due := replacements{}
	lines = refused.withCursors(lines, func(line *model.FeedLine, change *model.FeedChange) {
		if refused.forget(line.Space, change); failure == nil {
			failure = db.narrow(ctx, conn, refused, line, change, due, how)
		}
	})
	if failure != nil {
		return failure
	} else if err := db.transact(ctx, conn, refused, lines); err != nil {
		return err
	}
	return db.replaceErased(ctx, conn, refused, due)
}

// narrow takes out of a change what PostgreSQL refuses. If it refuses any removal whatever, that is noted under the empty id.
func (db *database) narrow(
	ctx context.Context, conn *pgx.Conn, refused *refusedRows, line *model.FeedLine, change *model.FeedChange, due replacements, how trialKind,
) (err error) {
	space, kept := line.Space, []json.RawMessage(nil)
	tryRecords := func(records []json.RawMessage) error {
		return db.try(ctx, conn, space, model.FeedChange{Collection: change.Collection, Records: records}, nil, how)
	}
	change.Records, err = sift(change.Records, tryRecords, func(record json.RawMessage, why error) {
		if refused.add(space, rowName{change.Collection, idOf(record)}, why); isFromTrigger(why) {
			kept = append(kept, record)
		} else {
			change.Removed = append(change.Removed, idOf(record))
		}
	})
	if err == nil && len(kept) > 0 {
		err = db.removeErased(ctx, conn, line, change, kept, due, how)
	}
	if err != nil || change.Range == nil && len(change.Removed) == 0 {
		return err
	}
	try := func() error { return db.try(ctx, conn, space, *change, refused.spared(space, change), how) }
	why := try()
	if isFromTrigger(why) {
		if err := db.spareRemovals(ctx, conn, refused, space, change, how); err != nil {
			return err
		}
		why = try()
	}
	if !isFromTrigger(why) {
		return why
	}
	refused.add(space, rowName{collection: change.Collection}, refusedRemoval{why}) // the trigger is for the statement
	change.Range, change.Removed = nil, nil
	return nil
}

// A refusedRemoval says why a row is still there.
type refusedRemoval struct{ error }

func (r refusedRemoval) Unwrap() error { return r.error }

// spareRemovals notes each row that a change would remove and a trigger keeps, and has the change leave it.
func (db *database) spareRemovals(
	ctx context.Context, conn *pgx.Conn, refused *refusedRows, space string, change *model.FeedChange, how trialKind,
) error {
	t, doomed := db.tables[change.Collection], slices.Clone(change.Removed)
	if change.Range != nil {
		kept := []string{}
		for _, record := range change.Records {
			kept = append(kept, t.sought(idOf(record)))
		}
		for _, id := range slices.Concat(doomed, refused.spared(space, change)) {
			kept = append(kept, t.sought(id))
		}
		from, arguments := t.inRange(&t.parts[0], space, change.Range, kept)
		found, _ := conn.Query(ctx, "SELECT id "+from, arguments...) // its error comes with the rows
		texts, err := pgx.CollectRows(found, pgx.RowTo[string])
		if err != nil {
			return err
		}
		for _, text := range texts {
			doomed = append(doomed, idOfText.Replace(text))
		}
	}
	try := func(ids []string) error {
		return db.try(ctx, conn, space, model.FeedChange{Collection: change.Collection, Removed: ids}, nil, how)
	}
	removed, err := sift(doomed, try, func(id string, why error) {
		refused.add(space, rowName{change.Collection, id}, refusedRemoval{why})
	})
	change.Removed = removed
	return err
}

// spared returns the ids in a change's range whose rows must stay, since a trigger has refused to let them be replaced.
func (r *refusedRows) spared(space string, change *model.FeedChange) (ids []string) {
	if change.Range == nil {
		return nil
	}
	for name, why := range (*r)[space] {
		if name.collection == change.Collection && change.Range.Holds(name.id) && isFromTrigger(why) {
			ids = append(ids, name.id)
		}
	}
	return ids
}

// awaitsTrigger reports whether a trigger has refused anything.
func (db *database) awaitsTrigger() bool {
	for _, refused := range db.refused {
		for _, names := range refused {
			for _, why := range names {
				if isFromTrigger(why) {
					return true
				}
			}
		}
	}
	return false
}

// try makes a change, and takes it back.
func (db *database) try(ctx context.Context, conn *pgx.Conn, space string, change model.FeedChange, spared []string, how trialKind) error {
	batch, trial := new(pgx.Batch), rows{table: db.tables[change.Collection], bySpace: map[string]map[string]row{}}
	if err := trial.add(batch, space, change, spared); err != nil {
		return err
	}
	if trial.flush(batch); how == deferredTrial {
		batch.Queue("SET CONSTRAINTS ALL IMMEDIATE")
	}
	tx, err := conn.BeginTx(ctx, db.fenced())
	if err != nil {
		return err
	}
	why := tx.SendBatch(ctx, batch).Close()
	return cmp.Or(tx.Rollback(ctx), why)
}

// withCursors has a copy of each change of some lines visited in turn. It returns those with the cursors that should then be stored.
func (r *refusedRows) withCursors(lines []model.FeedLine, visit func(line *model.FeedLine, change *model.FeedChange)) []model.FeedLine {
	lines = slices.Clone(lines)
	for i := range lines {
		line := &lines[i]
		line.Changes = slices.Clone(line.Changes)
		for j := range line.Changes {
			visit(line, &line.Changes[j])
		}
		if len((*r)[line.Space]) > 0 {
			line.Cursor = model.CopyAgain
		}
	}
	return lines
}

func (r *refusedRows) add(space string, name rowName, why error) {
	if *r == nil {
		*r = refusedRows{}
	}
	if (*r)[space] == nil {
		(*r)[space] = map[rowName]error{}
	}
	(*r)[space][name] = why
}

// forget drops the records that a change replaces or removes.
func (r *refusedRows) forget(space string, change *model.FeedChange) {
	names := (*r)[space]
	if names == nil {
		return
	} else if change.Range != nil {
		maps.DeleteFunc(names, func(name rowName, _ error) bool {
			return name.collection == change.Collection && change.Range.Holds(name.id)
		})
	}
	for _, id := range change.Removed {
		delete(names, rowName{change.Collection, id})
	}
	for _, record := range change.Records {
		delete(names, rowName{change.Collection, idOf(record)})
	}
	if len(names) == 0 {
		delete(*r, space)
	}
}

func idOf(record json.RawMessage) (id string) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(record, &fields) == nil {
		_ = json.Unmarshal(fields["id"], &id) // writing the record reports one that is malformed
	}
	return id
}

// sift returns the records or the removals that PostgreSQL takes, and tells of the others. It tries them in halves.
func sift[T any](all []T, try func([]T) error, refused func(one T, why error)) ([]T, error) {
	if len(all) == 0 {
		return nil, nil
	}
	if why := try(all); !isAboutValues(why) {
		return all, why
	} else if len(all) == 1 {
		refused(all[0], why)
		return nil, nil
	}
	first, err := sift(all[:len(all)/2], try, refused)
	if err != nil {
		return nil, err
	}
	rest, err := sift(all[len(all)/2:], try, refused)
	return slices.Concat(first, rest), err
}

// lacking returns an error for each space that has records with no row, which names the first of them.
func (db *database) lacking() (all []error) {
	for _, refused := range db.refused {
		for space, names := range refused {
			var first rowName
			for name := range names {
				if first == (rowName{}) || name.collection < first.collection || name.collection == first.collection && name.id < first.id {
					first = name
				}
			}
			what := fmt.Sprintf("rows that PostgreSQL refuses, such as %s %.80q", first.collection, first.id)
			if _, isRemoval := names[first].(refusedRemoval); isRemoval {
				what = "removals from " + first.collection + " that PostgreSQL refuses"
				if first.id != "" {
					what += fmt.Sprintf(", such as %.80q", first.id)
				}
			}
			why := fmt.Sprint(names[first])
			if slices.ContainsFunc(slices.Collect(maps.Values(names)), isFromTrigger) {
				why += "; a row that a trigger also refuses to delete, or to insert again with the values of your own columns, still has any values that have been erased since it was written"
			}
			all = append(all, fmt.Errorf("%s lacks %s: %s", space, what, why))
		}
	}
	return all
}
