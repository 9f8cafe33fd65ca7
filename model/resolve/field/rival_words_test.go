package field

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// plainContest judges a place as the specification puts it, by listing every rival and every remover.
func (r *resolution) plainContest(place *threeway.Rivalry) (found contest, mayLackSome bool) {
	cut := &removers{authors: map[string]bool{}}
	for _, word := range place.Replaced {
		removals := r.book.lastRemovals(hashOf(r.slots[0].ID, word))
		for _, gone := range removals {
			cut.authors[gone.by.Author], cut.hashes = true, append(cut.hashes, gone.hash)
		}
		cut.mayLackSome = cut.mayLackSome || len(removals) == maxClaimants && !r.w.View.Saw(removals[0].by)
	}
	var earlier []int
	theirs := setOf(place.Theirs())
	for i, c := range r.book.claims {
		isInPlace := slices.ContainsFunc(threeway.Words(text(r.now[0].Value)[c.from:c.to]), func(w threeway.Word) bool { return theirs[w.Text] })
		switch {
		case c.kind != words || !isInPlace || !r.misses(&c) || !r.hasReplaced(c.by, cut):
		case !r.isLater(c.by):
			earlier = append(earlier, i)
		case found.winner == nil || c.by.Made().Before(found.winner.by.Made()):
			found.winner = &c
		}
	}
	if found.losers = slices.DeleteFunc(slices.Clone(earlier), func(i int) bool { return r.book.claims[i].hasLost }); len(found.losers) == 0 {
		found.losers = earlier[max(len(earlier)-1, 0):]
	}
	found.isUnexplained = len(cut.authors) == 0
	return found, cut.mayLackSome
}

// A crowd rewrites one text, each from some earlier state of it or from her own last one. Some of its edits were held.
func TestACrowdsContestsAreThoseOfThePlainRule(t *testing.T) {
	g := NewGraph([]Slot{{ID: 1, Type: &schema.Type{Kind: schema.String}, Rule: schema.MergeText}}, nil)
	met := map[string]int{}
	note := func(what string, isMet bool) {
		if met[what] += 0; isMet {
			met[what]++
		}
	}
	for seed := range uint64(18) {
		random := rand.New(rand.NewPCG(seed, 0))
		vocabulary, changes := []int{8, 60, 5000}[seed%3], []int{2, 20, 60}[seed/3%3]
		reword := func(base string) string {
			all := strings.Fields(base)
			for range 1 + random.IntN(changes) {
				at := random.IntN(len(all) + 1)
				all = slices.Replace(all, at, min(at+random.IntN(3), len(all)), numbered(fmt.Sprint("n", random.IntN(vocabulary), "-"), random.IntN(3))...)
			}
			return strings.Join(all, " ")
		}
		texts := []string{strings.Join(numbered("w", []int{4, 150}[seed/9%2]), " ")} // by position
		book, own := Book{}.Imply(1, encode(texts[0]), &Actor{Create: true}), map[int]string{}
		for position := uint64(1); position <= 200; position++ {
			who, cursor := random.IntN(150), uint64(0)
			base, hasOwn := own[who]
			if !hasOwn && random.IntN(10) == 0 {
				cursor = random.Uint64N(position)
			}
			if !hasOwn {
				base = texts[cursor]
			}
			stamp := lens.Stamp{Epoch: 1, Position: position, Author: fmt.Sprint(who), Op: lens.OpKey{Writer: uint64(who + 1), Seq: position}}
			by := NewActor(&lens.Op{Seen: lens.Sight{Cursor: lens.Cursor{Epoch: 1, Position: cursor}}}, stamp)
			if random.IntN(8) == 0 {
				by.First.Position = 1 + random.Uint64N(position)
			}
			own[who] = reword(base)
			w, now := &Write{Base: base, Value: own[who], By: by, View: by.View(Lineage{1}, nil), SeenBy: func(*Actor) bool { return false }}, State{{Value: texts[position-1]}}
			r := &resolution{Graph: g, w: w, book: book, now: now}
			c := change{base: base, value: own[who], rule: schema.MergeText}
			r.refine(&c)
			for _, got := range r.contests(c) {
				want, mayLackSome := r.plainContest(got.Rivalry)
				if !slices.Equal(got.losers, want.losers) || (got.winner == nil) != (want.winner == nil) || got.winner != nil && *got.winner != *want.winner || got.isUnexplained != want.isUnexplained {
					t.Fatalf("seed %d, position %d: got %+v, want %+v", seed, position, got, want)
				}
				note("several losers", len(got.losers) > 1)
				note("a loser who loses again", len(got.losers) == 1 && r.book.claims[got.losers[0]].hasLost)
				note("a later rival", got.winner != nil)
				note("forgotten removers", mayLackSome)
				note("many places", len(got.losers) > 0 && len(r.contests(c)) > maxSearchedPlaces)
			}
			result := g.Resolve(book, now, w)
			book, texts = result.Book, append(texts, text(result.Next[0].Value))
		}
	}
	for what, count := range met {
		if count < 20 {
			t.Errorf("the histories had %s only %d times", what, count)
		}
	}
}
