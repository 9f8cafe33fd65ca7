package auth_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestWhatAGrantOfAPartAllows(t *testing.T) {
	for claims, want := range map[string]string{ // of "a": reads it all, writes it all, reads a part, pushes
		`{"spaces": {"read_part": ["a"]}}`:                 "false false true false",
		`{"spaces": {"write_part": ["*"]}}`:                "false false true true",
		`{"spaces_write_part": "a b"}`:                     "false false true true",
		`{"spaces": {"read": ["a"], "write_part": ["a"]}}`: "true false false true",
		`{"spaces": {"write_part": ["b"]}}`:                "false false false false",
	} {
		g := must.Get(auth.Suppose([]byte(claims), "a"))
		if got := fmt.Sprint(g.CanRead("a"), g.CanWrite("a"), g.ReadsPart("a"), g.CanPush("a")); got != want {
			t.Errorf("%s: got %s, want %s", claims, got, want)
		}
	}
	for _, key := range []string{"readPart", "write-part", "write_parts"} {
		if _, err := auth.Suppose(fmt.Appendf(nil, `{"spaces": {"read": [], %q: ["a"]}}`, key), "a"); err == nil {
			t.Errorf("%s passes for the withdrawal of access", key)
		}
	}
}

func TestWhereTheGuardsBind(t *testing.T) {
	// The token cannot excuse itself by a claim of the reserved name.
	g := must.Get(auth.Suppose([]byte(`{"spaces": {"write": ["whole"], "write_part": ["part"]}, "shapeshift:part": [["*"], []]}`), ""))
	claims := g.Claims.Decode().(map[string]any)
	for route, want := range map[[2]string]bool{
		{"part", "part"}: true, {"whole", "part"}: true, {"part", "other"}: true,
		{"whole", "whole"}: false, {"part", "whole"}: false, {"whole", "other"}: false,
	} {
		if got := auth.MayHoldParts(g.Claims) && auth.IsGuarded(claims, route[0], route[1]); got != want {
			t.Errorf("an edit sent to %s and decided in %s: got %v", route[0], route[1], got)
		}
	}
}

func TestARightToReadTheNewSpaceLiftsNoGuard(t *testing.T) {
	spaces := `{"read": ["read", "both"], "write": ["whole"], "write_part": ["part", "both"]}`
	g := must.Get(auth.Suppose([]byte(`{"spaces": `+spaces+`, "shapeshift:push": ["*"]}`), ""))
	for decidedIn, want := range map[string]bool{"read": true, "whole": false, "both": false} {
		if got := auth.IsGuarded(g.Claims.Decode().(map[string]any), "part", decidedIn); got != want {
			t.Errorf("an edit that has followed its record to %s: got %v", decidedIn, got)
		}
	}
}
