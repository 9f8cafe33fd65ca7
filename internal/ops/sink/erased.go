package sink

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// A row that a trigger keeps as it was may have an erased value, if its space has had an erasure since the tables were last whole, and
// the row has a value that its record no longer has. Such a row is deleted, and comes back once the trigger takes it. But nothing could
// bring back a value in a column that the database's owner has added, so a row with one stays, and is reported.

// erasureSlack is how long before as_of an erasure still counts. Its time is taken before it is committed, and by another node's clock.
const erasureSlack = 10 * time.Minute

// removeErased has a change remove the rows of some refused records, if they may have erased values and PostgreSQL lets them go.
func (db *database) removeErased(ctx context.Context, conn *pgx.Conn, line *model.FeedLine, change *model.FeedChange, kept []json.RawMessage) error {
	if line.LastErasure.IsZero() {
		return nil
	}
	var asOf pgtype.Timestamptz
	if err := conn.QueryRow(ctx, "SELECT as_of FROM "+db.name(stateTable)).Scan(&asOf); err != nil || line.LastErasure.Before(asOf.Time.Add(-erasureSlack)) {
		return err
	}
	for _, record := range kept {
		t := db.tables[change.Collection]
		isOutdated, err := t.hasFormerValue(ctx, conn, line.Space, record)
		if err != nil {
			return err
		}
		isOwners, err := t.hasOwnersValue(ctx, conn, line.Space, idOf(record))
		if err != nil {
			return err
		} else if !isOutdated || isOwners {
			continue
		}
		removal := model.FeedChange{Collection: change.Collection, Removed: []string{idOf(record)}}
		if why := db.try(ctx, conn, line.Space, removal, nil); why == nil {
			change.Removed = append(change.Removed, removal.Removed...)
		} else if !isAboutValues(why) {
			return why
		}
	}
	return nil
}

// hasFormerValue reports whether a record's row has a value that the record does not.
func (t *table) hasFormerValue(ctx context.Context, conn *pgx.Conn, space string, record json.RawMessage) (has bool, _ error) {
	id, wanted, err := t.decode(record)
	for _, p := range t.parts {
		if err != nil || has {
			break
		}
		arguments := make([]any, 2+p.to-p.from)
		for i, text := range slices.Concat(row{[]byte(space), []byte(idText(id))}, wanted[p.from:p.to]) {
			arguments[i] = pgtype.FlatArray[pgtype.Text]{{String: string(text), Valid: text != nil}}
		}
		err = conn.QueryRow(ctx, p.hasOther, arguments...).Scan(&has)
	}
	if isAboutValues(err) { // no row can be equal to it
		return true, nil
	}
	return has, err
}

// hasOwnersValue reports whether a record's row has a value in a column that the sink does not write, and that is not generated.
func (t *table) hasOwnersValue(ctx context.Context, conn *pgx.Conn, space, id string) (has bool, err error) {
	for i := 0; i < len(t.parts) && err == nil && !has; i++ {
		p := &t.parts[i]
		own := slices.Concat([]string{`"space"`, `"id"`}, t.names[p.from:p.to])
		err = conn.QueryRow(ctx, p.hasAdded, space, t.sought(id), p.name, own).Scan(&has)
	}
	return has, err
}
