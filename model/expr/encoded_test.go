package expr_test

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

func TestAnEncodedArrayIsReadAsTheDecodedOne(t *testing.T) {
	arrays := []string{`[]`, `[{"n":1,"s":"a"},{"n":2}]`, `[{"n":null},{"s":"b"},{"n":-1,"s":"b"}]`}
	for source, want := range map[string][]string{
		`["all",["input",0],["ge",["index",["local",0],"n"],0]]`:                                                {"n"},
		`["or",["isNull",["input",0]],["existsOne",["input",0],["has",["local",0],"s"]]]`:                       {"s"},
		`["map",["input",0],["tryIndex",["local",0],"s"],["has",["local",0],"n"]]`:                              {"n", "s"},
		`["map",["input",0],["exists",["input",0],["lt",["index",["local",0],"n"],["index",["local",1],"n"]]]]`: {"n"},
		`["bind",1,["map",["input",0],["bind",["index",["local",1],"n"],["add",["local",0],["local",2]]]]]`:     {"n"},
		`["size",["input",0]]`:                                     nil,
		`["map",["input",0],["local",0]]`:                          nil,
		`["all",["input",0],["has",["local",0],["string",1]]]`:     nil,
		`["bind",["input",0],["all",["local",0],true]]`:            nil,
		`["all",["input",0],["all",["local",0],true]]`:             nil,
		`["all",["input",0],["bind",["local",0],["isNull",true]]]`: nil,
	} {
		var tree expr.Node
		must.Do(t, json.Unmarshal([]byte(source), &tree))
		program := must.Get(expr.Compile(&tree))
		fields, ok := tree.FieldsOfItems(0)
		if ok != (want != nil) || ok && !slices.Equal(fields, want) {
			t.Errorf("%s reads %q of its items, and may have them encoded: %t", source, fields, ok)
		}
		for i := 0; ok && i < len(arrays); i++ {
			var raw value.Raw
			must.Do(t, raw.UnmarshalJSON([]byte(arrays[i])))
			outcome := func(input any) []any {
				result, steps, err := program.Measure([]any{input})
				return []any{result, steps, err}
			}
			if got, want := outcome(raw), outcome(raw.Decode()); !reflect.DeepEqual(got, want) {
				t.Errorf("%s of %s: got %v, want %v", source, arrays[i], got, want)
			}
		}
	}
}
