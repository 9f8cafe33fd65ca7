package source

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// toFormat2 is what release 0.5 has added to the layout. The key lets the state be updated in a database that is published whole.
// A shadow with no parent has its space in that column.
const toFormat2 = `ALTER TABLE @.state ADD is_only boolean PRIMARY KEY DEFAULT true;
	UPDATE @.shadows SET parent = substring(data FROM '"[$]space":"([^"]+)"') WHERE parent IS NULL;
	CREATE TABLE @.verdicts (name text PRIMARY KEY, is_held boolean NOT NULL, data bytea NOT NULL, since timestamptz NOT NULL DEFAULT clock_timestamp());
	CREATE TABLE @.kept ("table" text, id text, space text NOT NULL, PRIMARY KEY ("table", id));
	INSERT INTO @.kept SELECT p."table", p.id, parent FROM @.problems p JOIN @.shadows s ON s."table" = p."table" AND s.id = p.id
		WHERE kind = 'restored' AND parent IS NOT NULL AND strpos(data, '"$parent":') = 0`

// completeState adds what format 1 lacks, and stores nothing. That did not have the slot's position, so the slot is believed this once.
// Its signature is of another form, so the tables are then compared with their shadows.
func (db *store) completeState(ctx context.Context) error {
	var position string
	err := db.conn.QueryRow(ctx, "SELECT coalesce((SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = $1), '0/0')::text", db.slot).Scan(&position)
	if err != nil {
		return err
	} else if db.state.Confirmed, err = pglogrepl.ParseLSN(position); err != nil {
		return err
	} else if !db.state.IsCopied { // the next copy would have made a new slot
		db.state.Confirmed = 0
	} else if db.state.Confirmed == 0 { // so that the slot is missed
		db.state.Confirmed = 1
	}
	db.state.System = db.system
	return nil
}

func (db *store) isOld() bool { return db.state.Format < storeFormat }

// upgrade brings a store of format 1 up to date. Release 0.4 then refuses it, so this waits until the tables have been checked.
func (db *store) upgrade(ctx context.Context) error {
	if !db.isOld() {
		return nil
	}
	db.state.Format = storeFormat
	return db.inTransaction(ctx, func(c *commit) error {
		c.saveState()
		if _, err := db.conn.Exec(ctx, db.sql(toFormat2)); err != nil {
			return err
		}
		return c.upgradeFromJournal(ctx)
	})
}

// upgradeFromJournal finds two things that format 1 had only there: the verdicts that may change, and the values that deferred parts replace.
func (c *commit) upgradeFromJournal(ctx context.Context) error {
	rows := shadows{}
	waiting, err := c.queryKeys(ctx, `SELECT "table", id FROM @.shadows WHERE strpos(data, '"deferred":[') > 0`)
	if err != nil {
		return err
	} else if err := c.loadShadows(ctx, rows, waiting); err != nil {
		return err
	}
	var held []string
	if err := c.conn.QueryRow(ctx, c.sql("SELECT ARRAY(SELECT DISTINCT detail FROM @.problems WHERE kind = $1)"), undecided).Scan(&held); err != nil {
		return err
	}
	err = c.eachBatch(ctx, "outcomes IS NOT NULL", func(b *batch) error {
		for i, e := range b.Edits {
			isHeld := slices.Contains(held, editName(e.Space, e.Seq))
			if was := b.outcomes[i]; (was.IsRefused || isHeld) && e.Origin == 0 && !b.isRewound {
				c.saveVerdict(openVerdict{e, b.number, i, cmp.Or(was.Elsewhere, e.Space)}, isHeld)
			}
			for _, row := range e.Rows {
				if s := rows[row.key()]; s != nil {
					s.giveBase(b.number, row.Was)
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	lines, err := c.details(ctx, restored, waiting)
	for k, s := range rows {
		var lost values
		_ = json.Unmarshal([]byte(lines[k]), &lost) // most have no line
		s.holdOnlyLaterChanges(lost)
	}
	c.saveShadows(rows, waiting)
	return err
}

// noteForgotten sets [space.ForgottenUpTo], if a copy is the first since release 0.4 and the cluster has been restored.
func (r *session) noteForgotten(ctx context.Context, heads map[string]string) error {
	if !r.tables.writesBack() || !r.mayHaveOldLosses() {
		return nil
	}
	for name, cursor := range heads {
		at, err := model.ParseCursor(cursor)
		if err != nil {
			return err
		}
		r.space(name).ForgottenUpTo = max(r.space(name).ForgottenUpTo, at.Position)
	}
	c := r.begin()
	c.saveSpaces(slices.Collect(maps.Keys(heads)))
	return c.do(ctx)
}

// noteFalls gives a shadow of release 0.4 its [shadow.Falls]: the sums that are lower in the record by just what the edits have taken off
// which the feed has yet to bring. Those have lost nothing in a restore, so the row's line ends when the edits come.
func (c *comparison) noteFalls(ctx context.Context, t *table, row *shadow, s shown) error {
	known := row.known()
	for _, column := range t.used {
		was, is := figure(known[column.path]), figure(valueAt(s.record, column.path))
		if !column.isWrittenBack || !t.isSum(column.path) || is >= was {
			continue
		}
		unread, err := c.unreadChange(ctx, t, s.id, column.path)
		if err != nil {
			return err
		} else if math.Abs(was+unread-is) <= roundingShare*max(math.Abs(was), math.Abs(is)) {
			row.noteDirection(column.path, was, is)
			c.changed[key{t.name, s.id}] = row
		}
	}
	return nil
}

// roundingShare is by how much of their size two sums of the same fractions may differ.
const roundingShare = 1e-12

// unreadChange returns what others have added to a record's sum since the source's cursor, as far as the log shows.
func (c *comparison) unreadChange(ctx context.Context, t *table, id, path string) (change float64, _ error) {
	cursor, _ := model.ParseCursor(c.space(c.name).Cursor) // a space with none is read from its start
	for after := &cursor; after != nil; {
		page, err := c.Client.History(ctx, c.name, t.shape.Name, id, c.Version, after.Position)
		if admin.Is(err, model.NoRecord) { // it has just left
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		for _, event := range page.History {
			op := event.Translated
			if op != nil && op.ID == id && op.Collection == t.shape.Name && event.Author != c.state.Writer {
				change += figure(valueAt(op.Set, path)) - figure(valueAt(event.Previous, path))
			}
		}
		after = page.Next
	}
	return change, nil
}

// listDifferences keeps each row of a restored space that differs from its record, since any of them may have the only copy of some work.
func (r *session) listDifferences(ctx context.Context, space string) (err error) {
	c := r.newComparison(space)
	for c.keepsAll = true; len(c.left) > 0 && err == nil; {
		err = c.step(ctx)
	}
	return err
}

func (s *shadow) giveBase(batch int64, was values) {
	for i, part := range s.Deferred {
		if part.Batch == batch {
			s.Deferred[i].Was = was
		}
	}
}

// holdOnlyLaterChanges converts a shadow that holds the values from before its deferred parts. It should hold those that the row had at
// the restore, which its line has if devices had changed them, and the last part otherwise.
func (s *shadow) holdOnlyLaterChanges(lost values) {
	known, after := s.known(), values{}
	for i, part := range s.Deferred {
		if part.Was == nil { // the journal has been trimmed
			s.Deferred[i].Was = replaced(known, part.Values)
		}
		maps.Copy(known, part.Values)
		maps.Copy(after, part.Values)
	}
	for name, v := range after {
		if kept, isKept := lost[name]; isKept {
			v = kept
		}
		if isField(name) {
			delete(s.Held, name)
			s.hold(replaced(values{name: v}, values{name: s.Values[name]}), s.Deferred[len(s.Deferred)-1].Batch+1)
		}
	}
}
