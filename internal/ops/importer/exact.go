package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// parseNumber reads a number, provided that it is the same number when it is read back.
func parseNumber(text string) (float64, error) {
	n, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsInf(n, 0) || math.IsNaN(n) {
		return 0, fmt.Errorf("%.60q is not a number", text)
	}
	given := value.SignificantDigits(text)
	printedAs := func(decimals int) bool {
		return given == value.SignificantDigits(strconv.FormatFloat(n, 'e', decimals, 64))
	}
	if printedAs(-1) || len(given) <= value.FloatDigits && math.Abs(n) <= value.MaxSafeInt && printedAs(len(given)-1) {
		return n, nil
	}
	return 0, fmt.Errorf("%.60s has more digits than a number can hold: round it, or keep it as a decimal or a string", text)
}

// parseNumbers replaces each [json.Number] in a value, which it does not change.
func parseNumbers(v any) (_ any, err error) {
	switch v := v.(type) {
	case json.Number:
		return parseNumber(string(v))
	case []any:
		items := make([]any, len(v))
		for i := 0; i < len(v) && err == nil; i++ {
			items[i], err = parseNumbers(v[i])
		}
		return items, err
	case map[string]any:
		members := make(map[string]any, len(v))
		for key, member := range v {
			if members[key], err = parseNumbers(member); err != nil {
				return nil, err
			}
		}
		return members, nil
	}
	return v, nil
}

// decodeJSON keeps numbers as they are written. It refuses what package json would quietly change or leave out.
func decodeJSON(data []byte) (v any, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if err := decoder.Decode(&v); err != nil {
		return nil, fmt.Errorf("it is not JSON: %w", err)
	} else if len(bytes.TrimSpace(data[decoder.InputOffset():])) > 0 {
		return nil, errors.New("something follows its JSON")
	} else if !value.IsUnicodeJSON(data) {
		return nil, errors.New("it holds text that is not well-formed Unicode, such as half of a surrogate pair")
	} else if countMembers(v) != countColons(data) {
		return nil, errors.New("an object in it has the same key twice")
	}
	return v, nil
}

func countMembers(v any) (count int) {
	switch v := v.(type) {
	case []any:
		for _, item := range v {
			count += countMembers(item)
		}
	case map[string]any:
		for _, member := range v {
			count += 1 + countMembers(member)
		}
	}
	return count
}

// countColons counts those outside the strings of valid JSON.
func countColons(data []byte) (count int) {
	for i, inString := 0, false; i < len(data); i++ {
		switch {
		case data[i] == '"':
			inString = !inString
		case data[i] == '\\':
			i++
		case data[i] == ':' && !inString:
			count++
		}
	}
	return count
}
