package lens_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Each story is of two parts with one id, in jobs a and b: see [playNamesakes].
func TestAnEditReachesItsOwnItemHoweverNamesakesHaveMoved(t *testing.T) {
	for name, story := range map[string]string{
		"a change reaches the other item":                       "bo y a, bo x b, bo y b, bo x 4, ana y a, ana x 6",
		"a change that has lost a clash shows in the namesake":  "bo x 1, ana x 2, ana x c, ana y a",
		"an item is doubled":                                    "bo x c, bo y e, bo y c, ana y e, ana y b",
		"a move leaves a departure under an id that was wanted": "bo y e, bo x b, bo x a, ana y 4",
		"an item comes back beside one with its former id":      "ana x c, ana y a, ana x a, ana x 4 rejected, ana x c",
	} {
		if got, want, _ := playNamesakes(story); got != want {
			t.Errorf("%s: the parts are %s, want %s", name, got, want)
		}
	}
}

// A twin is one of two servers that get the same edits, with its tablets.
type twin struct {
	*stockroom
	tablets []*tablet
}

// newTwin gives jobs a, b and c the parts x, y and z, with some ids.
func newTwin(ids ...string) twin {
	d := &stockroom{State: lens.NewState(namesakes()), left: map[string][]lens.Departure{}}
	d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "e"}, false)
	for i, id := range ids {
		parts := []any{map[string]any{"id": id, "sku": "xyz"[i : i+1]}}
		d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "abc"[i : i+1], Set: map[string]any{"parts": parts}}, false)
	}
	return twin{d, []*tablet{d.copy("ana", 2), d.copy("bo", 2), d.copy("cy", 1)}}
}

// edit has a tablet change a part, or remove it if nothing is set. It reports whether the server has rejected that of its own accord.
func (d twin) edit(who int, sku string, set map[string]any, rejected bool) (refused bool) {
	by := d.tablets[who]
	rows := slices.DeleteFunc(by.List(2, "parts"), func(row map[string]any) bool { return row["sku"] != sku })
	if len(rows) == 0 || set["job"] == rows[0]["job"] || set["job"] != nil && by.version == 1 {
		return false
	}
	named := lens.NamedOp{Op: "update", Collection: "parts", ID: rows[0]["id"].(string), Set: set, Base: rows[0]}
	if set == nil {
		named.Op = "delete"
	}
	if by.version == 1 {
		job, _ := by.Get(1, "jobs", rows[0]["job"].(string))
		parts := []any{}
		for _, part := range asArray(job["parts"]) {
			if part := maps.Clone(part.(map[string]any)); part["sku"] != sku {
				parts = append(parts, part)
			} else if maps.Copy(part, set); set != nil {
				parts = append(parts, part)
			}
		}
		named = lens.NamedOp{Op: "update", Collection: "jobs", ID: job["id"].(string), Set: map[string]any{"parts": parts}, Base: job}
	}
	d.refused = false
	d.log(by, named, rejected)
	return d.refused
}

// Two servers get the same random edits from offline tablets, of which some are rejected. On one, three parts have one id.
func TestNamesakesEndAsItemsWithIDsOfTheirOwnDo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2000) {
		random, shared, unique := rand.New(rand.NewPCG(seed, 9)), newTwin("p", "p", "p"), newTwin("p", "q", "r")
		if seed%2 == 0 {
			shared = newTwin("p", "p", "r")
		}
		var story []string
		for n := range 3 + random.IntN(6) {
			who, sku, rejected := []int{0, 0, 1, 1, 2}[random.IntN(5)], []string{"x", "x", "y", "y", "z"}[random.IntN(5)], random.IntN(6) == 0
			set := map[string]any{"job": []string{"a", "a", "b", "b", "c", "e"}[random.IntN(6)]}
			if choice := random.IntN(12); choice < 3 || who == 2 {
				set = map[string]any{"size": n + 1}
			} else if choice == 3 {
				set = nil
			}
			if random.IntN(6) == 0 {
				for _, d := range [...]twin{shared, unique} {
					d.tablets[who] = d.copy(d.tablets[who].name, d.tablets[who].version)
				}
				story = append(story, shared.tablets[who].name+" syncs")
			}
			rejected = shared.edit(who, sku, set, rejected) || rejected
			unique.edit(who, sku, set, rejected)
			story = append(story, fmt.Sprint(shared.tablets[who].name, " gives ", sku, " ", set, map[bool]string{true: " in vain"}[rejected]))
		}
		if got, want := partsAt(shared.State, 1), partsAt(unique.State, 1); !slices.Equal(got, want) {
			t.Fatalf("seed %d: %q, want %q, after %s", seed, got, want, strings.Join(story, ", "))
		}
	}
}

// Bo moves a part and removes it. Ana's equal move brings it back, and it is no namesake of itself.
func TestAnItemThatComesBackKeepsItsID(t *testing.T) {
	d := newTwin("p", "q", "r")
	d.edit(1, "x", map[string]any{"job": "e"}, false)
	d.edit(1, "x", nil, false)
	d.edit(0, "x", map[string]any{"job": "e"}, false)
	if part, _ := d.Get(2, "parts", "p"); part["job"] != "e" {
		t.Errorf("the parts are %v", d.List(2, "parts"))
	}
}

// Ana's two moves are rejected. She has heard so, but has yet to receive the log that far, when she changes a part.
func TestARejectedMoveThatItsDeviceHasDroppedMisleadsNoLaterEdit(t *testing.T) {
	d := newTwin("p", "p", "r")
	before := d.copy("ana", 2)
	d.edit(0, "x", map[string]any{"job": "e"}, true)
	d.edit(0, "y", map[string]any{"job": "a"}, true)
	d.tablets[0] = before
	d.edit(0, "x", map[string]any{"size": 1}, false)
	if got := partsAt(d.State, 1); got[0] != "x in a: 1 <nil>" {
		t.Errorf("the parts are %q", got)
	}
}

// No two parts have ever had one id. An old app moves one by two writes, and a new app moves it back.
func TestAnItemThatAnOldAppHadMovedComesBackUnderItsID(t *testing.T) {
	d := newTwin("p", "q", "r")
	cy := d.copy("cy", 1)
	a, _ := cy.Get(1, "jobs", "a")
	d.log(cy, lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: map[string]any{"parts": []any{}}, Base: a}, false)
	d.log(cy, lens.NamedOp{Op: "update", Collection: "jobs", ID: "e", Set: map[string]any{"parts": a["parts"]}}, false)
	d.tablets[0] = d.copy("ana", 2)
	d.edit(0, "x", map[string]any{"job": "a"}, false)
	d.edit(1, "x", map[string]any{"size": 1}, false)
	if part, _ := d.Get(2, "parts", "p"); fmt.Sprint(part["job"], " ", part["size"]) != "a 1" || len(d.List(2, "parts")) != 3 {
		t.Errorf("the parts are %v", d.List(2, "parts"))
	}
}

// Ana removes a part, and later moves its namesake to where it was. Neither app's late change to the first may reach the second.
func TestALateChangeToARemovedItemSparesOneThatHasMovedInUnderItsID(t *testing.T) {
	for _, late := range []int{1, 2} {
		for _, way := range [][]string{{"a"}, {"a", "e"}} {
			d := newTwin("p", "p", "r")
			d.edit(0, "x", nil, false)
			d.tablets[0] = d.copy("ana", 2)
			for _, job := range way {
				d.edit(0, "y", map[string]any{"job": job}, false)
			}
			if refused := d.edit(late, "x", map[string]any{"size": 1}, false); !refused {
				t.Errorf("after moves to %q, tablet %d leaves %q", way, late, partsAt(d.State, 1))
			}
		}
	}
}

// Bo's tablet shows x in job b under the id that y really has there, since his moves were rejected. Ana has removed x.
func TestAMoveOfARemovedItemTakesNoNamesakeWithIt(t *testing.T) {
	d := newTwin("p", "p", "r")
	d.edit(0, "x", nil, false)
	d.edit(1, "y", map[string]any{"job": "a"}, true)
	d.edit(1, "x", map[string]any{"job": "b"}, true)
	d.edit(1, "x", map[string]any{"job": "a"}, false)
	if got := partsAt(d.State, 1); !slices.Contains(got, "y in b: <nil> <nil>") {
		t.Errorf("the parts are %q", got)
	}
}

// Bo moves a part to where its namesake is, so it gains a suffix, and removes it. Two edits then bring it back, each under the id that it knows.
func TestAnItemThatGainedASuffixComesBackOnce(t *testing.T) {
	d := newTwin("p", "p", "r")
	d.edit(0, "y", map[string]any{"job": "e"}, false)
	d.tablets[1] = d.copy("bo", 2)
	d.edit(1, "y", map[string]any{"job": "a"}, false)
	d.edit(1, "y", nil, false)
	d.edit(0, "x", map[string]any{"job": "e"}, false)
	d.edit(2, "y", map[string]any{"size": 6}, false)
	d.edit(0, "y", map[string]any{"job": "b"}, false)
	if got, want := partsAt(d.State, 1), "[x in e: <nil> <nil> y in b: 6 <nil> z in c: <nil> <nil>]"; fmt.Sprint(got) != want || len(d.shown) == 0 {
		t.Errorf("the parts are %q, with %d conflicts", got, len(d.shown))
	}
}
