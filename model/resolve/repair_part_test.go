package resolve_test

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// Every repair in this package's tests is also made both ways.
func init() {
	story.BeforeRepair = func(res *resolve.Resolver, key lens.Key, r *resolve.Record) {
		repairsAlike(res, key, r)
		law(res.LedgerNeedsRepair(key.Table, res.Pack(key.Table, r.WithoutClaims())), "a ledger tells that its record needs a repair", key)
		if repair := res.Repair(key, r, 0, func(lens.Key) *resolve.Record { return nil }); repair.IsIdle {
			isAlike := res.ReunitedClaims(key.Table, reopen(res, key.Table, r.WithoutClaims())) == res.ReunitedClaims(key.Table, must.Get(resolve.Open(*repair.Effects[0].Whole, repair.Note)))
			law(isAlike, "an idle repair leaves the claims as they are", key)
		}
	}
}

// repairsAlike reports whether a part of the record could be repaired by itself.
func repairsAlike(res *resolve.Resolver, key lens.Key, r *resolve.Record, others ...schema.Slot) bool {
	whole, split, isSplit := res.RepairBothWays(key, r, others...)
	for _, each := range []*resolve.Record{whole, split} { // those that one edit opens have no order
		each.Conflicts = slices.Clone(each.Conflicts)
		for i := range each.Conflicts {
			each.Conflicts[i].Repaired = 0 // a repair dates them all afterwards
		}
		slices.SortFunc(each.Conflicts, func(a, b lens.Conflict) int {
			return cmp.Or(cmp.Compare(a.Position(), b.Position()), cmp.Compare(fmt.Sprint(a.ID()), fmt.Sprint(b.ID())))
		})
	}
	if !sameRecord(&whole.Record, &split.Record) {
		law(story.Show(whole.Cells) == story.Show(split.Cells), "a part's repair gives the same cells", key, story.Show(whole.Cells), story.Show(split.Cells))
		law(false, "a part's repair gives the same conflicts", key, story.Show(whole.Conflicts), story.Show(split.Conflicts))
	}
	law(whole.HasStepsOf(split), "a part's repair gives the same history", key)
	law(res.ReunitedClaims(key.Table, whole) == res.ReunitedClaims(key.Table, split), "a part's repair gives the same claims", key)
	return isSplit
}

// In each, a whole replay for a second amendment once found that an author had been misled by a figure that nobody was shown.
func TestAnAmendmentDoesNotJudgeAnotherFieldsAuthorsAgain(t *testing.T) {
	for _, seed := range []int{8200221, 8200239} {
		if broken := try(&trial{seed: seed}, playValues); broken != nil {
			t.Error(seed, broken.law, broken.detail)
		}
	}
}

func TestRepairingAnyFieldGivesWhatRepairingTheRecordDoes(t *testing.T) {
	var splits atomic.Int64
	t.Cleanup(func() {
		if splits.Load() == 0 {
			t.Error("no part was repaired by itself")
		}
	})
	holdTo(t, 24, func(t *trial) {
		var player story.Player
		follower, installed := map[lens.Key]*resolve.Record{}, 0
		for _, step := range hostileHistory(t) {
			must.Get(player.Do(step))
			t.tell("%s %s v%d %s", step.Author, step.Do, step.Version, story.Show(step.Named))
			s, res := player.Space, player.Space.Resolver()
			for ; installed < len(s.Log); installed++ {
				s.Log[installed].Install(follower)
			}
			for _, key := range s.Keys() {
				if t.chance(0.1) {
					res.Checkpoint(key.Table, follower[key], nil)
					follower[key] = reopen(res, key.Table, follower[key])
				}
				if slots := res.Translator().Slots(key.Table); t.chance(0.2) && repairsAlike(res, key, follower[key], pick(t.dice, slots...).ID) {
					splits.Add(1)
				}
			}
		}
	})
}
