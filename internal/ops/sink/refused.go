package sink

import (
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

// A rowName names a record within its space.
type rowName struct{ collection, id string }

// refusedRows has, by space, the records that have no row, and why.
type refusedRows map[string]map[rowName]error

// isAboutValues reports whether PostgreSQL has refused bad data or met one of its limits, or a trigger has raised an exception.
// That may have any code, and only those of class 40 ask for another try.
func isAboutValues(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return false
	}
	class := failure.Code[:2]
	return class == "22" || class == "54" || class == "P0" || failure.Routine == "exec_stmt_raise" && class != "40"
}

// writeShare commits lines in one transaction, but for the records that PostgreSQL refuses.
func (db *database) writeShare(ctx context.Context, conn *pgx.Conn, refused *refusedRows, lines []model.FeedLine) error {
	err := db.transact(ctx, conn, refused.withCursors(lines, refused.forget))
	if !isAboutValues(err) {
		return err
	}
	var failure error
	lines = refused.withCursors(lines, func(space string, change *model.FeedChange) {
		if refused.forget(space, change); failure == nil {
			change.Records, failure = db.sift(ctx, conn, space, change.Collection, change.Records, func(id string, why error) {
				change.Removed = append(change.Removed, id)
				refused.add(space, rowName{change.Collection, id}, why)
			})
		}
	})
	if failure != nil {
		return failure
	}
	return db.transact(ctx, conn, lines)
}

// withCursors has each change of some lines visited in turn. It returns them with the cursors that should then be stored.
func (r *refusedRows) withCursors(lines []model.FeedLine, visit func(space string, change *model.FeedChange)) []model.FeedLine {
	lines = slices.Clone(lines)
	for i := range lines {
		line := &lines[i]
		for j := range line.Changes {
			visit(line.Space, &line.Changes[j])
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

// sift returns the records that PostgreSQL takes, and tells of the others. It tries them in halves, and commits none.
func (db *database) sift(
	ctx context.Context, conn *pgx.Conn, space, collection string, records []json.RawMessage, refused func(id string, why error),
) ([]json.RawMessage, error) {
	if len(records) == 0 {
		return nil, nil
	}
	batch, trial := new(pgx.Batch), rows{table: db.tables[collection], bySpace: map[string]map[string]row{}}
	if err := trial.add(batch, space, model.FeedChange{Records: records}); err != nil {
		return nil, err
	}
	trial.flush(batch)
	tx, err := conn.BeginTx(ctx, db.fenced())
	if err != nil {
		return nil, err
	}
	why := tx.SendBatch(ctx, batch).Close()
	if err := tx.Rollback(ctx); err != nil || !isAboutValues(why) {
		return records, errors.Join(why, err)
	} else if len(records) == 1 {
		refused(idOf(records[0]), why)
		return nil, nil
	}
	first, err := db.sift(ctx, conn, space, collection, records[:len(records)/2], refused)
	if err != nil {
		return nil, err
	}
	rest, err := db.sift(ctx, conn, space, collection, records[len(records)/2:], refused)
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
			all = append(all, fmt.Errorf("%s lacks rows that PostgreSQL refuses, such as %s %.80q: %v", space, first.collection, first.id, names[first]))
		}
	}
	return all
}
