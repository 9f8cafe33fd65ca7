package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests are of what a row has said, where defaults, formulas, lenses and moves make its record show something else.

func TestACellThatEqualsTheDefaultIsAChangeOnlyIfItIsNew(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.priority, type: int, default: 3}")
		for _, id := range []string{"new", "known"} {
			d.writeAs("ana", 2, lens.NamedOp{Op: "create", Collection: "parts", ID: id, Set: map[string]any{"title": "Leak"}})
		}
		d.upsert("id,title\nnew,Leak\nknown,Leak\nimported,Leak\n", 0, "--version=2")
		d.upsert("id,priority\nknown,3\nimported,3\n", 0, "--version=2")
		for _, id := range []string{"new", "known", "imported"} {
			d.work(2, id, map[string]any{"priority": 1})
		}
		d.upsert("id,priority\nnew,3\nknown,3\nimported,3\n", 1, "--version=2")
		for id, priority := range map[string]int{"new": 3, "known": 1, "imported": 1} {
			d.shows("parts", id, "priority", priority)
		}
	})
}

func TestAnEmptyCellIsUnchangedWhenItsDefaultChanges(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		const file = "id,title,stock\nempty,K,\nemptied,K,\nuntouched,K,\n"
		d.upsert(strings.Replace(file, "emptied,K,", "emptied,K,9", 1), 0)
		d.upsert(file, 0)
		d.work(1, "empty", map[string]any{"stock": 1})
		d.work(1, "emptied", map[string]any{"stock": 1})
		d.publish(2, "{alter: kits.stock, default: 7}")
		d.upsert(file, 0, "--version=2")
		for id, stock := range map[string]int{"empty": 1, "emptied": 1, "untouched": 5} {
			d.shows("kits", id, "stock", stock)
		}
	})
}

func TestACellThatAFormulaGaveStaysUnchangedWhenItsInputChanges(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.upsert("id,title\nj,Depot\n", 0)
		d.publish(2, "{add: parts.meet_at, type: string, from: title}")
		d.upsert("id,title,meet_at\nj,Depot,Depot\n", 0, "--version=2")
		d.work(2, "j", map[string]any{"meet_at": "North gate"})
		d.upsert("id,title,meet_at\nj,Reservoir,Depot\n", 0, "--version=2")
		d.shows("parts", "j", "meet_at", "North gate")
	})
}

func TestAFileCatchesUpWithASumThatALensHasMade(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.publish(2, "{convert: kits, from: [stock], to: {pieces: int}, up: {pieces: stock * 100}, down: {stock: pieces / 100}}")
		lay := func(from, to int) {
			d.writeAs("ana", 2, lens.NamedOp{Op: "update", Collection: "kits", ID: "k", Set: map[string]any{"pieces": to}, Base: map[string]any{"pieces": from}})
		}
		d.upsert("id,title,stock\nk,Open,10\n", 0)
		lay(1000, 1250)
		d.upsert("id,title,stock\nk,Working,12\n", 0)
		d.shows("kits", "k", "pieces", 1250)
		lay(1250, 1500)
		d.upsert("id,title,stock\nk,Working,12\n", 0)
		d.shows("kits", "k", "pieces", 1500)
	})
}

func TestAnEmptyCellCatchesUpWithASumThatALensHasEmptied(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.boxes, type: int, merge: sum}")
		d.publish(3, "{convert: parts, from: [boxes], to: {pieces: int}, up: {pieces: boxes * 12}, down: {boxes: pieces / 12}}")
		d.upsert("id,title,boxes\nj,Open,6\n", 0, "--version=2")
		d.work(3, "j", map[string]any{"pieces": nil})
		d.upsert("id,title,boxes\nj,Working,\n", 0, "--version=2")
		d.work(3, "j", map[string]any{"pieces": 12})
		d.upsert("id,title,boxes\nj,Working,\n", 0, "--version=2")
		d.shows("parts", "j", "boxes", 1)
	})
}

// withShelves imports three depots, and returns a function that upserts rows of their shelves.
func (d importDesk) withShelves() func(rows string, conflicts int) {
	d.collection = "depots"
	d.publish(2, "{extract: depots.shelves, parent: depot}")
	d.succeed("a.csv", "id\nd\ne\nf\n", "3 records imported")
	return func(rows string, conflicts int) {
		d.Helper()
		d.upsert("id,depot,name\n"+rows, conflicts, "--version=2", "--collection=shelves")
	}
}

func TestARowThatChangesAnItemLeavesItWhereSomebodyHasPutIt(t *testing.T) {
	atDesk(t, func(d importDesk) {
		upsert := d.withShelves()
		upsert("1,d,top\n", 0)
		d.writeAs("ana", 2, lens.NamedOp{Op: "update", Collection: "shelves", ID: "1", Set: map[string]any{"depot": "e"}})
		upsert("1,d,wide\n", 0)
		d.shows("shelves", "1", "depot", "e")
		d.shows("shelves", "1", "name", "wide")

		t.Log("the source catches up with her, and she moves it on")
		upsert("1,e,wide\n", 0)
		d.writeAs("ana", 2, lens.NamedOp{Op: "update", Collection: "shelves", ID: "1", Set: map[string]any{"depot": "f"}})
		upsert("1,e,wide\n", 0)
		d.shows("shelves", "1", "depot", "f")
	})
}

func TestARowFollowsItsItemsRecordToAnotherSpace(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.withShelves()("1,d,top\n2,d,low\n", 0)
		d.collection = "depots"
		far := d.moved("d")
		far.writeAs("ana", 2, lens.NamedOp{Op: "delete", Collection: "shelves", ID: "2"})
		d.succeed("a.csv", "id,depot,name\n1,d,wide\n2,d,low\n3,d,new\n", "1 record imported, 1 updated, 1 already there", "--upsert", "--version=2", "--collection=shelves")
		far.holds("{shelves:[{name:wide},{name:new}],visits:[]}")
	})
}

func TestARowThatChangesARemovedItemOfAnArrayIsBad(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "depots"
		const row = `{"id":"d","shelves":[{"name":"top"},{"name":"low","stock":{"seal":%d}}]}`
		d.upsert(fmt.Sprintf(row, 1), 0)
		d.work(1, "d", map[string]any{"shelves": []any{map[string]any{"name": "top"}}})
		d.upsert(fmt.Sprintf(row, 1), 0)
		d.refuse("a.ndjson", fmt.Sprintf(row, 5), "which somebody has removed", "--upsert")
	})
}

// kitRows returns a file in which the kits a and b have some steps.
func kitRows(title, a, b string) string {
	return fmt.Sprintf(`{"id":"a","title":%q,"steps":[%s]}`+"\n"+`{"id":"b","title":"B","steps":[%s]}`, title, a, b)
}

func TestADeletedItemThatChangesRowsMakesItsRowBadEachTime(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		const step = `{"id":"1","label":"cut"}`
		d.upsert(kitRows("A", step, ""), 0)
		d.writeAs("ana", 1, lens.NamedOp{Op: "delete", Collection: "kits.steps", ID: "1"})
		for range 2 {
			d.refuse("a.ndjson", kitRows("A", "", step), "which somebody has deleted", "--upsert")
		}
	})
}

func TestAnItemThatSomebodyHasMovedIsLeftWhereverItGoes(t *testing.T) {
	for name, story := range map[string]struct{ step, leaves string }{
		"with an id": {`{"id":"1","label":"cut"}`, "b"}, "with none": {`{"label":"cut"}`, "b"}, "left behind": {`{"label":"cut"}`, "a"},
		"left behind with an id": {`{"id":"1","label":"cut"}`, "a"},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d importDesk) {
				d.collection = "kits"
				d.upsert(kitRows("A", story.step, ""), 0)
				step := must.Get(d.client.AllRecords(d.Context(), d.space, "kits.steps", 1))[0]["id"].(string)
				d.writeAs("ana", 1, lens.NamedOp{Op: "update", Collection: "kits.steps", ID: step, Parent: "b"})
				d.upsert(kitRows("A", story.step, ""), 0)
				far := d.moved(story.leaves)
				d.succeed("a.ndjson", kitRows("A2", story.step, ""), "1 updated", "--upsert")
				if all := d.records() + far.records(); strings.Count(all, "cut") != 1 || !strings.Contains(all, "steps:[],stock:5,title:A2") {
					t.Errorf("the kits are %s", all)
				}
			})
		})
	}
}

func TestAChangedFileFailsIfItsRecordIsDeleted(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "id,title\nj,Pump\n", "1 record imported")
		d.writeAs("ana", 1, lens.NamedOp{Op: "delete", Collection: "parts", ID: "j"})
		d.succeed("a.csv", "id,title\nj,Pump\n", "1 already there")
		d.refuse("a.csv", "id,title\nj,Gas leak\n", "which somebody has deleted")
	})
}

func (d importDesk) erase(collection, id string) {
	must.Get(d.client.EraseRecord(d.Context(), d.space, collection, id, 1, model.Erase{}))
}

func TestAnErasedItemWithNoIDIsNotMadeAgain(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.upsert(kitRows("A", `{"label":"Mrs Smith"}`, ""), 0)
		file := kitRows("A", `{"label":"Mrs Smith"}`, `{"label":"Mr Brown"}`)
		d.upsert(file, 0)
		for _, step := range must.Get(d.client.AllRecords(d.Context(), d.space, "kits.steps", 1)) {
			d.erase("kits.steps", step["id"].(string))
		}
		d.refuse("a.ndjson", file, "2 bad", "--upsert")
		d.upsert(kitRows("A", `{"id":"new","label":"cut"}`, ""), 0)
		d.succeed("a.ndjson", kitRows("A", `{"id":"new","label":"cut"}`, `{"label":"weld"}`), "1 updated", "--upsert", "--twins=new")
	})
}

func TestARowThatChangesItsSpaceUndoesNoDeleteOrErasure(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "id,title\nerased,Mrs Smith\ndeleted,Mr Jones\n", "2 records imported")
		d.erase("parts", "erased")
		d.writeAs("ana", 1, lens.NamedOp{Op: "delete", Collection: "parts", ID: "deleted"})
		d.space = "north:b"
		d.refuse("a.csv", "id,title\nerased,Mrs Smith\ndeleted,Mr Jones\n", "2 bad", "--upsert")
	})
}

func TestARowWithNoIDIsKnownWhateverBecomesOfItsColumns(t *testing.T) {
	atDesk(t, func(d importDesk) {
		stories := map[string]importDesk{}
		for name, first := range map[string][]string{
			"gains":   {"title,cost\nValve,7\n", "--ignore=cost"},
			"drops":   {"title,day\nValve,Monday\n", "--ignore=day", "--twins=same"},
			"renames": {"notes\nValve\n"},
			"erases":  {"title,day\nValve,\n", "--ignore=day"},
		} {
			d.space = name + ":a"
			d.succeed("a.csv", first[0], "1 record imported", first[1:]...)
			stories[name] = d
		}
		erased := stories["erases"]
		erased.erase("parts", must.Get(d.client.AllRecords(d.Context(), erased.space, "parts", 1))[0]["id"].(string))
		erased.succeed("a.csv", "title,day\nValve,Tuesday\n", "1 already there", "--ignore=day", "--twins=same")
		stories["drops"].succeed("a.csv", "title\nValve\n", "1 already there", "--twins=same")

		d.publish(2, "{add: parts.cost, type: int}, {rename: parts.notes, to: remarks}")
		stories["gains"].succeed("a.csv", "title,cost\nValve,7\n", "1 already there", "--version=2")
		stories["renames"].refuse("a.csv", "remarks\nValve\n", "give --twins same", "--version=2")
		stories["renames"].succeed("a.csv", "remarks\nValve\nPump\n", "1 record imported, 1 already there", "--version=2", "--twins=same")
	})
}

func TestATwinIsKnownAfterARenameAndANewDefault(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.succeed("a.csv", "title,stock,day\nLeak,,Monday\n", "1 record imported", "--ignore=day")
		d.publish(2, "{rename: kits.title, to: name}, {alter: kits.stock, default: 7}")
		d.succeed("a.csv", "title,stock,day\nLeak,,Tuesday\n", "1 already there", "--ignore=day", "--version=2", "--map=title=name", "--twins=same")
	})
}

func TestAnErasureReachesWhatARowSaidOfAnItemElsewhere(t *testing.T) {
	atDesk(t, func(d importDesk) {
		upsert := d.withShelves()
		upsert("1,d,secret top\n", 0)
		for _, night := range [][2]string{{"e", "1,e,secret low\n"}, {"f", "1,e,secret wide\n"}} {
			d.writeAs("ana", 2, lens.NamedOp{Op: "update", Collection: "shelves", ID: "1", Set: map[string]any{"depot": night[0]}})
			upsert(night[1], 0)
		}
		stored := func() string {
			bases := must.Get(d.client.Imported(d.Context(), d.space, "depots", 1, model.AskImported{IDs: []string{"d", "e", "f"}, Own: true}))
			return fmt.Sprint(bases, must.Get(admin.Get[any](d.Context(), d.client, "/v1/spaces/"+d.space+"/log")))
		}
		d.erase("depots", "d")
		if _, err := d.client.EraseRecord(d.Context(), d.space, "depots", "f", 1, model.Erase{}); err == nil || !strings.Contains(stored(), "secret wide") {
			t.Fatalf("the base of e has the item's last name, so f cannot be erased before it: %v", err)
		}
		d.erase("depots", "e")
		if d.erase("depots", "f"); strings.Contains(stored(), "secret") {
			t.Errorf("an erased value is left: %s", stored())
		}
	})
}

func TestAnUnchangedRowIsNotBadOnceItsItemsFormerHolderHasMoved(t *testing.T) {
	atDesk(t, func(d importDesk) {
		upsert := d.withShelves()
		upsert("1,d,top\n2,d,low\n", 0)
		d.writeAs("ana", 2, lens.NamedOp{Op: "update", Collection: "shelves", ID: "1", Set: map[string]any{"depot": "e"}})
		must.Get(d.client.Move(d.Context(), d.space, "depots", "d", 2, "north:next"))
		upsert("1,d,top\n2,d,low\n", 0)
		d.succeed("a.csv", "id,depot,name\n1,d,top\n", " 0 bad", "--version=2", "--collection=shelves")
		if said, err := d.run("a.csv", "id,depot,name\n1,d,wide\n", "--upsert", "--version=2", "--collection=shelves"); err == nil {
			t.Errorf("a change that its base cannot get gave: %s", said)
		}
		d.shows("shelves", "1", "depot", "e")
		d.shows("shelves", "1", "name", "top")
	})
}
