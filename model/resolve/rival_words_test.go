package resolve_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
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

func TestARivalWhoHasKeptHerWordIsToldAlthoughAnotherHasYetToLose(t *testing.T) {
	h := newLostHistory()
	crowd := newCrowd(h, 4)
	for i, word := range []string{"safe", "bent", "rusty"} {
		saveJob(crowd[i], 1, "update", values{"notes": word})
	}
	crowd[0].Sync()
	keepLost(crowd[0], "d0")
	saveJob(crowd[3], 1, "update", values{"notes": "new"})
	if got := h.conflicts(); !slices.Equal(got, []string{"d0 1 lost to d3", "d1 1 lost to d2", "d2 1 lost to d3"}) {
		t.Errorf("the conflicts are %v", got)
	}
}

// keepLost has a device keep the lost side of each conflict that an author has lost.
func keepLost(d *story.Device, author string) {
	var keeps []func()
	for key, c := range d.Conflicts {
		if c.Lost.Author == author {
			keeps = append(keeps, func() { must.Get(d.Settle(1, key, c.ID(), true)) })
		}
	}
	for _, keep := range keeps {
		keep()
	}
	d.Sync()
}

func TestMoreRivalsThanTheBookRemembersAsRemoversAreAllTold(t *testing.T) {
	const size = 100
	for name, story := range map[string]struct {
		rest string
		want int
	}{"all agree on a word": {"safe", size - 1}, "all but the first only cut": {"", 1}} {
		t.Run(name, func(t *testing.T) {
			h := newLostHistory()
			crowd := newCrowd(h, size)
			saveJob(crowd[0], 1, "update", values{"notes": "safe"})
			for _, d := range crowd[1 : size-1] {
				saveJob(d, 1, "update", values{"notes": story.rest})
			}
			saveJob(crowd[size-1], 1, "update", values{"notes": "bent"})
			if got := h.conflicts(); len(got) != story.want || got[0] != "d0 1 lost to d99" {
				t.Errorf("the %d conflicts are %v", len(got), got)
			}
		})
	}
}

func TestAHeldReplacementHasTheConflictOfItsTurn(t *testing.T) {
	type save struct {
		device int
		notes  string
	}
	const held = "held "
	for name, story := range map[string]struct {
		saves      []save
		want, kept string
	}{
		"it is the loser":           {[]save{{0, held + "safe"}, {1, "bent"}}, "d0 1 lost to d1", "safe"},
		"it is the winner":          {[]save{{0, "safe"}, {1, held + "bent"}}, "d0 1 lost to d1", "safe"},
		"its word has been retyped": {[]save{{0, "safe"}, {1, held + "bent"}, {1, "rusty"}}, "d0 1 lost to d1", ""},
		"it only cuts the word":     {[]save{{0, held + ""}, {0, "safe"}, {1, "bent"}}, "d0 2 lost to d1", "safe"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLostHistory()
			crowd := newCrowd(h, 2)
			var release func()
			for _, s := range story.saves {
				notes, isHeld := strings.CutPrefix(s.notes, held)
				d := crowd[s.device]
				e := must.Get(d.Edit(1, update("jobs", "j", values{"notes": notes}), false))
				if isHeld {
					d.Send(e, lens.RuleUndecided)
					release = func() { h.server.Release(d.Name, e) }
				} else {
					d.Send(e, "")
				}
			}
			release()
			if got := h.conflicts(); !slices.Contains(got, story.want) {
				t.Fatalf("the conflicts are %v", got)
			}
			crowd[0].Sync()
			keepLost(crowd[0], "d0")
			if job, _ := h.server.Public.Get(1, "jobs", "j"); story.kept != "" && job["notes"] != story.kept {
				t.Errorf("the keep leaves %q", job["notes"])
			}
		})
	}
}

// retypeNotes has each device replace, cut and add some words offline. In some histories a word may come twice.
func (t *trial) retypeNotes(crowd []*story.Device) {
	format := []string{"w%d %d", "w%d%d"}[t.seed%2]
	for i, d := range crowd {
		for j := range 1 + t.IntN(3) {
			job, _, _ := d.Get(1, "jobs", "j")
			words := strings.Fields(text(job["notes"]))
			at := t.IntN(max(len(words), 1))
			if len(words) > 0 && t.chance(0.8) {
				words = slices.Delete(words, at, at+1)
			}
			if len(words) == 0 || t.chance(0.9) {
				words = slices.Insert(words, at, fmt.Sprintf(format, i, j))
			}
			t.tell("%s writes %v", d.Name, words)
			must.Get(d.Edit(1, update("jobs", "j", values{"notes": strings.Join(words, " ")}), false))
		}
	}
}

func (h *lostHistory) losers() (authors []string) {
	for _, c := range h.conflicts() {
		authors = append(authors, strings.Fields(c)[0])
	}
	return authors
}

// The last rival comes after all the others, and so depends on the marks that they have left.
func TestRivalsAreToldAlthoughTheyAreHeldOrReturnInAnyOrder(t *testing.T) {
	holdTo(t, 300, func(t *trial) {
		size := 3 + t.seed%3
		play := func(disturb func(*lostHistory, []*story.Device)) *lostHistory {
			h := newLostHistory()
			saveKnowingly(h.ana, "j", values{"notes": "tap seal hose"})
			crowd := newCrowd(h, size)
			h.backup = h.server.BackUp()
			t.dice, t.told = newDice(t.seed), nil
			t.retypeNotes(crowd)
			disturb(h, crowd[:size-1])
			crowd[size-1].Sync()
			return h
		}
		inTurn := func(_ *lostHistory, crowd []*story.Device) {
			for _, d := range crowd {
				d.Sync()
			}
		}
		plain := play(inTurn)
		restored := play(func(h *lostHistory, crowd []*story.Device) {
			inTurn(h, crowd)
			h.server.Restore(h.backup)
			for _, i := range t.Perm(len(crowd)) {
				crowd[i].Sync()
			}
		})
		held := play(func(h *lostHistory, crowd []*story.Device) {
			for _, d := range crowd {
				for _, e := range d.Edits {
					d.Send(e, pick(t.dice, "", "", lens.RuleUndecided))
				}
			}
			for _, d := range crowd {
				for _, e := range d.Edits {
					h.server.Release(d.Name, e)
				}
			}
		})
		for _, loser := range plain.losers() {
			law(slices.Contains(restored.losers(), loser), "a restore leaves every loser told", plain.conflicts(), restored.conflicts())
			law(slices.Contains(held.losers(), loser), "a hold leaves every loser told", plain.conflicts(), held.conflicts())
		}
		needFollowersAgree(held.server)
	})
}

// needFollowersAgree requires the claims that a follower derives from the log to be the leader's.
func needFollowersAgree(leader *story.Space) {
	follower, res := map[lens.Key]*resolve.Record{}, leader.Resolver()
	for i := range leader.Log {
		leader.Log[i].Install(follower)
	}
	for _, key := range leader.Keys() {
		derived := res.AllClaims(key.Table, reopen(res, key.Table, follower[key]))
		law(derived == res.AllClaims(key.Table, leader.Record(key.Table, key.ID)), "a follower has the leader's marks")
	}
}

// On arrival the held word seems to rival the colleague's. That loss once kept the replay's text out, and the word came a third time.
func TestAHeldWordThatAColleagueAlsoTypedIsNotDoubled(t *testing.T) {
	h := newLostHistory()
	saveKnowingly(h.ana, "j", values{"notes": "tap is very worn"})
	h.bo.Sync()
	held := must.Get(h.ana.Edit(1, update("jobs", "j", values{"notes": "tap is badly worn"}), false))
	h.ana.Send(held, lens.RuleUndecided)
	saveKnowingly(h.bo, "j", values{"notes": "tap is badly worn"})
	saveKnowingly(h.bo, "j", values{"notes": "tap is badly"})
	saveJob(h.ana, 1, "update", values{"notes": "tap badly badly worn"})
	h.server.Release("ana", held)
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["notes"] != "tap badly badly" || len(h.conflicts()) != 0 {
		t.Errorf("the notes are %q, and the conflicts are %q", job["notes"], h.conflicts())
	}
}

// One replay finds the rivalry, the next still lacks an edit and closes it, and the last finds it again.
func TestAConflictOverRivalWordsThatOneReplayClosesIsOpenedByTheNext(t *testing.T) {
	h := newLostHistory()
	saveKnowingly(h.ana, "j", values{"notes": "aa bb cc dd"})
	crowd := newCrowd(h, 4)
	h.backup = h.server.BackUp()
	for _, notes := range []string{"tap bb cc dd", "tap seal cc dd", "tap seal hose dd"} {
		saveKnowingly(crowd[0], "j", values{"notes": notes})
	}
	saveJob(crowd[3], 1, "update", values{"notes": "aa bb cc seal dd"})
	saveKnowingly(crowd[3], "j", values{"notes": "tap seal hose seal"})
	saveKnowingly(crowd[2], "j", values{"notes": "pin seal hose seal"})
	saveJob(crowd[1], 1, "update", values{"notes": "aa bb cc seal"})
	saveKnowingly(crowd[3], "j", values{"notes": "pin pin seal hose seal seal"})
	h.server.Restore(h.backup)
	for _, i := range []int{2, 1, 3, 0} {
		crowd[i].Sync()
	}
	if got := h.conflicts(); !slices.Equal(got, []string{"d3 1 lost to d1"}) {
		t.Errorf("the conflicts are %q", got)
	}
}

func TestAReplayOpensNoConflictOverRivalWordsThatHasBeenSettled(t *testing.T) {
	h := newLostHistory()
	saveKnowingly(h.ana, "j", values{"notes": "valve is worn"})
	crowd := newCrowd(h, 2)
	held := must.Get(h.ana.Edit(1, update("jobs", "j", values{"notes": "old valve is worn"}), false))
	h.ana.Send(held, lens.RuleUndecided)
	saveJob(crowd[0], 1, "update", values{"notes": "valve is safe"})
	saveJob(crowd[1], 1, "update", values{"notes": "valve is bent"})
	key := h.server.Keys()[0]
	must.Get(crowd[1].Settle(1, key, h.server.Public.Record(key.Table, key.ID).Conflicts[0].ID(), false))
	crowd[1].Sync()
	h.server.Release("ana", held)
	if got := h.conflicts(); len(got) != 0 {
		t.Errorf("the conflicts are %q", got)
	}
}
