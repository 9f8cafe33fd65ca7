package importer

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"reflect"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// FromPostgres returns a value that PostgreSQL has written as text, as a field of some type holds it. The text is in the ISO
// style of dates, with bytes in hexadecimal. The zone, which may be nil, is that of times which name none.
func FromPostgres(t schema.Type, text string, zone *time.Location) (any, error) {
	var v any = cell(text)
	switch {
	case t.Kind == schema.String:
		return text, nil
	case t.Kind == schema.Bytes:
		return fromBytea(text), nil
	case conventionOf(t.Kind) == decimalMarks:
		v = json.Number(text)
	}
	return (&Import{Zone: zone}).convert(&target{Column: schema.Column{Kind: t.Kind}, slot: &schema.SlotDef{Type: t}}, v)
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
