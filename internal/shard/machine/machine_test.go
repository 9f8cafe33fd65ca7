package machine_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func seeds(t *testing.T, count int, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

// foldInPart has a fold lose its leader after so many transactions, of which the last may have been applied.
func (w *world) foldInPart(transactions int) {
	w.Intercept = func(proposal []byte) ([]byte, error) {
		if transactions--; transactions >= 0 {
			return w.Propose(proposal)
		} else if w.oneIn(2) {
			must.Get(w.Propose(proposal))
		}
		return nil, cluster.ErrNotLeader
	}
	if err := w.Leading().Store.Fold(context.Background(), w.Leader, shardtest.ID, w.name); err != nil && err != cluster.ErrNotLeader {
		w.t.Fatalf("%v", err)
	}
	w.Intercept = nil
}

// disturb does something that must change nothing that can be read.
func (w *world) disturb(replicas int) {
	switch i := w.rand.IntN(replicas); w.rand.IntN(60) {
	case 0:
		w.Crash(i)
	case 1:
		w.Refill(i, w.rand.IntN(replicas))
	case 2, 3, 4:
		w.Lead(i)
	case 5, 6:
		w.expect("the error of a sync", w.Node(i).Machine.Sync(), nil)
	case 7, 8, 9, 10, 11, 12: // it writes back
		must.Get(w.Node(i).Machine.Query(must.Get(query.Holds.Query(struct{}{}))))
	case 13, 14, 15:
		w.foldInPart(w.rand.IntN(6))
	case 16, 17, 18, 19:
		w.Settle()
	}
}

func TestEveryReplicaReadsWhatWasLoggedThroughFoldsCrashesAndFailovers(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, shardtest.Config{Store: tiny, Replicas: 3})
		other := w.in(crew + "0") // its keys lie next to the first's
		for i := range 400 {
			if w.write(); w.oneIn(4) {
				other.write()
			}
			if w.disturb(3); i%40 == 0 {
				w.verifyAll(3)
			}
		}
		w.verifyAll(3)
		other.verifyAll(3)
		w.View(crew, func(v *space.View) {
			if l := v.Layout(); l.Floor == 0 || l.ConflictBytes == 0 || l.LedgerBytes == 0 {
				t.Errorf("the test has not reached trimming, conflicts and ledgers: %+v", l)
			}
		})
	})
}

func TestAReplicaThatCrashesAfterAnyCommandEndsLikeOneThatDoesNot(t *testing.T) {
	w := newWorld(t, 1, shardtest.Config{Store: tiny, Replicas: 2})
	commands := 0
	w.Intercept = func(proposal []byte) ([]byte, error) {
		result, err := w.Propose(proposal)
		if commands++; commands%3 == 0 {
			must.Do(t, w.Node(1).Machine.Sync())
		}
		w.Crash(1)
		w.Digest(crew)
		return result, err
	}
	for i := range 90 {
		if w.write(); i%30 == 29 {
			w.Fold(crew)
		}
	}
	w.verifyAll(2)
}

func TestADownloadEndsRightThroughFoldsTrimsAndChangesOfReplica(t *testing.T) {
	var total counts
	seeds(t, 6, func(t *testing.T, seed uint64) {
		config := tiny
		config.LogBytes = []int64{6 << 10, 40 << 10}[seed%2]
		w := newWorld(t, seed, shardtest.Config{Store: config, Replicas: 2})
		devices := []*device{w.device("ana"), w.device("bo"), w.device("cy"), w.device("dee")}
		devices[1].pull.Sliced = true
		for range 700 {
			w.write()
			w.disturb(2)
			// The later devices connect seldom, and each connection brings only a few frames.
			for i, d := range devices {
				if !w.oneIn(1 + 4*i) {
					continue
				} else if d.step(w.Node(w.rand.IntN(2)), 1+w.rand.IntN(5)) {
					d.verify()
					d.pull.Snapshot = w.oneIn(30)
				}
			}
		}
		for _, d := range append(devices, w.device("ana")) {
			d.sync()
			total = counts{downloads: total.downloads + d.downloads, kept: total.kept + d.kept, pieces: total.pieces + d.counts.pieces, between: total.between + d.between}
		}
	})
	if min(total.downloads, total.kept, total.pieces, total.between) == 0 {
		t.Errorf("the test has not reached every kind of step: %+v", total)
	}
}

func TestADeviceThatTheLogHasLeftIsSentOnlyThePagesThatChanged(t *testing.T) {
	w := newWorld(t, 1, shardtest.Config{Store: tiny})
	w.ids = 2000
	w.edit(1500)
	w.Fold(crew)
	d := w.device("ana")
	d.pull.Snapshot = true
	d.sync()
	whole := d.counts.pages
	for w.ids = 1; d.kept == 0; {
		for range 150 {
			w.edit(1)
			w.Settle()
		}
		d.counts = counts{}
		d.sync()
	}
	if d.counts.pages == 0 || d.counts.pages > whole/10 {
		t.Errorf("edits to two records brought %d of %d pages", d.counts.pages, whole)
	}
}

func TestAStaleProposalInstallsNothing(t *testing.T) {
	second := must.Get(migration.Catalog("../../../examples/fernhollow/migrations")).Entries()[1]
	for name, intervene := range map[string]func(w *world, stale []byte){
		"another transaction": func(w *world, _ []byte) { w.edit(1) },
		"itself":              func(w *world, stale []byte) { w.Execute(stale) },
		"a catalog entry":     func(w *world, _ []byte) { w.Execute(must.Get(command.CatalogEntry(second))) },
		"a recovery":          func(w *world, _ []byte) { w.Execute(command.Recovered(w.NewEpoch())) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, shardtest.Config{Replicas: 2})
			w.edit(5)
			tx := must.Get(w.Leading().Store.Replica(shardtest.ID).Begin(crew))
			tx.Append(new(wire.OwnChange()))
			tx.Put(testRows, "stale", "yes")
			commands := [][]byte{must.Get(tx.Finish()).Encode()}
			intervene(w, commands[0])
			before := w.Digest(crew)
			if result := w.Execute(commands...); result.Refusal != command.Stale || w.Digest(crew) != before {
				t.Errorf("the result is %+v, and the space has changed: %t", result, w.Digest(crew) != before)
			}
		})
	}
}

func TestATransactionTooLargeForOneCommandIsStillAtomic(t *testing.T) {
	w := newWorld(t, 1, shardtest.Config{Replicas: 2})
	w.edit(1)
	large, before := string(bytes.Repeat([]byte("0123456789"), 1<<20)), w.Digest(crew)
	put := func(tx *lead.Tx) error { tx.Put(testRows, "large", large); return nil }
	var proposals [][]byte
	w.Intercept = func(proposal []byte) ([]byte, error) {
		if proposals = append(proposals, proposal); len(proposal) < 100 { // the last, which joins the others
			return nil, cluster.ErrNotLeader
		}
		return w.Propose(proposal)
	}
	if err := w.Leader.Do(t.Context(), shardtest.ID, crew, put); err == nil || w.Digest(crew) != before {
		t.Fatalf("the parts alone changed the space: %v", err)
	}
	// A second attempt is computed from the same revision, and a part of the first comes between its own.
	w.Intercept = func(proposal []byte) ([]byte, error) {
		if len(proposal) < 100 {
			w.Intercept = nil
			w.Execute(proposals[1])
		}
		w.Crash(1)
		return w.Propose(proposal)
	}
	large = string(bytes.Repeat([]byte("abcdefghij"), 1<<20))
	must.Do(t, w.Leader.Do(t.Context(), shardtest.ID, crew, put))
	w.rows["large"] = large
	if result := w.Execute(proposals...); result.Refusal != command.Stale {
		t.Errorf("the first attempt gives %+v", result)
	}
	w.verifyAll(2)
	var stream bytes.Buffer
	snapshot := must.Get(w.Node(1).Machine.Snapshot())
	must.Get(snapshot.WriteTo(&stream))
	if must.Do(t, snapshot.Close()); stream.Len() > len(large)+1<<20 {
		t.Errorf("the replica has kept parts: it holds %d bytes", stream.Len())
	}
}

func TestATransactionReadsItsOwnWrites(t *testing.T) {
	w := newWorld(t, 3, shardtest.Config{Store: tiny})
	for range 60 {
		w.write()
	}
	w.Fold(crew)
	w.edit(3)
	w.Do(crew, func(tx *lead.Tx) {
		for i := range 5 {
			tx.Append(w.change(1 + 30*i))
			w.rows[fmt.Sprint(i)] = "new"
			tx.Put(testRows, fmt.Sprint(i), "new")
			for key := range tx.Rows(testRows, "1", "") {
				tx.Delete(testRows, key)
				delete(w.rows, key)
			}
			w.verify(tx.View)
		}
	})
	w.verifyAll(1)
}

func TestAViewDoesNotSeeWhatLaterViewsHaveIndexed(t *testing.T) {
	w := newWorld(t, 4, shardtest.Config{Store: tiny})
	w.edit(50)
	w.View(crew, func(early *space.View) {
		later := w.in(crew)
		later.head, later.seq = w.head, w.seq
		later.edit(50)
		w.View(crew, func(v *space.View) { v.Count() })
		w.verify(early)
		w.Fold(crew)
		w.View(crew, func(v *space.View) { v.Count() })
		w.verify(early)
	})
}

type listener struct {
	machine.Unobserved
	frames []string
}

func (l *listener) Appended(_ uint32, _ string, frame []byte) {
	l.frames = append(l.frames, string(frame))
}

func TestTheObserverHearsEachChangeOnceAndNoNote(t *testing.T) {
	heard := new(listener)
	w := newWorld(t, 1, shardtest.Config{Store: machine.Config{Observer: heard, SegmentBytes: 200}})
	const secret = "only for the server"
	for i := range 20 {
		w.Do(crew, func(tx *lead.Tx) { tx.Append(new(wire.OwnChange()), space.Note{Op: i, Text: secret}) })
	}
	var logged []string
	w.View(crew, func(v *space.View) {
		for change, notes := range v.Log(0) {
			w.expect("the notes", notes, space.Notes{{Op: len(logged), Text: secret}})
			logged = append(logged, string(wire.AppendFrame(nil, change)))
		}
		w.expect("whether the log is sealed", v.Layout().Sealed > 0, true)
	})
	if !slices.Equal(heard.frames, logged) || len(logged) != 20 {
		t.Errorf("it heard %d changes, and the log has %d", len(heard.frames), len(logged))
	}
	if frames := must.Get(w.Leading().Pull(query.Pull{Space: crew})).Frames; bytes.Contains([]byte(frames), []byte(secret)) {
		t.Error("a device is sent a note")
	}
}

func TestAQuarantinedSpaceTakesNoWorkAndAnswersNoPull(t *testing.T) {
	w := newWorld(t, 1, shardtest.Config{Store: tiny})
	set := func(quarantined bool) {
		must.Do(t, w.Leader.DoRegardless(t.Context(), shardtest.ID, crew, func(tx *lead.Tx) error { tx.SetQuarantined(quarantined); return nil }))
	}
	w.edit(400)
	set(true)
	w.Crash(0)
	w.Settle()
	_, pulled := w.Leading().Pull(query.Pull{Space: crew})
	done := w.Leader.Do(t.Context(), shardtest.ID, crew, func(*lead.Tx) error { return errors.New("it ran") })
	w.expect("the errors", []error{pulled, done}, []error{space.ErrQuarantined, space.ErrQuarantined})
	w.View(crew, func(v *space.View) { w.expect("what is folded", v.Folded(), uint64(0)) })
	set(false)
	w.Settle()
	w.View(crew, func(v *space.View) { w.expect("what is folded", v.Folded(), w.head) })
	w.device("ana").sync()
}

func TestALoneReplicaNoticesACursorFromAnotherHistory(t *testing.T) {
	w := newWorld(t, 1, shardtest.Config{})
	w.edit(1)
	w.edit(1)
	for time, forked := range map[uint64]bool{1001: false, 77: true} {
		pulled := must.Get(w.Leading().Pull(query.Pull{Space: crew, Lone: true, Cursor: 2, Time: time}))
		w.expect("whether it is forked", pulled.Forked, forked)
	}
}

func TestARewrittenLogIsWhatEverybodyReadsAndFolds(t *testing.T) {
	w := newWorld(t, 5, shardtest.Config{Store: machine.Config{SegmentBytes: 900}, Replicas: 2})
	for range 80 {
		w.write()
	}
	w.verifyAll(2) // which fills the caches
	w.Do(crew, (*lead.Tx).Seal)
	var overtaken *space.Rewrite
	w.View(crew, func(v *space.View) {
		for overtaken = range v.Fold(space.Folding{RewriteBytes: 1 << 20}) {
		}
	})
	for through := uint64(0); through < w.head; {
		w.Do(crew, func(tx *lead.Tx) {
			through = tx.RewriteLog(through, 2000, func(c *wire.Change, notes *space.Notes) bool {
				c.Edits, c.Results, *notes = wire.MakeEdits(make([]string, c.Edits.Count)...), wire.Packed{}, nil
				return true
			})
		})
	}
	w.Do(crew, func(tx *lead.Tx) {
		w.expect("whether a fold of the old log is installed", tx.Install(overtaken), false)
	})
	clear(w.records)
	w.applied = 0
	w.verifyAll(2)
	w.Fold(crew)
	w.device("ana").sync()
}

func TestAFoldThatIsNeverCommittedLeavesNothingInTheCache(t *testing.T) {
	config := tiny
	config.LogBytes = 1000
	w := newWorld(t, 6, shardtest.Config{Store: config})
	for range 60 {
		w.edit(2)
	}
	w.Do(crew, (*lead.Tx).Seal)
	tx := must.Get(w.Leading().Store.Replica(shardtest.ID).Begin(crew))
	w.View(crew, func(v *space.View) {
		for rewrite := range v.Fold(space.Folding{RewriteBytes: 1 << 20}) {
			tx.Install(rewrite)
		}
	})
	tx.Trim(0, 0)
	w.verify(tx.View)
	must.Do(t, tx.Close())
	w.verifyAll(1)
}

func TestConflictsOutliveManyFoldsThatOnlyAddToThem(t *testing.T) {
	c := newCrewLoad(t, 3, shardtest.Config{})
	opened := 0
	for range 40 {
		change := c.updates(20)
		must.Do(t, change.Each(nil, new(wire.Entry), func(e *wire.Entry) error { opened += len(e.Effects); return nil }))
		c.append(change)
		c.Fold(crew)
	}
	c.View(crew, func(v *space.View) {
		found := 0
		for k := range v.Keys(lens.Key{}) {
			found += len(v.Conflicts(k))
		}
		if parts := len(v.Page(lens.Key{}).ConflictsFor(c.id(-1))); found != opened || parts == 0 || parts > 16 {
			t.Errorf("%d of %d conflicts are open, and a device's come in %d parts", found, opened, parts)
		}
	})
}

func TestPagesThatHaveShrunkAreJoinedWithTheirConflicts(t *testing.T) {
	c := newCrewLoad(t, 30, shardtest.Config{Store: machine.Config{PageBytes: 8 << 10}})
	writeAll := func(words int, overwrites bool) (pages, conflicts int) {
		c.append(c.change(30, func(i int, op *lens.Op) bool {
			for _, slot := range fernhollow().texts {
				op.ID, op.Writes = c.id(i), append(op.Writes, lens.Write{Set: lens.Set{Slot: slot, Value: text(strings.Repeat("word ", words))}})
			}
			return overwrites
		}))
		c.Fold(crew)
		must.Do(t, c.Leading().Store.ExpireHistories(t.Context(), c.Leader, shardtest.ID, crew, c.head))
		c.View(crew, func(v *space.View) {
			for p := range v.Pages(lens.Key{}) {
				pages++
				for _, r := range p.Records() {
					conflicts += len(p.Conflicts(r.Key))
				}
			}
		})
		return pages, conflicts
	}
	before, _ := writeAll(300, true)
	writeAll(0, false)
	if after, conflicts := writeAll(0, false); after > before/3 || conflicts != 30 {
		t.Errorf("%d pages have become %d, with %d conflicts", before, after, conflicts)
	}
}
