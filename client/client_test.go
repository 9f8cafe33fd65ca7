package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// TestClient runs its cases in order on one node. The last ones change the catalog.
func TestClient(t *testing.T) {
	url := startNode(t)
	for _, c := range []struct {
		name string
		run  func(*world)
	}{
		{"offline-edits-survive-an-upgrade", offlineEditsSurviveAnUpgrade},
		{"rejected-edits-stay-and-block-nothing", rejectedEditsStayAndBlockNothing},
		{"both-sides-learn-of-a-conflict", bothSidesLearnOfAConflict},
		{"a-conflict-is-settled-for-everybody", aConflictIsSettledForEverybody},
		{"work-that-a-delete-hides-can-be-kept", workThatADeleteHidesCanBeKept},
		{"a-repeated-write-hides-no-conflict", aRepeatedWriteHidesNoConflict},
		{"a-long-chain-tells-only-its-losers", aLongChainTellsOnlyItsLosers},
		{"a-backup-repeats-nothing", aBackupRepeatsNothing},
		{"full-storage-loses-nothing", fullStorageLosesNothing},
		{"another-users-edits-wait", anotherUsersEditsWait},
		{"a-snapshot-resumes-after-a-relaunch", aSnapshotResumesAfterARelaunch},
		{"a-new-epoch-skips-lost-numbers", aNewEpochSkipsLostNumbers},
		{"an-unpublished-edit-is-set-aside", anUnpublishedEditIsSetAside},
		{"held-until-published", heldUntilPublished},
		{"retired-until-upgraded", retiredUntilUpgraded},
	} {
		t.Run(c.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			c.run(&world{T: t, ctx: ctx, url: url, space: "north:" + c.name})
		})
	}
}

func offlineEditsSurviveAnUpgrade(w *world) {
	path := filepath.Join(w.TempDir(), "device.db")
	file := must.Get(client.OpenFile(path))
	old, s := w.open(w.config(1, file))
	must.Get(s.Create(inspections, "i", fields{"title": "Valve", "photos": []any{fields{"id": "p", "url": "a.jpg"}}}))
	w.sync(old)
	must.Get(s.Update(inspections, "i", fields{"address": "5 High St, Leeds, LS1"}))
	must.Get(s.Update("inspections.photos", "p", fields{"caption": "rust"}))
	w.shows(s, "i", "photos", []any{fields{"id": "p", "url": "a.jpg", "caption": "rust"}})
	must.Get(0, errors.Join(old.Close(), file.Close()))

	file = must.Get(client.OpenFile(path))
	defer file.Close()
	upgraded, s := w.open(w.config(5, file))
	must.Get(s.Update(inspections, "i", fields{"site.city": "York"}))
	w.shows(s, "i", "site", fields{"street": "5 High St", "city": "York", "postcode": "LS1"})
	if pending := upgraded.Pending(); len(pending) != 3 || pending[0].Version != 1 {
		w.Fatalf("pending: %v", pending)
	}
	other, seen := w.open(w.config(1, client.NewMemory()))
	w.sync(upgraded, other)
	w.shows(seen, "i", "address", "5 High St, York, LS1")
	served := must.Get(admin.New(w.url, "").AllRecords(w.ctx, w.space, inspections, 5))
	if held := s.List(inspections); !reflect.DeepEqual(held, served) {
		w.Errorf("the device has %v, and the server %v", held, served)
	}
}

func rejectedEditsStayAndBlockNothing(w *world) {
	storage := client.NewMemory()
	c, s := w.open(w.config(1, storage))
	if _, err := s.Create(inspections, "i", fields{"title": 4}); err == nil {
		w.Error("an invalid edit was queued")
	}
	must.Get(s.Create(inspections, "i", fields{"title": "Valve"}))
	must.Get(s.Update(inspections, "absent", fields{"notes": "x"}))
	var refusal *lens.Error
	_, err := s.Update(inspections, "i", fields{"notes": strings.Repeat("x", wire.MaxEditBytes)})
	if !errors.As(err, &refusal) || refusal.Code != lens.TooLarge {
		w.Errorf("an edit of over 1 MiB gave %v", err)
	}
	must.Get(s.Delete(inspections, "missing"))
	must.Get(s.Update(inspections, "i", fields{"fax": "behind"}))
	w.sync(c)
	w.shows(s, "i", "fax", "behind")
	w.shows(s, "i", "notes", nil)
	must.Get(0, errors.Join(c.Dismiss(c.Rejected()[0]), c.Close()))

	c, _ = w.open(w.config(1, storage))
	var codes []lens.Code
	for _, edit := range c.Rejected() {
		codes = append(codes, must.Get(edit.Wait(w.ctx)).Code)
	}
	if want := []lens.Code{lens.RecordMissing}; !reflect.DeepEqual(codes, want) {
		w.Errorf("kept %v, want %v", codes, want)
	}
}

func anUnpublishedEditIsSetAside(w *world) {
	storage := client.NewMemory()
	beta, s := w.open(w.config(6, storage))
	must.Get(s.Create(inspections, "beta", fields{"title": "Made by a test build"}))
	must.Get(0, beta.Close())

	c, s := w.open(w.config(5, storage))
	behind := must.Get(s.Create(inspections, "i", fields{"title": "Valve"}))
	c.Connect()
	w.await(c, session.Held)
	must.Get(0, c.SetAside(c.Pending()[0]))
	if !must.Get(behind.Wait(w.ctx)).Applied() {
		w.Error("the edit behind it was rejected")
	}
	w.sync(c)
	w.shows(s, "beta", "title", nil)
	must.Get(0, c.Close())

	c, s = w.open(w.config(5, storage))
	must.Get(0, c.Resend(c.Aside()[0]))
	w.shows(s, "beta", "title", "Made by a test build")
	must.Get(0, errors.Join(c.SetAside(c.Pending()[0]), c.Dismiss(c.Aside()[0])))
	if len(c.Pending())+len(c.Aside()) > 0 {
		w.Error("a dismissed edit stayed")
	}
}

func bothSidesLearnOfAConflict(w *world) {
	storage := client.NewMemory()
	a, first := w.open(w.config(2, storage))
	b, second := w.open(w.config(1, client.NewMemory()))
	must.Get(first.Create(inspections, "i", fields{"title": "Valve"}))
	w.sync(a, b)
	must.Get(first.Update(inspections, "i", fields{"city": "York"}))
	must.Get(second.Update(inspections, "i", fields{"address": "1 Low Rd, Hull, HU1"}))
	w.sync(a, b, a)
	w.shows(first, "i", "city", "Hull")
	must.Get(0, a.Close())
	a, _ = w.open(w.config(2, storage))
	for _, c := range []*client.Client{a, b} {
		found := c.Conflicts()
		if len(found) != 1 || found[0].Lost.Value != "York" {
			w.Fatalf("conflicts: %+v", found)
		}
		if must.Get(0, c.DismissConflict(found[0])); len(c.Conflicts()) != 0 {
			w.Error("a dismissed conflict stayed")
		}
	}
}

func aConflictIsSettledForEverybody(w *world) {
	a, first := w.open(w.config(2, client.NewMemory()))
	b, second := w.open(w.config(1, client.NewMemory()))
	must.Get(first.Create(inspections, "i", fields{"title": "Valve", "street": "Elm", "city": "Dover", "postcode": "D1"}))
	w.sync(a, b)
	must.Get(first.Update(inspections, "i", fields{"city": "York"}))
	must.Get(second.Update(inspections, "i", fields{"address": "Oak, Hull, D1"}))
	w.sync(a, b, a)
	must.Get(a.Keep(a.Conflicts()[0], client.Lost))
	w.shows(first, "i", "city", "York")
	late := must.Get(b.Keep(b.Conflicts()[0], client.Won))
	w.sync(a, b)
	w.shows(second, "i", "address", "Oak, York, D1")
	if code := must.Get(late.Wait(w.ctx)).Code; code != lens.ConflictClosed || len(a.Conflicts())+len(b.Conflicts()) > 0 {
		w.Errorf("the later keep has the code %q, and the conflicts are %+v and %+v", code, a.Conflicts(), b.Conflicts())
	}
}

func workThatADeleteHidesCanBeKept(w *world) {
	a, first := w.open(w.config(1, client.NewMemory()))
	b, second := w.open(w.config(1, client.NewMemory()))
	must.Get(first.Create(inspections, "i", fields{"title": "Valve"}))
	w.sync(a, b)
	must.Get(first.Update(inspections, "i", fields{"notes": "Gas leak"}))
	must.Get(second.Delete(inspections, "i"))
	w.sync(b, a)
	w.shows(first, "i", "title", nil)
	found := a.Conflicts()
	if len(found) != 1 || found[0].Kind != "delete" || found[0].Work[0].Set["notes"] != "Gas leak" {
		w.Fatalf("conflicts: %+v", found)
	}
	must.Get(a.Keep(found[0], client.Lost))
	w.shows(first, "i", "notes", "Gas leak")
	w.sync(a, b)
	w.shows(second, "i", "notes", "Gas leak")
}

func aRepeatedWriteHidesNoConflict(w *world) {
	a, first := w.open(w.config(1, client.NewMemory()))
	b, second := w.open(w.config(3, client.NewMemory()))
	must.Get(first.Create(inspections, "i", fields{"title": "Valve", "status": "open"}))
	w.sync(a, b)
	must.Get(first.Update(inspections, "i", fields{"status": "GAS LEAK"}))
	op := lens.NamedOp{Op: "update", Collection: inspections, ID: "i", Set: fields{"status": "done"}}
	must.Get(second.Edit(op, op))
	w.sync(a, b, a)
	if found := a.Conflicts(); len(found) != 1 || found[0].Lost.Value != "GAS LEAK" {
		w.Errorf("conflicts: %+v", found)
	}
}

// Two devices correct their own parts by turns. Then the second changes the first one's part too.
func aLongChainTellsOnlyItsLosers(w *world) {
	storage := client.NewMemory()
	a, first := w.open(w.config(1, storage))
	b, second := w.open(w.config(1, client.NewMemory()))
	must.Get(first.Create(inspections, "i", fields{"title": "Valve", "address": "0 Elm, Dover, 0"}))
	w.sync(a, b)
	change := func(s *client.Space, part int, text string) {
		doc, _ := s.Get(inspections, "i")
		parts := strings.Split(doc["address"].(string), ", ")
		parts[part] = text
		must.Get(s.Update(inspections, "i", fields{"address": strings.Join(parts, ", ")}))
	}
	for n := 1; n <= 40; n++ {
		change(first, 0, fmt.Sprint(n, " Elm"))
		w.sync(b)
		change(second, 2, fmt.Sprint(n))
		if n == 40 {
			change(second, 0, "Oak")
		}
		w.sync(a)
	}
	w.sync(b, a)
	w.shows(first, "i", "address", "Oak, Dover, 40")
	for _, want := range []int{1, 0} {
		must.Get(0, a.Close())
		a, _ = w.open(w.config(1, storage))
		found := a.Conflicts()
		if len(found) != want || len(b.Conflicts()) != 1 || want == 1 && !strings.HasPrefix(fmt.Sprint(found[0].Lost.Set["address"]), "40 Elm") {
			w.Fatalf("conflicts: %+v and %+v", found, b.Conflicts())
		} else if want == 1 {
			must.Get(0, a.DismissConflict(found[0]))
		}
	}
}

func aBackupRepeatsNothing(w *world) {
	storage := client.NewMemory()
	c, s := w.open(w.config(1, storage))
	must.Get(s.Create(inspections, "i", fields{"title": "first"}))
	backup := storage.Clone()
	must.Get(s.Update(inspections, "i", fields{"title": "second"}))
	w.sync(c)

	c, s = w.open(w.config(1, backup))
	must.Get(s.Update(inspections, "i", fields{"notes": "third"}))
	w.sync(c)
	w.shows(s, "i", "title", "second")
	if s.Cursor() != 3 {
		w.Errorf("the log has %d edits, want 3", s.Cursor())
	}
}

// flaky storage reports a failure while it is full, having made the writes all the same.
type flaky struct {
	*client.Memory
	full atomic.Bool
}

func (f *flaky) Commit(writes map[string][]byte) error {
	if err := f.Memory.Commit(writes); err != nil || !f.full.Load() {
		return err
	}
	return errors.New("no space left")
}

func fullStorageLosesNothing(w *world) {
	storage := &flaky{Memory: client.NewMemory()}
	c, s := w.open(w.config(1, storage))
	must.Get(s.Create(inspections, "i", fields{"title": "kept"}))
	storage.full.Store(true)
	if _, err := s.Update(inspections, "i", fields{"title": "refused"}); err == nil {
		w.Fatal("an edit that was not saved was accepted")
	}
	w.shows(s, "i", "title", "kept")
	storage.full.Store(false)
	must.Get(0, c.Close())
	c, s = w.open(w.config(1, storage))
	w.sync(c)
	w.shows(s, "i", "title", "kept")
}

func anotherUsersEditsWait(w *world) {
	storage := client.NewMemory()
	as := func(user, id string, online bool) int {
		config := w.config(1, storage)
		config.User = user
		c, s := w.open(config)
		defer c.Close()
		if must.Get(s.Create(inspections, id, fields{"title": user})); online {
			w.sync(c)
		}
		return len(s.List(inspections))
	}
	if shown := []int{as("ana", "1", false), as("bo", "2", true),
		as("ana", "3", true)}; !reflect.DeepEqual(shown, []int{1, 1, 3}) {
		w.Errorf("the users saw %v records", shown)
	}
}

// copying storage keeps a copy of itself from the first commit that stages a page.
type copying struct {
	*client.Memory
	midway *client.Memory
}

func (c *copying) Commit(writes map[string][]byte) error {
	err := c.Memory.Commit(writes)
	for key, value := range writes {
		if c.midway == nil && value != nil && strings.HasPrefix(key, "staged/") {
			c.midway = c.Clone()
		}
	}
	return err
}

func aSnapshotResumesAfterARelaunch(w *world) {
	writer, written := w.open(w.config(1, client.NewMemory()))
	for id := range strings.SplitSeq("abcdefgh", "") {
		must.Get(written.Create(inspections, id, fields{"title": strings.Repeat(id, 200<<10)}))
	}
	storage := &copying{Memory: client.NewMemory()}
	reader, _ := w.open(w.config(1, storage))
	w.sync(writer, reader)

	var restarted atomic.Bool
	config := w.config(1, storage.midway)
	config.Network.Trace = func(_ bool, f wire.Frame) {
		if page, ok := f.(*wire.Snapshot); ok && page.First {
			restarted.Store(true)
		}
	}
	reader, read := w.open(config)
	if len(read.List(inspections)) != 0 {
		w.Error("half a snapshot is shown")
	}
	if w.sync(reader); restarted.Load() || !reflect.DeepEqual(read.List(inspections), written.List(inspections)) {
		w.Errorf("restarted: %v, with %d records", restarted.Load(), len(read.List(inspections)))
	}
	if must.Get(0, reader.Leave(w.space)); len(read.List(inspections)) != 0 {
		w.Error("a space that was left is shown")
	}
}

// A second cluster, which the app adopts, is like the first restored from a backup that holds nothing.
func aNewEpochSkipsLostNumbers(w *world) {
	var target atomic.Value
	target.Store(w.url)
	config := w.config(1, client.NewMemory())
	config.Network.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(target.Load().(string), "http://"))
	}
	c, s := w.open(config)
	must.Get(s.Create(inspections, "lost", fields{"title": "before"}))
	w.sync(c)
	epoch := c.Epoch()
	edit := must.Get(s.Create(inspections, "kept", fields{"title": "after"}))
	target.Store(startNode(w.T))
	c.Connect()
	w.await(c, session.DifferentCluster)
	must.Do(w, c.AdoptCluster())
	w.sync(c)
	must.Get(s.Update(inspections, "kept", fields{"notes": "later"}))
	w.sync(c)
	if _, seq := edit.Number(); seq != 2 || c.Epoch() == epoch || len(s.List(inspections)) != 1 || s.Cursor() != 2 {
		w.Errorf("edit %d, cursor %d, records %v", seq, s.Cursor(), s.List(inspections))
	}
}

func heldUntilPublished(w *world) {
	c, s := w.open(w.config(6, client.NewMemory()))
	edit := must.Get(s.Create(inspections, "i", fields{"title": "early", "risk": 3}))
	c.Connect()
	w.await(c, session.Held)
	c.Disconnect()
	must.Get(admin.New(w.url, "").Publish(w.ctx, must.Get(admin.LoadFiles(badSixth))...))
	if w.sync(c); !must.Get(edit.Wait(w.ctx)).Applied() {
		w.Error("the edit was rejected")
	}
}

func retiredUntilUpgraded(w *world) {
	storage := client.NewMemory()
	c, s := w.open(w.config(1, storage))
	must.Get(s.Create(inspections, "i", fields{"title": "old", "status": "wip"}))
	must.Get(admin.New(w.url, "").Retire(w.ctx, 1))
	c.Connect()
	w.await(c, session.UpgradeRequired)
	if err := c.Sync(w.ctx); !errors.Is(err, client.ErrUpgradeRequired) {
		w.Fatalf("Sync returned %v", err)
	}
	must.Get(0, c.Close())

	var applied atomic.Int64
	config := w.config(5, storage)
	config.OnVerdict = func(edit *client.Edit, verdict client.Verdict) {
		if verdict.Applied() && edit.Version == 1 {
			applied.Add(1)
		}
	}
	c, s = w.open(config)
	if w.sync(c); applied.Load() != 1 {
		w.Errorf("told of %d verdicts, want 1", applied.Load())
	}
	w.shows(s, "i", "status", "in_progress")
}

// A lone node that is on an older copy of its disk can tell so only from a device's cursor.
func TestADeviceSaysHowFarItHadReadASpaceThatItHasLeft(t *testing.T) {
	t.Parallel()
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	config := w.config(1, client.NewMemory())
	var told atomic.Uint64
	config.Network.Trace = func(_ bool, f wire.Frame) {
		if cursor, ok := f.(*wire.Cursor); ok {
			told.Store(cursor.Position)
		}
	}
	c, s := w.open(config)
	must.Get(s.Create(inspections, "a", fields{"title": "Valve"}))
	w.sync(c)
	must.Get(s.Update(inspections, "a", fields{"title": "Pump"}))
	must.Do(t, c.Leave(w.space))
	if w.sync(c); told.Load() != 1 {
		t.Errorf("the device told of position %d, want 1", told.Load())
	}
}
