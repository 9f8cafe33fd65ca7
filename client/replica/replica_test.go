package replica_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var apps = must.Get(lens.New(must.Get(migration.Catalog("../../examples/fernhollow/migrations"))))

func create(id string) string {
	op := lens.NamedOp{Op: "create", Collection: "inspections", ID: id, Set: map[string]any{"title": id}}
	return string((&wire.Edit{Ops: must.Get(lower.Resolve(apps, 1, []lens.NamedOp{op}))}).Append(nil))
}

func advance(r *replica.Replica, position uint64, bodies ...string) error {
	_, err := r.Advance(&wire.Change{Position: position, Version: 1, Edits: wire.MakeEdits(bodies...)})
	return err
}

var inspections = apps.Catalog().Version(1).Table("inspections").Slot

func key(id string) lens.Key { return lens.Key{Table: inspections, ID: id} }

// page returns a step with a page that holds these records, and covers the ids after one and through another.
func page(t *testing.T, after, through string, asOf uint64, ids ...string) *wire.Snapshot {
	server := replica.New(apps, "ana")
	var records []wire.KeyedRecord
	for _, id := range ids {
		must.Do(t, advance(server, server.Cursor+1, create(id)))
		records = append(records, wire.KeyedRecord{Key: key(id), Body: string(wire.AppendRecord(nil, server.Record(inspections, id)))})
	}
	p := wire.PackPage(key(after), key(through), asOf, records)
	encoded := string(p.Append(nil))
	return &wire.Snapshot{Page: encoded, PageBytes: uint64(len(encoded)), Resume: "more"}
}

func expect(t *testing.T, r *replica.Replica, want string) {
	t.Helper()
	got := fmt.Sprint(r.Cursor, ":")
	for _, record := range r.List(1, "inspections") {
		got += fmt.Sprint(" ", record["id"])
	}
	if got != want {
		t.Errorf("the replica holds %q, want %q", got, want)
	}
}

func TestAChangeIsTakenWholeOrNotAtAll(t *testing.T) {
	r := replica.New(apps, "ana")
	must.Do(t, advance(r, 1, create("a"), "", create("b")))
	for what, err := range map[string]error{
		"a repeat":         advance(r, 3, create("c")),
		"a gap":            advance(r, 5, create("c")),
		"a malformed edit": advance(r, 4, create("c"), "\xff"),
	} {
		if err == nil {
			t.Errorf("%s was taken", what)
		}
	}
	expect(t, r, "3: a b")
}

func TestADownloadShowsOnlyOnceItIsWhole(t *testing.T) {
	for keep, want := range map[bool]string{false: "9: a d k l", true: "9: a d k l y"} {
		r := replica.New(apps, "ana")
		must.Do(t, advance(r, 1, create("c"), create("y")))
		if r.Download.Add(page(t, "", "z", 5, "stray")) == nil {
			t.Error("a step was taken without its first")
		}
		// The edit at 8 creates e, whose page is as of 8 and says that it has since gone.
		log := wire.AppendFrame(nil, &wire.Change{Position: 7, Version: 1, Edits: wire.MakeEdits(create("sent twice"), create("e"), create("l"))})
		for _, step := range []*wire.Snapshot{
			{First: true, Resume: "more"}, page(t, "", "z", 5, "abandoned"),
			{First: true, Keep: keep, Resume: "more"}, page(t, "", "m", 5, "a", "f", "k"), page(t, "b", "g", 8, "d"),
			{Log: string(log), Cursor: 7},
		} {
			must.Do(t, r.Download.Add(step))
		}
		expect(t, r, "2: c y")
		must.Get(r.Install(&wire.Snapshot{Cursor: 9}))
		expect(t, r, want)
	}
}

func TestADamagedPageIsRefusedAndCanBeSentAgain(t *testing.T) {
	r, sound := replica.New(apps, "ana"), page(t, "", "z", 5, "a")
	must.Do(t, r.Download.Add(&wire.Snapshot{First: true, Resume: "first"}))
	for bit := range 8 * len(sound.Page) {
		damaged, flipped := *sound, []byte(sound.Page)
		flipped[bit/8] ^= 1 << (bit % 8)
		if damaged.Page = string(flipped); r.Download.Add(&damaged) == nil || r.Download.Resume != "first" {
			t.Fatalf("a page was taken with bit %d flipped", bit)
		}
	}
	must.Do(t, r.Download.Add(sound))
	must.Get(r.Install(&wire.Snapshot{Cursor: 5}))
	expect(t, r, "5: a")
}

func TestAReplicaKeepsItsOwnConflictsAndForgetsWhatIsErased(t *testing.T) {
	r, title := replica.New(apps, "ana"), apps.Catalog().Version(1).Table("inspections").Field("title").Slot
	log := func(author string, change wire.Change) replica.News {
		change.Position, change.Author, change.Writer, change.Seq, change.Version = r.Cursor+1, author, 1, r.Cursor+1, 1
		return must.Get(r.Advance(&change))
	}
	retitle := wire.Change{Edits: wire.MakeEdits(create("a")), Results: wire.PackResults(wire.Result{Effects: []lens.Effect{{Overwrote: []schema.Slot{title}}}})}
	own, lost, others := log("ana", wire.Change{Edits: wire.MakeEdits(create("a"), create("b"))}), log("bo", retitle), log("cy", retitle)
	if len(own.Applied) != 2 || len(lost.Applied) != 0 || len(lost.Conflicts) != 1 || len(others.Conflicts) != 0 || len(r.Record(inspections, "a").Conflicts) != 1 {
		t.Errorf("the news was %+v, %+v and %+v", own, lost, others)
	}
	erase := func(key lens.Key, home string) replica.News {
		return log("", wire.OwnChange(lens.Effect{Kind: lens.Erase, Record: lens.Address{Key: key, Home: home}}))
	}
	erase(key("b"), "elsewhere")
	expect(t, r, "5: a b")
	erase(key("b"), "")
	expect(t, r, "6: a")
	news := erase(lens.Key{Table: title}, "")
	if a := r.Record(inspections, "a"); a.Last(title) != nil || len(a.Conflicts) != 0 || len(news.Touched) != 1 || news.Conflicts[0].Open != nil {
		t.Errorf("after the field's erasure the record is %+v, and the news %+v", a, news)
	}
}
