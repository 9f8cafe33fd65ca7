// Package sinktest compares a sink's tables with the HTTP view. It shares no code with the sink: it
// goes by what docs/reference/office.md says of names and types.
package sinktest

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

type rowKey struct{ table, space, id string }

// Compare returns how many records a version shows in the spaces with a prefix, and an error unless the tables hold just those.
func Compare(ctx context.Context, client *admin.Client, version uint32, prefix, url, schema string) (records int, _ error) {
	rows, err := readTables(ctx, url, schema)
	if err != nil {
		return 0, err
	}
	for line, err := range client.Export(ctx, "", version) {
		if err != nil {
			return 0, err
		} else if !strings.HasPrefix(line.Space, prefix) {
			continue
		}
		id := strings.NewReplacer("\x00", "\x01\x01", "\x01", "\x01\x02").Replace(line.Record["id"].(string))
		key := rowKey{line.Collection, line.Space, id}
		row := rows[key]
		if delete(line.Record, "id"); row == nil {
			return 0, fmt.Errorf("version %d: %q has no row", version, key)
		} else if err := match(row, "", line.Record); err != nil {
			return 0, fmt.Errorf("version %d: %q: %w", version, key, err)
		}
		for column, v := range row {
			if v != nil {
				return 0, fmt.Errorf("version %d: %q has %s = %v, and the record has not", version, key, column, v)
			}
		}
		delete(rows, key)
		records++
	}
	for key := range rows {
		return 0, fmt.Errorf("version %d: %q is a row, but not a record", version, key)
	}
	return records, nil
}

func readTables(ctx context.Context, url, schema string) (map[rowKey]map[string]any, error) {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	found, _ := conn.Query(ctx, "SELECT table_name::text FROM information_schema.tables WHERE table_schema = $1 AND NOT starts_with(table_name, '_shapeshift')", schema)
	tables, err := pgx.CollectRows(found, pgx.RowTo[string])
	all := map[rowKey]map[string]any{}
	for i := 0; i < len(tables) && err == nil; i++ {
		found, _ := conn.Query(ctx, "SELECT * FROM "+pgx.Identifier{schema, tables[i]}.Sanitize())
		var rows []map[string]any
		rows, err = pgx.CollectRows(found, pgx.RowToMap)
		for _, row := range rows {
			all[rowKey{tables[i], row["space"].(string), row["id"].(string)}] = row
			delete(row, "space")
			delete(row, "id")
		}
	}
	return all, err
}

// match takes the columns of an object's fields out of a row.
func match(row map[string]any, prefix string, object map[string]any) error {
	for key, want := range object {
		column := prefix + key
		if column == "space" {
			column += "_"
		}
		got, ok := row[column]
		if inner, nested := want.(map[string]any); !ok && nested {
			if err := match(row, column+"_", inner); err != nil {
				return err
			}
		} else if !ok {
			return fmt.Errorf("there is no column %s", column)
		} else if !equal(got, withoutZeros(want)) {
			return fmt.Errorf("%s is %#v, want %#v", column, got, want)
		}
		delete(row, column)
	}
	return nil
}

func withoutZeros(v any) any {
	switch v := v.(type) {
	case string:
		return strings.ReplaceAll(v, "\x00", "\ufffd")
	case []any:
		for i := range v {
			v[i] = withoutZeros(v[i])
		}
	case map[string]any:
		clean := map[string]any{}
		for key, item := range v {
			clean[withoutZeros(key).(string)] = withoutZeros(item)
		}
		return clean
	}
	return v
}

func equal(got, want any) bool {
	text, _ := want.(string)
	switch got := got.(type) {
	case int64:
		return float64(got) == want
	case []byte:
		return base64.StdEncoding.EncodeToString(got) == want
	case pgtype.Numeric:
		data, _ := json.Marshal(got)
		return string(data) == text || got.Int.Sign() == 0 && text != "" && strings.Trim(text, "-0.") == ""
	case time.Time:
		if len(text) == len(time.DateOnly) {
			return got.Format(time.DateOnly) == text
		}
		instant, err := time.Parse(time.RFC3339Nano, text)
		return err == nil && got.Sub(instant).Abs() < time.Microsecond
	}
	return reflect.DeepEqual(got, want)
}
