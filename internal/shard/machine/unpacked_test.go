package machine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// readSingly reads every key that the world may have from a replica's scratch file, compares that with its page, and returns the misses.
func (w *world) readSingly(node *shardtest.Node) (misses uint64) {
	before := node.Store.Unpacked().Misses()
	w.expect("the error of a read", node.View(w.name, func(v *space.View) {
		for page := range v.Pages(lens.Key{}) {
			for i, want := range page.Records() {
				body, ledger := v.PageToKeep(want.Key).Stored(want.Key)
				w.expect("the stored "+want.ID, []string{body, ledger}, []string{want.Body, page.Ledgers()[i]})
				w.expect("the body of "+want.ID, v.PageToKeep(want.Key).Body(want.Key), want.Body)
				absent := space.Successor(want.Key)
				w.expect("a record that is not there", v.PageToKeep(absent).Body(absent), "")
			}
		}
	}), nil)
	return node.Store.Unpacked().Misses() - before
}

func TestSingleRecordsAreThoseOfThePagesWhateverBecomesOfTheScratchFile(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		config := tiny
		if seed%2 == 1 {
			config.ScratchBytes = 200 << 10 // for about half of the pages
		}
		w := newWorld(t, seed, shardtest.Config{Store: config, Replicas: 2})
		var misses uint64
		for i := range 300 {
			w.write()
			w.disturb(2)
			switch node := w.Node(w.rand.IntN(2)); w.rand.IntN(12) {
			case 0, 1:
				misses += w.readSingly(node)
			case 2:
				w.expect("the error of a read", node.View(crew, func(v *space.View) { v.UnpackAhead(func(int) bool { return !w.oneIn(9) }) }), nil)
			case 3:
				node.Store.Unpacked().Tidy(time.Hour)
			}
			if i%30 == 0 {
				w.verifyAll(2)
			}
		}
		if misses == 0 {
			t.Error("the scratch file was never used")
		}
	})
}

func foldedWorld(t *testing.T, config shardtest.Config) (w *world, pages uint64) {
	w = newWorld(t, 1, config)
	for range 100 {
		w.edit(2)
	}
	w.Fold(crew)
	w.View(crew, func(v *space.View) {
		for range v.Pages(lens.Key{}) {
			pages++
		}
	})
	return w, pages
}

func TestAPageIsUnpackedOnceUntilItIsReplacedOrErased(t *testing.T) {
	w, pages := foldedWorld(t, shardtest.Config{Store: tiny})
	node := w.Leading()
	w.expect("the first misses", w.readSingly(node), pages)
	size := node.Store.Unpacked().FileBytes()
	w.Do(crew, (*lead.Tx).DropMemos)
	w.expect("the second misses", w.readSingly(node), uint64(0))

	w.own("", lens.Effect{Kind: lens.Drop, Record: lens.Address{Key: w.keys()[0]}})
	w.Fold(crew)
	w.expect("the misses after a fold of one page", w.readSingly(node), uint64(1))

	node.Store.Replica(shardtest.ID).Cache.Forget(crew)
	w.expect("the misses after an erasure", w.readSingly(node), pages)
	w.expect("the size of the file", node.Store.Unpacked().FileBytes(), size)
}

// The revision leaves each page its range and its position, and here even its size.
func TestARevisedPageIsNotReadFromTheScratchFile(t *testing.T) {
	w, _ := foldedWorld(t, shardtest.Config{Store: tiny})
	w.readSingly(w.Leading())
	w.expect("the error of a revision", w.Leading().Store.Revise(t.Context(), w.Leader, shardtest.ID, crew, func(*space.View) space.Reviser {
		return func(_ lens.Key, r *resolve.Record) bool { return r.Reopen("", nil) == nil }
	}), nil)
	w.readSingly(w.Leading())
}

func TestOnlyAnIdleSpaceGivesWayInTheScratchFile(t *testing.T) {
	_, pages := foldedWorld(t, shardtest.Config{Store: tiny})
	config := tiny
	config.ScratchBytes = 64 * int64(1200+360*pages) * 3 / 2 // whose share of memory is enough for one such space and a half
	w, _ := foldedWorld(t, shardtest.Config{Store: config})
	node, other := w.Leading(), w.in(crew+"0")
	other.rand = rand.New(rand.NewPCG(1, 1))
	for range 100 {
		other.edit(2)
	}
	w.Fold(other.name)
	node.Store.Replica(shardtest.ID).IsLed.Store(true)
	w.readSingly(node)
	other.readSingly(node)
	node.Store.Unpacked().Tidy(time.Second)
	w.expect("the misses of a space in use", w.readSingly(node), uint64(0))
	node.Store.Unpacked().Tidy(50 * time.Second)
	other.readSingly(node)
	node.Store.Unpacked().Tidy(50 * time.Second)
	other.readSingly(node)
	w.expect("the misses of the space that has been given room", other.readSingly(node), uint64(0))
	if w.readSingly(node) == 0 {
		t.Error("the idle space has kept its room")
	}
}
