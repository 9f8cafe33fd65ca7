package client

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// bundle returns a version of Fernhollow, or of what further files add to it.
func bundle(t testing.TB, version uint32, further ...string) schema.Bundle {
	catalog, err := migration.Catalog(append([]string{"../examples/fernhollow/migrations"}, further...)...)
	if err != nil {
		t.Fatal(err)
	}
	return catalog.Bundle(version)
}

// offline opens a device whose server the test plays.
func offline(t testing.TB, storage Storage, app schema.Bundle, spaces ...string) *Client {
	c, err := Open(Config{Network: session.Network{URLs: []string{"http://unused"}}, Offline: true,
		Bundle: app, Storage: storage, Spaces: spaces})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func create(t testing.TB, s *Space, set map[string]any) {
	if _, err := s.Create("inspections", "i1", set); err != nil {
		t.Fatal(err)
	}
}

// queued returns a device that has made so many edits to one space, and has sent none.
func queued(t *testing.T, count int) (*Client, []*Edit) {
	c := offline(t, NewMemory(), bundle(t, 1), "a:b")
	for range count {
		create(t, c.Space("a:b"), map[string]any{"title": "Valve"})
	}
	return c, c.Pending()
}

func answer(t testing.TB, c *Client, e *Edit, outcome wire.Outcome) {
	run := wire.Run{Space: e.Space, Edits: wire.Edits{Count: 1}}
	run.Launch, run.Seq = e.Number()
	if err := (*device)(c).Outcome(&run, &outcome); err != nil {
		t.Fatal(err)
	}
}

// Another copy of the device may hold any of these edits, and will send it under its first number.
func TestAGapChangesNoNumberAndDecidesNothing(t *testing.T) {
	c, edits := queued(t, 5)
	first, _ := edits[0].Number()
	answer(t, c, edits[3], wire.Outcome{Rejections: []wire.Rejection{{Seq: 4, Count: 1, Code: "invalid"}}})
	answer(t, c, edits[1], wire.Outcome{Status: wire.Gap, Next: 1})
	create(t, c.Space("a:b"), map[string]any{"title": "Made after the gap"})
	var got [][2]uint64
	for _, e := range c.Pending() {
		launch, seq := e.Number()
		got = append(got, [2]uint64{launch, seq})
	}
	if want := [][2]uint64{{first, 1}, {first, 2}, {first, 3}, {first, 5}, {first, 6}}; !slices.Equal(got, want) {
		t.Errorf("the pending edits are numbered %v, want %v", got, want)
	}
}

func TestAnAppliedEditStaysInACopyWhoseFeedIsDenied(t *testing.T) {
	c, edits := queued(t, 1)
	answer(t, c, edits[0], wire.Outcome{Through: 1})
	if err := (*device)(c).Denied(&wire.Denied{Space: "a:b", Reason: "no access"}); err != nil {
		t.Fatal(err)
	}
	if record, _ := c.Space("a:b").Get("inspections", "i1"); record == nil {
		t.Error("the device no longer shows its own edit")
	}
}

func TestAnEditThatARestoreTakesBackWaitsForItsSecondVerdict(t *testing.T) {
	c, edits := queued(t, 1)
	answer(t, c, edits[0], wire.Outcome{Through: 1})
	if err := (*device)(c).Restored(2); err != nil {
		t.Fatal(err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if verdict, err := c.Pending()[0].Wait(ended); err == nil {
		t.Errorf("a pending edit has the verdict %+v", verdict)
	}
	answer(t, c, edits[0], wire.Outcome{Rejections: []wire.Rejection{{Seq: 1, Count: 1, Code: "forbidden"}}})
	if verdict, _ := c.Rejected()[0].Wait(ended); verdict.Code != "forbidden" {
		t.Errorf("a rejected edit has the verdict %+v", verdict)
	}
}

func TestAfterARestoreAPendingUpdateMakesOnlyItsOwnChange(t *testing.T) {
	c, _ := queued(t, 1)
	must.Get(c.Space("a:b").Update("inspections", "i1", map[string]any{"notes": "Leaks"}))
	must.Do(t, (*device)(c).Restored(2))
	var sent wire.Edit
	must.Do(t, sent.Decode(string(c.Pending()[1].entry.Body)))
	if !slices.ContainsFunc(slices.Collect(sent.Ops[0].Follows.All), func(e lens.Followed) bool { return e.Shown }) {
		t.Error("the update does not say that the record may lack its base")
	}
}

func TestAnotherUsersDownloadTakesAnEditOutOfTheOverlay(t *testing.T) {
	for subject, want := range map[string]bool{"ana": true, "mallory": false} {
		c, edits := queued(t, 1)
		c.identity.Subjects[""], c.identity.Subjects["next"], c.config.User = "ana", "bo", "next"
		launch, _ := edits[0].Number()
		shared := []wire.SharedMark{{Subject: subject, Mark: wire.Mark{Launch: launch, Next: 2}}}
		if err := (*device)(c).Snapshot(&wire.Snapshot{Space: "a:b", First: true, Cursor: 9, Shared: shared}); err != nil {
			t.Fatal(err)
		}
		if got := edits[0].entry.Logged; got != want {
			t.Errorf("after a mark for %s, whether the copy holds the edit is %v", subject, got)
		}
	}
}

func TestAResentEditWhoseNumberWasSkippedGetsAnother(t *testing.T) {
	c, edits := queued(t, 1)
	first, _ := edits[0].Number()
	if c.SetAside(edits[0]) != nil || c.Resend(edits[0]) != nil {
		t.Fatal("it could not be set aside and sent again")
	}
	answer(t, c, edits[0], wire.Outcome{Rejections: []wire.Rejection{{Seq: 1, Count: 1, Code: lens.Overtaken}}})
	if launch, _ := edits[0].Number(); len(c.Pending()) != 1 || launch == first {
		t.Errorf("%d edits are pending, and its launch has gone from %d to %d", len(c.Pending()), first, launch)
	}
}

func TestAResentEditStaysBetweenTheEditsBeforeAndAfterIt(t *testing.T) {
	c, edits := queued(t, 2)
	answer(t, c, edits[0], wire.Outcome{Through: 1})
	resent := edits[1]
	first, _ := resent.Number()
	if c.SetAside(resent) != nil || c.Resend(resent) != nil {
		t.Fatal("it could not be set aside and sent again")
	}
	later, err := c.Space("a:b").Update("inspections", "i1", map[string]any{"title": "Corrected"})
	if err != nil {
		t.Fatal(err)
	}
	if sent := slices.Collect(c.sendable); !slices.Equal(sent, []*Edit{resent}) {
		t.Errorf("%d edits would be sent, and a later one could be applied first", len(sent))
	}
	overtaken := wire.Outcome{Rejections: []wire.Rejection{{Seq: 2, Count: 1, Code: lens.Overtaken}}}
	answer(t, c, resent, overtaken)
	second, _ := resent.Number()
	for e, want := range map[*Edit]lens.Followed{resent: {Launch: first, Seq: 1}, later: {Launch: second, Seq: 2}} {
		if got := slices.Collect(e.ops[0].Follows.All); !slices.Contains(got, want) {
			t.Errorf("an edit follows %v, and not %v", got, want)
		}
	}
	if answer(t, c, resent, overtaken); len(c.Rejected()) > 0 {
		t.Error("it was rejected when its number had been skipped in its second launch too")
	}
}

func TestAPendingCreateOfAnErasedRecordIsNotShown(t *testing.T) {
	c, edits := queued(t, 1)
	erasure := wire.Edit{Ops: []lens.Op{{Kind: lens.Erase, Table: edits[0].ops[0].Table, ID: "i1"}}}
	if err := (*device)(c).Change(&wire.Change{Space: "a:b", Position: 1, Edits: wire.MakeEdits(string(erasure.Append(nil)))}); err != nil {
		t.Fatal(err)
	}
	if shown := c.Space("a:b").List("inspections"); len(shown) > 0 || len(c.Pending()) != 1 {
		t.Errorf("it shows %v, with %d edits pending", shown, len(c.Pending()))
	}
}

func TestTheRecordsMadeBelowAWithheldOneShowWhenItDoes(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 5), "a:b")
	s, jobs, photos := c.Space("a:b"), c.version.Table("inspections"), c.version.Table("photos")
	of := lens.Cell{Set: lens.Set{Slot: photos.Link.Slot, Value: must.Get(value.Encode("i1"))}}
	s.replica.Put(jobs.Slot, "i1", &lens.Record{Born: lens.MaxOps, Arrived: 2})
	s.replica.Put(photos.Slot, "p", &lens.Record{Born: 3 * lens.MaxOps, Cells: []lens.Cell{of}})
	s.replica.Cursor = 3
	a := &arrival{Space: "a:b", Position: 2, Keys: []wire.Key{{Table: jobs.Slot, ID: "i1"}}}
	c.setArrival(a.key(), a)
	if shown, seen := s.List("photos"), s.seenBy([]lens.Op{{Table: photos.Slot, ID: "p"}}); len(shown) != 0 || seen != 2 {
		t.Errorf("the device shows %v, and a write to the photo has seen position %d", shown, seen)
	}
	if c.setArrival(a.key(), nil); len(s.List("photos")) != 1 {
		t.Error("the photo does not show with its inspection")
	}
}

// Its next place may have a slower feed, which would bring an older copy.
func TestADownloadNotesTheMovedRecordsThatItRemoves(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), "a:b", "a:c")
	key := wire.Key{Table: c.version.Tables[0].Slot, ID: "i1"}
	c.Space("a:b").replica.Put(key.Table, key.ID, &lens.Record{Born: lens.MaxOps, Arrived: 1})
	if err := (*device)(c).Snapshot(&wire.Snapshot{Space: "a:b", First: true, Cursor: 9}); err != nil {
		t.Fatal(err)
	}
	if !c.knowsElsewhere(&arrival{Space: "a:c", Keys: []wire.Key{key}}) {
		t.Error("an older copy would be shown at once")
	}
}

func TestAConflictThatComesAgainWithItsMovedRecordIsListedOnce(t *testing.T) {
	storage := NewMemory()
	c := offline(t, storage, bundle(t, 1), "a:first", "a:second", "a:third")
	table := c.version.Tables[0]
	download := func(space string, position uint64, want int) { // a move gives the same writes new positions
		t.Helper()
		write := func(author string, i uint64) lens.Cell {
			return lens.Cell{Stamp: lens.Stamp{Position: position + i, Version: 1, Author: author, Launch: 7 + i, Seq: 1},
				Set: lens.Set{Slot: table.Fields[0].Slot, Value: must.Get(value.Encode(author))}}
		}
		found := lens.Conflict{Table: table.Slot, ID: "i1", Lost: write(c.Author(), 0), Won: write("office", 1)}
		must.Do(t, (*device)(c).Snapshot(&wire.Snapshot{Space: space, First: true, Cursor: 99, Conflicts: []lens.Conflict{found}}))
		if got := len(c.Conflicts()); got != want {
			t.Fatalf("after a download of %s there are %d conflicts, want %d", space, got, want)
		}
	}
	download("a:first", 1, 1)
	download("a:second", 11, 1)
	must.Do(t, c.DismissConflict(c.Conflicts()[0]))
	c = offline(t, storage, bundle(t, 1))
	download("a:third", 21, 0)
}

func TestAWriteThatReplacesACoveredOneFollowsItsOwnLaunchesButNoCopy(t *testing.T) {
	storage := NewMemory()
	c := offline(t, storage, bundle(t, 1), "a:b")
	update := func(set map[string]any) *Edit { return must.Get(c.Space("a:b").Update("inspections", "i1", set)) }
	log := func(author string, launch uint64, e *Edit) {
		must.Do(t, (*device)(c).Change(&wire.Change{Space: "a:b", Position: c.Space("a:b").Cursor() + 1, Version: 1,
			Author: author, Launch: launch, Seq: e.entry.Seq, Edits: wire.MakeEdits(string(e.entry.Body))}))
	}
	elsewhere := func(field string) *Edit {
		other := offline(t, NewMemory(), bundle(t, 1))
		return must.Get(other.Space("a:b").Update("inspections", "i1", map[string]any{field: "Theirs"}))
	}
	create(t, c.Space("a:b"), map[string]any{"title": "Valve"})
	log(c.Author(), c.launch, c.Pending()[0])
	earlier := update(map[string]any{"title": "Earlier"})
	c = offline(t, storage, bundle(t, 1))
	update(map[string]any{"notes": "Covers"})
	log("bo", 7, elsewhere("notes"))
	log(c.Author(), earlier.entry.Launch, earlier)
	log(c.Author(), 8, elsewhere("fax"))

	e := update(map[string]any{"notes": "Again", "title": "Again", "fax": "Again"})
	want := []lens.Followed{{Launch: earlier.entry.Launch, Seq: 2}, {Seq: 1, Shown: true}, lens.AtCursor(4)}
	if got := slices.Collect(e.Follows()[0].All); e.Seen() != 1 || !slices.Equal(got, want) {
		t.Errorf("it has seen %d and follows %v, want 1 and %v", e.Seen(), got, want)
	}
}

// The server may turn a change to a part of one job into a write of another job's array.
func TestAWriteToItemsThatCanMoveFollowsTheLastEditOfAnEarlierLaunch(t *testing.T) {
	dir, storage := t.TempDir(), NewMemory()
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte("{version: 1, steps: [{create: jobs, fields: {parts: {type: array, of: {sku: string}}}}]}"), 0o600))
	must.Do(t, os.WriteFile(filepath.Join(dir, "2.yaml"), []byte("{version: 2, steps: [{extract: jobs.parts, into: parts, parent: job}]}"), 0o600))
	app := must.Get(migration.Catalog(dir)).Bundle(2)
	s := offline(t, storage, app).Space("a:b")
	must.Get(s.Create("jobs", "a", map[string]any{}))
	must.Get(s.Create("jobs", "b", map[string]any{}))
	earlier := must.Get(s.Create("parts", "p", map[string]any{"job": "b"}))
	e := must.Get(offline(t, storage, app).Space("a:b").Create("parts", "q", map[string]any{"job": "a"}))
	if got, want := slices.Collect(e.Follows()[0].All), (lens.Followed{Launch: earlier.entry.Launch, Seq: 3}); !slices.Contains(got, want) {
		t.Errorf("it follows %v, want %v", got, want)
	}
}

// Bo's edit removes a word of Ana's, and then replaces the text that is left. Only the first conflict has her word.
func TestAnEditThatWritesAFieldTwiceKeepsEachValueThatWasLost(t *testing.T) {
	dir := t.TempDir()
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte("{version: 1, steps: [{create: jobs, fields: {notes: string}}]}"), 0o600))
	for second, want := range map[[2]string]int{{"Worn leak", "Fine"}: 1, {"Worn", "Fine"}: 2, {"Worn", "Worn"}: 2} {
		c := offline(t, NewMemory(), must.Get(migration.Catalog(dir)).Bundle(1))
		clash := func(lost, won string) (found lens.Conflict) {
			found.Lost.Position, found.Lost.Author, found.Lost.Value = 2, c.identity.Author, must.Get(value.Encode(lost))
			found.Won.Position, found.Won.Author, found.Won.Value = 3, "bo", must.Get(value.Encode(won))
			return found
		}
		for range 2 { // they may come again
			c.keepConflicts("a:b", []lens.Conflict{clash("Worn leak", "Worn"), clash(second[0], second[1])})
		}
		if len(c.conflicts) != want {
			t.Errorf("if the second is %q, the device keeps %d conflicts, want %d", second, len(c.conflicts), want)
		}
	}
}
