package expiry

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/aging"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	crew   = "north:crew-12"
	tables = `{version: 1, steps: [
  {create: jobs, fields: {title: string, photos: {type: list, of: {url: string}}}},
  {create: visits, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}]}`
	// aRetention is how many ticks it takes to be sure that something is a retention old, and almost is too few.
	aRetention, almost = aging.Milestones + 4, aging.Milestones - 1
)

type rig struct {
	*shardtest.Shard
	t          *testing.T
	keeper     *keeper
	translator *lens.Translator
	seq        uint64
	author     string // of the next edits, if not Ana
}

func start(t *testing.T, config Config, laterVersions ...string) *rig {
	catalog := schema.NewCatalog()
	for _, source := range append([]string{tables}, laterVersions...) {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("jobs.yaml", []byte(source))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	r := &rig{Shard: shardtest.New(t, catalog, shardtest.Config{Replicas: 2}), t: t, translator: must.Get(lens.New(catalog))}
	config.Leader, config.Upkeep, config.Retention = r.Leader, r.Leading().Store.Upkeep, aging.Milestones*time.Hour
	r.keeper = newKeeper(config)
	return r
}

func (r *rig) pass(ticks int) {
	r.t.Helper()
	for range ticks {
		must.Do(r.t, r.keeper.visit(r.t.Context(), shardtest.ID))
	}
}

func (r *rig) job(id string) lens.Key {
	return lens.Key{Table: r.translator.Catalog().Version(1).Table("jobs").Slot, ID: id}
}

func (r *rig) log(ops []lens.Op, effects ...lens.Effect) {
	r.seq++
	r.Do(crew, func(tx *lead.Tx) {
		tx.Append(&wire.Change{
			Author: cmp.Or(r.author, "ana"), Writer: 1, Seq: r.seq, Version: 1, Edits: wire.MakeEdits(string((&wire.Edit{Ops: ops}).Append(nil))),
			Results: wire.PackResults(wire.Result{Effects: effects}),
		})
	})
}

func (r *rig) create(collection, id string, set map[string]any) {
	r.log(must.Get(lower.Resolve(r.translator, 1, []lens.NamedOp{{Op: "create", Collection: collection, ID: id, Set: set}})))
}

func (r *rig) write(k lens.Key, slot schema.Slot, v value.Raw, effects ...lens.Effect) {
	r.log([]lens.Op{{Address: lens.Address{Key: k}, Writes: []lens.Write{{Set: lens.Set{Slot: slot, Value: v}}}}}, effects...)
}

func (r *rig) title() schema.Slot {
	return r.translator.Catalog().Version(1).Table("jobs").Field("title").Slot
}

func (r *rig) retitle(id, title string, effects ...lens.Effect) {
	r.write(r.job(id), r.title(), must.Get(value.Encode(title)), effects...)
}

func (r *rig) deleted(id string, set map[string]any, effects ...lens.Effect) {
	r.create("jobs", id, set)
	r.write(r.job(id), lens.DeletedSlot, lens.True, effects...)
}

func (r *rig) expectJobs(records int, want ...string) {
	r.t.Helper()
	r.Digest(crew)
	r.View(crew, func(v *space.View) {
		var got []string
		for id := range v.Scan(r.job("").Table, "") {
			got = append(got, id)
		}
		if !slices.Equal(got, want) || v.Count() != uint64(records) {
			r.t.Errorf("the jobs are %q of %d records, want %q of %d", got, v.Count(), want, records)
		}
	})
}

func TestADeletedRecordGoesWithItsListsOnceItIsOldAndNotAmongTheLatest(t *testing.T) {
	r := start(t, Config{keptDeletes: 1})
	r.create("jobs", "live", nil)
	r.deleted("old", map[string]any{"photos": []any{map[string]any{"url": "a"}, map[string]any{"url": "b"}}})
	r.deleted("old, and latest for a while", nil)
	r.pass(almost)
	r.expectJobs(5, "live", "old", "old, and latest for a while")
	r.pass(aRetention - almost)
	r.expectJobs(2, "live", "old, and latest for a while")
	r.deleted("young", nil)
	r.deleted("youngest", nil)
	r.pass(2)
	r.expectJobs(3, "live", "young", "youngest")
}

// Once the log is trimmed, nothing else leads from the job's erasure to that file.
func TestAnEntryThatExpiresLeavesItsFilesToItsParent(t *testing.T) {
	r, photo := start(t, Config{keptDeletes: 1}), schema.FileRef{Hash: strings.Repeat("a", schema.HashDigits), Size: 1}
	r.Do(crew, func(tx *lead.Tx) { files.Put(tx, files.File{Hash: photo.Hash, Generation: 1}) })
	r.create("jobs", "j", map[string]any{"photos": []any{map[string]any{"id": "p", "url": photo.String()}}})
	r.write(lens.Key{Table: r.translator.Catalog().Version(1).Table("jobs.photos").Slot, ID: "p"}, lens.DeletedSlot, lens.True)
	r.deleted("latest", nil)
	r.pass(aRetention)
	r.expectJobs(2, "j", "latest")
	r.View(crew, func(v *space.View) {
		if notes := slices.Collect(erase.FormerFiles(v, lens.Address{Key: r.job("j")})); len(notes) != 1 || notes[0].Hash != photo.Hash {
			t.Errorf("the job's former files are %v", notes)
		}
	})
}

func TestADeletedRecordStaysWhileItHidesAnything(t *testing.T) {
	r := start(t, Config{keptDeletes: 1})
	r.deleted("visited", nil)
	r.create("visits", "v", map[string]any{"job": "visited"})
	r.deleted("in conflict", nil, lens.Effect{Opened: []lens.Conflict{{Kind: lens.Hidden}}})
	r.deleted("moving", nil)
	r.Do(crew, func(tx *lead.Tx) {
		tx.Append(new(wire.OwnChange(lens.Effect{Kind: lens.Freeze, Record: lens.Address{Key: r.job("moving")}})))
	})
	r.deleted("edited since", nil)
	r.deleted("plain", nil)
	r.deleted("latest", nil)
	r.pass(almost)
	r.retitle("edited since", "work that arrived late")
	r.pass(aRetention - almost)
	r.expectJobs(6, "edited since", "in conflict", "latest", "moving", "visited")
}

// The photos of jobs become those of sites, by the same field. A site has the id of a deleted job.
func TestAnEntryDoesNotExpireWithANamesakeOfItsParent(t *testing.T) {
	r := start(t, Config{keptDeletes: 1},
		`{version: 2, steps: [{create: sites}, {extract: jobs.photos, into: photos, parent: owner}]}`,
		`{version: 3, steps: [{embed: photos, into: sites.photos, parent: owner}]}`)
	site := lens.NamedOp{Op: "create", Collection: "sites", ID: "7", Set: map[string]any{"photos": []any{map[string]any{"url": "gate"}}}}
	r.log(must.Get(lower.Resolve(r.translator, 3, []lens.NamedOp{site})))
	for _, id := range []string{"7", "8", "latest"} {
		r.deleted(id, nil)
	}
	r.pass(aRetention)
	r.expectJobs(4, "7", "latest")
}

func TestAHistoryExpiresAndNoValueChanges(t *testing.T) {
	r := start(t, Config{})
	r.create("jobs", "j", nil)
	expect := func(want ...string) {
		t.Helper()
		r.Digest(crew)
		r.View(crew, func(v *space.View) {
			whole := v.Whole(r.job("j"))
			ledger := v.Facts().Resolver.Pack(r.job("j").Table, whole)
			has := slices.DeleteFunc([]string{"first title", "second title"}, func(s string) bool { return !strings.Contains(ledger, s) })
			if !slices.Equal(has, want) || whole.Text(r.title()) != "third title" {
				t.Errorf("the ledger has %q, want %q; and the title is %q", has, want, whole.Text(r.title()))
			}
		})
	}
	r.retitle("j", "first title")
	r.retitle("j", "replaced it")
	r.pass(10)
	r.retitle("j", "second title")
	r.retitle("j", "third title")
	r.pass(almost - 10)
	expect("first title", "second title")
	r.pass(aRetention - almost)
	expect("second title")
	r.pass(10)
	expect()
}

func TestAConflictIsClosedOnlyWhenItIsOldAndMuchHasFollowed(t *testing.T) {
	r := start(t, Config{conflictsEdits: 20})
	r.create("jobs", "j", map[string]any{"title": "Pump"})
	overwrite := lens.Effect{Overwrote: []schema.Slot{r.title()}}
	expect := func(want int) {
		t.Helper()
		r.View(crew, func(v *space.View) {
			if got := len(v.Conflicts(r.job("j"))); got != want {
				t.Errorf("it has %d conflicts, want %d", got, want)
			}
		})
	}
	r.retitle("j", "Boiler", overwrite)
	r.pass(aRetention)
	expect(1)
	r.retitle("j", "Valve", overwrite)
	for i := range 30 {
		r.create("jobs", fmt.Sprint(i), nil)
	}
	r.pass(1)
	expect(1)
	r.pass(aRetention)
	expect(0)
}

func TestTwoLeadersDoNotMakeTimePassTwiceAsFast(t *testing.T) {
	r := start(t, Config{keptDeletes: 1})
	r.deleted("old", nil)
	r.deleted("latest", nil)
	other := newKeeper(r.keeper.Config)
	for range almost {
		r.pass(1)
		must.Do(t, other.visit(t.Context(), shardtest.ID))
	}
	r.expectJobs(2, "latest", "old")
}

func TestASpaceDoesNotAgeByTheTimeThatItsNewShardHasRun(t *testing.T) {
	const retention = 3000
	var a aging.Age
	a.Advance(0, retention, 5)
	if horizon := a.Advance(100*retention, retention, 5); horizon != 0 {
		t.Errorf("the horizon is %d", horizon)
	}
}

func TestTheIDOfAnImportedRecordStaysTakenOnceItHasExpired(t *testing.T) {
	r := start(t, Config{keptDeletes: 1})
	importer := lens.SayingPrefix + "AAAAAAAA"
	r.author = importer
	r.create("jobs", "deleted by Ana", nil)
	r.deleted("dropped by the source", nil)
	r.author = ""
	r.write(r.job("deleted by Ana"), lens.DeletedSlot, lens.True)
	r.deleted("never imported", nil)
	r.deleted("latest", nil)
	r.pass(aRetention)
	r.expectJobs(1, "latest")
	r.View(crew, func(v *space.View) {
		for id, want := range map[string]bool{"deleted by Ana": true, "dropped by the source": false, "never imported": false} {
			if _, isTaken := seat.Read(v, r.job(id)).Owner(); isTaken != want {
				t.Errorf("the id %q is taken: %v", id, isTaken)
			}
		}
	})
}
