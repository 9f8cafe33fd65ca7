package items_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

var (
	task   = schema.Type{Kind: schema.Object, Fields: map[string]schema.Type{"text": {Kind: schema.String}, "done": {Kind: schema.Bool}, "remark": {Kind: schema.String}}}
	verbs  = strings.Fields("Check Test Inspect Clean Replace")
	things = strings.Fields("valve seal meter vent pipe pump gauge fuse cable cover lock sign")
)

// A form is a checklist that somebody edits. Each item's "is" says which shown one it is, and the matcher does not read it.
type form struct {
	*rand.Rand
	items   []any
	used    map[string]bool
	repeats bool
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (f *form) wording(isShown bool) string {
	if f.repeats && isShown {
		text := "Check " + pick(f.Rand, things...)
		f.used[text] = true
		return text
	}
	for {
		if text := pick(f.Rand, verbs...) + " " + pick(f.Rand, things...); !f.used[text] {
			f.used[text] = true
			return text
		}
	}
}

func (f *form) remark() string {
	return pick(f.Rand, "ok", "ok", "rusty", "worn", fmt.Sprint("reading ", f.IntN(1000)))
}

func (f *form) tick() {
	item := pick(f.Rand, f.items...).(items.Item)
	item["done"], item["remark"] = true, f.remark()
}

func (f *form) reword() {
	item := pick(f.Rand, f.items...).(items.Item)
	text := item["text"].(string)
	item["text"] = pick(f.Rand, text+", outer", strings.Replace(text, "e", "a", 1)+"s", f.wording(false))
}

func (f *form) remove() any {
	i := f.IntN(len(f.items))
	item := f.items[i]
	f.items = slices.Delete(f.items, i, i+1)
	return item
}

func (f *form) replace() {
	f.remove()
	at := pick(f.Rand, len(f.items), len(f.items), len(f.items), f.IntN(len(f.items)+1))
	f.items = slices.Insert(f.items, at, any(items.Item{"text": f.wording(false), "done": false, "remark": "", "is": items.Unpaired}))
}

func (f *form) reorder() {
	item := f.remove()
	f.items = slices.Insert(f.items, f.IntN(len(f.items)+1), item)
}

func (f *form) threeChanges() {
	for range 3 {
		pick(f.Rand, f.tick, f.tick, f.reword, f.replace, f.reorder)()
	}
}

// save opens a checklist, changes it and matches it. To exchange two equal items is no error, since nobody could tell.
func save(r *rand.Rand, repeats bool, change func(*form)) (isWrong, isSure bool) {
	f := &form{Rand: r, used: map[string]bool{}, repeats: repeats}
	var shown []any
	for is := range 3 + r.IntN(10) {
		item := items.Item{"text": f.wording(true), "done": r.IntN(5) == 0, "remark": "", "is": is}
		if r.IntN(7) == 0 {
			item["remark"] = f.remark()
		}
		shown, f.items = append(shown, item), append(f.items, maps.Clone(item))
	}
	change(f)
	pairs, unsure := items.Match(task, shown, f.items, nil, "")
	spell := func(item any) string {
		return fmt.Sprint(item.(items.Item)["text"], item.(items.Item)["done"], item.(items.Item)["remark"])
	}
	for i, item := range f.items {
		is, got := item.(items.Item)["is"].(int), pairs[i]
		if is != got && (is < 0 || got < 0 || spell(shown[is]) != spell(shown[got]) || spell(item) != spell(shown[got])) {
			isWrong, isSure = true, isSure || is >= 0 && !slices.Contains(unsure, is) || got >= 0 && !slices.Contains(unsure, got)
		}
	}
	return isWrong, isSure
}

func TestWrongMatchesAreRareAndAreMarkedAsGuesses(t *testing.T) {
	const saves = 2000
	for _, c := range []struct {
		name   string
		change func(*form)
		most   int // percent, with different wordings
	}{
		{"tick and remark", (*form).tick, 0}, {"reorder", (*form).reorder, 0}, {"reword", (*form).reword, 0},
		{"remove and add", (*form).replace, 14}, {"three changes", (*form).threeChanges, 15},
		{"remove and reword", func(f *form) { f.remove(); f.reword() }, 8},
	} {
		for _, repeats := range []bool{false, true} {
			r, wrong, sure := rand.New(rand.NewPCG(1, 1)), 0, 0
			for range saves {
				if isWrong, isSure := save(r, repeats, c.change); isSure {
					wrong, sure = wrong+1, sure+1
				} else if isWrong {
					wrong++
				}
			}
			t.Logf("%s, repeated wordings %v: %d of %d saves are matched wrongly, and %d of those are taken as sure", c.name, repeats, wrong, saves, sure)
			if !repeats && (wrong*100 > c.most*saves || sure > 0) || sure*200 > saves {
				t.Errorf("%s: that is too many", c.name)
			}
		}
	}
}
