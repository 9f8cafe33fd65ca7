package resolve_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// newCrowd returns devices that have all seen the job's notes, and have then gone offline.
func newCrowd(h *lostHistory, size int) (crowd []*story.Device) {
	for i := range size {
		crowd = append(crowd, h.server.NewDevice(fmt.Sprint("d", i)))
		crowd[i].Sync()
	}
	return crowd
}

func TestRivalsForAWordHaveAChainOfConflicts(t *testing.T) {
	for name, story := range map[string]struct{ words, want []string }{
		"each loses to the next": {
			[]string{"safe", "bent", "rusty", "new"},
			[]string{"d0 1 lost to d1", "d1 1 lost to d2", "d2 1 lost to d3"},
		},
		"all who agree lose to the first who does not": {
			[]string{"safe", "safe", "bent", "rusty"},
			[]string{"d0 1 lost to d2", "d1 1 lost to d2", "d2 1 lost to d3"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLostHistory()
			for i, d := range newCrowd(h, len(story.words)) {
				saveJob(d, 1, "update", values{"notes": story.words[i]})
			}
			if got := h.conflicts(); !slices.Equal(got, story.want) {
				t.Errorf("the conflicts are %v", got)
			}
		})
	}
}

func TestARivalWhoHasKeptHerWordIsToldOfTheNext(t *testing.T) {
	h := newLostHistory()
	crowd := newCrowd(h, 3)
	saveJob(crowd[0], 1, "update", values{"notes": "safe"})
	saveJob(crowd[1], 1, "update", values{"notes": "bent"})
	crowd[0].Sync()
	for key, c := range crowd[0].Conflicts {
		must.Get(crowd[0].Settle(1, key, c.ID(), true))
	}
	crowd[0].Sync()
	saveJob(crowd[2], 1, "update", values{"notes": "rusty"})
	if got := h.conflicts(); !slices.Equal(got, []string{"d0 1 lost to d2"}) {
		t.Errorf("the conflicts are %v", got)
	}
}

func TestARivalForTwoWordsIsToldOfEach(t *testing.T) {
	h := newLostHistory()
	saveKnowingly(h.ana, "j", values{"notes": "valve and seal"})
	crowd := newCrowd(h, 3)
	for i, notes := range []string{"tap and ring", "cock and seal", "valve and washer"} {
		saveJob(crowd[i], 1, "update", values{"notes": notes})
	}
	if got := h.conflicts(); !slices.Equal(got, []string{"d0 1 lost to d1", "d0 1 lost to d2"}) {
		t.Errorf("the conflicts are %v", got)
	}
}

func TestARivalIsToldAlthoughSomebodyHasAddedAWordBesideHers(t *testing.T) {
	h := newLostHistory()
	crowd := newCrowd(h, 3)
	saveJob(crowd[0], 1, "update", values{"notes": "safe"})
	must.Get(crowd[1].Edit(1, update("jobs", "j", values{"notes": ""}), false))
	saveJob(crowd[1], 1, "update", values{"notes": "bent"})
	saveJob(crowd[2], 1, "update", values{"notes": "rusty"})
	if got := h.conflicts(); !slices.Equal(got, []string{"d0 1 lost to d2", "d1 2 lost to d2"}) {
		t.Errorf("the conflicts are %v", got)
	}
}

func TestEveryRivalInACrowdIsToldAndTheConflictsStayFew(t *testing.T) {
	const size = 40
	for seed := range uint64(10) {
		h := newLostHistory()
		crowd := newCrowd(h, size)
		h.backup = h.server.BackUp()
		check := func(when string, most int) {
			losers, count := map[string]bool{}, 0
			for _, r := range h.server.Public.All {
				for _, c := range r.Conflicts {
					losers[c.Lost.Author] = true
					count++
				}
			}
			if len(losers) < size-1 || count > most {
				t.Errorf("seed %d, %s: %d of %d rivals have lost, in %d conflicts", seed, when, len(losers), size, count)
			}
		}
		for i, d := range crowd {
			saveJob(d, 1, "update", values{"notes": fmt.Sprintf("w%02d", i)})
		}
		check("before a restore", size-1)
		h.server.Restore(h.backup)
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(size) {
			crowd[i].Sync()
		}
		check("after a restore", 3*size)
	}
}
