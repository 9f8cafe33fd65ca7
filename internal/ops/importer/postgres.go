package importer

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// FromPostgres returns a value that PostgreSQL has written as text, as a field of some type holds it. The text is in the ISO
// style of dates, with bytes in hexadecimal. The zone, which may be nil, is that of times which name none.
func FromPostgres(t schema.Type, text string, isArray bool, zone *time.Location) (any, error) {
	var v any = cell(text)
	switch {
	case isArray && t.Kind != schema.String:
		return fromArray(t, text, zone)
	case t.Kind == schema.String:
		return text, nil
	case t.Kind == schema.Bytes:
		return fromBytea(text), nil
	case conventionOf(t.Kind) == decimalMarks:
		v = json.Number(text)
	}
	return (&Import{Zone: zone}).convert(&target{Column: schema.Column{Kind: t.Kind}, slot: &schema.SlotDef{Type: t}}, v)
}

func fromArray(t schema.Type, text string, zone *time.Location) (_ any, err error) {
	var array pgtype.Array[*string]
	if err := pgtype.NewMap().Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, []byte(text), &array); err != nil {
		return nil, err
	} else if len(array.Dims) > 1 || t.Kind != schema.Array {
		return nil, fmt.Errorf("%.60q needs a field that is an array, and must have one dimension", text)
	}
	items := slices.Repeat([]any{nil}, len(array.Elements))
	for i := 0; i < len(items) && err == nil; i++ {
		if item := array.Elements[i]; item != nil {
			items[i], err = FromPostgres(*t.Of, *item, false, zone)
		}
	}
	return items, err
}

func fromBytea(text string) string {
	data, err := hex.DecodeString(strings.TrimPrefix(text, `\x`))
	if err != nil || !strings.HasPrefix(text, `\x`) { // the column has text
		return text
	}
	return base64.StdEncoding.EncodeToString(data)
}

// Same reports whether two values of a type mean the same, however their times and decimals are spelled.
func Same(t schema.Type, a, b any) bool { return reflect.DeepEqual(a, b) || same(t, a, b) }
