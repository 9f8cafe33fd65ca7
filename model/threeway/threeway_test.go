package threeway

import (
	"encoding/json"
	"reflect"
	"testing"
)

// The vectors in spec/ have the usual cases. These are the corners that they leave out.
func TestCorners(t *testing.T) {
	type rule = func(base, theirs, ours any) (any, bool, bool)
	for name, c := range map[string]struct {
		merge rule
		sides string // the base, theirs, ours, the result, and whether it clashed
	}{
		"to clear a set keeps what they added":             {Set, `[[1], [1, 2], null, [2], false]`},
		"an emptied set is not null":                       {Set, `[[1, 2], [1], [2], [], false]`},
		"a member that both add is there once":             {Set, `[[1], [1, 2, 3], [1, 2], [1, 2, 3], false]`},
		"a word has moved with the first word of the text": {Text, `["a b. c d e.", ". c d e. a b", "a x. c d e.", ". c d e. a x", true]`},
		"only the start of a phrase has moved":             {Text, `["a b c d e", "c d e a x", "c d e", "c d e a x", true]`},
	} {
		var v []any
		if err := json.Unmarshal([]byte(c.sides), &v); err != nil {
			t.Fatal(err)
		}
		if got, clashed, ok := c.merge(v[0], v[1], v[2]); !ok || !reflect.DeepEqual([]any{got, clashed}, v[3:]) {
			t.Errorf("%s: got %#v, and clashed is %v", name, got, clashed)
		}
	}
}
