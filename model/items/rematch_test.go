package items_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func TestRematch(t *testing.T) {
	var list schema.Type
	const spelled = `{"kind": "array", "of": {"kind": "object", "fields": {"text": {"kind": "string"}, "done": {"kind": "bool"}}}}`
	if err := json.Unmarshal([]byte(spelled), &list); err != nil {
		t.Fatal(err)
	}
	item := func(id, text string, done bool) any { return items.Item{items.IDKey: id, "text": text, "done": done} }
	for name, c := range map[string]struct {
		present, base, value []any
		want                 string
	}{
		"an item that a colleague has changed is found": {
			[]any{item("s", "Seal", true)}, []any{item("a", "Seal", false)}, []any{item("a", "New seal", false)}, "[s] [s] []",
		},
		"a newcomer in the place of a removed item is not": {
			[]any{item("v", "Valve", false)}, []any{item("a", "Seal", false)}, []any{item("a", "Seal", true)}, "[a] [a] []",
		},
		"equal content counts for more than an equal id": {
			[]any{item("b", "Seal", false), item("a", "", false)}, []any{item("a", "Seal", false), item("c", "", false)},
			[]any{item("a", "Seal", false), item("c", "Valve", false)}, "[b a] [b a] []",
		},
		"unless the ids account for more items": {
			[]any{item("a", "Valve 0", false), item("b", "Valve 1", false)}, []any{item("a", "Valve 1", false), item("b", "Valve 2", false)},
			[]any{item("a", "Valve 1", true), item("b", "Valve 2", false)}, "[a b] [a b] []",
		},
		"and if they account for as many, it is a guess": {
			[]any{item("a", "Valve 2", false), item("b", "Valve 1", false)}, []any{item("a", "Valve 1", false), item("b", "Valve 2", false)},
			[]any{item("a", "Valve 1", true), item("b", "Valve 2", false)}, "[b a] [b a] [b]",
		},
		"a new item stays apart from the one that has its id": {
			[]any{item("b", "Seal", false)}, []any{item("a", "Seal", false)}, []any{item("a", "Seal", false), item("b", "", false)}, "[b] [b b+] []",
		},
	} {
		base, value, guessed := items.Rematch(list, nil, nil, c.present, c.base, c.value)
		if got := fmt.Sprint(items.IDs(base), items.IDs(value), guessed); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestAnItemThatCameAfterTheIDsWereGivenIsNotMatchedByLikeness(t *testing.T) {
	text := schema.Type{Kind: schema.String}
	list := schema.Type{Kind: schema.Array, Of: &schema.Type{Kind: schema.Object, Fields: map[string]schema.Type{"name": text, "room": text}}}
	only := func(id, name string) []any { return []any{items.Item{items.IDKey: id, "name": name, "room": "Cellar"}} }
	for name, c := range map[string]struct {
		first, present []any
		want           string
	}{
		"a colleague's new item":             {[]any{}, only("p", "Pump"), "v"},
		"the author's own, which is renamed": {[]any{}, only("v+", "Main valve"), "v+"},
		"an older one, which is renamed":     {only("m", "Main valve"), only("m", "Main valve"), "m"},
	} {
		if base, _, _ := items.Rematch(list, nil, c.first, c.present, only("v", "Valve"), []any{}); items.IDs(base)[0] != c.want {
			t.Errorf("%s: got %s, want %s", name, items.IDs(base), c.want)
		}
	}
}

func TestAnItemThatContradictsTheOneThatItIsLikeIsAGuess(t *testing.T) {
	var list schema.Type
	const spelled = `{"kind": "array", "of": {"kind": "object", "fields": {"name": {"kind": "string"}, "room": {"kind": "string"}}}}`
	if err := json.Unmarshal([]byte(spelled), &list); err != nil {
		t.Fatal(err)
	}
	only := func(id string, name any) []any {
		return []any{items.Item{items.IDKey: id, "name": name, "room": "Cellar"}}
	}
	for name, c := range map[string]struct {
		first, present []any
		want           string
	}{
		"it had another name by the upgrade":  {only("p", "Pump"), only("p", "Pump"), "[p]"},
		"it had no name":                      {only("p", nil), only("p", nil), "[]"},
		"it got another name only afterwards": {only("p", nil), only("p", "Pump"), "[]"},
	} {
		if _, _, guessed := items.Rematch(list, nil, c.first, c.present, only("v", "Valve"), []any{}); fmt.Sprint(guessed) != c.want {
			t.Errorf("%s: the guesses are %v", name, guessed)
		}
	}
}
