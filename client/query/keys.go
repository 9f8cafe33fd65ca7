package query

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A key is a value in a form whose bytes sort as the value does, and of which none is the start of another. Keys are stored in indexes,
// so a change to them needs a new keysRevision.
const keysRevision = 1

// The first byte of a key. Values of different types, as in a JSON field, sort in this order.
const (
	tagNull byte = iota + 1
	tagFalse
	tagTrue
	tagNumber
	tagJSON
	tagText
)

const nullKey = string(rune(tagNull))

// keyOf returns the key of a value of some type. It fails if that is a decimal or a timestamp, and the value is not.
func keyOf(t *schema.Type, v any) (string, error) {
	v, err := ordered(t, v)
	switch v := v.(type) {
	case nil:
		return nullKey, err
	case bool:
		if v {
			return string(rune(tagTrue)), err
		}
		return string(rune(tagFalse)), err
	case float64:
		bits := math.Float64bits(v)
		if v == 0 { // there is only one zero
			bits = 0
		}
		if bits ^= 1 << 63; v < 0 {
			bits ^= 1<<63 - 1
		}
		return string(binary.BigEndian.AppendUint64([]byte{tagNumber}, bits)), err
	case string:
		return textKey(tagText, v), err
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v) // it has only the types of JSON
	return textKey(tagJSON, strings.TrimSuffix(text.String(), "\n")), err
}

// ordered turns decimals and timestamps, alone or in an array, into text that is equal and ordered as they are.
func ordered(t *schema.Type, v any) (_ any, err error) {
	if t.Kind == schema.Array {
		t = t.Of
	}
	if v == nil || t.Kind != schema.Decimal && t.Kind != schema.Timestamp {
		return v, nil
	} else if items, ok := v.([]any); ok {
		all := make([]any, len(items))
		for i := 0; i < len(items) && err == nil; i++ {
			all[i], err = ordered(t, items[i])
		}
		return all, err
	} else if t.Kind == schema.Decimal {
		return orderedDecimal(v)
	}
	return orderedInstant(v)
}

// Text sorts by UTF-16 code unit, as in the SDK. That puts the letters from U+E000 to U+FFFF last, so their first bytes are raised.
const firstRaised, raisedBy = 0xee, 7

func textKey(tag byte, text string) string {
	key := append(make([]byte, 0, len(text)+2), tag)
	for _, b := range []byte(text) {
		switch b {
		case 0, 1:
			key = append(key, 1, b+1)
		case firstRaised, firstRaised + 1:
			key = append(key, b+raisedBy)
		default:
			key = append(key, b)
		}
	}
	return string(append(key, 0))
}

func textOf(key string) string {
	text := make([]byte, 0, len(key))
	for i := 1; i < len(key)-1; i++ {
		switch b := key[i]; b {
		case 1:
			i++
			text = append(text, key[i]-1)
		case firstRaised + raisedBy, firstRaised + raisedBy + 1:
			text = append(text, b-raisedBy)
		default:
			text = append(text, b)
		}
	}
	return string(text)
}

func numberOf(key string) float64 {
	bits := binary.BigEndian.Uint64([]byte(key[1:]))
	if bits>>63 == 0 {
		return math.Float64frombits(^bits)
	}
	return math.Float64frombits(bits ^ 1<<63)
}

// valueOf undoes keyOf, for a type that holds one value. It gives a decimal without needless zeros, and a timestamp in UTC.
func valueOf(t *schema.Type, key string) any {
	switch {
	case key == nullKey:
		return nil
	case key[0] == tagFalse || key[0] == tagTrue:
		return key[0] == tagTrue
	case key[0] == tagNumber:
		return numberOf(key)
	case t.Kind == schema.Decimal:
		return withPoint(digitsOf(textOf(key)))
	case t.Kind == schema.Timestamp:
		return instantOf(textOf(key))
	}
	return textOf(key)
}

// appendReversed appends a key so that it sorts the other way.
func appendReversed(b []byte, key string) []byte {
	for _, c := range []byte(key) {
		b = append(b, ^c)
	}
	return b
}

// lengthBias keeps the count of a decimal's whole digits at four digits, whether it is added or subtracted.
const lengthBias = 5000

func complement(digits string) string {
	return strings.Map(func(r rune) rune { return '9' - r + '0' }, digits)
}

func orderedDecimal(v any) (string, error) {
	text, _ := v.(string)
	if number, ok := v.(float64); ok {
		text = strconv.FormatFloat(number, 'f', -1, 64)
	}
	unsigned, isNegative := strings.CutPrefix(text, "-")
	whole, fraction, _ := strings.Cut(unsigned, ".")
	if digits := whole + fraction; digits == "" || strings.Trim(digits, "0123456789") != "" || len(digits) > lengthBias-1000 {
		return "", fmt.Errorf("%#v is not a decimal", v)
	}
	whole = strings.TrimLeft(whole, "0")
	digits := whole + strings.TrimRight(fraction, "0")
	if !isNegative || digits == "" {
		return "p" + strconv.Itoa(lengthBias+len(whole)) + digits, nil
	}
	// Among negative numbers the larger digits come first, and so does the longer of two that start alike.
	return "n" + strconv.Itoa(lengthBias-len(whole)) + complement(digits) + "~", nil
}

// digitsOf undoes orderedDecimal. It returns the digits with any minus, and how many of them follow the point.
func digitsOf(text string) (signed string, places int) {
	biased, _ := strconv.Atoi(text[1:5])
	if digits := text[5:]; text[0] == 'p' {
		return digits, len(digits) - (biased - lengthBias)
	}
	digits := complement(text[5 : len(text)-1])
	return "-" + digits, len(digits) - (lengthBias - biased)
}

func withPoint(signed string, places int) string {
	digits := strings.TrimPrefix(signed, "-")
	minus := signed[:len(signed)-len(digits)]
	digits = strings.Repeat("0", max(0, places+1-len(digits))) + digits
	point := len(digits) - places
	return minus + strings.TrimSuffix(digits[:point]+"."+strings.TrimRight(digits[point:], "0"), ".")
}

// secondsBias gives the seconds since 1970 twelve digits in every year from 1 to 9999.
const secondsBias = 200_000_000_000

// A date alone, which a query may use as a bound, stands for its midnight in UTC.
var timestamp = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:(T\d\d:\d\d:\d\d)(?:\.(\d*))?(Z|[+-]\d\d:\d\d))?$`)

func orderedInstant(v any) (string, error) {
	text, _ := v.(string)
	if parts := timestamp.FindStringSubmatch(text); parts != nil {
		whole := parts[1] + parts[2] + parts[4]
		if parts[2] == "" {
			whole += "T00:00:00Z"
		}
		if instant, err := time.Parse(time.RFC3339, whole); err == nil {
			return strconv.FormatInt(instant.Unix()+secondsBias, 10) + strings.TrimRight(parts[3], "0"), nil
		}
	}
	return "", fmt.Errorf("%#v is not an RFC 3339 timestamp", v)
}

func instantOf(text string) string {
	seconds, _ := strconv.ParseInt(text[:12], 10, 64)
	return time.Unix(seconds-secondsBias, 0).UTC().Format("2006-01-02T15:04:05") + strings.TrimSuffix("."+text[12:], ".") + "Z"
}
