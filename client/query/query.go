// Package query filters, orders, counts and sums the records of a collection, as the TypeScript SDK does. spec/queries.md is the
// normative text, and both are held to its vectors. An app needs only the types in this file, and gives them to a client.Space.
//
// A query is compiled to a [Plan], which names the [Index] that suits it. It runs over rows, which hold each value as a key that sorts as
// the value does. The rows come from a stored index where there is one, and otherwise from the records, so both give the same answer.
package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// A Query chooses records of one collection. Its zero value chooses them all, in order of id.
type Query struct {
	Where Where `json:"where,omitempty"`
	// Search has words, each of which must begin a word of the record, whatever its case and accents. docs/search.md says what matches.
	Search string `json:"search,omitempty"`
	// SearchIn are the fields in which to look. The default is all that hold text, but for lists, references and the id.
	SearchIn Paths `json:"searchIn,omitempty"`
	// OrderBy has paths, each perhaps after a minus for descending order. Nulls are lowest, and ties go by id.
	OrderBy Paths `json:"orderBy,omitempty"`
	// After is a record, or its id and the fields of the order. Only those that follow it are chosen, so pages neither repeat nor skip.
	After  map[string]any `json:"after,omitempty"`
	Offset int            `json:"offset,omitempty"`
	// Limit is 0 if there is none.
	Limit int `json:"limit,omitempty"`
	// Parent, unless it is empty, is the id of the parent, in a list or in a collection that was extracted from one.
	Parent string `json:"parent,omitempty"`
	// Deleted chooses among the records that are deleted, or whose parents are.
	Deleted bool `json:"deleted,omitempty"`
	// With gives each record those to which it refers, under these names.
	With map[string]Reference `json:"with,omitempty"`
}

// Where has fields by dotted path, each with a value or with an [Is]. All must hold. The key "or" takes a list of these, of which one must.
type Where = map[string]any

// Is has any of "eq", "ne", "in", "gt", "gte", "lt", "lte" and "contains", each with its operand.
type Is = map[string]any

// A Reference is a collection, and the path of a field that holds the id of one of its records.
type Reference [2]string

// An Aggregation counts and sums the records that match, in groups.
type Aggregation struct {
	By      Paths  `json:"by,omitempty"`
	Sum     Paths  `json:"sum,omitempty"`
	Where   Where  `json:"where,omitempty"`
	Parent  string `json:"parent,omitempty"`
	Deleted bool   `json:"deleted,omitempty"`
}

// A Group is the records that have the same values in the fields of [Aggregation.By]. A sum is a float64, or a string if it is of decimals.
type Group struct {
	By    map[string]any `json:"by"`
	Count int            `json:"count"`
	Sum   map[string]any `json:"sum"`
}

// Paths name fields. In JSON a single one needs no list around it.
type Paths []string

// UnmarshalJSON implements [json.Unmarshaler].
func (p *Paths) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte(`"`)) {
		data = slices.Concat([]byte("["), data, []byte("]"))
	}
	if json.Unmarshal(data, (*[]string)(p)) != nil {
		return errors.New(`"orderBy", "by" and "sum" take the name of a field, or a list of those`)
	}
	return nil
}

// UnmarshalJSON refuses an option that a query does not have, since to ignore it would give a wrong answer.
func (q *Query) UnmarshalJSON(data []byte) error {
	type plain Query
	return unmarshalStrictly(data, (*plain)(q))
}

// UnmarshalJSON refuses an option that an aggregation does not have.
func (a *Aggregation) UnmarshalJSON(data []byte) error {
	type plain Aggregation
	return unmarshalStrictly(data, (*plain)(a))
}

func unmarshalStrictly[T any](data []byte, into *T) error {
	var given map[string]json.RawMessage
	if err := json.Unmarshal(data, &given); err != nil {
		return err
	}
	var options []string
	for field := range reflect.TypeFor[T]().Fields() {
		options = append(options, strings.TrimSuffix(field.Tag.Get("json"), ",omitempty"))
	}
	for name := range given {
		if !slices.Contains(options, name) {
			return fmt.Errorf("%q is not one of %s", name, strings.Join(options, ", "))
		}
	}
	return json.Unmarshal(data, into)
}

// plainly returns a copy of some fields that has only the types which JSON decodes to.
func plainly(fields map[string]any) (plain map[string]any, err error) {
	text, err := json.Marshal(fields)
	if err == nil {
		err = json.Unmarshal(text, &plain)
	}
	return plain, err
}

// valueAt returns the field of a document that has a dotted path.
func valueAt(doc map[string]any, path string) (v any, found bool) {
	if v, found = doc[path]; found {
		return v, true
	}
	name, rest, isNested := strings.Cut(path, ".")
	if inner, ok := doc[name].(map[string]any); ok && isNested {
		return valueAt(inner, rest)
	}
	return nil, false
}
