package client

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A scene is a device that follows one space of a server which the test plays. The space has one job.
type scene struct {
	*testing.T
	*Space
	catalog *schema.Catalog
}

// newScene publishes a version for each step.
func newScene(t *testing.T, version uint32, steps ...string) scene {
	dir := t.TempDir()
	for i, step := range steps {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, step), 0o600))
	}
	catalog := must.Get(migration.Catalog(dir))
	s := scene{t, offline(t, NewMemory(), catalog.Bundle(version), "a:b").Space("a:b"), catalog}
	s.sendCatalog()
	return s
}

func (s scene) sendCatalog() {
	for _, entry := range s.catalog.Entries() {
		must.Do(s.T, (*device)(s.client).Catalog(string(must.Get(json.Marshal(entry)))))
	}
}

// log sends a colleague's write to a field.
func (s scene) log(kind lens.OpKind, field string, to any) {
	c, op := s.client, lens.NamedOp{Op: kind.String(), Collection: "jobs", ID: "j", Set: map[string]any{field: to}}
	edit := wire.Edit{Seen: s.Cursor(), Ops: must.Get(c.translator.Resolve(c.version.Number, []lens.NamedOp{op}))}
	must.Do(s.T, (*device)(c).Change(&wire.Change{Space: s.name, Position: s.Cursor() + 1, Author: "office", Launch: 7, Seq: s.Cursor() + 1,
		Version: c.version.Number, Revision: s.catalog.Revision(), Edits: wire.MakeEdits(string(edit.Append(nil)))}))
}

func (s scene) write(field string, to any) {
	must.Get(s.Update("jobs", "j", map[string]any{field: to}))
}

func (s scene) hearOfRestore() { must.Do(s.T, s.client.HearOfRestore()) }

// HearOfRestore lets any test tell a device of one. A real cluster then tells it of another, which has lost nothing.
func (c *Client) HearOfRestore() error { return (*device)(c).Restored(2) }

// download sends the catalog again, and an empty space.
func (s scene) download() {
	s.sendCatalog()
	must.Do(s.T, (*device)(s.client).Snapshot(&wire.Snapshot{Space: s.name, First: true}))
}

func (s scene) read(field string) any {
	job, _ := s.Get("jobs", "j")
	return job[field]
}

func TestAnAdditionBetweenTheNewsOfARestoreAndTheDownloadCountsAlone(t *testing.T) {
	s := newScene(t, 1, "{create: jobs, fields: {name: string, used: {type: int, default: 0, merge: sum}}}")
	s.log(lens.Create, "name", "Pump")
	s.log(lens.Update, "used", 5.0)
	s.hearOfRestore()
	s.write("used", 6.0)
	s.download()
	s.log(lens.Create, "name", "Pump")
	if got := s.read("used"); got != 1.0 {
		t.Errorf("the sum is %v, want 1", got)
	}
}

func TestAPendingAdditionToAStartedSumShowsAsItWillBeStored(t *testing.T) {
	s := newScene(t, 2, "{create: jobs, fields: {stock: int}}", "{add: jobs.left, type: int, from: stock, merge: sum}")
	s.log(lens.Create, "stock", 38.0)
	s.log(lens.Update, "left", 46.0)
	s.write("left", 49.0)
	s.hearOfRestore()
	s.download()
	s.log(lens.Create, "stock", 38.0)
	if got := s.read("left"); got != 41.0 {
		t.Errorf("the sum is %v, want 41", got)
	}
}

func TestAColleaguesItemStaysOnShowBetweenTheNewsOfARestoreAndTheDownload(t *testing.T) {
	s := newScene(t, 1, "{create: jobs, fields: {tools: {type: array, of: {name: string}}}}", "{alter: jobs.tools, type: list, key: name}")
	s.log(lens.Create, "tools", []any{})
	s.write("tools", []any{map[string]any{"name": "saw"}})
	s.log(lens.Update, "tools", []any{map[string]any{"name": "awl"}})
	before := slices.Clone(s.read("tools").([]any))
	s.hearOfRestore()
	if after := s.read("tools"); len(before) != 2 || !reflect.DeepEqual(after, before) {
		t.Errorf("the tools were %v, and are %v", before, after)
	}
}

// The device has had the edit's effect, but not its verdict.
func TestAnEditThatTheOldRecordsHoldIsNotShownTwiceAfterARestore(t *testing.T) {
	s := newScene(t, 1, "{create: jobs, fields: {used: {type: int, merge: sum}}}")
	s.log(lens.Create, "used", 1.0)
	s.write("used", 6.0)
	s.log(lens.Update, "used", 6.0)
	s.client.queue[0].entry.Logged = true // as the marks of a download would say
	s.hearOfRestore()
	before := s.read("used")
	s.download()
	s.log(lens.Create, "used", 1.0)
	if after := s.read("used"); before != 6.0 || after != 6.0 {
		t.Errorf("the sum is %v before the download and %v after it, want 6", before, after)
	}
}

// A narrow storage refuses a commit of more than so many writes.
type narrow struct {
	Storage
	writes int
}

func (s narrow) Commit(writes map[string][]byte) error {
	if len(writes) > s.writes {
		return syscall.ENOSPC
	}
	return s.Storage.Commit(writes)
}

func TestARestoreIsSavedAlthoughTheQueueDoesNotFitASecondTime(t *testing.T) {
	s := newScene(t, 1, "{create: jobs, fields: {title: string}}")
	s.log(lens.Create, "title", "Valve")
	for i := range 100 {
		s.write("title", fmt.Sprint(i))
	}
	storage := s.client.config.Storage
	s.client.config.Storage = narrow{storage, 20}
	s.hearOfRestore()
	c := offline(t, storage, s.catalog.Bundle(1), "a:b")
	if c.identity.Epoch != 2 || len(c.queue) != 100 || slices.ContainsFunc(c.queue, func(e *Edit) bool { return e.seen > 0 }) {
		t.Errorf("the next launch has epoch %d, and %d edits, of which some may have seen the old one", c.identity.Epoch, len(c.queue))
	}
}

func TestAPendingChildIsNotShownWhereARestoreHasTakenItsParentAway(t *testing.T) {
	s := newScene(t, 1, "{create: jobs, fields: {name: string}}, {create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}")
	s.log(lens.Create, "name", "Pump")
	for _, job := range s.replica.All {
		job.Arrived = 1
	}
	must.Get(s.Create("photos", "p", map[string]any{"job": "j"}))
	for epoch := range uint64(2) {
		must.Do(t, (*device)(s.client).Restored(2+epoch))
		if s.download(); len(s.List("photos")) > 0 {
			t.Errorf("after restore %d, the photo is shown without its job", epoch+1)
		}
	}
}

func TestAnEditSaysAfterARestoreThatItHadHeardOfARejectedCreate(t *testing.T) {
	s := newScene(t, 1, "{create: jobs, fields: {name: string}}")
	create := must.Get(s.Create("jobs", "j", nil))
	launch, seq := create.entry.Launch, create.entry.Seq
	must.Do(t, (*device)(s.client).Outcome(&wire.Run{Space: s.name, Launch: launch, Seq: seq, Edits: wire.MakeEdits("")},
		&wire.Outcome{Status: wire.Decided, Rejections: []wire.Rejection{{Seq: seq, Count: 1, Code: lens.IDTaken}}}))
	must.Do(t, s.client.Dismiss(create))
	s.log(lens.Create, "name", "Pump")
	update := must.Get(s.Update("jobs", "j", map[string]any{"name": "Valve"}))
	s.hearOfRestore()
	if follows := slices.Collect(update.ops[0].Follows.All); !slices.Contains(follows, lens.Heard(s.name, launch, seq)) {
		t.Errorf("it follows %v", follows)
	}
}

func TestAnEditSaysThatItHadHeardOfTheFirstOfManyRejectedCreates(t *testing.T) {
	s := newScene(t, 1, "{create: jobs, fields: {name: string}}")
	ops := []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "j"}}
	for i := range maxTaken {
		ops = append(ops, lens.NamedOp{Op: "create", Collection: "jobs", ID: fmt.Sprint(i)})
	}
	launch, seq := must.Get(s.Edit(ops...)).Number()
	must.Do(t, (*device)(s.client).Outcome(&wire.Run{Space: s.name, Launch: launch, Seq: seq, Edits: wire.MakeEdits("")},
		&wire.Outcome{Status: wire.Decided, Rejections: []wire.Rejection{{Seq: seq, Count: 1, Code: lens.IDTaken}}}))
	s.log(lens.Create, "name", "Pump")
	update := must.Get(s.Update("jobs", "j", map[string]any{"name": "Valve"}))
	if follows := slices.Collect(update.ops[0].Follows.All); !slices.Contains(follows, lens.Heard(s.name, launch, seq)) {
		t.Errorf("it follows %v", follows)
	}
}

func TestAnEditSaysAfterARestoreThatItRestsOnARejectedCreate(t *testing.T) {
	s := newScene(t, 1, "{create: jobs, fields: {name: string}}")
	create := must.Get(s.Edit(lens.NamedOp{Op: "create", Collection: "jobs", ID: "j"}, lens.NamedOp{Op: "create", Collection: "jobs", ID: "k"}))
	taken, other := must.Get(s.Update("jobs", "j", map[string]any{"name": "Valve"})), must.Get(s.Update("jobs", "k", map[string]any{"name": "Pump"}))
	seq, record := create.entry.Seq, wire.Key(keyOf(&create.ops[0]))
	must.Do(t, (*device)(s.client).Outcome(&wire.Run{Space: s.name, Launch: create.entry.Launch, Seq: seq, Edits: wire.MakeEdits("")},
		&wire.Outcome{Status: wire.Decided, Rejections: []wire.Rejection{{Seq: seq, Count: 1, Code: lens.IDTaken, Taken: []wire.Key{record}}}}))
	s.hearOfRestore()
	for _, e := range []*Edit{taken, other} {
		op := must.Get(s.client.newEdit(e.id, e.entry)).ops[0]
		if follows := slices.Collect(op.Follows.All); slices.Contains(follows, lens.Uncreated(s.name, op.Table, op.ID)) != (e == taken) {
			t.Errorf("the edit to %s follows %v", op.ID, follows)
		}
	}
}

// The log tells of the rejection before the verdict does, and Ana changes the record that she then sees.
func TestAnEditDoesNotRestOnARejectedCreateThatIsNoLongerShown(t *testing.T) {
	s := newScene(t, 1, "{create: jobs, fields: {name: string}}")
	c, create := s.client, must.Get(s.Create("jobs", "j", nil))
	s.log(lens.Create, "name", "Bo's")
	onTop := must.Get(s.Update("jobs", "j", map[string]any{"name": "Pump"}))
	launch, seq, record := create.entry.Launch, create.entry.Seq, wire.Key(keyOf(&create.ops[0]))
	refusal := wire.Edit{Ops: []lens.Op{{Kind: lens.Refuse, ID: string(lens.IDTaken)}}}
	must.Do(t, (*device)(c).Change(&wire.Change{Space: s.name, Position: 2, Author: c.identity.Author, Launch: launch, Seq: seq,
		Version: 1, Revision: s.catalog.Revision(), Edits: wire.MakeEdits(string(refusal.Append(nil)))}))
	later := must.Get(s.Update("jobs", "j", map[string]any{"name": "Valve"}))
	must.Do(t, (*device)(c).Outcome(&wire.Run{Space: s.name, Launch: launch, Seq: seq, Edits: wire.MakeEdits("")},
		&wire.Outcome{Status: wire.Decided, Rejections: []wire.Rejection{{Seq: seq, Count: 1, Code: lens.IDTaken, Taken: []wire.Key{record}}}}))
	for _, e := range []*Edit{onTop, later} {
		if follows := slices.Collect(e.ops[0].Follows.All); slices.Contains(follows, lens.Uncreated(s.name, record.Table, "j")) != (e == onTop) {
			t.Errorf("edit %d follows %v", e.entry.Seq, follows)
		}
	}
}

// The device's copy of this space lags, and still has the job as it was created, with no origin.
func TestAPendingChangeShowsOnItsRecordInTheSpaceWhereThatWasCreated(t *testing.T) {
	s := newScene(t, 1, "{create: jobs, fields: {name: string}}")
	s.log(lens.Create, "name", "Pump")
	s.write("name", "Valve")
	e := s.client.queue[0]
	key := keyOf(&e.ops[0])
	// It was sent to another space, which has told of the record's return there and of its leaving again.
	e.Space, e.entry.Over, s.overlay = "a:other", map[string][]int{s.name: {0}}, nil
	e.leave(key, s.stored(key).Identity(s.name))
	if got := s.read("name"); got != "Valve" {
		t.Errorf("the name is %v", got)
	}
}

func TestAPendingEditDoesNotShowOnANamesakeThatADownloadBrings(t *testing.T) {
	for want, record := range map[any]*lens.Record{
		nil:     {Born: 5 * lens.MaxOps},
		"Valve": {Born: 5 * lens.MaxOps, Origin: (&lens.Record{Born: lens.MaxOps}).Identity("a:b")}, // it has come back
	} {
		s := newScene(t, 1, "{create: jobs, fields: {name: string}}")
		s.log(lens.Create, "name", "Pump")
		s.write("name", "Valve")
		key := wire.Key{Table: s.client.version.Table("jobs").Slot, ID: "j"}
		packed := wire.PackPage(wire.Key{}, key, 9, []wire.KeyedRecord{{Key: key, Body: string(wire.AppendRecord(nil, record))}})
		page := string(packed.Append(nil))
		must.Do(t, (*device)(s.client).Snapshot(&wire.Snapshot{Space: s.name, First: true, Cursor: 9, Page: page, PageBytes: uint64(len(page))}))
		if job, _ := s.Get("jobs", "j"); job == nil || job["name"] != want {
			t.Errorf("the job is %v, want the name %v", job, want)
		}
	}
}

func TestTheFirstAdditionToAnEntitysSumHasABase(t *testing.T) {
	s := newScene(t, 2, "{create: jobs, fields: {customer: string}}",
		"{extract: jobs, key: customer, into: customers, reference: customer_id}, {add: customers.points, type: int, default: 0, merge: sum}")
	s.log(lens.Create, "customer_id", "wile")
	ops := must.Get(s.Update("customers", "wile", map[string]any{"points": 6})).Ops()
	if len(ops) != 2 || ops[1].Base["points"] != 0.0 {
		t.Errorf("the ops are %+v", ops)
	}
}

const jobsAndPhotos = "{create: jobs, fields: {name: string}}, {create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}"

func TestAPendingChildIsShownAfterARestoreOnlyIfItsParentWasLost(t *testing.T) {
	for restored, want := range map[uint64]int{1: 1, 2: 0} {
		s := newScene(t, 1, jobsAndPhotos)
		s.replica.Cursor = 1
		s.log(lens.Create, "name", "Pump")
		must.Get(s.Create("photos", "p", map[string]any{"job": "j"}))
		s.hearOfRestore()
		s.sendCatalog()
		must.Do(t, (*device)(s.client).Snapshot(&wire.Snapshot{Space: s.name, First: true, Cursor: 5, Restored: []uint64{restored}}))
		if got := len(s.List("photos")); got != want {
			t.Errorf("with a backup through %d, it shows %d photos", restored, got)
		}
	}
}

func TestThePendingChildOfALostParentIsShownOnADeviceThatHasMissedTwoRestores(t *testing.T) {
	for known, want := range []int{1, 0} { // if the device had been through the first, the parent is in the second backup
		s, restored := newScene(t, 1, jobsAndPhotos), []uint64{1, 4}
		must.Do(t, (*device)(s.client).Snapshot(&wire.Snapshot{Space: s.name, First: true, Cursor: 1, Restored: restored[:known]}))
		s.log(lens.Create, "name", "Pump")
		must.Get(s.Create("photos", "p", map[string]any{"job": "j"}))
		s.hearOfRestore()
		s.sendCatalog()
		must.Do(t, (*device)(s.client).Snapshot(&wire.Snapshot{Space: s.name, First: true, Cursor: 5, Restored: restored}))
		if got := len(s.List("photos")); got != want {
			t.Errorf("a device that knew of %d restores shows %d photos", known, got)
		}
	}
}

func TestAGrandchildThatIsMadeForAHiddenChildIsHiddenToo(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos+", {create: tags, fields: {photo: {type: ref, to: photos, on_delete: cascade}}}")
	s.log(lens.Create, "name", "Pump")
	must.Get(s.Create("photos", "p", map[string]any{"job": "j"}))
	must.Do(t, (*device)(s.client).Snapshot(&wire.Snapshot{Space: s.name, First: true, Cursor: 5}))
	must.Get(s.Create("tags", "t", map[string]any{"photo": "p"}))
	if shown := append(s.List("photos"), s.List("tags")...); len(shown) > 0 {
		t.Errorf("it shows %v without the job", shown)
	}
}

func TestAnEditSaysAfterARestoreWhichRecordItMeans(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	s.log(lens.Create, "name", "Pump")
	s.log(lens.Update, "name", "Old pump")
	s.write("name", "Valve")
	must.Get(s.Create("photos", "p", map[string]any{"job": "j"}))
	s.hearOfRestore()
	s.write("name", "Tap")
	want := lens.Named{Identity: (&lens.Record{Born: lens.MaxOps}).Identity(s.name)}
	for i, e := range s.client.queue {
		op := must.Get(s.client.newEdit(e.id, e.entry)).ops[0]
		got := op.Meant.Record()
		if op.Kind == lens.Create {
			got = op.Meant.Parent(s.client.version.Table("photos").Parents()[0].Slot)
		}
		if _, restored := op.Meant.Before(); got != want || !restored {
			t.Errorf("edit %d means %+v, want %+v", i, got, want)
		}
	}
}

func TestAnEditNamesNoIdentityToAClusterThatHasBeenAdopted(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	s.log(lens.Create, "name", "Pump")
	s.write("name", "Valve")
	must.Do(t, s.client.update(func() error { return s.client.startOver(0, true) }))
	s.write("name", "Tap")
	for i, e := range s.client.queue {
		if got := must.Get(s.client.newEdit(e.id, e.entry)).ops[0].Meant; got != "" {
			t.Errorf("edit %d names %+v", i, got.Record())
		}
	}
}

func TestAPendingChildIsNotShownWhereItsParentHasOnlyPassedThrough(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	s.log(lens.Create, "name", "Pump")
	e := must.Get(s.Edit(lens.NamedOp{Op: "update", Collection: "jobs", ID: "j", Set: map[string]any{"name": "Valve"}},
		lens.NamedOp{Op: "create", Collection: "photos", ID: "p", Set: map[string]any{"job": "j"}}))
	s.client.showAhead(editOn{Edit: e, indexes: []int{0, 1}, ahead: []int{0, 1}}, "a:c") // as when the job arrived there
	if photos := s.client.Space("a:c").List("photos"); len(photos) > 0 {
		t.Errorf("the space shows %v without the job", photos)
	}
}

func TestAnEntityStaysDeletedIfARestoreLosesItsRecord(t *testing.T) {
	s := newScene(t, 2, "{create: jobs, fields: {customer: string}}",
		"{extract: jobs, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}")
	s.log(lens.Create, "customer_id", "wile")
	first := must.Get(s.Update("customers", "wile", map[string]any{"note": "Lost"}))
	must.Get(s.Delete("customers", "wile"))
	s.client.queue = slices.DeleteFunc(s.client.queue, func(e *Edit) bool { return e == first }) // it was acknowledged
	s.hearOfRestore()
	s.download()
	if s.log(lens.Create, "customer_id", "wile"); len(s.List("customers")) > 0 {
		t.Error("the deleted customer is shown")
	}
	must.Get(s.Create("jobs", "k", map[string]any{"customer_id": "wile"}))
	if ops := must.Get(s.Update("customers", "wile", map[string]any{"note": "Back"})).ops; ops[0].Kind != lens.Restore {
		t.Errorf("a write to her once she is named again begins with %v", ops[0].Kind)
	}
}

// downloadJob sends the catalog again, and a restored space that has only a job.
func (s scene) downloadJob(record *lens.Record) {
	s.sendCatalog()
	key := wire.Key{Table: s.client.version.Table("jobs").Slot, ID: "j"}
	packed := wire.PackPage(wire.Key{}, key, 9, []wire.KeyedRecord{{Key: key, Body: string(wire.AppendRecord(nil, record))}})
	page := string(packed.Append(nil))
	must.Do(s.T, (*device)(s.client).Snapshot(&wire.Snapshot{Space: s.name, First: true, Cursor: 9, Page: page, PageBytes: uint64(len(page)), Restored: []uint64{2, 8}}))
}

// echo logs one of the device's own edits with a body.
func (s scene) echo(e *Edit, body []byte) {
	must.Do(s.T, (*device)(s.client).Change(&wire.Change{Space: s.name, Position: s.Cursor() + 1, Author: s.client.identity.Author,
		Launch: e.entry.Launch, Seq: e.entry.Seq, Version: 1, Revision: s.catalog.Revision(), Edits: wire.MakeEdits(string(body))}))
}

func TestAPendingEditToALostRecordDoesNotShowOnAnotherWithItsID(t *testing.T) {
	for _, isSame := range []bool{false, true} { // the second has been made again
		for _, born := range []uint64{1, 3} {
			s := newScene(t, 1, jobsAndPhotos)
			s.replica.Cursor = 4
			s.log(lens.Create, "name", "Pump")
			e := must.Get(s.Update("jobs", "j", map[string]any{"name": "Valve"}))
			must.Get(s.Create("photos", "p", map[string]any{"job": "j"}))
			s.hearOfRestore()
			record := &lens.Record{Born: born * lens.MaxOps}
			if isSame {
				record.Origin = e.ops[0].Meant.Record().Identity
			}
			s.downloadJob(record)
			if name, photos := s.read("name"), s.List("photos"); (name != nil) != isSame || (len(photos) > 0) != isSame {
				t.Errorf("a job from position %d (the same: %v) shows the name %v and %v", born, isSame, name, photos)
			}
		}
	}
}

func TestAPendingEditToALostRecordShowsOnOneThatWillTakeIt(t *testing.T) {
	for remade, isShown := range map[uint64]bool{0: false, 5: true, 6: false} {
		s := newScene(t, 1, jobsAndPhotos)
		s.replica.Cursor = 4
		s.log(lens.Create, "name", "Pump")
		s.write("name", "Valve")
		must.Get(s.Create("photos", "p", map[string]any{"job": "j"}))
		s.hearOfRestore()
		s.downloadJob(&lens.Record{Born: 3 * lens.MaxOps, Origin: 78, Remade: remade})
		if name, photos := s.read("name"), s.List("photos"); (name != nil) != isShown || (len(photos) > 0) != isShown {
			t.Errorf("a job that takes edits from position %d shows the name %v and %v", remade, name, photos)
		}
	}
}

// The job was made again between the two restores, and the edit's author had read beyond where the second backup ends.
func TestAPendingEditToALostRecordShowsOnOneThatASecondRestoreHasKept(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	s.replica.Cursor = 20
	s.log(lens.Create, "name", "Pump")
	s.write("name", "Valve")
	s.hearOfRestore()
	if s.downloadJob(&lens.Record{Born: 3 * lens.MaxOps, Origin: 78, Remade: 5}); s.read("name") != "Valve" {
		t.Errorf("the name is %v", s.read("name"))
	}
}

func TestASecondCreateOfALostRecordShowsOnTheFirstToTakeItsID(t *testing.T) {
	for remade, want := range map[uint64]any{0: "Valve", lens.Successor: nil} {
		s := newScene(t, 1, jobsAndPhotos)
		s.replica.Cursor = 4
		s.log(lens.Create, "name", "Pump")
		must.Get(s.Create("jobs", "j", map[string]any{"name": "Valve"}))
		s.hearOfRestore()
		if s.downloadJob(&lens.Record{Born: 3 * lens.MaxOps, Origin: 78, Remade: remade}); s.read("name") != want {
			t.Errorf("a job that takes edits from position %d shows the name %v", remade, s.read("name"))
		}
	}
}

func TestAnEditNamesAPendingCreateFromBeforeARestoreThatItIsOnTopOf(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	create := must.Get(s.Create("jobs", "j", map[string]any{"name": "Valve"}))
	s.hearOfRestore()
	s.downloadJob(&lens.Record{Born: 3 * lens.MaxOps, Origin: 78})
	e := must.Get(s.Update("jobs", "j", map[string]any{"name": "Old valve"}))
	if got, want := e.ops[0].Meant.Record(), create.ops[0].Meant.Record(); got != want {
		t.Errorf("it names %+v, want %+v", got, want)
	}
}

func TestACreateFromBeforeARestoreDoesNotShowOnAnotherRecordIfEitherIsASuccessor(t *testing.T) {
	for _, isOwn := range []bool{false, true} {
		s, other := newScene(t, 1, jobsAndPhotos), lens.Record{Born: 9 * lens.MaxOps, Origin: 78, Remade: lens.Successor}
		if isOwn {
			s.log(lens.Create, "name", "Pump")
			s.download()
			other.Remade = 0
		}
		must.Get(s.Create("jobs", "j", map[string]any{"name": "Valve"}))
		must.Get(s.Create("photos", "p", map[string]any{"job": "j"}))
		s.hearOfRestore()
		if s.downloadJob(&other); s.read("name") != nil || len(s.List("photos")) > 0 {
			t.Errorf("its own is the successor: %v; the other has the name %v and the photos %v", isOwn, s.read("name"), s.List("photos"))
		}
	}
}

// The log does not say that the id was taken.
func TestAChangeStaysOffAnotherRecordWhenTheLogRefusesACreateFromBeforeARestore(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	create := must.Get(s.Create("jobs", "j", map[string]any{"name": "Valve"}))
	s.hearOfRestore()
	s.downloadJob(&lens.Record{Born: 9 * lens.MaxOps, Origin: 78})
	s.write("name", "Old valve")
	if s.echo(create, nil); s.read("name") != nil {
		t.Errorf("the other job has the name %v", s.read("name"))
	}
}

func TestACreateSaysThatItsAuthorSawARecordWithItsIDLeave(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	s.log(lens.Create, "name", "Pump")
	purge := wire.Edit{Ops: []lens.Op{{Kind: lens.Purge, Table: s.client.version.Table("jobs").Slot, ID: "j"}}}
	must.Do(t, (*device)(s.client).Change(&wire.Change{Space: s.name, Position: s.Cursor() + 1, Via: "a:c",
		Version: 1, Revision: s.catalog.Revision(), Edits: wire.MakeEdits(string(purge.Append(nil)))}))
	for id, want := range map[string]bool{"j": true, "k": false} {
		if e := must.Get(s.Create("jobs", id, nil)); e.ops[0].Meant.IsSuccessor() != want {
			t.Errorf("the create of %s does not say %v", id, want)
		}
	}
}

func TestACreateSaysAtWhichRestorePointItsHistoryHadBegun(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	s.restored = []uint64{2, 5}
	if got := must.Get(s.Create("jobs", "j", nil)).ops[0].Meant.Began(); got != 5 {
		t.Errorf("it says %d", got)
	}
}

// The space has been restored at the positions 2 and 8.
func TestACreateFromBeforeTwoRestoresShowsOnARecordThatCameBetweenThem(t *testing.T) {
	for born, want := range map[uint64]any{2: nil, 3: "Valve"} {
		s := newScene(t, 1, jobsAndPhotos)
		s.replica.Cursor = 20
		must.Get(s.Create("jobs", "j", map[string]any{"name": "Valve"}))
		s.hearOfRestore()
		if s.downloadJob(&lens.Record{Born: born * lens.MaxOps, Origin: 78}); s.read("name") != want {
			t.Errorf("a job that came at position %d has the name %v", born, s.read("name"))
		}
	}
}

func TestACreateSaysThatADownloadHasTakenARecordWithItsIDAway(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		s := newScene(t, 1, jobsAndPhotos)
		if s.log(lens.Create, "name", "Pump"); isRestored {
			s.hearOfRestore()
		}
		if s.download(); must.Get(s.Create("jobs", "j", nil)).ops[0].Meant.IsSuccessor() == isRestored {
			t.Errorf("whether a restore has lost the first job is %v, and so is what the create says", isRestored)
		}
	}
}

func TestAnEditSaysThatItsRecordHadTakenTheIDOfAnother(t *testing.T) {
	for remade, want := range map[uint64]bool{5: false, lens.Successor: true} {
		s := newScene(t, 1, jobsAndPhotos)
		s.downloadJob(&lens.Record{Born: 3 * lens.MaxOps, Origin: 78, Remade: remade})
		if e := must.Get(s.Update("jobs", "j", map[string]any{"name": "Valve"})); e.ops[0].Meant.MovedIn() != want {
			t.Errorf("an edit to a job that takes edits from position %d does not say %v", remade, want)
		}
	}
}

func TestAPendingEditStaysOnARecordThatManyOthersHaveCreatedToo(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	create := must.Get(s.Create("jobs", "j", nil))
	s.write("name", "Ana's")
	must.Get(s.Create("photos", "p", map[string]any{"job": "j"}))
	s.log(lens.Create, "name", "Bo's")
	s.echo(create, create.entry.Body)
	record := &lens.Record{Born: lens.MaxOps, Origin: 77}
	for alias := range uint64(32) {
		record.Aliases = append(record.Aliases, 100+alias)
	}
	if s.downloadJob(record); s.read("name") != "Ana's" || len(s.List("photos")) != 1 {
		t.Errorf("it shows the name %v and %v", s.read("name"), s.List("photos"))
	}
}

func TestAnEditThatADownloadHadAbsorbedIsPendingAfterARestoreUntilItShows(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	s.log(lens.Create, "name", "Pump")
	e := must.Get(s.Update("jobs", "j", map[string]any{"name": "Valve"}))
	e.entry.Logged = true // as the marks of a download would say, although the server has refused it
	s.hearOfRestore()
	must.Do(t, (*device)(s.client).Outcome(&wire.Run{Space: s.name, Launch: e.entry.Launch, Seq: e.entry.Seq, Edits: wire.MakeEdits("")},
		&wire.Outcome{Status: wire.Decided, Through: 10}))
	if len(s.client.Pending()) != 1 {
		t.Errorf("the edit is acknowledged, and the name is %v", s.read("name"))
	}
	if s.downloadJob(&lens.Record{Born: lens.MaxOps}); len(s.client.Pending()) != 0 || s.read("name") != "Valve" {
		t.Errorf("%d edits are pending, and the name is %v", len(s.client.Pending()), s.read("name"))
	}
}

func TestAPendingCreateOfAKnownRecordStaysOnShowInAnAdoptedCluster(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	s.log(lens.Create, "name", "Pump")
	must.Get(s.Create("jobs", "j", map[string]any{"name": "Valve"}))
	must.Do(t, s.client.update(func() error { return s.client.startOver(2, true) }))
	if s.downloadJob(&lens.Record{Born: 3 * lens.MaxOps}); s.read("name") != "Valve" {
		t.Errorf("it shows the name %v", s.read("name"))
	}
}

func TestAPendingCreateShowsOnNoRecordThatARestoreHasBroughtBack(t *testing.T) {
	for born, want := range map[uint64]any{1: nil, 3: "Valve"} {
		s := newScene(t, 1, jobsAndPhotos)
		s.replica.Cursor = 4
		must.Get(s.Create("jobs", "j", map[string]any{"name": "Valve"}))
		s.hearOfRestore()
		if s.downloadJob(&lens.Record{Born: born * lens.MaxOps}); s.read("name") != want {
			t.Errorf("a job from position %d shows the name %v, want %v", born, s.read("name"), want)
		}
	}
}

func TestAnEditToTheFirstRecordOfAnEmptySpaceStaysOffANamesake(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	create := must.Get(s.Create("jobs", "j", map[string]any{"name": "First"}))
	s.write("name", "For the first")
	s.echo(create, create.entry.Body)
	if s.downloadJob(&lens.Record{Born: 3 * lens.MaxOps}); s.read("name") != nil {
		t.Errorf("the namesake shows the name %v", s.read("name"))
	}
}

func TestAnEditThatTheLogHadRefusedIsShownAgainAfterARestore(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	e := must.Get(s.Create("jobs", "j", map[string]any{"name": "Pump"}))
	s.echo(e, (&wire.Edit{Ops: []lens.Op{{Kind: lens.Refuse, ID: string(lens.IDTaken)}}}).Append(nil))
	before := s.read("name")
	if s.hearOfRestore(); before != nil || s.read("name") != "Pump" {
		t.Errorf("it shows the name %v, and after the restore %v", before, s.read("name"))
	}
}

func TestAnEditIsPendingUntilItsLostRecordHasComeAgain(t *testing.T) {
	s, told := newScene(t, 1, jobsAndPhotos), 0
	s.client.config.OnVerdict = func(*Edit, Verdict) { told++ }
	s.log(lens.Create, "name", "Pump")
	e := must.Get(s.Update("jobs", "j", map[string]any{"name": "Valve"}))
	s.hearOfRestore()
	s.download()
	must.Do(t, (*device)(s.client).Outcome(&wire.Run{Space: s.name, Launch: e.entry.Launch, Seq: e.entry.Seq, Edits: wire.MakeEdits("")},
		&wire.Outcome{Status: wire.Decided, Through: 2}))
	if len(s.client.Pending()) != 1 || told != 0 {
		t.Error("the edit is acknowledged, and is not shown")
	}
	s.log(lens.Create, "name", "Pump")
	if s.echo(e, e.entry.Body); len(s.client.Pending()) != 0 || told != 1 || s.read("name") != "Valve" {
		t.Errorf("%d edits are pending, %d verdicts have been told, and the name is %v", len(s.client.Pending()), told, s.read("name"))
	}
}

func TestAnEditOnARejectedCreateIsPendingUntilItShowsOnAColleaguesRecord(t *testing.T) {
	s := newScene(t, 1, jobsAndPhotos)
	create, update := must.Get(s.Create("jobs", "j", nil)), must.Get(s.Update("jobs", "j", map[string]any{"name": "Ana's"}))
	s.log(lens.Create, "name", "Bo's")
	must.Do(t, (*device)(s.client).Outcome(&wire.Run{Space: s.name, Launch: create.entry.Launch, Seq: 1, Edits: wire.MakeEdits("", "")},
		&wire.Outcome{Status: wire.Decided, Through: 3, Rejections: []wire.Rejection{{Seq: 1, Count: 1, Code: lens.RuleRefused}}}))
	if len(s.client.Pending()) != 1 {
		t.Errorf("the edit is acknowledged, and the name is %v", s.read("name"))
	}
	if s.echo(update, update.entry.Body); len(s.client.Pending()) != 0 || s.read("name") != "Ana's" {
		t.Errorf("%d edits are pending, and the name is %v", len(s.client.Pending()), s.read("name"))
	}
}

func TestAnEditOnTopOfACreateThatMayBeRejectedNamesThat(t *testing.T) {
	s := newScene(t, 2, "{create: jobs, fields: {kind: string, name: string}}", `{partition: jobs, into: alarms, where: 'kind == "alarm"'}`)
	create := must.Get(s.Create("jobs", "j", map[string]any{"kind": "tag"}))
	s.log(lens.Create, "name", "Bo's")
	if got, want := must.Get(s.Update("jobs", "j", map[string]any{"name": "Ana's"})).ops[0].Meant.Record(), create.ops[0].Meant.Record(); got != want {
		t.Errorf("it names %v, want %v", got, want)
	}
}

func TestAnEditFromBeforeARestoreOutlivesTheErasureOfANamesake(t *testing.T) {
	for until, want := range map[uint64]int{1: 0, 2: 1} {
		s := newScene(t, 1, jobsAndPhotos)
		s.log(lens.Create, "name", "Pump")
		e := must.Get(s.Update("jobs", "j", map[string]any{"name": "Valve"}))
		s.hearOfRestore()
		job := keyOf(&e.ops[0])
		s.client.forget(s.Space, map[wire.Key]bool{job: true}, map[wire.Key]wire.Spared{job: {until}},
			map[wire.Key]lens.Stays{job: {{Position: 1, Identity: e.ops[0].Meant.Record().Identity}}})
		if got := len(e.ops[0].Sets); got != want {
			t.Errorf("if the erased job had the id from position %d, the edit keeps %d values", until, got)
		}
	}
}

// The verdict comes before the feed has brought the edit, or the departure of the job whose part was rejected (P6).
func TestTheRejectedPartOfAnEditIsNotShownAfterItsVerdict(t *testing.T) {
	dir := t.TempDir()
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte("{version: 1, steps: [{create: inspections, fields: {title: string}}]}"), 0o600))
	app := must.Get(migration.Catalog(dir)).Bundle(1)
	ana, bo := offline(t, NewMemory(), app, "a:b"), offline(t, NewMemory(), app, "a:b")
	both := func(c *Client, op, title string) *Edit {
		set := map[string]any{"title": title}
		return must.Get(c.Space("a:b").Edit(lens.NamedOp{Op: op, Collection: "inspections", ID: "stays", Set: set},
			lens.NamedOp{Op: op, Collection: "inspections", ID: "goes", Set: set}))
	}
	created := both(bo, "create", "Old")
	must.Do(t, (*device)(ana).Change(&wire.Change{Space: "a:b", Position: 1, Version: 1, Author: bo.identity.Author,
		Launch: created.entry.Launch, Seq: created.entry.Seq, Edits: wire.MakeEdits(string(created.entry.Body))}))
	e := both(ana, "update", "New")
	run := &wire.Run{Space: "a:b", Launch: e.entry.Launch, Seq: e.entry.Seq, Edits: wire.MakeEdits(string(e.entry.Body))}
	parts := []wire.RejectedPart{{Key: wire.Key(keyOf(&e.ops[1])), Code: lens.RecordDeleted}}
	must.Do(t, (*device)(ana).Outcome(run, &wire.Outcome{Status: wire.Decided, Through: 3,
		Rejections: []wire.Rejection{{Seq: e.entry.Seq, Count: 1, Code: lens.PartlyApplied, Parts: parts}}}))
	title := func(id string) any {
		doc, _ := ana.Space("a:b").Get("inspections", id)
		return doc["title"]
	}
	if len(ana.Rejected()) != 1 || title("stays") != "New" {
		t.Fatalf("the device keeps %v, and shows the applied part as %v", ana.Rejected(), title("stays"))
	}
	if title("goes") != "Old" {
		t.Errorf("the job has the rejected title %v", title("goes"))
	}
}
