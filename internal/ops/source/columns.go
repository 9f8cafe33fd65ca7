package source

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A column is one of a table's. Its values travel both ways as PostgreSQL's text, and [column.spell] undoes [column.read].
type column struct {
	name, sqlType string
	number        int16
	oid           uint32
	// base is the type that is left once domains and an array are taken away. An array's items are separated by its delimiter.
	base      uint32
	isArray   bool
	delimiter string
	// labels names the values of an enum, which can be renamed with no change to any row.
	labels string
	// generation is empty unless the database computes the column.
	generation generation
	// path is that of the field which it fills, or empty.
	path          string
	fieldType     schema.Type
	isWrittenBack bool
	// hasFormula says that it is written back, and that its field may be computed from others.
	hasFormula bool
}

type generation string

const generatedStored, generatedVirtual generation = "s", "v"

func (c *column) quoted() string { return pgx.Identifier{c.name}.Sanitize() }

func findColumns(ctx context.Context, conn *pgx.Conn, table uint32) ([]*column, error) {
	rows, _ := conn.Query(ctx, `SELECT attname, format_type(atttypid, atttypmod), attnum, atttypid, attgenerated::text, base.*
		FROM pg_attribute, LATERAL (
			WITH RECURSIVE layers(oid, depth, is_item) AS (
				SELECT atttypid, 0, false
				UNION ALL
				SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, depth + 1, is_item OR typtype <> 'd'
				FROM layers JOIN pg_type USING (oid) WHERE typtype = 'd' OR typcategory = 'A' AND typelem <> 0
			)
			SELECT t.oid, is_item, typdelim::text, md5(ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY oid)::text)
			FROM layers JOIN pg_type t USING (oid) ORDER BY depth DESC LIMIT 1
		) base
		WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum`, table)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (*column, error) {
		c := new(column)
		return c, row.Scan(&c.name, &c.sqlType, &c.number, &c.oid, &c.generation, &c.base, &c.isArray, &c.delimiter, &c.labels)
	})
}

// itemType returns the type of what the field holds for each value of the column's base type.
func (c *column) itemType() schema.Type {
	if c.isArray && c.fieldType.Kind == schema.Array {
		return *c.fieldType.Of
	}
	return c.fieldType
}

// hasLocalTimes reports whether the field has moments, and the column only what a clock or a calendar shows.
func (c *column) hasLocalTimes() bool {
	return c.itemType().Kind == schema.Timestamp && (c.base == pgtype.TimestampOID || c.base == pgtype.DateOID)
}

// read returns a column's text as its field holds it.
func (c *column) read(text string, zone *time.Location) (_ any, err error) {
	if !c.isArray || c.fieldType.Kind == schema.String {
		return c.readItem(text, zone)
	}
	var array pgtype.Array[*string]
	if err := pgtype.NewMap().Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, []byte(c.withCommas(text)), &array); err != nil {
		return nil, err
	} else if len(array.Dims) > 1 || c.fieldType.Kind != schema.Array {
		return nil, fmt.Errorf("%.60q needs a field that is an array, and must have one dimension", text)
	}
	items := slices.Repeat([]any{nil}, len(array.Elements))
	for i := 0; i < len(items) && err == nil; i++ {
		if item := array.Elements[i]; item != nil {
			items[i], err = c.readItem(*item, zone)
		}
	}
	return items, err
}

// withCommas rewrites an array that has another delimiter, since pgx reads only commas.
func (c *column) withCommas(array string) string {
	if c.delimiter == "," {
		return array
	}
	bounds, items, _ := strings.Cut(array, "{")
	token := regexp.MustCompile(fmt.Sprintf(`(?s)"(?:[^"\\]|\\.)*"|%s|[^{}%[1]s]+`, regexp.QuoteMeta(c.delimiter)))
	return bounds + "{" + token.ReplaceAllStringFunc(items, func(found string) string {
		if found == c.delimiter {
			return ","
		} else if found == "NULL" || found[0] == '"' {
			return found
		}
		return `"` + found + `"`
	})
}

func (c *column) readItem(text string, zone *time.Location) (any, error) {
	v, err := importer.FromPostgres(c.itemType(), text, zone)
	if err == nil || !c.hasLocalTimes() {
		return v, err
	}
	for _, layout := range []string{time.DateTime, time.DateOnly} {
		if clock, unparsed := time.Parse(layout, text); unparsed == nil {
			return momentAtChange(clock, zone).Format(time.RFC3339Nano), nil
		}
	}
	return nil, err
}

// momentAtChange reads a time that a zone's clocks skip or repeat, given as if in UTC. As PostgreSQL does, it takes the later meaning.
func momentAtChange(clock time.Time, zone *time.Location) time.Time {
	const margin = 24 * time.Hour // more than any offset
	_, before := clock.Add(-margin).In(zone).Zone()
	_, after := clock.Add(margin).In(zone).Zone()
	offset := min(before, after)
	return clock.Add(-time.Duration(offset) * time.Second).In(time.FixedZone("", offset))
}

// isSame reports whether two values of the field mean the same to the column. It cannot tell the two passes of a repeated hour apart.
func (c *column) isSame(a, b any, zone *time.Location) bool {
	if importer.Same(c.fieldType, a, b) {
		return true
	}
	return c.base == pgtype.TimestampOID && c.hasLocalTimes() && a != nil && b != nil && *c.spell(a, zone) == *c.spell(b, zone)
}

var arrayEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// spell returns the text from which PostgreSQL makes the column's value, or nil for null.
func (c *column) spell(v any, zone *time.Location) *string {
	if v == nil {
		return nil
	}
	items, isArray := v.([]any)
	if !isArray || !c.isArray {
		return new(c.spellItem(v, zone))
	}
	texts := slices.Repeat([]string{"NULL"}, len(items))
	for i, item := range items {
		if item != nil {
			texts[i] = `"` + arrayEscapes.Replace(c.spellItem(item, zone)) + `"`
		}
	}
	return new("{" + strings.Join(texts, c.delimiter) + "}")
}

func (c *column) spellItem(v any, zone *time.Location) string {
	text, isText := v.(string)
	if !isText {
		return encode(v)
	}
	switch c.itemType().Kind {
	case schema.JSON: // a text needs its quotes wherever it would be read as something else
		if read, _ := c.readItem(text, zone); read != v || c.base == pgtype.JSONOID || c.base == pgtype.JSONBOID {
			return encode(v)
		}
	case schema.Bytes:
		if data, err := base64.StdEncoding.DecodeString(text); err == nil && c.base == pgtype.ByteaOID {
			return `\x` + hex.EncodeToString(data)
		}
	case schema.Timestamp:
		if t, err := time.Parse(time.RFC3339, text); err == nil && c.hasLocalTimes() {
			return t.In(zone).Format("2006-01-02T15:04:05.999999999")
		}
	case schema.Date:
		if c.base == pgtype.TimestamptzOID {
			return text + "T00:00:00Z"
		}
	}
	return text
}
