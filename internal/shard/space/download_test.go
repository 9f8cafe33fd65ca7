package space

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device does what docs/protocol.md says with the frames that it is sent.
type device struct {
	*replica.Replica
	writer    Writer
	conflicts []lens.Conflict // its own, each once
	marks     []wire.Mark
	shared    []wire.SharedMark
	// silentThrough is the head when it last pulled without ever having written.
	silentThrough uint64
	sliced        bool // it asks for small steps

	downloads, pages, bytes, largestAnswer int
}

func (r *rig) newDevice(w Writer) *device {
	return &device{Replica: replica.New(r.translator.Load()), writer: w}
}

// pull asks a replica once, and takes up to so many frames of the answer, as over a link that then
// breaks. It reports whether the device is level.
func (d *device) pull(r *rig, frames int) (level bool) {
	pull := Pull{
		Space: crew, Subject: d.writer.Subject, Author: d.writer.Author,
		Cursor: d.Cursor, Resume: d.Download.Resume, Snapshot: d.Cursor == 0, Sliced: d.sliced,
	}
	r.view(crew, func(v *View) {
		if !(&sender{View: v, pull: &pull}).mayHaveConflicts() {
			d.silentThrough = v.head
		}
	})
	for {
		answer := must.Get(DecodePulled(must.Get(r.Query(pull.Query()))))
		d.largestAnswer = max(d.largestAnswer, len(answer.Frames))
		if pull.Resume = answer.Resume; answer.Frames == "" && answer.Resume != "" {
			continue // as a gateway does
		}
		for rest := answer.Frames; rest != "" && frames > 0; frames-- {
			frame, after, err := wire.NextFrame(rest)
			r.check(err)
			if step, ok := frame.(*wire.Snapshot); ok {
				r.check(d.takeStep(step))
			} else {
				r.check(wire.EachChange(rest[:len(rest)-len(after)], d.takeChange))
			}
			d.bytes, rest = d.bytes+len(rest)-len(after), after
		}
		return d.Download.Resume == "" && d.Cursor == answer.Head
	}
}

const allFrames = 1 << 30

// catchUp pulls until the device is level, and calls between after each answer but the last.
func (d *device) catchUp(r *rig, between func(answer int)) *device {
	for answer := 0; !d.pull(r, allFrames); answer++ {
		between(answer)
	}
	return d
}

func (r *rig) download() *device { return r.newDevice(tablet).catchUp(r, func(int) {}) }

func (d *device) takeChange(change *wire.Change) error {
	if change.Last() <= d.Cursor {
		return nil
	}
	_, found, err := d.Advance(change)
	d.keep(found)
	return err
}

func (d *device) takeStep(step *wire.Snapshot) error {
	if step.First {
		d.downloads++
	}
	if step.PageBytes > 0 && step.Offset == 0 {
		d.pages++
	}
	d.keep(step.Conflicts)
	if err := d.Download.Add(step); err != nil || step.Resume != "" {
		return err
	}
	if step.Cursor < d.Cursor {
		return fmt.Errorf("a download goes back from %d to %d", d.Cursor, step.Cursor)
	}
	found, err := d.Install(step)
	d.keep(found)
	d.marks, d.shared = step.Marks, step.Shared
	return err
}

func (d *device) keep(conflicts []lens.Conflict) {
	for _, c := range conflicts {
		known := slices.ContainsFunc(d.conflicts, func(k lens.Conflict) bool { return placeOf(&k) == placeOf(&c) && sameConflict(k, c) })
		if c.Concerns(d.writer.Author) && !known {
			d.conflicts = append(d.conflicts, c)
		}
	}
}

func bodiesOf(records func(func(wire.Key, *lens.Record) bool)) map[wire.Key]string {
	bodies := map[wire.Key]string{}
	for key, record := range records {
		bodies[key] = string(wire.AppendRecord(nil, record))
	}
	return bodies
}

// expectLevel checks a device against what a replica's own readers see.
func (r *rig) expectLevel(d *device) {
	r.t.Helper()
	r.view(crew, func(v *View) {
		want := bodiesOf(func(yield func(wire.Key, *lens.Record) bool) {
			for _, table := range r.catalog().Version(r.catalog().Head()).Tables {
				for id, record := range v.Scan(table.Slot, "") {
					yield(wire.Key{Table: table.Slot, ID: id}, record)
				}
			}
		})
		if d.Cursor != v.Head() || !maps.Equal(bodiesOf(d.All), want) {
			r.t.Fatalf("the device's copy at %d is not the space at %d", d.Cursor, v.Head())
		}
		// A delete can have hidden nothing of a device that had not yet written, so it need not be told.
		foreign := func(c lens.Conflict) bool {
			return !c.Concerns(d.writer.Author) || c.Kind == lens.Deletion && c.Position() <= d.silentThrough
		}
		own := slices.DeleteFunc(slices.Collect(v.Conflicts(0)), foreign)
		d.conflicts = slices.DeleteFunc(d.conflicts, foreign)
		slices.SortStableFunc(d.conflicts, func(a, b lens.Conflict) int { return placeOf(&a).compare(placeOf(&b)) })
		if !sameConflicts(d.conflicts, own) {
			r.t.Fatalf("the device has %d conflicts of its %d", len(d.conflicts), len(own))
		}
	})
}

// noise returns text that does not compress much.
func noise(seed uint64, bytes int) string {
	text, rng := make([]byte, bytes), rand.New(rand.NewPCG(seed, 0))
	for i := range text {
		text[i] = '!' + byte(rng.IntN(90))
	}
	return string(text)
}

// In these tests a space takes about four answers to download.
const (
	busyRecords     = 1000
	busyRecordBytes = 2000
)

func startBusyRig(t *testing.T, config Config) *rig {
	r := newRig(t, fernhollow(), config)
	t.Cleanup(r.close)
	r.editEach(func(i int, id string) lens.NamedOp {
		return op("create", "inspections", id, map[string]any{"title": noise(uint64(i), busyRecordBytes)})
	})
	r.foldAll()
	return r
}

// write has a writer make some edits, numbered after its earlier ones.
func (r *rig) write(w Writer, ops ...lens.NamedOp) Result {
	seq := r.next[w] + 1
	r.next[w] += uint64(len(ops))
	return r.submit(w, r.run(seq, 1, ops...))
}

func (r *rig) editEach(edit func(i int, id string) lens.NamedOp) {
	ops := make([]lens.NamedOp, busyRecords)
	for i := range ops {
		ops[i] = edit(i, fmt.Sprintf("%04d", i))
	}
	r.write(tablet, ops...)
}

func (r *rig) noteEach(bytes int) {
	r.editEach(func(i int, id string) lens.NamedOp { return note(id, noise(r.next[tablet]+uint64(i), bytes)) })
}

var office = Writer{"bo", "office", 1}

func TestADownloadEndsThoughTheWholeSpaceChangesBetweenItsAnswers(t *testing.T) {
	r := startBusyRig(t, Config{})
	d := r.newDevice(tablet)
	for answers := 0; d.Cursor == 0; answers++ {
		if d.pull(r, allFrames); answers > 30 {
			t.Fatal("the download does not end")
		}
		r.noteEach(700) // which is more than an answer holds
		r.write(office, note("0001", fmt.Sprint(answers)))
		r.foldAll()
	}
	if d.Cursor == r.head() || d.downloads != 1 {
		t.Errorf("%d downloads ended at %d of %d", d.downloads, d.Cursor, r.head())
	}
	// The device's edits after the download must stay in its view, and those in it must not.
	var logged uint64
	r.view(crew, func(v *View) {
		for change := range v.Log(0) {
			if change.Author == tablet.Author && change.Last() <= d.Cursor {
				logged = change.Seq + uint64(change.Edits.Count)
			}
		}
	})
	if want := []wire.Mark{{Launch: tablet.Launch, Next: logged}}; !slices.Equal(d.marks, want) {
		t.Errorf("the marks are %v, want %v", d.marks, want)
	}
	r.expectLevel(d.catchUp(r, func(int) {}))
}

func TestADownloadGoesOnWhenTheLogIsTrimmedPastIt(t *testing.T) {
	r := startBusyRig(t, Config{LogBytes: 1})
	r.write(tablet, remove("0000"))
	d := r.newDevice(tablet).catchUp(r, func(answer int) {
		if answer > 20 {
			t.Fatal("the download does not end")
		}
		// These are in the first page. A restore leaves no cell, and the office's note makes a conflict.
		if answer == 0 {
			r.write(tablet, restore("0000"))
		}
		r.write(tablet, note("0001", fmt.Sprint(answer)))
		r.write(office, note("0001", "mine"))
		r.foldAll()
	})
	if r.expectLevel(d); d.downloads != 1 || d.pages > r.download().pages+2 {
		t.Errorf("it took %d downloads and %d pages", d.downloads, d.pages)
	}
}

// Or it would fill a device, which keeps every step.
func TestADownloadThatIsNotGainingStartsAgain(t *testing.T) {
	r := startBusyRig(t, Config{LogBytes: 1})
	d := r.newDevice(tablet)
	for range 5 * (maxDownloadCopies + 2) {
		if d.pull(r, allFrames); d.Cursor != 0 {
			t.Fatal("the download ended")
		}
		r.noteEach(1)
		r.write(office, create("last"))
		r.foldAll()
	}
	if d.downloads < 2 || d.downloads > 3 {
		t.Errorf("it started %d times", d.downloads)
	}
}

func TestAReturningDeviceIsSentOnlyThePagesThatHaveChanged(t *testing.T) {
	r := startBusyRig(t, Config{LogBytes: 1})
	d := r.download()
	d.pages = 0
	r.write(office, note("0001", "x"))
	r.write(office, remove("0999"))
	r.foldAll()
	r.write(office, note("0500", "in the tail"))
	if r.expectLevel(d.catchUp(r, func(int) {})); d.pages != 2 {
		t.Errorf("it was sent %d pages", d.pages)
	}
}

func TestADeviceIsSentTheLogOrThePagesWhicheverIsSmaller(t *testing.T) {
	r := startBusyRig(t, Config{})
	near, far := r.download(), r.download()
	for round := range 4 {
		r.noteEach(busyRecordBytes / 2)
		if r.foldAll(); round == 1 {
			near.catchUp(r, func(int) {})
		}
	}
	if far.catchUp(r, func(int) {}); near.downloads != 1 || far.downloads != 2 {
		t.Errorf("the one that missed less took %d downloads, and the other %d", near.downloads, far.downloads)
	}
}

// Most of the log's bytes are in the import, which the device has. Most of its positions are in what it lacks.
func TestSmallEditsAfterAnImportAreSentAsTheLog(t *testing.T) {
	r := startBusyRig(t, Config{})
	d := r.download()
	for range 8 {
		r.noteEach(busyRecordBytes / 12)
	}
	r.foldAll()
	if d.catchUp(r, func(int) {}); d.downloads != 1 {
		t.Errorf("it took %d downloads", d.downloads)
	}
}

func TestCatchingUpUnpacksNothing(t *testing.T) {
	r := startBusyRig(t, Config{})
	r.noteEach(200)
	r.steps()
	d := r.download()
	if unpacked := r.store.unpacked.order.Len(); unpacked > 0 {
		t.Errorf("%d pages and segments were unpacked", unpacked)
	}
	r.expectLevel(d)
}

// A frame that a link has broken off goes on at another node only if it has the same bytes there.
func TestReplicasThatWorkAtDifferentTimesSendTheSameBytes(t *testing.T) {
	eager, lazy := startRig(t, fernhollow()), startRig(t, fernhollow())
	for round := range 60 {
		for _, r := range []*rig{eager, lazy} {
			r.editEach(func(i int, id string) lens.NamedOp {
				return op("create", "inspections", id, map[string]any{"title": noise(uint64(round*busyRecords+i), 20)})
			})
		}
		if eager.steps(); round%7 == 3 {
			lazy.steps()
		}
	}
	pull := Pull{Space: crew, Snapshot: true}
	if first, _ := eager.pull(pull); first.Frames != must.Get(DecodePulled(must.Get(lazy.Query(pull.Query())))).Frames {
		t.Error("they differ")
	}
}

func TestADownloadMarksTheEditsOfADevicesOtherUsers(t *testing.T) {
	r := startRig(t, fernhollow())
	bo := Writer{"bo", tablet.Author, 9}
	r.write(bo, create("a"), create("b"))
	r.write(office, create("c"))
	d := r.download()
	if want := []wire.SharedMark{{Subject: "bo", Mark: wire.Mark{Launch: 9, Next: 3}}}; len(d.marks) > 0 || !slices.Equal(d.shared, want) {
		t.Errorf("the marks are %v and %v, want none and %v", d.marks, d.shared, want)
	}
}

// The writer makes a third of what the link carries, and scatters it over all the pages.
func TestADownloadKeepsAheadOfTrimming(t *testing.T) {
	r := startBusyRig(t, Config{LogBytes: 700 << 10})
	r.editEach(func(i int, id string) lens.NamedOp { return note(id, noise(uint64(i), 2*busyRecordBytes)) })
	write := func() {
		for range 5 {
			ops := make([]lens.NamedOp, 20)
			for i := range ops {
				n := r.next[office] + uint64(i)
				ops[i] = note(fmt.Sprintf("%04d", n*617%busyRecords), noise(n, busyRecordBytes))
			}
			r.write(office, ops...)
		}
		r.foldAll()
	}
	for range 5 {
		write()
	}
	d := r.newDevice(tablet)
	for answers := 0; d.Cursor == 0; answers++ {
		if d.pull(r, allFrames); answers > 60 {
			t.Fatal("the download does not end")
		}
		write()
	}
	pages := r.download().pages
	if r.expectLevel(d.catchUp(r, func(int) {})); d.downloads != 1 || d.pages > pages*3/2 {
		t.Errorf("it took %d downloads, and %d pages for %d", d.downloads, d.pages, pages)
	}
}

// Each connection brings one small step, and the space is folded before the next.
func TestASlicedDownloadGainsBetweenFolds(t *testing.T) {
	r := startRig(t, fernhollow())
	for i := range 100 {
		r.write(office, op("create", "inspections", fmt.Sprint(i), map[string]any{"title": noise(uint64(i), 1000)}))
	}
	r.foldAll()
	d := r.newDevice(tablet)
	d.sliced = true
	for i := 0; d.Cursor == 0; i++ {
		before := d.bytes
		if d.pull(r, 1); d.bytes-before > 12<<10 || i > 100 {
			t.Fatalf("step %d has %d bytes", i, d.bytes-before)
		}
		r.write(office, note(fmt.Sprint(i*37%100), fmt.Sprint(i)))
		r.foldAll()
	}
	r.expectLevel(d.catchUp(r, func(int) {}))
}

// Each connection goes to either of two replicas, which fold and trim at different times, and breaks at any frame.
func TestADownloadIsRightWhateverItsConnectionsBring(t *testing.T) {
	for seed := range uint64(8) {
		rng, config := rand.New(rand.NewPCG(seed, 0)), Config{LogBytes: 300 << 10}
		replicas := []*rig{newRig(t, fernhollow(), config), newRig(t, fernhollow(), config)}
		write := func(count int) {
			ops, w := make([]lens.NamedOp, count), []Writer{office, office, tablet}[rng.IntN(3)]
			for i := range ops {
				id, text := fmt.Sprint(rng.IntN(400)), noise(rng.Uint64(), 900)
				ops[i] = []lens.NamedOp{
					op("create", "inspections", id, map[string]any{"title": text}), note(id, text),
				}[rng.IntN(2)]
			}
			for _, r := range replicas {
				if r.write(w, ops...); rng.IntN(3) == 0 {
					r.foldAll()
				}
			}
		}
		d := replicas[0].newDevice(tablet)
		for range 3 { // the later downloads keep what has not changed
			for range 4 {
				write(200)
			}
			for before, turn := d.Cursor, 0; d.Cursor == before && turn < 60; turn++ {
				d.sliced = rng.IntN(3) > 0
				d.pull(replicas[rng.IntN(2)], 1+rng.IntN(4))
				write(1 + rng.IntN(30))
			}
			replicas[0].expectLevel(d.catchUp(replicas[0], func(int) {}))
		}
		for _, r := range replicas {
			r.close()
		}
	}
}

// The tablet has never sent anything to the space. Its write has come along with a record, and the office then overwrites it.
func TestADownloadHasTheConflictsOfWritesThatHaveMovedIn(t *testing.T) {
	r := startRig(t, fernhollow())
	run := r.run(1, 1, create("x"), note("x", "Leaks"))
	run.Space = otherCrew
	r.submit(tablet, run)
	r.carry(r.begin(r.moveOf("x", otherCrew, crew)))
	r.write(office, note("x", "Fine"))
	r.foldAll()
	d := r.download()
	if r.expectLevel(d); len(d.conflicts) != 1 {
		t.Errorf("the device has %d conflicts, want 1", len(d.conflicts))
	}
}
