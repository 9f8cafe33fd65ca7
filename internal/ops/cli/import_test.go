package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const partsMigration = `version: 1
steps:
  - create: parts
    fields:
      title: string
      notes: string
      litres: int
      hours: number
      price: decimal
      due_date: date
      seen: timestamp
      active: bool
      status: {type: enum, values: [open, done, none, à voir]}
  - create: kits
    fields:
      title: {type: string, required: true}
      price: decimal
      notes: string
      stock: {type: int, default: 5, merge: sum}
      site: {type: object, fields: {city: string, street: string}}
      steps: {type: list, of: {label: string, done: {type: bool, default: false}}}
  - {create: rounds, fields: {stops: {type: list, of: {at: timestamp}}}}
  - create: depots
    fields:
      shelves: {type: array, of: {name: string, stock: {type: map, of: int}}}
      visits: {type: list, of: {permits: json}}
`

// An importDesk imports files into a space of its own.
type importDesk struct {
	*testing.T
	binary, space, collection string
	client                    *admin.Client
}

// atDesk runs a test against a node of its own.
func atDesk(t *testing.T, test func(importDesk)) {
	t.Parallel()
	client := &admin.Client{URLs: localtest.Start(t, local.Config{Shards: 1}).URLs(), Patience: patience}
	must.Get(client.Publish(t.Context(), model.File{Name: "001.yaml", Source: partsMigration}))
	test(importDesk{t, localtest.Binary(t), "north:a", "parts", client})
}

func (d importDesk) run(name, content string, flags ...string) (string, error) {
	path := filepath.Join(d.TempDir(), name)
	must.Do(d, os.WriteFile(path, []byte(content), 0o600))
	args := []string{"import", path, "--url", d.client.URLs[0], "--version", "1", "--collection", d.collection, "--space", d.space}
	said, err := exec.Command(d.binary, append(args, flags...)...).CombinedOutput()
	return string(said), err
}

// succeed imports a file, and checks a part of what the command says.
func (d importDesk) succeed(name, content, want string, flags ...string) {
	d.Helper()
	if said, err := d.run(name, content, flags...); err != nil || !strings.Contains(said, want) {
		d.Errorf("%q: want %q, got %v: %s", content, want, err, said)
	}
}

// records returns the values of each record that are not null, in the order of their fields' names, and without its id.
func (d importDesk) records() string {
	var all []string
	for _, record := range must.Get(d.client.AllRecords(d.Context(), d.space, d.collection, 1)) {
		delete(record, "id")
		for field, v := range record {
			if v == nil {
				delete(record, field)
			}
		}
		all = append(all, strings.ReplaceAll(string(must.Get(json.Marshal(record))), `"`, ""))
	}
	slices.Sort(all)
	return strings.Join(all, " ")
}

func TestAFileAsPeopleSaveItGivesTheRightRecords(t *testing.T) {
	const two = "{hours:1.5,title:Pump} {hours:2,title:Valve}"
	atDesk(t, func(d importDesk) {
		for i, c := range []struct{ file, flags, want string }{
			{"id,title,hours\r1,Pump,1.5\r2,Valve,2\r", "", two},
			{"id,title,hours\r\r\n1,Pump,1.5\r\r\n2,Valve,\"2\"\r\r\n", "", two},
			{"id;title;hours\n1;Pump;1,5\n2;Valve;2\n", "", two},
			{"sep=|\nid|title|hours\n1|Pump|1.5\n2|Valve|2", "", two},
			{"id:title:hours\n1:Pump:1.5\n2:Valve:2", "--separator :", two},
			{"ID, Title, HOURS\n1, \"Pump\", 1.5\n2, Valve, 2\n", "", two},
			{"Parts, March,\n\n,,\nid,title,hours\n1,Pump,1.5\n,,\n  \n2,Valve,2\n,,\n", "", two},
			{"id,title,hours\n1,Pump,1.5,\n2,Valve,2,\n", "", two},
			{"\ufeffid,title,hours\n1,Pump,1.5\n\ufeffid,title,hours\n2,Valve,2\n", "", two},
			{",title,hours\n0,Pump,1.5\n1,Valve,2\n", "--ignore #1", two},
			{"id,Title,Notes,hours\n1,Pump,secret,1.5\n2,Valve,,2\n", "--ignore notes", two},
			{"Ref,Name,hours\n1,Pump,1.5\n2,Valve,2\n", "--id-column ref --map name=title", two},
			{"\xff\xfet\x00i\x00t\x00l\x00e\x00\n\x00\xe9\x00", "", "{title:é}"},
			{"title\ncaf\xe9\n", "--encoding windows-1252", "{title:café}"},
			{"title\n5\" pipe; bent|old\n", "", `{title:5\ pipe; bent|old}`},
			{"title,notes\r\n\"1\r\n2\n3\",\"\r\r\n\"\r\n", "", `{notes:\r\r\n,title:1\r\n2\n3}`},
			{"id;litres\n1;25.000\n2;1.000.000\n", "", "{litres:1000000} {litres:25000}"},
			{"id;litres\n1;25.000\n", "--decimal comma", "{litres:25000}"},
			{"id,hours,price\n1,1.125,\"1,234.50\"\n", "", "{hours:1.125,price:1234.50}"},
			{"id;hours;price\n1;\u22121\u00a0234,5;1'234.50\n", "", "{hours:-1234.5,price:1234.50}"},
			{"id,hours,litres\n1,(2.5),１２-\n", "", "{hours:-2.5,litres:-12}"},
			{"id,dueDate\n1,01/02/2027\n2,28/02/2027\n", "", "{due_date:2027-02-01} {due_date:2027-02-28}"},
			{"id,Due date\n1,1/2/2027\n", "--date-order mdy", "{due_date:2027-01-02}"},
			{"id,due_date\n1,4-Mar-2027\n2,2027-03-05 00:00:00\n", "", "{due_date:2027-03-04} {due_date:2027-03-05}"},
			{"id,seen\n1,2027-03-04T09:30:00+0100\n2,3/14/2027 12:05 AM\n", "--time-zone UTC", "{seen:2027-03-04T09:30:00+01:00} {seen:2027-03-14T00:05:00Z}"},
			{"id;seen\n1;2027-01-01 10:00:00,1234567891+02\n2;2027-01-01 10:00:00.50\n", "--time-zone UTC", "{seen:2027-01-01T10:00:00.1234567891+02:00} {seen:2027-01-01T10:00:00.5Z}"},
			{"id,seen\n1,2027-01-01 10:00:00.1234567891\n2,2027-01-01 10:00:00.000\n", "--time-zone UTC", "{seen:2027-01-01T10:00:00.1234567891Z} {seen:2027-01-01T10:00:00Z}"},
			{"\ufefftitle,notes\r\n\r\n\"y\",\"4\r\n\"\r\n\n\"5\n\",\"6\r\n7\"", "", `{notes:4\r\n,title:y} {notes:6\r\n7,title:5\n}`},
			{"id,seen\n1,2027-07-01 09:00\n", "--time-zone Europe/London", "{seen:2027-07-01T09:00:00+01:00}"},
			{"id,status,active,hours\n1,Open,YES,NULL\n2,None,N/A,\\N\n", "", "{active:true,status:open} {status:none}"},
			{"id,title,notes\n1,NA,NULL\n", "--null NULL", "{title:NA}"},
			{"id,status\n1,a\u0300 voir\n2,À\u00a0voir\n", "", "{status:à voir} {status:à voir}"},
			{"id,title\n--,-----\n1,--\n", "", "{title:--}"},
			{"id,title\n1,NULL\n", "--null=", "{title:NULL}"},
			{"id,title,hours\n1,Pump,1.5\nID,Title,Hours\n2,Valve,2\n", "", two},
			{"id,title\n1,Total\n\n2,title\n\n3,\n", "", "{title:Total} {title:title} {}"},
			{"id,title,notes\n1,notes,title\n", "", "{notes:title,title:notes}"},
			{"title,notes\nnotes,title\n", "--keep-totals", "{notes:title,title:notes}"},
			{"title,hours\nTotal,2\n", "--keep-totals", "{hours:2,title:Total}"},
		} {
			d.space = fmt.Sprint("read", i, ":a")
			if d.succeed("parts.csv", c.file, " 0 bad", strings.Fields(c.flags)...); d.records() != c.want {
				d.Errorf("%q gave %s, want %s", c.file, d.records(), c.want)
			}
		}
	})
}

func TestAnAmbiguousFileStopsTheImportBeforeItWrites(t *testing.T) {
	atDesk(t, func(d importDesk) {
		for _, c := range []struct{ name, file, flags, want string }{
			{"a.tsv", "id\tlitres\n1\t750\n2\t25.000\n", "", `line 3: litres: "25.000" may be 25.000 or 25000: give --decimal`},
			{"a.csv", "id,litres\n1,750\n2,25.000\n3,1.5\n", "", "--decimal"},
			{"a.csv", "id,hours\n1,7\n2,\"1,234\"\n", "", "--decimal"},
			{"a.csv", "id;hours\n1;1.5\n2;1,5\n", "", "--decimal"},
			{"a.csv", "id,due_date\n1,2027-01-01\n2,01/02/2027\n", "", "may be 2027-02-01 or 2027-01-02: give --date-order"},
			{"a.csv", "id,seen\n1,2027-07-01T08:00:00Z\n2,2027-07-01 09:30\n", "", "line 3: seen: 2027-07-01T09:30:00 names no time zone: give --time-zone"},
			{"a.csv", "id,title\n1,Pump\n2,NULL\n", "", "--null"},
			{"a.csv", "id,title,hours\n1,Pump,NA\n2,NA,1\n", "", "--null"},
			{"a.csv", "id,title\n1,Pump\n2,caf\xe9\n", "", "line 3 is not UTF-8 text: give the file's --encoding"},
			{"a.csv", ",title\n0,Pump\n", "", "--ignore '#1'"},
			{"a.csv", "id,title\n1,Pump\n", "--ignore nots", `there is no column "nots"`},
			{"a.csv", "id,title,Title\n1,Pump,\n", "", "both fill title"},
			{"a.csv", "1,Pump\nid,title\n2,Valve\n", "", "--header-line"},
			{"a.csv", "title,hours\nPump,2\nTotal,2\n", "", "--keep-totals"},
			{"a.csv", "id,title,hours\n1,Pump,2\nTotal,,2\nPrinted today,,\n", "", "line 3 looks like a row of totals"},
			{"a.csv", "title,hours\nPump,2\nSubtotal,2\nValve,3\n", "", "line 3 looks like a row of totals"},
			{"a.csv", "id,title\n1,Pump\n,\nPrinted today,\n", "", "line 4 looks like a footer"},
			{"a.csv", "id,title,notes\n1,Pump,old\nid,notes,title\n2,new,Valve\n", "", "line 3 looks like a header"},
			{"a.csv", "id,title\n1,Pump\nid,notes\n2,new\n", "", "line 3 looks like a header"},
			{"a.ndjson", `{"id": 3.0}`, "", "--id-column"},
			{"a.csv", "id,title\n1.0,Pump\n2.0,Valve\n", "", "--id-column"},
			{"a.csv", "title\nPump\n", "--upsert", "--id-column"},
			{"a.json", "[\n{\"title\": \"Pump\"},\n{\"title\": \"Valve\"}\n]", "", "one whole JSON object on each line"},
		} {
			if said, err := d.run(c.name, c.file, strings.Fields(c.flags)...); err == nil || !strings.Contains(said, c.want) || d.records() != "" {
				d.Fatalf("%q: want %q, got %v and the records %q: %s", c.file, c.want, err, d.records(), said)
			}
		}
	})
}

func TestNoPartOfABadRowBecomesARecord(t *testing.T) {
	atDesk(t, func(d importDesk) {
		for file, want := range map[string]string{
			"title,notes\nValve,\"the 6\" pipe at\nHigh St, Leeds\nleaks\"\n":       "goes on to line 4",
			"title,notes\nValve,\"at\nHigh St, Leeds\nthe 6\" pipe\"\n":             "goes on to line 4",
			"title,notes\n\"6\" valve\",\"at\nHigh St, Leeds\nsays \"\"leaks\"\"\"": "goes on to line 4",
			"id,title\n#N/A,Valve\n#REF!,Pump\n1.23e+15,Tap\n1E+15,Meter\n":         "4 bad",
		} {
			d.refuse("a.csv", file, want)
		}
		d.refuse("a.tsv", "title\tnotes\n\"Valve at\nHigh St\"\tleaks\n", "goes on to line 3")
		for i, cells := range [][2]string{{`"never closed`, `"fine"`}, {`"Big" pipe`, `pipe 5"`}, {`"Big" pipe`, `the "old"`}} {
			d.space = fmt.Sprint("quotes:", i)
			if said, _ := d.run("a.csv", fmt.Sprintf("title,notes\nValve,%s\nPump,fine\nTap,%s\n", cells[0], cells[1])); !strings.Contains(said, "2 records imported, 0 already there, 1 bad") {
				d.Errorf("the rows from %s to %s gave %s", cells[0], cells[1], said)
			}
		}
	})
}

func TestAColumnOfJSONTakesNoNullOrCutValueForText(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.extra, type: json}, {add: parts.tags, type: list, of: string}")
		d.refuse("a.csv", "id,extra\n1,NULL\n", "--null", "--version=2")
		d.refuse("a.csv", "id,extra\n1,\"[1, 2\"\n", "it is not JSON", "--version=2")
		d.succeed("a.csv", "id,extra,tags\n1,null,NULL\n2,plain,\\N\n", "2 records imported", "--version=2")
	})
}

func TestAFileWithNoIDsIsNotDoubled(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "title,hours,price,active,due_date\nValve,1.50,2.50,true,2027-02-28\n", "1 record imported")
		d.succeed("a.csv", "Price;Title;Hours;Active;Due date\r\n2,5;Valve;1,5;TRUE;28.02.2027\r\n;Pump;;;", "1 record imported, 1 already there")

		// Release 0.1 made an id of the row's cells as they were written.
		id := fmt.Sprintf("%x", xxh3.Hash128Seed([]byte(`{"hours":"3.0","title":"Meter"}`), 1).Bytes())
		d.edit(lens.NamedOp{Op: "create", ID: id, Set: map[string]any{"title": "Meter", "hours": 3}})
		d.succeed("a.csv", "title,hours\nMeter,3.0\n", "0 records imported, 1 already there")
	})
}

// edit writes as somebody else.
func (d importDesk) edit(op lens.NamedOp) {
	op.Collection = d.collection
	edits := model.Edits{Version: 1, Writer: op.Op + op.ID, Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{op}}}}
	if verdict := must.Get(d.client.Submit(d.Context(), d.space, edits))[0]; verdict.Status != model.Applied {
		d.Fatal(verdict.Reason)
	}
}

func TestAnUpsertChangesWhatDiffersAndNothingElse(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.succeed("a.csv", "id,title,price,stock,site_city\na,A,1.50,7,York\nb,B,2,7,York\nc,C,3,7,York\ngone,G,4,7,York\n", "4 records imported")
		d.edit(lens.NamedOp{Op: "update", ID: "a", Set: map[string]any{"notes": "mine", "site.street": "High St"}})
		d.edit(lens.NamedOp{Op: "delete", ID: "gone"})
		const changed = "id,title,price,stock,site_city\na,A,1.75,9,York\nb,B,2.00,7,York\nc,C,,,Hull\ngone,G,4,7,York\nd,D,6,7,York\n"
		before := d.records()
		if d.succeed("a.csv", changed, "1 record would be imported, 2 updated, 2 already there", "--upsert", "--dry-run"); d.records() != before {
			d.Errorf("a dry run gave %s", d.records())
		}
		if said, err := d.run("a.csv", changed); err == nil || !strings.Contains(said, "2 rows not written, although the records differ: give --upsert") {
			d.Errorf("changed rows gave %v: %s", err, said)
		}
		d.succeed("a.csv", changed, "0 records imported, 2 updated, 3 already there", "--upsert")
		d.succeed("a.csv", changed, "0 updated, 5 already there", "--upsert")
		d.succeed("a.csv", "id,price\nb,8\n", "1 updated", "--upsert") // without a required field
		want := "{notes:mine,price:1.75,site:{city:York,street:High St},steps:[],stock:9,title:A} " +
			"{price:6,site:{city:York,street:null},steps:[],stock:7,title:D} {price:8,site:{city:York,street:null},steps:[],stock:7,title:B} " +
			"{site:{city:Hull,street:null},steps:[],stock:5,title:C}"
		if d.records() != want {
			d.Errorf("got  %s\nwant %s", d.records(), want)
		}
		if conflicts := must.Get(admin.Get[struct{ Conflicts []any }](d.Context(), d.client, "/v1/spaces/north:a/conflicts?version=1")); len(conflicts.Conflicts) != 1 {
			d.Errorf("want only the conflict of the delete, which saw nothing, got %v", conflicts)
		}
		if said, err := d.run("a.csv", "id,price\nnew,8\n", "--upsert"); err == nil || !strings.Contains(said, "title") {
			d.Errorf("a new record that lacks its title gave %v: %s", err, said)
		}

		d.space = "north:lists"
		d.succeed("a.ndjson", `{"id":"k","title":"K","notes":"kept","stock":7,"steps":[{"id":"1","label":"cut"},{"id":"2","label":"weld"}]}`, "1 record imported")
		for _, want := range []string{"1 updated", "0 updated"} {
			d.succeed("a.ndjson", `{"id":"k","steps":[{"id":"3"},{"id":"2"},{"id":"1"}]}`, want, "--upsert")
		}
		for _, steps := range []string{`{"label":"weld"},{"label":"new"}`, ``, `{"id":"4","label":"glue"}`} {
			d.succeed("a.ndjson", `{"id":"k","steps":[`+steps+`]}`, "1 updated, 0 already there, 0 bad", "--upsert")
		}
		if want := "{notes:kept,site:{city:null,street:null},steps:[{done:false,id:4,label:glue}],stock:7,title:K}"; d.records() != want {
			d.Errorf("got  %s\nwant %s", d.records(), want)
		}
	})
}

func TestAProposalFitsAFileAsPeopleSaveIt(t *testing.T) {
	d := importDesk{t, localtest.Binary(t), "north:a", "parts", admin.New("http://127.0.0.1:1", "")}
	d.succeed("a.csv", "Parts list\ntitle;hours;count;due;phone\nValve, big;1,5;NULL;28.02.2027;+4411\nPump;2;3;01.03.2027;+4412\n",
		"title: string\n      hours: number\n      count: int\n      due: date\n      phone: string\n", "--propose")
}

func TestAProposalMakesPlainNamesOfPastedHeadings(t *testing.T) {
	d := importDesk{t, localtest.Binary(t), "north:a", "parts", admin.New("http://127.0.0.1:1", "")}
	d.succeed("parts.csv", "id,Dure\u0301e,Prix\u00a0HT,“q”,मात्रा\n1,2,3,4,5\n", "Durée: int\n      prix_ht: int\n      q: int\n      मात्रा: int\n", "--propose")
}
