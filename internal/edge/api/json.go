package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// decodeExactly refuses a member that it does not know, since a misspelt "cutOff" or "onlyNew" must not pass for false.
func decodeExactly(body []byte, into any) error {
	if !json.Valid(body) {
		return json.Unmarshal(body, into) // for its error, since a decoder stops at the first value
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

// explainJSON puts an error from package json in words that name no Go type.
func explainJSON(err error) string {
	wrong, ok := errors.AsType[*json.UnmarshalTypeError](err)
	if !ok {
		return fmt.Sprintf("%.200s", strings.TrimPrefix(err.Error(), "json: "))
	}
	wanted := "a whole number, and not negative"
	switch wrong.Type.Kind() {
	case reflect.Float64:
		return fmt.Sprintf("%.60s is out of range", wrong.Value)
	case reflect.String:
		wanted = "a string"
	case reflect.Slice:
		wanted = "an array"
	case reflect.Map, reflect.Struct:
		wanted = "an object"
	}
	return fmt.Sprintf("%s must be %s, but is %.60s", cmp.Or(wrong.Field, "it"), wanted, wrong.Value)
}

// weighJSON returns roughly how much memory it takes to decode valid JSON, and to encode it again.
func weighJSON(data []byte) int {
	weight, inString := 4*len(data), false
	for i := 0; i < len(data); i++ {
		switch c := data[i]; {
		case c == '"':
			inString = !inString
		case c == '\\':
			i++
		case inString:
		case c == '{':
			weight += value.ObjectWeight
		case c == '[' || c == ',' || c == ':':
			weight += value.ItemWeight
		}
	}
	return weight
}
