package judge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// piecesIn returns the pieces of every form of a slot's field, after some more cells.
func (r *record) piecesIn(slot *lens.Slot, more ...lens.Set) (pieces []string) {
	values := r.fold(slot, more)
	for _, s := range slot.Field() {
		pieces = appendPieces(pieces, values[s.Index].Value)
	}
	return pieces
}

// piecesOf cuts a value, which may be empty, into words. Anything but a text or an array is one piece.
func piecesOf(v value.Raw) []string {
	if v == "" {
		return nil
	}
	return appendPieces(nil, v.Decode())
}

func appendPieces(pieces []string, v any) []string {
	switch v := v.(type) {
	case nil:
	case string:
		for word := range strings.FieldsFuncSeq(v, func(r rune) bool { return r == ',' || r == '-' || unicode.IsSpace(r) }) {
			pieces = appendWord(pieces, word)
		}
	case []any:
		for _, member := range v {
			pieces = appendPieces(pieces, member)
		}
	case float64: // a lens may make a word of it
		pieces = appendPieces(pieces, strconv.FormatFloat(v, 'f', -1, 64))
	default:
		pieces = append(pieces, fmt.Sprint(v))
	}
	return pieces
}

// appendWord makes a piece of each Chinese character, since those are written with no spaces.
func appendWord(pieces []string, word string) []string {
	start, isAfterHan := 0, false
	for i, r := range word {
		isHan := unicode.Is(unicode.Han, r)
		if i > 0 && (isHan || isAfterHan) {
			pieces, start = append(pieces, word[start:i]), i
		}
		isAfterHan = isHan
	}
	return append(pieces, word[start:])
}

func membersOf(v value.Raw) (members []string) {
	all, _ := v.Decode().([]any)
	for _, member := range all {
		members = append(members, fmt.Sprint(member))
	}
	return members
}

func countPiece(v value.Raw, text string) int {
	return len(slices.DeleteFunc(piecesOf(v), func(piece string) bool { return piece != text }))
}

func hasPiece(v value.Raw, text string) bool { return slices.Contains(piecesOf(v), text) }
