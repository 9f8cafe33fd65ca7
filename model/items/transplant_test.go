package items_test

import (
	"encoding/json"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func TestATransplantMakesNoGuess(t *testing.T) {
	const unsure = ""
	for name, c := range map[string]struct{ shown, right, saved, want string }{
		"a removal":                         {`[12,13]`, `[1.2,1.3]`, `[13]`, `[1.3]`},
		"figures put right by hand":         {`[100,10]`, `[10,1]`, `[10,1]`, `[10,1]`},
		"some of them, or else a move":      {`[100,10,50]`, `[10,1,5]`, `[10,1,50]`, unsure},
		"texts that have nothing in common": {`["tmp"]`, `["asbestos"]`, `[]`, unsure},
		"texts that differ in spelling":     {`["A"," B"]`, `["a","b"]`, `[" B"]`, `["b"]`},
		"an item put back by hand":          {`["valve"]`, `["valve","pump","seal"]`, `["valve","pump"]`, `["valve","seal","pump"]`},
		"a value that is there twice":       {`["Mill","Depot"]`, `["Depot","Mill","Depot"]`, `["Depot"]`, unsure},
		"a removal under a wrong order":     {`["c","b","a"]`, `["a","b","c"]`, `["c","b"]`, `["b","c"]`},
		"a figure retyped under one":        {`[4,51]`, `[51,4]`, `[4,52]`, unsure},
		"a map that was not shown":          {`null`, `{"east":1}`, `{"west":5}`, `{"east":1,"west":5}`},
		"a corrected key":                   {`{"sotuh":{"m":10}}`, `{"sotuh":{"m":1}}`, `{"south":{"m":10}}`, `{"south":{"m":1}}`},
	} {
		parse := func(text string) (v any) {
			must.Do(t, json.Unmarshal([]byte(text), &v))
			return v
		}
		got := unsure
		if v, ok := items.Transplant(schema.Type{Kind: schema.JSON}, parse(c.shown), parse(c.right), parse(c.saved)); ok {
			got = expr.ToJSON(v)
		}
		if got != c.want {
			t.Errorf("%s gives %q, and not %q", name, got, c.want)
		}
	}
}
