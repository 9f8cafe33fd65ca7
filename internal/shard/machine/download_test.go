package machine_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// In these tests a space takes about four answers to download.
const busyRecords, busyRecordBytes, allFrames = 1000, 2000, 1 << 30

func busyWorld(t *testing.T, logBytes int64) *world {
	t.Parallel()
	w := newWorld(t, 1, shardtest.Config{Store: machine.Config{LogBytes: logBytes}, Replicas: 2})
	w.fill(0, busyRecordBytes, upTo(busyRecords)...)
	w.rest()
	return w
}

func upTo(n int) (all []int) {
	for i := range n {
		all = append(all, i)
	}
	return all
}

// fill writes text that does not compress much to one field of some records.
func (w *world) fill(field, bytes int, records ...int) {
	for some := range slices.Chunk(records, 20) {
		c := &wire.Change{Position: w.head + 1, Epoch: shardtest.FirstEpoch, Time: 1000 + w.head, Author: "bo", Writer: 9, Seq: w.seq + 1, Version: 1}
		var bodies []string
		for _, id := range some {
			k, noise := lens.Key{Table: fernhollow().inspections, ID: fmt.Sprintf("%04d", id)}, make([]byte, bytes)
			for i := range noise {
				noise[i] = '!' + byte(w.rand.IntN(90))
			}
			write := lens.Write{Set: lens.Set{Slot: fernhollow().texts[field], Value: text(string(noise))}}
			edit := wire.Edit{Ops: []lens.Op{{Address: lens.Address{Key: k}, Create: w.records[k] == nil, Writes: []lens.Write{write}}}}
			w.head, w.seq, bodies = w.head+1, w.seq+1, append(bodies, string(edit.Append(nil)))
			w.install(edit.Ops, nil, lens.Stamp{Epoch: c.Epoch, Position: w.head, Version: 1, Author: c.Author, Op: lens.OpKey{Writer: 9, Seq: w.seq}, Time: c.Time}, "")
		}
		c.Edits = wire.MakeEdits(bodies...)
		w.Do(w.name, func(tx *lead.Tx) { tx.Append(c) })
	}
}

// rest folds the space, and lets its log be trimmed.
func (w *world) rest() {
	w.Fold(w.name)
	w.Settle()
}

func (w *world) newcomer() *device {
	d := w.device("ana")
	d.pull.Snapshot = true
	return d
}

// downloadDuring takes so many frames of each answer until the download ends, and lets something happen after each.
func (d *device) downloadDuring(frames, mostAnswers int, meanwhile func(answer int)) {
	for answer := 0; d.pull.Cursor == 0; answer++ {
		if d.step(d.w.Leading(), frames); answer > mostAnswers {
			d.w.t.Fatalf("the download does not end")
		}
		meanwhile(answer)
		d.w.rest()
	}
}

func (w *world) pagesOfADownload() int {
	d := w.newcomer()
	d.sync()
	return d.counts.pages
}

func TestADownloadEndsThoughTheWholeSpaceChangesBetweenItsAnswers(t *testing.T) {
	w := busyWorld(t, 0)
	d := w.newcomer()
	d.downloadDuring(allFrames, 30, func(int) { w.fill(1, 700, upTo(busyRecords)...) }) // which is more than an answer holds
	w.expect("the downloads", d.downloads, 1)
	d.sync()
}

func TestADownloadGoesOnWhenTheLogIsTrimmedPastIt(t *testing.T) {
	w := busyWorld(t, 1)
	d := w.newcomer()
	d.downloadDuring(allFrames, 20, func(int) { w.fill(1, 5, 0, 1) })
	if d.downloads != 1 || d.counts.pages > w.pagesOfADownload()+2 {
		t.Errorf("it took %+v", d.counts)
	}
	d.sync()
}

// Otherwise it would fill a device, which keeps every step.
func TestADownloadThatIsNotGainingStartsAgain(t *testing.T) {
	w := busyWorld(t, 1)
	d := w.newcomer()
	for range 30 {
		if d.step(w.Leading(), allFrames); d.pull.Cursor != 0 {
			t.Fatal("the download ended")
		}
		w.fill(1, 1, upTo(busyRecords)...)
		w.fill(1, 1, busyRecords)
		w.rest()
	}
	if d.downloads < 2 || d.downloads > 3 {
		t.Errorf("it started %d times", d.downloads)
	}
}

func TestADeviceIsSentTheLogOrThePagesWhicheverIsSmaller(t *testing.T) {
	w := busyWorld(t, 0)
	near, far := w.newcomer(), w.newcomer()
	near.sync()
	far.sync()
	for round := range 4 {
		w.fill(1, busyRecordBytes/2, upTo(busyRecords)...)
		if w.rest(); round == 1 {
			near.sync()
		}
	}
	far.sync()
	w.expect("the downloads", []int{near.downloads, far.downloads}, []int{1, 2})
}

// Most of the log's bytes are in the import, which the device has. Most of its positions are in what it lacks.
func TestSmallEditsAfterAnImportAreSentAsTheLog(t *testing.T) {
	w := busyWorld(t, 0)
	d := w.newcomer()
	d.sync()
	for range 8 {
		w.fill(1, busyRecordBytes/12, upTo(busyRecords)...)
	}
	w.rest()
	d.sync()
	w.expect("the downloads", d.downloads, 1)
}

// A frame that a link has broken off goes on at another node only if it has the same bytes there.
func TestReplicasSendTheSameBytes(t *testing.T) {
	w := busyWorld(t, 0)
	w.fill(1, 20, upTo(busyRecords)...)
	w.Crash(1)
	w.fill(1, 20, upTo(50)...)
	for pull := (query.Pull{Space: crew, Snapshot: true}); pull.Cursor == 0; {
		first := must.Get(w.Node(0).Pull(pull))
		if first != must.Get(w.Node(1).Pull(pull)) {
			t.Fatal("the answers differ")
		}
		pull.Cursor, pull.Resume = first.Cursor, first.Resume
	}
}

// The writer makes a third of what the link carries, and scatters it over all the pages.
func TestADownloadKeepsAheadOfTrimming(t *testing.T) {
	w := busyWorld(t, 700<<10)
	w.fill(1, 2*busyRecordBytes, upTo(busyRecords)...)
	write := func(int) {
		records := upTo(100)
		for i := range records {
			records[i] = (int(w.seq) + i) * 617 % busyRecords
		}
		w.fill(1, busyRecordBytes, records...)
	}
	for i := range 5 {
		write(i)
		w.rest()
	}
	d := w.newcomer()
	d.downloadDuring(allFrames, 60, write)
	if d.sync(); d.downloads != 1 || d.counts.pages > w.pagesOfADownload()*3/2 {
		t.Errorf("it took %+v, for %d pages", d.counts, w.pagesOfADownload())
	}
}

// Each connection brings one small step, and the space is folded before the next.
func TestASlicedDownloadGainsBetweenFolds(t *testing.T) {
	w := newWorld(t, 1, shardtest.Config{})
	w.fill(0, 1000, upTo(100)...)
	w.rest()
	d := w.newcomer()
	d.pull.Sliced = true
	d.downloadDuring(1, 100, func(answer int) { w.fill(1, 3, answer*37%100) })
	if d.largest > 12<<10 {
		t.Errorf("a step has %d bytes", d.largest)
	}
	d.sync()
}

// A device continues a frame on its next connection only if that has the same bytes.
func TestALargeRecordKeepsItsBytesThroughFoldsUntilItIsErased(t *testing.T) {
	w := newWorld(t, 1, shardtest.Config{})
	w.fill(0, 100_000, 0)
	w.rest()
	d := w.newcomer()
	d.pull.Sliced = true
	d.step(w.Leading(), 1)
	pull := d.pull
	again := func() string { return must.Get(w.Leading().Pull(pull)).Frames }
	first := again()
	for _, erased := range []string{"0001", "0000"} {
		w.fill(1, 3, 0)
		w.Do(w.name, func(tx *lead.Tx) {
			erase.List(tx, "", tx.Head(), 1, []erase.Erasure{{Address: lens.Address{Key: lens.Key{Table: fernhollow().inspections, ID: erased}}}})
		})
		if w.rest(); (again() == first) != (erased == "0001") {
			t.Errorf("after the erasure of %s, the answer is the same: %t", erased, again() == first)
		}
		d.sync()
	}
}
