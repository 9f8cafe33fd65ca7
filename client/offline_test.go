package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// In this package's own tests the test plays the server, to bring frames in orders that a real one seldom does.

const here, there, firstEpoch = "a:b", "a:c", 7

type fields = map[string]any

// bundle returns a version of Fernhollow, or of what further files add to it.
func bundle(t testing.TB, version uint32, further ...string) schema.Bundle {
	t.Helper()
	return must.Get(migration.Catalog(append([]string{"../examples/fernhollow/migrations"}, further...)...)).Bundle(version)
}

func offline(t testing.TB, storage Storage, app schema.Bundle, spaces ...string) *Client {
	c := must.Get(Open(Config{Network: session.Network{URLs: []string{"http://unused"}}, Offline: true, Bundle: app, Storage: storage, Spaces: spaces}))
	packOnlyWhenTold(c)
	if c.Epoch() == 0 {
		must.Do(t, (*device)(c).Welcome(&wire.Welcome{Cluster: 1, Epoch: firstEpoch}))
	}
	return c
}

// packOnlyWhenTold disarms a client's timer. Tests relaunch by abandoning a client, as a kill does,
// and its timer would later pack old records into the storage of the next one.
func packOnlyWhenTold(c *Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.packTimer != nil {
		c.packTimer.Stop()
	}
	c.packTimer = time.AfterFunc(0, func() {})
}

func create(t testing.TB, s *Space, set fields) *Edit {
	t.Helper()
	return must.Get(s.Create("inspections", "i1", set))
}

func answer(c *Client, e *Edit, v wire.Verdict) error {
	run := e.run()
	v.Seq, v.Count = run.Seq, 1
	return (*device)(c).Outcome(&run, &wire.Outcome{Verdicts: []wire.Verdict{v}})
}

// logged returns the entry in which a space's log, as a device has it, goes on with an edit.
func logged(c *Client, space string, e *Edit, effects ...lens.Effect) *wire.Change {
	change := wire.OwnChange(effects...)
	if e != nil {
		change.Author, change.Version, change.Edits = e.client.Author(), e.Version, wire.MakeEdits(string(e.body))
		change.Writer, change.Seq = e.Number()
	}
	change.Space, change.Epoch, change.Position = space, c.Epoch(), c.Space(space).Cursor()+1
	return &change
}

func echo(t testing.TB, c *Client, e *Edit, effects ...lens.Effect) {
	t.Helper()
	must.Do(t, (*device)(c).Change(logged(c, e.Space, e, effects...)))
}

func shows(t *testing.T, s *Space, field string, want any) {
	t.Helper()
	if doc, _ := s.Get("inspections", "i1"); !reflect.DeepEqual(doc[field], want) {
		t.Errorf("%s shows %v in %s, want %v", s.name, doc[field], field, want)
	}
}

func counts(t *testing.T, c *Client, want string) {
	t.Helper()
	got := fmt.Sprintf("%d pending, %d rejected, %d aside, %d conflicts", len(c.Pending()), len(c.Rejected()), len(c.Aside()), len(c.Conflicts()))
	if got != want {
		t.Errorf("the device has %s, want %s", got, want)
	}
}

// refusingStorage fails every commit while it is full, perhaps after making it.
type refusingStorage struct {
	*Memory
	full, commitsAnyway bool
}

func (s *refusingStorage) Commit(writes map[string][]byte) (err error) {
	if !s.full || s.commitsAnyway {
		err = s.Memory.Commit(writes)
	}
	if s.full {
		return errors.New("no room")
	}
	return err
}

// If the app were shown such a change and then killed, its view would go back.
func TestAChangeThatCannotBeSavedIsNotShown(t *testing.T) {
	for commitsAnyway, want := range map[bool]any{false: nil, true: "Bo's"} {
		storage := &refusingStorage{Memory: NewMemory(), commitsAnyway: commitsAnyway}
		c, bo := offline(t, storage, bundle(t, 1), here), offline(t, NewMemory(), bundle(t, 1), here)
		own := create(t, c.Space(here), fields{"title": "Valve"})
		change := logged(c, here, create(t, bo.Space(here), fields{"title": "Pump", "notes": "Bo's"}))
		if storage.full = true; (*device)(c).Change(change) == nil {
			t.Fatal("the session was not told that the change is unsaved")
		}
		shows(t, c.Space(here), "notes", want)
		shows(t, c.Space(here), "title", "Valve")
		if storage.full = false; !commitsAnyway {
			must.Do(t, (*device)(c).Change(change))
		}
		echo(t, c, own)
		if shows(t, c.Space(here), "notes", "Bo's"); !must.Get(own.Wait(t.Context())).Applied() {
			t.Error("the edit was not applied")
		}
	}
}

// If the app were told of such a rejection and then killed, the edit would come back into view.
func TestARejectionThatCannotBeSavedIsNotShown(t *testing.T) {
	storage, told := &refusingStorage{Memory: NewMemory()}, 0
	c := offline(t, storage, bundle(t, 1), here)
	c.config.OnVerdict = func(*Edit, Verdict) { told++ }
	own, rejection := create(t, c.Space(here), fields{"title": "Valve"}), wire.Verdict{Code: lens.Forbidden}
	if storage.full = true; answer(c, own, rejection) == nil || told > 0 {
		t.Fatalf("the session was not told that the verdict is unsaved, or the app was told of %d", told)
	}
	shows(t, c.Space(here), "title", "Valve")
	counts(t, c, "1 pending, 0 rejected, 0 aside, 0 conflicts")
	storage.full = false
	if must.Do(t, answer(c, own, rejection)); told != 1 {
		t.Errorf("the app was told of %d verdicts", told)
	}
	for _, c := range []*Client{c, offline(t, storage.Clone(), bundle(t, 1))} {
		shows(t, c.Space(here), "title", nil)
		counts(t, c, "0 pending, 1 rejected, 0 aside, 0 conflicts")
	}
}

func TestAnEditWhoseCommitFailedDoesNotComeBackWithARewind(t *testing.T) {
	storage := &refusingStorage{Memory: NewMemory(), commitsAnyway: true}
	c := offline(t, storage, bundle(t, 1), here)
	create(t, c.Space(here), fields{"title": "Valve"})
	storage.full = true
	if _, err := c.Space(here).Update("inspections", "i1", fields{"title": "Refused"}); err == nil || c.Follow(there) == nil {
		t.Fatal("a full storage took a write")
	}
	shows(t, c.Space(here), "title", "Valve")
	storage.full = false
	must.Do(t, c.Close())
	counts(t, offline(t, storage, bundle(t, 1)), "1 pending, 0 rejected, 0 aside, 0 conflicts")
}

func TestAfterARestoreADeviceSendsAllItsEditsAgain(t *testing.T) {
	for _, epoch := range []uint64{firstEpoch + 1, 0} {
		storage := NewMemory()
		c := offline(t, storage, bundle(t, 1), here)
		s, title := c.Space(here), c.version.Table("inspections").Field("title").Slot
		echo(t, c, create(t, s, fields{"title": "Valve"}))
		echo(t, c, must.Get(s.Update("inspections", "i1", fields{"title": "Pump"})), lens.Effect{Overwrote: []schema.Slot{title}})
		must.Do(t, answer(c, must.Get(s.Update("inspections", "i1", fields{"fax": "1"})), wire.Verdict{Code: lens.RuleRefused, Reason: "no faxes"}))
		must.Get(s.Update("inspections", "i1", fields{"notes": "Unsent"}))
		counts(t, c, "1 pending, 1 rejected, 0 aside, 1 conflicts")

		c = offline(t, storage, bundle(t, 1))
		must.Do(t, (*device)(c).Restored(epoch))
		c = offline(t, storage, bundle(t, 1))
		counts(t, c, "3 pending, 1 rejected, 0 aside, 0 conflicts")
		shows(t, c.Space(here), "title", "Pump")
		var sent []string
		for _, e := range c.queue {
			var body wire.Edit
			must.Do(t, body.Decode(string(e.body)))
			if op := body.Ops[0]; op.Again == nil {
				sent = append(sent, fmt.Sprint(e.edit.Seq, op.Seen.Cursor))
			} else {
				sent = append(sent, fmt.Sprint(e.edit.Seq, op.Seen.Cursor, op.Again.Former, op.Again.Rejected))
			}
		}
		want := []string{"1 {0 0} [{7 1}]", "2 {7 1} [{7 2}]", "3 {7 2} []rule_refused", "4 {7 2}"}
		if epoch == 0 {
			want = []string{"1 {0 0} []", "2 {0 0} []", "3 {0 0} []rule_refused", "4 {0 0}"}
		}
		if !slices.Equal(sent, want) {
			t.Errorf("it sends %q, want %q", sent, want)
		}

		must.Do(t, (*device)(c).Snapshot(&wire.Snapshot{Space: here, First: true})) // the backup has nothing
		shows(t, c.Space(here), "title", "Pump")
		for _, e := range c.Pending() {
			must.Do(t, answer(c, e, wire.Verdict{Code: lens.Restored}))
		}
		counts(t, c, "0 pending, 1 rejected, 3 aside, 0 conflicts")
		must.Do(t, c.Resend(c.Aside()[0]))
		shows(t, c.Space(here), "title", "Valve")
	}
}

func TestADeviceKeepsOnlyItsLatestAppliedEdits(t *testing.T) {
	storage := NewMemory()
	c := offline(t, storage, bundle(t, 1), here)
	echo(t, c, create(t, c.Space(here), fields{"title": "Valve"}))
	for i := range 12 {
		echo(t, c, must.Get(c.Space(here).Update("inspections", "i1", fields{"notes": strings.Repeat("abcdefghijkl"[i:i+1], 250<<10)})))
	}
	c = offline(t, storage, bundle(t, 1))
	must.Do(t, (*device)(c).Restored(firstEpoch+1))
	counts(t, c, "9 pending, 0 rejected, 0 aside, 0 conflicts")
	if stub := c.Pending()[0]; !stub.edit.Ops[0].IsBare() {
		t.Error("the oldest edit has kept its values")
	}
}

func TestAPendingEditFollowsItsRecordUntilTheNewCopyHasIt(t *testing.T) {
	storage := NewMemory()
	c := offline(t, storage, bundle(t, 1), here, there)
	echo(t, c, create(t, c.Space(here), fields{"title": "Valve"}))
	late := must.Get(c.Space(here).Update("inspections", "i1", fields{"notes": "Leaks"}))
	address := late.edit.Ops[0].Address
	whole := c.Space(here).replica.Record(address.Table, address.ID).Clone()
	whole.Home, whole.Arrived = here, 3
	arrival := logged(c, there, nil, lens.Effect{Kind: lens.Put, Record: address, Whole: whole, Space: here})
	arrival.Position, arrival.Skipped = 3, 2
	must.Do(t, (*device)(c).Change(arrival)) // before the old space's feed says anything
	must.Do(t, answer(c, late, wire.Verdict{At: lens.Cursor{Epoch: firstEpoch, Position: 4}, Space: there}))
	for _, c := range []*Client{c, offline(t, storage, bundle(t, 1))} {
		shows(t, c.Space(here), "title", nil)
		shows(t, c.Space(there), "notes", "Leaks")
	}
	followed := logged(c, there, late, lens.Effect{Omitted: []schema.Slot{late.edit.Ops[0].Writes[0].Slot}})
	followed.Via = here
	must.Do(t, (*device)(c).Change(followed))
	shows(t, c.Space(there), "notes", nil)

	// An erasure there reaches the old copy and the device's edits too.
	must.Get(c.Space(there).Update("inspections", "i1", fields{"notes": "Secret"}))
	address.Home = here
	must.Do(t, (*device)(c).Change(logged(c, there, nil, lens.Effect{Kind: lens.Erase, Record: address})))
	for key, data := range must.Get(storage.Load()) {
		var edit storedEdit
		if strings.HasPrefix(key, kindEdit) {
			value, _ := unseal(key, data)
			must.Do(t, json.Unmarshal(value, &edit))
		}
		if slices.ContainsFunc([]string{"Valve", "Leaks", "Secret"}, func(v string) bool { return bytes.Contains(append(edit.Body, data...), []byte(v)) }) {
			t.Errorf("%s still has an erased value", key)
		}
	}
	shows(t, c.Space(here), "title", nil)
	counts(t, c, "1 pending, 0 rejected, 0 aside, 0 conflicts")
}

func TestAPendingCreateOfAnErasedRecordIsNotShown(t *testing.T) {
	storage := NewMemory()
	c := offline(t, storage, bundle(t, 1), here)
	address := create(t, c.Space(here), fields{"title": "Valve"}).edit.Ops[0].Address
	must.Do(t, (*device)(c).Change(logged(c, here, nil, lens.Effect{Kind: lens.Erase, Record: address})))
	for _, c := range []*Client{c, offline(t, storage, bundle(t, 1))} {
		if shown := c.Space(here).List("inspections"); len(shown) > 0 {
			t.Errorf("it shows %v", shown)
		}
		counts(t, c, "1 pending, 0 rejected, 0 aside, 0 conflicts")
	}
}

func TestAHeldEditThatIsReleasedIsNoLongerRejected(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), here)
	held := create(t, c.Space(here), fields{"title": "Valve"})
	must.Do(t, answer(c, held, wire.Verdict{Code: lens.RuleUndecided}))
	counts(t, c, "0 pending, 1 rejected, 0 aside, 0 conflicts")
	must.Do(t, answer(c, held, wire.Verdict{At: lens.Cursor{Epoch: firstEpoch, Position: 2}}))
	counts(t, c, "0 pending, 0 rejected, 0 aside, 0 conflicts")
	if shows(t, c.Space(here), "title", "Valve"); !must.Get(held.Wait(t.Context())).Applied() {
		t.Error("its verdict is still a rejection")
	}
}

func TestStorageOfAnotherFormatIsRefusedAndLeftAsItWas(t *testing.T) {
	for number, want := range map[int]string{3: "release 0.1", format + 1: "a later release"} {
		storage := NewMemory()
		stored := map[string][]byte{kindIdentity: fmt.Appendf(nil, `{"format": %d}`, number), "edit/1": {1}}
		must.Do(t, storage.Commit(stored))
		_, err := Open(Config{Network: session.Network{URLs: []string{"http://unused"}}, Bundle: bundle(t, 1), Storage: storage})
		if err == nil || !strings.Contains(err.Error(), want) || !reflect.DeepEqual(must.Get(storage.Load()), stored) {
			t.Errorf("format %d gave %v, or was changed", number, err)
		}
	}
}

// BenchmarkBacklog settles edits that alternate between two spaces, so that each is a run of its
// own, with its own outcome and its own change.
func BenchmarkBacklog(b *testing.B) {
	spaces := []string{here, there}
	for b.Loop() {
		b.StopTimer()
		c := offline(b, NewMemory(), bundle(b, 1), spaces...)
		for i := range 50_000 {
			create(b, c.Space(spaces[i%2]), fields{"title": "Valve"})
		}
		b.StartTimer()
		for _, e := range c.Pending() {
			must.Do(b, answer(c, e, wire.Verdict{At: lens.Cursor{Epoch: firstEpoch, Position: e.edit.Seq}}))
			echo(b, c, e)
		}
	}
}

func TestAnAppliedEditStaysInACopyWhoseFeedIsDenied(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), here)
	own := create(t, c.Space(here), fields{"title": "Valve"})
	must.Do(t, answer(c, own, wire.Verdict{At: lens.Cursor{Epoch: firstEpoch, Position: 1}}))
	must.Do(t, (*device)(c).Denied(&wire.Denied{Space: here, Reason: "no access"}))
	shows(t, c.Space(here), "title", "Valve")
}
