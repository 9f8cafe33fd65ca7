package machine_test

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// filled returns a world with pages, conflicts, sealed entries and loose ones.
func filled(t shardtest.T, writes int) *world {
	w := newWorld(t, 2, shardtest.Config{Store: tiny, Contained: true})
	for i := range writes {
		if w.write(); i == writes*2/3 {
			w.Fold(crew)
		}
	}
	return w
}

func (w *world) backup() (items []command.Item, epochs []uint64) {
	var stream bytes.Buffer
	w.expect("the error of a backup", w.Leading().Store.Backup(shardtest.ID, 0, &stream), nil)
	epochs = must.Get(machine.ReadBackup(&stream, func(item command.Item) error {
		items = append(items, item)
		return nil
	}))
	return items, epochs
}

func (w *world) spaces() (names []string) {
	w.expect("the error of a read", w.Leading().Store.Replica(shardtest.ID).Read(func(r *space.Reader) error {
		names = slices.Collect(r.Spaces(""))
		return nil
	}), nil)
	return names
}

func nothing(*lead.Tx) error { return nil }

func TestARestoredShardHoldsTheBackupAndDescendsFromItsEpochs(t *testing.T) {
	const id = command.Backup("monday")
	w := filled(t, 120)
	w.rows["large"] = strings.Repeat("0123456789", command.ImportBytes/4)
	w.Do(crew, func(tx *lead.Tx) { tx.Put(testRows, "large", w.rows["large"]) })
	w.Do("unlisted:rows", func(tx *lead.Tx) { tx.Put(testRows, "receipt", "") })
	items, epochs := w.backup()
	digests := []uint64{w.Digest(crew), w.Digest("unlisted:rows")}

	w.Shard = shardtest.New(t, nil, shardtest.Config{Store: tiny, Replicas: 2})
	w.Do(space.Own, func(*lead.Tx) {}) // the new cluster's epoch comes before the backup does
	epochs[0]--
	w.Execute(id.Begin())
	for _, c := range id.Items(items) { // each is repeated, as after a timeout
		w.Execute(c, c)
		w.Crash(1)
	}
	_, pulled := w.Leading().Pull(query.Pull{Space: crew})
	w.expect("the errors meanwhile", []error{pulled, w.Leader.Do(t.Context(), shardtest.ID, crew, nothing)}, []error{space.ErrRestoring, space.ErrRestoring})
	w.expect("another backup's refusal", w.Execute(command.Backup("tuesday").Begin()).Refusal, command.Occupied)
	w.Publish(translator().Catalog())
	w.Execute(id.End(epochs))
	w.expect("the digests", []uint64{w.Digest(crew), w.Digest("unlisted:rows")}, digests)
	w.expect("the spaces", w.spaces(), []string{crew})

	for range 50 {
		w.write()
	}
	w.Execute(append(id.Items(items), id.Begin())...) // they come late
	w.Fold(crew)
	w.verifyAll(2)
	w.device("bo").sync()
	w.View(crew, func(v *space.View) { w.expect("the lineage", v.Epochs(), []uint64{epochs[0], shardtest.FirstEpoch}) })
}

func TestAShardWithACatalogTakesNoBackup(t *testing.T) {
	w := filled(t, 5)
	w.expect("the refusal", w.Execute(command.Backup("monday").Begin()).Refusal, command.Occupied)
	w.verifyAll(1)
}

func TestOnlyTheLatestAttemptFillsANewShard(t *testing.T) {
	const first, second = command.Backup("1"), command.Backup("2")
	w := filled(t, 60)
	early, _ := w.backup()
	w.Fold(crew)
	late, epochs := w.backup()
	w.Shard = shardtest.New(t, nil, shardtest.Config{Store: tiny})
	w.Execute(slices.Concat([][]byte{first.Restart()}, first.Items(early), [][]byte{second.Restart()}, second.Items(late))...)
	for _, c := range append(first.Items(early), first.Restart(), first.End(nil)) {
		w.expect("the first attempt's refusal", w.Execute(c).Refusal, command.Occupied)
	}
	w.Publish(translator().Catalog())
	w.Execute(second.End(epochs))
	w.verifyAll(1)
	again, _ := w.backup()
	w.expect("the items", again, late)
}

func TestSpacesThatAreHandedOverStopChangingAndThenGo(t *testing.T) {
	w := filled(t, 30)
	other := w.in("south:crew-1")
	other.edit(30)
	stays, goes := w, other
	if space.Hash(w.name) > space.Hash(other.name) {
		stays, goes = other, w
	}
	stays.Do(space.Own, func(tx *lead.Tx) { tx.Put(testRows, "time", "1") })
	tx := must.Get(w.Leading().Store.Replica(shardtest.ID).Begin(goes.name))
	tx.Put(testRows, "late", "")
	late := [][]byte{must.Get(tx.Finish()).Encode()}
	for _, stage := range []command.Stage{command.Frozen, command.Closed, command.Purged, command.Frozen} {
		w.Execute((&command.HandOver{Stage: stage, From: space.Hash(goes.name)}).Encode())
		w.Crash(0)
		w.expect("a late transaction's refusal", w.Execute(late...).Refusal, command.Moved)
		w.expect("the error of work", w.Leader.Do(t.Context(), shardtest.ID, goes.name, nothing), space.ErrMoved)
		if _, err := w.Leading().Pull(query.Pull{Space: goes.name}); err == nil {
			goes.verifyAll(1)
			w.expect("the stage at which it can be read", []any{stage, len(w.spaces())}, []any{command.Frozen, 2})
		} else {
			w.expect("the error of a pull, and the list", []any{err, w.spaces()}, []any{space.ErrMoved, []string{stays.name}})
		}
		stays.edit(1)
		stays.verifyAll(1)
	}
	items, _ := w.backup()
	w.expect("the spaces that are left", slices.CompactFunc(items, func(a, b command.Item) bool { return a.Space == b.Space })[1].Space, stays.name)
	w.expect("whether the space is kept", slices.ContainsFunc(items, func(item command.Item) bool { return item.Space == goes.name }), false)
}

// A command may be refused, or stop the replica as one from a newer release does. It must never panic.
func FuzzCommands(f *testing.F) {
	recorded := newWorld(f, 2, shardtest.Config{Store: tiny})
	var log [][]byte
	recorded.Intercept = func(proposal []byte) ([]byte, error) {
		log = append(log, proposal)
		return recorded.Propose(proposal)
	}
	for range 12 {
		recorded.edit(2)
	}
	recorded.Fold(crew)
	for i, c := range log {
		f.Add(uint8(i), c)
	}
	for _, c := range [][]byte{
		(&command.HandOver{Stage: command.Purged, From: 1}).Encode(), (&command.Join{Space: crew, Count: 2}).Encode(),
		(&command.Part{Space: crew, Data: "x"}).Encode(), command.Backup("b").Restart(),
	} {
		f.Add(uint8(1), c)
	}
	f.Fuzz(func(t *testing.T, after uint8, encoded []byte) {
		s := shardtest.New(t, translator().Catalog(), shardtest.Config{Store: tiny, Replicas: 2})
		s.Execute(log[:int(after)%len(log)]...)
		must.Do(t, s.Node(1).Machine.Sync())
		if _, err := s.Propose(encoded); err != nil && strings.Contains(err.Error(), "different results") {
			t.Fatal(err)
		}
	})
}

// Whatever a backup's check lets through, reads and folds of it may fail, but must end, and must not stop the node.
func FuzzStoredBytes(f *testing.F) {
	items, epochs := filled(f, 40).backup()
	for i, item := range items {
		f.Add(uint8(i), []byte(item.Value))
		f.Add(uint8(i), []byte(item.Value[:len(item.Value)/2]))
		f.Add(uint8(i), []byte(items[(i+1)%len(items)].Value))
	}
	f.Fuzz(func(t *testing.T, which uint8, value []byte) {
		spoiled := slices.Clone(items)
		item := &spoiled[int(which)%len(items)]
		if item.Value = string(value); space.Check(*item) != nil && item.Key == "h" {
			return // any other item is tried unchecked too, as if a bug had stored it
		}
		const id = command.Backup("b")
		s := shardtest.New(t, nil, shardtest.Config{Store: tiny, Contained: true})
		s.Execute(append([][]byte{id.Begin()}, id.Items(spoiled)...)...)
		s.Publish(translator().Catalog())
		s.Execute(id.End(epochs))
		read := s.Leading().View(crew, func(v *space.View) {
			for k := range v.Keys(lens.Key{}) {
				v.Record(k.Table, k.ID)
				v.Conflicts(k)
			}
		})
		_, pulled := s.Leading().Pull(query.Pull{Space: crew, Author: "ana", Snapshot: true, Sliced: which%2 == 0})
		if err := cmp.Or(read, pulled); errors.Is(err, space.ErrFault) {
			t.Errorf("a read panicked: %v", err)
		}
		_ = s.Leading().Store.Fold(t.Context(), s.Leader, shardtest.ID, crew)
		s.Do("other:space", func(tx *lead.Tx) { tx.Put(testRows, "", "") })
	})
}

func FuzzPull(f *testing.F) {
	w := filled(f, 100)
	d := w.device("ana")
	d.pull.Snapshot = true
	for steps := 0; !d.step(w.Leading(), 1); steps++ {
		w.expect("whether a device that takes one step at a time still gains", steps < 1000, true)
		f.Add(d.pull.Cursor, d.pull.Resume, len(d.pull.Resume)%2 == 0)
	}
	f.Fuzz(func(t *testing.T, cursor uint64, resume string, sliced bool) {
		must.Get(w.Leading().Pull(query.Pull{Space: crew, Author: "ana", Cursor: cursor % (1 << 53), Resume: resume, Sliced: sliced}))
	})
}
