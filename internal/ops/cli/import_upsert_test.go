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

func (d importDesk) publish(version int, steps string) {
	must.Get(d.client.Publish(d.Context(), model.File{Name: fmt.Sprintf("%03d.yaml", version), Source: fmt.Sprintf("version: %d\nsteps: [%s]", version, steps)}))
}

// refuse checks that a file fails, with a part of what the command says, and changes no record.
func (d importDesk) refuse(name, content, want string, flags ...string) {
	d.Helper()
	before := d.records()
	if said, err := d.run(name, content, flags...); err == nil || !strings.Contains(said, want) {
		d.Errorf("%q: want %q, got %v: %s", content, want, err, said)
	}
	d.holds(before)
}

// moved moves a record to another space, and returns the desk of that.
func (d importDesk) moved(id string) importDesk {
	path := fmt.Sprintf("/v1/spaces/%s/records/%s/%s/move?version=1", d.space, d.collection, id)
	d.space += "-next"
	must.Get(admin.Post[any](d.Context(), d.client, path, map[string]string{"to": d.space}))
	return d
}

func TestAnUpsertChangesTheListsOfAMovedRecord(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.publish(2, "{add: kits.tags, type: list, of: string}")
		d.succeed("a.ndjson", `{"id":"k","title":"K","tags":["gas"],"steps":[{"id":"1"}]}`, "1 record imported", "--version=2")
		d = d.moved("k")
		for _, says := range []string{"1 updated", "1 already there"} {
			d.succeed("a.ndjson", `{"id":"k","tags":["urgent","gas"],"steps":[{"id":"1"},{"id":"2"}]}`, says, "--version=2", "--upsert")
		}
	})
}

func TestAnUpsertGivesAFieldWithAFormulaTheValueOfItsRow(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.label, type: string, from: title.upperAscii()}")
		d.publish(3, `{split: parts.label, into: [kind, code], separator: " ", rest: kind}`)
		gives := func(version, file, id string, label any) {
			d.Helper()
			for _, says := range []string{" 0 already there", "1 already there"} {
				d.succeed("a.csv", file, says, "--upsert", "--version", version)
				if record, _, err := d.client.Record(d.Context(), d.space, "parts", id, 2); record["label"] != label {
					d.Errorf("%q gave %v: %v", file, record, err)
				}
			}
		}
		gives("3", "id,title,kind,code\nsplit,valve four,,V4", "split", "VALVE V4")
		gives("1", "id,title\n1,valve", "1", "VALVE")
		gives("2", "id,notes,label\n1,leaks,VALVE", "1", "VALVE")
		gives("2", "id,title\n1,meter", "1", "METER") // so the row before has left it to its formula
		gives("2", "id,title,label\n1,pump,METER", "1", "METER")
		d = d.moved("1")
		gives("2", "id,title,label\n1,pump,", "1", nil)
	})
}

func TestAnUpsertRemovesNoItemThatItsVersionHides(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.publish(2, "{unwrap: kits.steps, into: step}")
		d.succeed("a.ndjson", `{"id":"many","title":"K","steps":[{"id":"1"},{"id":"2"}]}`+"\n"+`{"id":"one","title":"K","steps":[{"id":"3"}]}`, "2 records")
		d.refuse("a.csv", "id,step\nmany,\n", "the first of 2 items", "--upsert", "--version=2")
		for _, row := range []string{`{"id":"many","step":{"label":"cut"}}`, `{"id":"one","step":null}`, `{"id":"one","step":{"label":"weld"}}`} {
			d.succeed("a.ndjson", row, "1 updated", "--upsert", "--version=2")
			d.succeed("a.ndjson", row, "1 already there", "--upsert", "--version=2")
		}
	})
}

func TestARowIsBadIfAFilterWouldHideItsItem(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.publish(2, "{filter: kits.steps, where: '!done'}")
		d.succeed("a.ndjson", `{"id":"k","title":"K","steps":[{"id":"1"}]}`, "1 record imported", "--version=2")
		for _, row := range []string{
			`{"id":"new","title":"K","steps":[{"id":"2","done":true}]}`, `{"id":"k","steps":[{"id":"1"},{"done":true}]}`, `{"id":"k","steps":[{"id":"1","done":true}]}`,
		} {
			d.refuse("a.ndjson", row, "would not show the item", "--upsert", "--version=2")
		}
	})
}

func TestARowIsBadIfAnotherCollectionHasItsID(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, `{partition: parts, into: spares, where: 'notes == "spare"'}`)
		const valve = "id,title,notes\n1,Valve,fitted\n"
		d.succeed("a.csv", valve, "1 record imported", "--version=2")
		d.refuse("a.csv", "id,title,notes\n1,Pump,spare\n", "spares does not show", "--version=2", "--collection=spares")
		d.edit(lens.NamedOp{Op: "update", ID: "1", Set: map[string]any{"notes": "spare"}})
		d.succeed("a.csv", valve, "1 already there", "--version=2")
	})
}

func TestAnItemDoesNotMoveToAnotherSpace(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		file := func(a, b string) string {
			return `{"id":"k","crew":"b","title":"K","steps":[` + b + "]}\n" + `{"id":"k","crew":"a","title":"K","steps":[` + a + "]}"
		}
		const one, two = `{"id":"1"}`, `{"id":"2"}`
		flags := []string{"--upsert", "--space=north:{crew}"}
		d.succeed("a.ndjson", file(one+","+two, two), "2 records imported", flags...)
		d.succeed("a.ndjson", file(one, two), "1 updated", flags...) // each space has had an item of its own with that id
		for range 2 {
			d.refuse("a.ndjson", file("", one+","+two), "cannot move from north:a", flags...)
		}
	})
}

func TestARowWithNoIDIsBadIfARevertHasDeletedItsRecord(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "title\nValve\n", "1 record imported")
		d.revert(d.idOf("Valve"))
		d.refuse("a.csv", "title\nValve\n", "a revert has deleted")
	})
}

func TestAnUpsertDoesNotGuessAtAnItemThatSomebodyHasWorkedOn(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.uses, type: list, of: {name: string, unit: string, count: int, note: string}}")
		d.publish(3, "{add: parts.uses.secret, type: string}, {add: parts.uses.photos, type: list, of: {url: string}}")
		row := func(item string) string {
			return `{"id":"p","uses":[{"name":"Seal","unit":"each"},{"name":"Bolt","unit":"each"},{` + item + `}]}`
		}
		for i, work := range []string{`"note":"leaks"`, `"secret":"leaks"`, `"photos":[{"url":"a.jpg"}]`} {
			d.space = fmt.Sprint("work", i, ":a")
			d.succeed("a.ndjson", row(`"name":"Pipe","unit":"m","count":1`), "1 record imported", "--version=2")
			d.succeed("a.ndjson", row(`"name":"Hose","unit":"m","count":1`), "1 updated", "--version=2", "--upsert")
			d.succeed("a.ndjson", row(`"name":"Hose",`+work), "1 updated", "--version=3", "--upsert")
			for _, item := range []string{`"name":"Hoses","unit":"m","count":1`, `"name":"Cable","unit":"ft","count":2`} {
				d.refuse("a.ndjson", row(item), "may replace", "--version=2", "--upsert")
			}
			d.succeed("a.ndjson", row(`"name":"Hose","unit":"ft","count":2`), "1 updated", "--version=2", "--upsert")
			d.succeed("a.ndjson", row(`"name":"Hose",`+work), "1 already there", "--version=3", "--upsert")
		}
	})
}

func TestARowFollowsTheNewRecordThatItRefersTo(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.publish(2, "{add: kits.within, type: ref, to: kits, on_delete: cascade}")
		const old = `{"id":"old","crew":"a","title":"K"}` + "\n"
		flags := []string{"--upsert", "--version=2", "--space=north:{crew}"}
		d.succeed("a.ndjson", old, "1 record imported", flags...)
		d.succeed("a.ndjson", old+`{"id":"box","crew":"a","title":"K","steps":[{"id":"1"}]}`+"\n"+`{"id":"bag","crew":"a","title":"K","within":"box"}`, "2 records imported", flags...)
	})
}

func TestAnEmptyCellEmptiesOneFieldOfAListsFirstItem(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.publish(2, "{unwrap: kits.steps, field: label, into: step}")
		d.succeed("a.ndjson", `{"id":"k","title":"K","steps":[{"id":"1","label":"cut"},{"id":"2","label":"weld"}]}`, "1 record")
		d.refuse("a.csv", "id,step\nk,\n", "the first of 2 items", "--upsert", "--version=2")
		d.succeed("a.ndjson", `{"id":"k","steps":[{"id":"1","done":true},{"id":"2"}]}`, "1 updated", "--upsert")
		for _, says := range []string{"1 updated", "1 already there"} {
			d.succeed("a.csv", "id,step\nk,\n", says, "--upsert", "--version=2")
		}
	})
}

func TestAnEmptyCellLeavesAnArraysItemItsDefault(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "depots"
		d.publish(2, "{extract: depots.shelves, parent: depot}, {add: shelves.size, type: int, default: 1}, {add: shelves.sign, type: string, from: name.upperAscii()}")
		d.edit(lens.NamedOp{Op: "create", ID: "d"})
		for _, c := range [][3]string{{",", "1 record imported", "1 TOP"}, {",", "1 already there", "1 TOP"}, {"5,X", "1 updated", "5 X"}, {",", "1 updated", "1 TOP"}} {
			d.succeed("a.csv", "id,depot,name,size,sign\ns,d,top,"+c[0], c[1], "--upsert", "--version=2", "--collection=shelves")
			if shelf, _, err := d.client.Record(d.Context(), d.space, "shelves", "s", 2); fmt.Sprintf("%v %v", shelf["size"], shelf["sign"]) != c[2] {
				d.Errorf("%q gave %v: %v", c, shelf, err)
			}
		}
	})
}

func TestARowIsToldThatItsItemHasBeenErased(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		const row = `{"id":"k","title":"K","steps":[{"id":"1"}]}`
		d.succeed("a.ndjson", row, "1 record imported")
		must.Get(admin.Post[any](d.Context(), d.client, "/v1/spaces/north:a/records/kits.steps/1/erase?version=1", struct{}{}))
		d.refuse("a.ndjson", row, "has been erased", "--upsert")
		d.refuse("a.ndjson", strings.Replace(row, "k", "new", 1), "has been erased")
	})
}

func TestARowKeepsAValueWhoseFormulaReadsAnotherRow(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.alike, type: int, join: {group: parts.title == title}, from: size(group.id)}")
		d.succeed("a.csv", "id,title\n1,Valve\n2,Pump\n", "2 records imported")
		for _, says := range []string{"2 updated", "2 already there"} {
			d.succeed("a.csv", "id,title,alike\n1,Valve,1\n2,Valve,\n", says, "--upsert", "--version=2")
		}
	})
}

func TestARowKeepsAValueWhoseFormulaReadsOneThatIsMended(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.alike, type: int, join: {group: parts.title == title}, from: size(group.id)}")
		d.publish(3, "{add: parts.spare, type: int, join: {group: parts.title == title}, from: size(group.id) - alike}")
		d.succeed("a.csv", "id,title\n1,Valve\n2,Pump\n", "2 records imported")
		for _, says := range []string{"2 updated", "2 already there"} {
			d.succeed("a.csv", "id,title,alike,spare\n1,Valve,1,0\n2,Valve,,\n", says, "--upsert", "--version=3")
		}
	})
}

func TestTheSameFileSucceedsOnceAFilterHidesARecordWithAFormula(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.alike, type: int, join: {group: parts.title == title}, from: size(group.id)}, {filter: parts, where: active != false}")
		d.succeed("a.csv", "id,title\n1,Valve\n2,Valve\n", "2 records imported", "--version=2")
		for _, says := range []string{"1 updated", "1 already there"} {
			d.succeed("a.csv", "id,alike,active\n1,2,false\n", says, "--upsert", "--version=2")
		}
		d.refuse("a.csv", "id,alike,active\n1,3,false\n", "parts does not show", "--upsert", "--version=2")
	})
}
