package sink

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A row that a trigger keeps as it was may have an erased value, if its space has had an erasure since the tables were last whole, and
// the row has a value that its record no longer has. Such a row is deleted, and comes back once the trigger takes it. But nothing could
// bring back a value in a column that the database's owner has added, so a row with one is instead deleted and inserted in one statement,
// which keeps that value. That is done only for a change that an erasure can have made. If a trigger refuses the new values, the row
// is updated or inserted with null in place of those that may be erased. If it refuses that too, the row is only reported.

// erasureSlack is how long before as_of an erasure still counts. Its time is taken before it is committed, and by another node's clock.
const erasureSlack = 10 * time.Minute

// replacements are the records whose rows are to be deleted and inserted in one statement.
type replacements map[placedRow]json.RawMessage

type placedRow struct {
	space string
	rowName
}

// removeErased has a change remove the rows of some refused records, if they may have erased values and PostgreSQL lets them go.
// Those that have a value of the owner's become due instead.
func (db *database) removeErased(
	ctx context.Context, conn *pgx.Conn, line *model.FeedLine, change *model.FeedChange, kept []json.RawMessage, due replacements, how trialKind,
) error {
	if line.LastErasure.IsZero() {
		return nil
	}
	var asOf pgtype.Timestamptz
	if err := conn.QueryRow(ctx, "SELECT as_of FROM "+db.name(stateTable)).Scan(&asOf); err != nil || line.LastErasure.Before(asOf.Time.Add(-erasureSlack)) {
		return err
	}
	for _, record := range kept {
		t := db.tables[change.Collection]
		_, isOwners, err := t.ownersColumns(ctx, conn, line.Space, idOf(record))
		if err != nil {
			return err
		}
		if isOutdated, err := t.hasFormerValue(ctx, conn, line.Space, record, isOwners); err != nil {
			return err
		} else if !isOutdated {
			continue
		} else if isOwners {
			due[placedRow{line.Space, rowName{change.Collection, idOf(record)}}] = record
			continue
		}
		removal := model.FeedChange{Collection: change.Collection, Removed: []string{idOf(record)}}
		if why := db.try(ctx, conn, line.Space, removal, nil, how); why == nil {
			change.Removed = append(change.Removed, removal.Removed...)
		} else if !isAboutValues(why) {
			return why
		}
	}
	return nil
}

// replaceErased replaces those rows that no later change has written or removed. They stay refused until the next try finds them right.
func (db *database) replaceErased(ctx context.Context, conn *pgx.Conn, refused *refusedRows, due replacements) error {
	for at, record := range due {
		if (*refused)[at.space][at.rowName] == nil {
			continue
		}
		t := db.tables[at.collection]
		owners, _, err := t.ownersColumns(ctx, conn, at.space, at.id)
		if err != nil {
			return err
		}
		id, wanted, err := t.decode(record)
		if err != nil {
			return err
		}
		for _, statement := range []func(i int) string{
			func(i int) string { return t.parts[i].replace(owners[i], false) },
			func(i int) string { return t.parts[i].empty },
			func(i int) string { return t.parts[i].replace(owners[i], true) },
		} {
			batch := new(pgx.Batch)
			for i, p := range t.parts {
				batch.Queue(statement(i), p.arguments(at.space, id, wanted)...)
			}
			err = pgx.BeginTxFunc(ctx, conn, db.fenced(), func(tx pgx.Tx) error { return tx.SendBatch(ctx, batch).Close() })
			if err == nil || !isAboutValues(err) {
				break
			}
		}
		if err != nil && !isAboutValues(err) {
			return err
		}
	}
	return nil
}

// isAsWritten reports whether a column of a table, which may be nil, is a plain field that no lens or formula fills.
// An erasure can empty such a column, but cannot give it another value.
func isAsWritten(lenses *lens.Translator, stored *schema.Table, c schema.Column) bool {
	return stored != nil && sqlTypes[c.Kind] != "jsonb" && slices.ContainsFunc(stored.Fields, func(f schema.Field) bool {
		slot := lenses.Slot(f.Slot)
		return f.Path == c.Path && slot.Def.Default == nil && len(slot.Field()) == 1 && !slot.HasFormula()
	})
}

// arguments returns those of a part's upsert for one row.
func (p *part) arguments(space, id string, wanted row) (arguments []any) {
	for _, text := range slices.Concat(row{[]byte(space), []byte(idText(id))}, wanted[p.from:p.to]) {
		arguments = append(arguments, pgtype.FlatArray[pgtype.Text]{{String: string(text), Valid: text != nil}})
	}
	return arguments
}

// hasFormerValue reports whether a record's row has a value that the record does not, or only one that an erasure can have taken.
func (t *table) hasFormerValue(ctx context.Context, conn *pgx.Conn, space string, record json.RawMessage, onlyErasable bool) (has bool, _ error) {
	id, wanted, err := t.decode(record)
	for i := 0; i < len(t.parts) && err == nil && !has; i++ {
		p := &t.parts[i]
		query := p.hasOther
		if onlyErasable {
			query = p.hasErasable
		}
		err = conn.QueryRow(ctx, query, p.arguments(space, id, wanted)...).Scan(&has)
	}
	if isAboutValues(err) { // no row can be equal to it
		return true, nil
	}
	return has, err
}

// ownersColumns returns, for each part, the quoted columns that the sink does not write and that are not generated.
// It reports whether a record's row has a value in any.
func (t *table) ownersColumns(ctx context.Context, conn *pgx.Conn, space, id string) (columns [][]string, isFilled bool, _ error) {
	columns = make([][]string, len(t.parts))
	for i, p := range t.parts {
		own, has := slices.Concat([]string{`"space"`, `"id"`}, t.names[p.from:p.to]), false
		if err := conn.QueryRow(ctx, p.added, space, t.sought(id), p.name, own).Scan(&columns[i], &has); err != nil {
			return nil, false, err
		}
		isFilled = isFilled || has
	}
	return columns, isFilled, nil
}
