package sink

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/segmentio/encoding/json"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// maxNameBytes is PostgreSQL's limit, past which it cuts a name short.
const maxNameBytes = 63

// maxPartColumns is how many columns always fit in a row, which has 8 KB. Each takes up to 27 bytes there, since
// PostgreSQL stores a longer value elsewhere. That leaves room for the key, and for columns that the owner adds.
const maxPartColumns = 250

// hashedKey stands for the key where an id may be too long for an index. To cast text to bytes would read its backslashes as escapes.
const hashedKey = `space, sha256(replace(id, E'\\', E'\\\\')::bytea)`

// sqlTypes has the kinds that are not text.
var sqlTypes = map[schema.Kind]string{
	schema.Int: "bigint", schema.Number: "double precision", schema.Bool: "boolean", schema.Decimal: "numeric",
	schema.Timestamp: "timestamptz", schema.Date: "date", schema.Bytes: "bytea",
	schema.JSON: "jsonb", schema.Array: "jsonb", schema.Map: "jsonb", schema.Object: "jsonb",
}

// systemColumns are names that a table cannot give to a field.
var systemColumns = []string{"space", "id", "tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"}

// A table holds one collection. If that has too many columns for one row, they are stored in several parts, which a view joins.
type table struct {
	names, types []string // of the columns after the space and the id
	fields       *object
	longIDs      bool // its ids come from values, so they may be of any length
	isRecoded    bool // the database does not store text as UTF-8
	// isAsWritten has the columns that show what was written to them, and nothing of any other record.
	isAsWritten []bool
	parts       []part
	// Indexes are made after all tables, so that PostgreSQL gives none the name of one.
	create, index string
}

// A part stores some of the columns of a table, and has the statements that write them.
type part struct {
	name     string // with its schema, and quoted
	from, to int

	create, index, upsert, remove string
	// after and through end a statement about the rows in a range.
	after, through string
	// hasOther takes the arguments of upsert, and asks whether any value of a stored row would be replaced.
	hasOther string
	// hasErasable is hasOther for the changes that an erasure can make.
	hasErasable string
	// replace returns a statement that takes those too. It deletes a row and inserts it anew, with some of the owner's columns as they were.
	// With isEmptied, the row keeps its own values too, but for those that an erasure may have changed, which become null.
	replace func(owners []string, isEmptied bool) string
	// empty takes them too, and makes that second change by an update, for a trigger that refuses only inserts.
	empty string
	// added takes a space, an id, the part's name and its quoted columns. It lists the other columns, and whether that row fills any.
	added string
}

// An object says where each key of a JSON object goes: to a column, or to another object.
type object struct {
	column int
	keys   map[string]*object
}

func tablesOf(lenses *lens.Translator, version *schema.Version, within string, isRecoded bool) map[string]*table {
	tables, taken := map[string]*table{}, []string{stateTable, cursorTable}
	qualified := func(name string) string { return pgx.Identifier{within, claim(&taken, name)}.Sanitize() }
	for _, collection := range version.Collections() {
		columns := lenses.Catalog().Columns(version, collection)
		t, sources := newTable(columns), version.Sources(collection)
		for _, c := range columns {
			t.isAsWritten = append(t.isAsWritten, isAsWritten(lenses, version.Table(collection), c))
		}
		t.longIDs, t.isRecoded = len(sources) > 0 && sources[0].Source.Kind != schema.Union, isRecoded
		t.layOut(qualified(collection), func(number int) string { return qualified(fmt.Sprint(stateTable, "_", collection, "_", number)) })
		tables[collection] = t
	}
	return tables
}

// claim returns the nearest name that fits, and that is not taken.
func claim(taken *[]string, name string) string {
	for ; ; name += "_" {
		fitted := name
		if len(name) > maxNameBytes {
			fitted = fmt.Sprintf("%s_%08x", strings.ToValidUTF8(name[:maxNameBytes-9], ""), uint32(xxh3.HashString(name)))
		}
		if !slices.Contains(*taken, fitted) {
			*taken = append(*taken, fitted)
			return fitted
		}
	}
}

func newTable(columns []schema.Column) *table {
	t, taken := &table{names: make([]string, len(columns)), fields: &object{keys: map[string]*object{}}}, slices.Clone(systemColumns)
	for _, nested := range []bool{false, true} { // a field named site_city keeps its name, and site.city gives way
		for i, c := range columns {
			if strings.Contains(c.Path, ".") == nested {
				t.names[i] = pgx.Identifier{claim(&taken, c.FlatName())}.Sanitize()
			}
		}
	}
	for i, c := range columns {
		at := t.fields
		for key := range strings.SplitSeq(c.Path, ".") {
			if at.keys == nil {
				at.keys = map[string]*object{}
			}
			at.keys[key] = cmp.Or(at.keys[key], new(object))
			at = at.keys[key]
		}
		at.column, t.types = i, append(t.types, cmp.Or(sqlTypes[c.Kind], "text"))
	}
	return t
}

// layOut divides the columns among parts.
func (t *table) layOut(name string, partName func(number int) string) {
	if len(t.names) <= maxPartColumns {
		t.parts = []part{t.newPart(name, 0, len(t.names))}
		t.create, t.index = t.parts[0].create, t.parts[0].index
		return
	}
	var joined string
	for from := 0; from < len(t.names); from += maxPartColumns {
		stored := partName(len(t.parts) + 1)
		p := t.newPart(stored, from, min(from+maxPartColumns, len(t.names)))
		if t.parts, t.create, t.index = append(t.parts, p), t.create+p.create+"; ", t.index+p.index+"; "; from == 0 {
			joined = stored
		} else {
			joined += " LEFT JOIN " + stored + " USING (space, id)"
		}
	}
	t.create += fmt.Sprintf("CREATE VIEW %s AS SELECT space, id, %s FROM %s", name, strings.Join(t.names, ", "), joined)
}

func (t *table) newPart(name string, from, to int) part {
	p, names := part{name: name, from: from, to: to}, t.names[from:to]
	var definitions, arrays, aliases, values, sets, olds, news, others, erasable, emptied, empties string
	for i, sqlType := range t.types[from:to] {
		definitions += fmt.Sprintf(", %s %s", names[i], sqlType)
		arrays, aliases = arrays+fmt.Sprintf(", unnest($%d::text[])", i+3), aliases+fmt.Sprintf(", c%d", i)
		value := fmt.Sprintf("u.c%d::%s", i, sqlType)
		if sqlType == "bytea" {
			value = fmt.Sprintf("decode(u.c%d, 'base64')", i)
		}
		isOther := fmt.Sprintf("t.%s IS NOT NULL AND t.%[1]s IS DISTINCT FROM %s", names[i], value)
		isErasable := isOther
		if t.isAsWritten[from+i] {
			isErasable += fmt.Sprintf(" AND u.c%d IS NULL", i)
		}
		values, others, erasable = values+", "+value, others+" OR "+isOther, erasable+" OR "+isErasable
		unlessErasable := fmt.Sprintf("CASE WHEN %s THEN NULL ELSE t.%s END", isErasable, names[i])
		emptied, empties = emptied+", "+unlessErasable, empties+", "+names[i]+" = "+unlessErasable
		sets, olds, news = sets+fmt.Sprintf(", %s = excluded.%[1]s", names[i]), olds+", t."+names[i], news+", excluded."+names[i]
	}
	key := "space, id"
	p.index = "ALTER TABLE " + name + " ADD PRIMARY KEY (space, id)"
	if t.longIDs { // the second index is for the owner's joins
		key = hashedKey
		p.index = fmt.Sprintf("CREATE UNIQUE INDEX ON %s (%s); CREATE INDEX ON %[1]s USING hash (id); ALTER TABLE %[1]s REPLICA IDENTITY FULL", name, key)
	}
	// Ids sort by their bytes, as the feed's ranges do. The room left in each page lets most updates skip the index.
	p.create = fmt.Sprintf(`CREATE TABLE %s (space text COLLATE "C" NOT NULL, id text COLLATE "C" NOT NULL%s) WITH (fillfactor = 80)`, name, definitions)
	conflict := "NOTHING"
	if len(names) > 0 { // comparing images tells 1.5 from 1.50
		conflict = fmt.Sprintf("UPDATE SET %s WHERE record_image_ne(ROW(%s), ROW(%s))", sets[2:], olds[2:], news[2:])
	}
	given := fmt.Sprintf("(SELECT unnest($1::text[]), unnest($2::text[])%s) u (space, id%s)", arrays, aliases)
	p.upsert = fmt.Sprintf("INSERT INTO %s AS t (%s) SELECT space, id%s FROM %s ON CONFLICT (%s) DO %s",
		name, strings.Join(append([]string{"space", "id"}, names...), ", "), values, given, key, conflict)
	exists := fmt.Sprintf("SELECT EXISTS (SELECT FROM %s t JOIN %s USING (space, id) WHERE false", name, given)
	p.hasOther, p.hasErasable = exists+others+")", exists+erasable+")"
	p.empty = fmt.Sprintf("UPDATE %s t SET id = t.id%s FROM %s WHERE t.space = u.space AND t.id = u.id", name, empties, given)
	p.replace = func(owners []string, isEmptied bool) string {
		kept := values
		if isEmptied {
			kept = emptied
		}
		for _, column := range owners {
			kept += ", t." + column
		}
		return fmt.Sprintf(`WITH gone AS (DELETE FROM %s t USING %s WHERE t.space = u.space AND t.id = u.id RETURNING t.*)
			INSERT INTO %[1]s (%[3]s) OVERRIDING SYSTEM VALUE SELECT space, id%s FROM gone t JOIN %[2]s USING (space, id)`,
			name, given, strings.Join(slices.Concat([]string{"space", "id"}, names, owners), ", "), kept)
	}
	id := "id"
	if t.isRecoded {
		id = `encode(convert_to(id, 'UTF8'), 'hex') COLLATE "C"`
	}
	p.added = fmt.Sprintf(`SELECT array_agg(quote_ident(attname)), coalesce(bool_or(cells -> attname::text <> 'null'), false)
		FROM (SELECT to_jsonb(t.*) AS cells FROM %s t WHERE space = $1 AND %s = $2) stored, pg_attribute
		WHERE attrelid = $3::text::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND '"' || attname || '"' <> ALL($4::text[])`, name, id)
	p.remove = fmt.Sprintf("DELETE FROM %s WHERE space = $1 AND %s = ANY($2::text[])", name, id)
	p.after = fmt.Sprintf("FROM %s WHERE space = $1 AND %s NOT IN (SELECT unnest($2::text[])) AND %[2]s > $3", name, id)
	p.through = p.after + " AND " + id + " <= $4"
	return p
}

// sought returns an id as the statements that remove rows compare it. Another encoding may lack its characters, or order them differently.
func (t *table) sought(id string) string {
	if t.isRecoded {
		return hex.EncodeToString([]byte(idText(id)))
	}
	return idText(id)
}

// A row has the text of each column, or nil for null. A nil row has been removed.
type row [][]byte

// rows are what one transaction is to write to a table. Only the last state of each is kept.
type rows struct {
	*table
	bySpace map[string]map[string]row
}

// add takes in a change. What a range removes is queued at once, and so runs before the rows are written. It leaves the spared ids.
func (r *rows) add(batch *pgx.Batch, space string, change model.FeedChange, spared []string) error {
	if r.bySpace[space] == nil {
		r.bySpace[space] = map[string]row{}
	}
	byID, kept := r.bySpace[space], []string{}
	for _, id := range spared {
		kept = append(kept, r.sought(id))
	}
	if change.Range != nil {
		maps.DeleteFunc(byID, func(id string, _ row) bool { return change.Range.Holds(id) })
	}
	for _, record := range change.Records {
		id, row, err := r.decode(record)
		if err != nil {
			return err
		}
		if byID[id] = row; change.Range != nil {
			kept = append(kept, r.sought(id))
		}
	}
	for _, id := range change.Removed {
		byID[id] = nil
	}
	for i := 0; i < len(r.parts) && change.Range != nil; i++ {
		from, arguments := r.inRange(&r.parts[i], space, change.Range, kept)
		batch.Queue("DELETE "+from, arguments...)
	}
	return nil
}

// inRange returns the end of a statement about a part's rows in a range, but for some ids as they are [table.sought].
func (t *table) inRange(p *part, space string, span *model.IDRange, but []string) (from string, arguments []any) {
	if span.Through == nil {
		return p.after, []any{space, but, t.sought(span.After)}
	}
	return p.through, []any{space, but, t.sought(span.After), t.sought(*span.Through)}
}

func (r *rows) flush(batch *pgx.Batch) {
	columns := make([]textArray, 2+len(r.types))
	for space, byID := range r.bySpace {
		var removed []string
		for _, id := range slices.Sorted(maps.Keys(byID)) { // in order, so that they meet the same pages of the index
			if byID[id] == nil {
				removed = append(removed, r.sought(id))
				continue
			}
			columns[0].add([]byte(space))
			columns[1].add([]byte(idText(id)))
			for i, text := range byID[id] {
				columns[2+i].add(text)
			}
		}
		for _, p := range r.parts {
			if removed != nil {
				batch.Queue(p.remove, space, removed)
			}
		}
	}
	var arguments []any
	for i := range columns {
		arguments = append(arguments, pgtype.FlatArray[pgtype.Text](columns[i]))
	}
	for _, p := range r.parts {
		if len(columns[0]) > 0 {
			batch.Queue(p.upsert, slices.Concat(arguments[:2], arguments[2+p.from:2+p.to])...)
		}
	}
}

type textArray []pgtype.Text

func (a *textArray) add(text []byte) {
	*a = append(*a, pgtype.Text{String: string(text), Valid: text != nil})
}

func (t *table) decode(record []byte) (id string, r row, err error) {
	var fields map[string]json.RawMessage
	if _, err = json.Parse(record, &fields, json.ZeroCopy); err == nil {
		err = json.Unmarshal(fields["id"], &id)
	}
	r = make(row, len(t.types))
	return id, r, cmp.Or(err, t.fill(r, t.fields, fields))
}

func (t *table) fill(r row, within *object, fields map[string]json.RawMessage) (err error) {
	for key, at := range within.keys {
		switch value := fields[key]; {
		case value == nil || string(value) == "null":
		case at.keys != nil && value[0] == '{':
			var inner map[string]json.RawMessage
			if _, err = json.Parse(value, &inner, json.ZeroCopy); err == nil {
				err = t.fill(r, at, inner)
			}
		default:
			r[at.column], err = columnText(t.types[at.column], value)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	return nil
}

// columnText returns a value of JSON as PostgreSQL reads one of a type. Its text cannot hold a zero, which becomes U+FFFD.
func columnText(sqlType string, value []byte) (_ []byte, err error) {
	if bytes.Contains(value, []byte(`\u0000`)) {
		value = []byte(zeroInJSON.Replace(string(value)))
	}
	switch {
	case sqlType == "jsonb" || value[0] != '"':
		return value, nil
	case bytes.IndexByte(value, '\\') >= 0:
		return json.AppendUnescape([]byte{}, value, 0), nil
	}
	value = value[1 : len(value)-1]
	if sqlType == "timestamptz" { // PostgreSQL takes no offset past 16 hours
		var instant time.Time
		instant, err = time.Parse(time.RFC3339Nano, string(value))
		value = instant.UTC().AppendFormat(nil, "2006-01-02T15:04:05.999999Z") // it would round any more digits
	}
	if (sqlType == "timestamptz" || sqlType == "date") && bytes.HasPrefix(value, []byte("0000")) {
		value = fmt.Appendf(nil, "0001%s BC", value[4:])
	}
	return value, err
}

var (
	zeroInJSON = strings.NewReplacer(`\\`, `\\`, `\u0000`, `\ufffd`)
	// zeroInID keeps ids apart and in order, which U+FFFD would not.
	zeroInID = strings.NewReplacer("\x00", "\x01\x01", "\x01", "\x01\x02")
	// idOfText undoes that.
	idOfText = strings.NewReplacer("\x01\x01", "\x00", "\x01\x02", "\x01")
)

func idText(id string) string { return zeroInID.Replace(id) }
