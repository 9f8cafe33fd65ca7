package importer

import (
	"context"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// kindsOf has PostgreSQL's types that are not text.
var kindsOf = map[uint32]schema.Kind{
	pgtype.Int2OID: schema.Int, pgtype.Int4OID: schema.Int, pgtype.Int8OID: schema.Int, pgtype.BoolOID: schema.Bool,
	pgtype.Float4OID: schema.Number, pgtype.Float8OID: schema.Number, pgtype.NumericOID: schema.Decimal,
	pgtype.DateOID: schema.Date, pgtype.TimestampOID: schema.Timestamp, pgtype.TimestamptzOID: schema.Timestamp,
	pgtype.ByteaOID: schema.Bytes, pgtype.JSONOID: schema.JSON, pgtype.JSONBOID: schema.JSON,
	pgtype.TextOID: schema.String, pgtype.VarcharOID: schema.String, pgtype.UUIDOID: schema.String,
}

// begin pins the settings that change how a value is written out, and leaves those that change what the query means.
const begin = `BEGIN READ ONLY; SET LOCAL client_encoding = 'UTF8'; SET LOCAL extra_float_digits = 3; SET LOCAL bytea_output = 'hex';
	SET LOCAL DateStyle = 'ISO'; SET LOCAL IntervalStyle = 'postgres'; SET LOCAL xmlbinary = 'base64'`

// Query reads the rows of a query, which runs once, in the database's own time zone, and can change nothing.
func Query(ctx context.Context, url, query string) Source {
	return Source{once: true, hasOwnNulls: true, read: func(_ func(string) bool, yield func(Row) bool) error {
		return readQuery(ctx, url, strings.TrimRight(query, "; \t\r\n"), yield)
	}}
}

func readQuery(ctx context.Context, url, query string, yield func(Row) bool) error {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(context.WithoutCancel(ctx))
	if _, err := conn.Exec(ctx, begin); err != nil {
		return err
	}
	described, err := conn.Prepare(ctx, "", query)
	if err != nil {
		return err
	}
	var columns []Column
	for _, field := range described.Fields {
		columns = append(columns, Column{Name: field.Name, Kind: kindsOf[field.DataTypeOID]})
	}
	// The statement is unnamed, so a pooler's connection keeps nothing of it. The rows carry any error.
	rows, _ := conn.Query(ctx, "SELECT row_to_json(imported.*)::text, count(*) OVER () FROM (\n"+query+"\n) imported", pgx.QueryExecModeExec)
	for line := 1; rows.Next(); line++ {
		var data []byte
		var count float64
		if err := rows.Scan(&data, &count); err != nil {
			return err
		}
		row := Row{Line: line, Columns: columns, Progress: float64(line) / count}
		row.Values, row.Err = decodeObject(data)
		for _, c := range columns {
			if text, ok := row.Values[c.Name].(string); ok && c.Kind == schema.Bytes {
				row.Values[c.Name] = fromBytea(text)
			} else if ok && c.Kind == schema.Timestamp {
				row.Values[c.Name] = inUTC(text)
			}
		}
		if !yield(row) {
			return nil
		}
	}
	return rows.Err()
}

// inUTC respells a time that has an offset. PostgreSQL stores none, and shows that of the session.
func inUTC(text string) string {
	for _, layout := range []string{time.RFC3339, time.RFC3339 + ":00"} { // before standard time, an offset has seconds
		if t, err := time.Parse(layout, text); err == nil {
			return t.UTC().Format("2006-01-02T15:04:05.999999-07:00")
		}
	}
	return text
}
