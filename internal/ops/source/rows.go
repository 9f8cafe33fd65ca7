package source

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

const (
	// beginWrites has a row that somebody has locked wait for a later round, and has each statement fail by itself.
	beginWrites = "BEGIN; SET LOCAL lock_timeout = '100ms'; SET LOCAL statement_timeout = '30s'; SET CONSTRAINTS ALL IMMEDIATE"
	// useOwnTimes gives triggers and defaults the database's own zone and style of dates, and useFixedTimes is for reading again.
	useOwnTimes   = "SELECT set_config('TimeZone', NULL, true), set_config('DateStyle', NULL, true)"
	useFixedTimes = "SELECT set_config('TimeZone', 'UTC', true), set_config('DateStyle', 'ISO', true)"
)

// A write is a change to one of the database's own rows.
type write struct {
	*candidate
	verb verb
	// version is the xmin that the row must have.
	version string
	// columns has the text that each is given, and values the same for the shadow.
	columns map[string]*string
	values  values
	isMove  bool
	// texts has all the columns of a row that it removes, or else those that it has written or filled, as the row then has them.
	texts map[string]*string
}

type verb int

const (
	insert verb = iota
	update
	remove
)

func joined(columns []*column, format, separator string) string {
	var parts []string
	for _, c := range columns {
		parts = append(parts, fmt.Sprintf(format, c.quoted()))
	}
	return strings.Join(parts, separator)
}

// A storedRow is the xmin of a row, and some of its columns as the stream would have them.
type storedRow struct {
	version string
	texts   map[string]*string
}

// readRows adds those of some rows that exist. Their ids must fit the key's type. The lock is a clause such as FOR UPDATE, or empty.
func (r *session) readRows(ctx context.Context, into map[key]storedRow, t *table, ids []string, columns []*column, lock string) error {
	if len(ids) == 0 {
		return nil
	}
	var arrays, names, matches []string
	args := []any{pgx.QueryResultFormats{pgx.TextFormatCode}}
	for i, c := range t.key {
		texts := make([]*string, len(ids))
		for at, id := range ids {
			texts[at] = keyOf(t.key, id)[c.name]
		}
		args, arrays, names = append(args, texts), append(arrays, fmt.Sprintf("$%d::text[]", i+1)), append(names, fmt.Sprint("k", i))
		matches = append(matches, fmt.Sprintf("t.%s = k.k%d::%s", c.quoted(), i, c.sqlType))
	}
	rows, _ := r.conn.Query(ctx, fmt.Sprintf(`SELECT k.at, found.* FROM unnest(%s) WITH ORDINALITY k(%s, at), LATERAL (SELECT t.xmin%s FROM %s t WHERE %s OFFSET 0 %s) found`,
		strings.Join(arrays, ", "), strings.Join(names, ", "), joined(columns, ", t.%s", ""), t.name, strings.Join(matches, " AND "), lock), args...)
	var at int
	_, err := pgx.ForEachRow(rows, append([]any{&at}, make([]any, 1+len(columns))...), func() error {
		cells := rows.RawValues()
		row := storedRow{version: string(cells[1]), texts: map[string]*string{}}
		for i, c := range columns {
			if row.texts[c.name] = nil; cells[2+i] != nil {
				row.texts[c.name] = new(string(cells[2+i]))
			}
		}
		into[key{t.name, ids[at-1]}] = row
		return nil
	})
	return err
}

// rowVersions reads each row that a shadow says is there.
func (r *session) rowVersions(ctx context.Context, keys []key) (map[key]storedRow, error) {
	all, rows := shadows{}, map[key]storedRow{}
	err := r.loadShadows(ctx, all, keys)
	for _, t := range r.tables {
		var ids []string
		for _, k := range keys {
			if k.table == t.name && t.writesBack() && all[k].known()[lifeOf] == live {
				ids = append(ids, k.id)
			}
		}
		if err == nil {
			err = r.readRows(ctx, rows, t, ids, nil, "")
		}
	}
	return rows, err
}

func byNumber(a, b *column) int { return int(a.number - b.number) }

// readTexts gives some writes their [write.texts]. It locks a row whose delete could cascade: a delete that had to wait for a transaction
// would not see the rows by which that refers to it, and would take those along.
func (r *session) readTexts(ctx context.Context, writes []*write) error {
	rows := map[key]storedRow{}
	for _, t := range r.tables {
		var ids []string
		columns, lock := map[string]*column{}, ""
		for _, c := range t.key {
			columns[c.name] = c
		}
		for _, w := range writes {
			if w.table != t {
				continue
			}
			if ids = append(ids, w.id); w.verb == remove && len(t.cascades) > 0 {
				lock = "FOR UPDATE"
			}
			for _, c := range t.restorable {
				if _, isWritten := w.columns[c.name]; isWritten || w.verb == remove || w.verb == insert && c.path != "" {
					columns[c.name] = c
				}
			}
		}
		if err := r.readRows(ctx, rows, t, ids, slices.SortedFunc(maps.Values(columns), byNumber), lock); err != nil {
			return blame(err)
		}
	}
	for _, w := range writes {
		w.texts = rows[w.key].texts
	}
	return nil
}

// statement returns SQL that gives a row if the write has taken effect. That says whether the row has the key that it should.
// Each parameter is text, which PostgreSQL reads as its column's type.
func (w *write) statement() (sql string, args []any, _ error) {
	t, key := w.table, keyOf(w.table.key, w.id)
	if key == nil {
		return "", nil, fmt.Errorf("its id is not the %d columns of the primary key, joined by commas", len(t.key))
	}
	each := func(texts map[string]*string, format, separator string) string {
		var parts []string
		for _, name := range slices.Sorted(maps.Keys(texts)) {
			if args = append(args, nil); texts[name] != nil {
				args[len(args)-1] = *texts[name]
			}
			parts = append(parts, fmt.Sprintf(format, pgx.Identifier{name}.Sanitize(), len(args)))
		}
		return strings.Join(parts, separator)
	}
	hasKey, given := each(key, "t.%s = $%d", " AND "), maps.Clone(w.columns)
	if w.verb == insert {
		maps.Copy(given, key)
		overriding := ""
		if w.shadow.Removed != nil {
			overriding = "OVERRIDING SYSTEM VALUE"
		}
		var names []string
		for _, name := range slices.Sorted(maps.Keys(given)) {
			names = append(names, pgx.Identifier{name}.Sanitize())
		}
		sql = fmt.Sprintf("INSERT INTO %s AS t (%s) %s VALUES (%s) ON CONFLICT (%s) DO NOTHING",
			t.name, strings.Join(names, ", "), overriding, each(given, "$%[2]d", ", "), joined(t.key, "%s", ", "))
		return sql + " RETURNING " + hasKey, args, nil
	}
	args = append(args, w.version)
	isUnchanged := fmt.Sprintf("%s AND t.xmin::text = $%d", hasKey, len(args))
	if w.verb == update {
		maps.DeleteFunc(given, func(name string, _ *string) bool { return key[name] != nil })
		sql = fmt.Sprintf("UPDATE %s t SET %s WHERE %s", t.name, each(given, "%s = $%d", ", "), isUnchanged)
	} else {
		sql = fmt.Sprintf("DELETE FROM %s t WHERE %s", t.name, strings.Join(append([]string{isUnchanged}, t.unreferenced()...), " AND "))
	}
	return sql + " RETURNING " + hasKey, args, nil
}

// A rowRefusal is an error for which the write of one row may be to blame.
type rowRefusal struct{ error }

// writeRows returns the problems of the writes that took no effect. It writes all in one transaction, unless the database refuses some.
func (r *session) writeRows(ctx context.Context, writes []*write) (problems []problem, _ error) {
	if len(writes) == 0 {
		return nil, nil
	}
	missed, err := r.writeTogether(ctx, writes)
	if _, isRefused := errors.AsType[rowRefusal](err); !isRefused {
		for _, w := range missed {
			reason := w.whyMissed()
			problems = append(problems, w.waits(reason))
		}
		return problems, err
	} else if len(writes) == 1 {
		return []problem{writes[0].waits("the database refuses the record: " + err.Error())}, nil
	}
	problems, err = r.writeRows(ctx, writes[:len(writes)/2])
	if err != nil {
		return nil, err
	}
	others, err := r.writeRows(ctx, writes[len(writes)/2:])
	return append(problems, others...), err
}

// whyMissed is the reason for a write that changed no row. Most often the row has just changed, and the next try succeeds.
func (w *write) whyMissed() string {
	if w.lead.Misses++; w.lead.Misses <= maxQuietMisses {
		return ""
	} else if w.verb == remove && len(w.table.cascades) > 0 {
		return whyStillReferenced
	}
	return "the record cannot be written: its row keeps changing, or a trigger skips the write"
}

const maxQuietMisses = 5

func (r *session) writeTogether(ctx context.Context, writes []*write) (missed []*write, err error) {
	tx, err := r.conn.BeginTx(ctx, pgx.TxOptions{BeginQuery: beginWrites})
	if err != nil {
		return nil, err
	}
	defer func() { _ = tx.Rollback(ctx) }() // it does nothing after a commit, and closes the connection if it fails
	isRemoval := func(w *write) bool { return w.verb == remove }
	if err := r.readTexts(ctx, slices.DeleteFunc(slices.Clone(writes), func(w *write) bool { return !isRemoval(w) })); err != nil {
		return nil, err
	}
	done, missed, err := r.runWrites(ctx, writes)
	if err != nil {
		return nil, err
	} else if err := r.readTexts(ctx, slices.DeleteFunc(slices.Clone(done), isRemoval)); err != nil {
		return nil, err
	}
	for _, w := range done {
		if id := idOf(w.table.key, w.texts); w.texts != nil && id != w.id {
			return nil, rowRefusal{fmt.Errorf("it would store the id as %.80q", id)}
		}
	}
	c := r.begin()
	c.saveWritten(done)
	if err := c.do(ctx); err != nil {
		return nil, err
	}
	return missed, tx.Commit(ctx)
}

func (r *session) runWrites(ctx context.Context, writes []*write) (done, missed []*write, _ error) {
	var statements pgx.Batch
	statements.Queue(useOwnTimes)
	for _, w := range writes {
		sql, args, err := w.statement()
		if err != nil {
			return nil, nil, rowRefusal{err}
		}
		checkCascades := w.watchCascades(&statements)
		statements.Queue(sql, args...).QueryRow(func(row pgx.Row) error {
			var hasKey bool
			if err := row.Scan(&hasKey); err == pgx.ErrNoRows {
				missed = append(missed, w)
				return nil
			} else if err != nil {
				return err
			} else if !hasKey {
				return rowRefusal{errors.New("it would store the row under another id")}
			}
			done = append(done, w)
			return nil
		})
		checkCascades()
	}
	statements.Queue(useFixedTimes)
	err := r.conn.SendBatch(ctx, &statements).Close()
	return done, missed, blame(err)
}

// blame marks any error of a statement that has left the connection whole.
func blame(err error) error {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.SeverityUnlocalized == "ERROR" {
		return rowRefusal{errors.New(failure.Message)}
	}
	return err
}

func (c *commit) saveWritten(writes []*write) {
	all := shadows{}
	var keys []key
	var written []*candidate
	for _, w := range writes {
		all[w.key], keys, written = w.shadowAfter(c.state.Batches+1), append(keys, w.key), append(written, w.candidate)
	}
	c.saveShadows(all, keys)
	c.savePositions(written)
}

// savePositions notes where some records had values that their rows now have, so that a restore to an earlier point lists those rows.
func (c *commit) savePositions(candidates []*candidate) {
	if len(candidates) == 0 {
		return
	}
	var keys []key
	var spaces []string
	var positions []uint64
	for _, seen := range candidates {
		keys, spaces, positions = append(keys, seen.key), append(spaces, seen.Space), append(positions, seen.At.Cursor.Position)
	}
	tables, ids := c.columnsOf(keys)
	c.queue(`INSERT INTO @.written SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::bigint[])
		ON CONFLICT ("table", id) DO UPDATE SET space = excluded.space, position = excluded.position`, tables, ids, spaces, positions)
}

// shadowAfter gives the shadow the record's values, so that the stream brings as changes only what the database has made of those.
// If that is something else already, the shadow has it and holds the record's, since the stream leaves out a large value that a trigger has kept.
// A move is left to the stream, which puts it in the journal.
func (w *write) shadowAfter(nextBatch int64) *shadow {
	s := *w.shadow
	s.Values, s.Held, s.Falls, s.Removed = maps.Clone(s.Values), maps.Clone(s.Held), maps.Clone(s.Falls), nil
	if maps.Copy(s.Values, w.values); w.isMove {
		s.Arrived, s.ArrivedIn = w.Space, w.At.Cursor.Epoch
	}
	if s.Defaults = nil; w.verb == remove && w.Absence != admin.Erased {
		s.Removed = w.texts
	} else if w.verb == insert {
		s.noteDefaults(w)
	}
	for _, c := range w.table.used {
		v, isWritten := w.values[c.path]
		if isWritten && w.table.isSum(c.path) {
			s.noteDirection(c.path, w.shadow.Values[c.path], v)
			s.share(func(path string) bool { return path == c.path })
		}
		if _, isDefault := s.Defaults[c.path]; isDefault {
			continue
		} else if text := w.texts[c.name]; isWritten && text != nil {
			if made, err := c.read(*text, w.zone); err == nil && !c.isSame(v, made, w.zone) {
				s.Values[c.path] = made
				s.hold(values{c.path: v}, nextBatch)
			}
		}
	}
	return &s
}

func (s *shadow) noteDirection(path string, from, to any) {
	if figure(to) >= figure(from) {
		delete(s.Falls, path)
		return
	} else if s.Falls == nil {
		s.Falls = map[string]bool{}
	}
	s.Falls[path] = true
}
