package resolve_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/story/storytest"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These laws are about the ledger. They hold for any schema and any values, so they are tried on hostile ones.

func hostileHistory(t *trial) []story.Step {
	switch t.seed % 4 {
	case 0:
		return storytest.History(t.IntN, 60)
	case 1:
		return storytest.WideHistory(t.IntN, 60, pick(t.dice, storytest.WideStepKinds...))
	case 2:
		return storytest.ItemsHistory(t.IntN, 40)
	}
	return storytest.CrowdedHistory(t.IntN, 100)
}

// reopen stores a record, and reads it again.
func reopen(res *resolve.Resolver, table schema.Slot, r *resolve.Record) *resolve.Record {
	ledger := res.Pack(table, r)
	var stored lens.Record
	must.Get(0, wire.DecodeRecord(string(wire.AppendRecord(nil, &r.Record)), &stored))
	stored.Conflicts = slices.Clone(r.Conflicts)
	return must.Get(resolve.Open(stored, ledger))
}

func sameRecord(a, b *lens.Record) bool {
	encode := func(r *lens.Record) []byte {
		return wire.AppendList(wire.AppendRecord(nil, r), r.Conflicts, wire.AppendConflict)
	}
	return bytes.Equal(encode(a), encode(b))
}

// A follower installs the log, and stores its records now and then. It must end up with just what the leader has.
func followLog(t *trial) {
	var player story.Player
	follower, installed := map[lens.Key]*resolve.Record{}, 0
	for _, step := range hostileHistory(t) {
		answer := must.Get(player.Do(step))
		t.tell("%s %s v%d %s: %v", step.Author, step.Do, step.Version, story.Show(step.Named), answer)
		if step.Entry != nil {
			t.tell("%s %d %s", step.Entry.Kind, step.Entry.Number, step.Entry.Source)
		}
		leader, res := player.Space, player.Space.Resolver()
		for ; installed < len(leader.Log); installed++ {
			leader.Log[installed].Install(follower)
		}
		for _, key := range leader.Keys() {
			if t.chance(0.2) {
				follower[key] = reopen(res, key.Table, follower[key])
			}
			if !t.chance(0.1) {
				continue
			}
			decided, copied := leader.Record(key.Table, key.ID), reopen(res, key.Table, follower[key])
			law(sameRecord(&copied.Record, pruned(res, key, decided)), "a follower has the leader's record", key)
			law(sameViews(res, key, &copied.Record, leader.Public.Record(key.Table, key.ID)), "a device has the leader's values", key)
			law(res.AllClaims(key.Table, copied) == res.AllClaims(key.Table, decided), "a follower has the leader's claims", key)
		}
	}
}

func pruned(res *resolve.Resolver, key lens.Key, r *resolve.Record) *lens.Record {
	public := r.Clone()
	public.Cells = res.Translator().Prune(key.Table, public.Cells)
	return public
}

func sameViews(res *resolve.Resolver, key lens.Key, a, b *lens.Record) bool {
	t := res.Translator()
	return a.Deleted() == b.Deleted() && slices.EqualFunc(t.Fold(key.Table, a.Cells), t.Fold(key.Table, b.Cells), lens.Value.Equal)
}

func TestInstallingTheLogGivesTheClaimsThatDecidingGave(t *testing.T) { holdTo(t, 24, followLog) }

// The first two have a whole copy. In the last, a later version gives the items a key.
func TestRareHistoriesLeaveAFollowerTheLeadersClaims(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{465, 487, 638} {
		if broken := try(&trial{seed: seed}, followLog); broken != nil {
			t.Errorf("seed %d breaks the law that %s", seed, broken.law)
		}
	}
}

func TestAHistoryCanBeReplayedExpiredAndErased(t *testing.T) {
	holdTo(t, 24, func(t *trial) {
		var player story.Player
		for _, step := range hostileHistory(t) {
			must.Get(player.Do(step))
			if t.tell("%s %s v%d %s", step.Author, step.Do, step.Version, story.Show(step.Named)); step.Entry != nil {
				t.tell("%s %d %s", step.Entry.Kind, step.Entry.Number, step.Entry.Source)
			}
		}
		s, res := player.Space, player.Space.Resolver()
		for _, key := range s.Keys() {
			r := reopen(res, key.Table, s.Record(key.Table, key.ID))
			before := r.Clone()
			replayed := res.Repair(key, r, 0, func(k lens.Key) *resolve.Record { return s.Record(k.Table, k.ID) }).Effects[0].Whole
			law(sameViews(res, key, replayed, before), "the same lenses replay to the same values", key, story.Show(replayed), story.Show(before))
			law(reflect.DeepEqual(conflictIDs(replayed), conflictIDs(before)), "the same lenses replay to the same conflicts", key, conflictIDs(replayed), conflictIDs(before))

			res.Expire(key.Table, r, uint64(t.IntN(int(s.Head().Position))))
			r = reopen(res, key.Table, r)
			law(sameRecord(&r.Record, before), "expiry changes no value", key)
			res.AllClaims(key.Table, r)

			var erased []schema.Slot
			for _, slot := range pick(t.dice, res.Translator().Slots(key.Table)...).Field() {
				erased = append(erased, slot.ID)
			}
			res.EraseSlots(key.Table, r, schema.Erasing{Slots: erased})
			r = reopen(res, key.Table, r)
			res.AllClaims(key.Table, r)
			before.Cells = slices.DeleteFunc(before.Cells, func(c lens.Cell) bool { return slices.Contains(erased, c.Slot) })
			law(sameViews(res, key, &r.Record, before), "erasure changes no other field", key)
			for set := range r.Sets {
				law(!slices.Contains(erased, set.Slot), "an erased field leaves the ledger", key, set)
			}

			res.Expire(key.Table, r, s.Head().Position)
			for set := range r.Sets {
				// An op whose key stays still says whether it was a delete, which is nobody's value.
				law(set.Slot == lens.DeletedSlot, "an expired history holds no value", key, set)
			}
		}
	})
}

func conflictIDs(r *lens.Record) map[lens.ConflictID]bool {
	ids := map[lens.ConflictID]bool{}
	for i := range r.Conflicts {
		ids[r.Conflicts[i].ID()] = true
	}
	return ids
}
