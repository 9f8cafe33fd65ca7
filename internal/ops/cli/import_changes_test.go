package cli_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestAFileWithNoIDsIsNotDoubledAfterAMigration(t *testing.T) {
	for name, c := range map[string]struct{ step, before, after string }{
		"convert": {`{convert: parts.litres, to: {litres: decimal}, up: "toDecimal(litres, 0)", down: "fromDecimal(litres, 0)"}`, "", ""},
		"rename":  {"{rename: parts.litres, to: volume}", "--ignore=notes", "--ignore=notes --map=litres=volume"},
		"remove":  {"{remove: parts.notes}", "", "--ignore=notes"},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d importDesk) {
				const file = "title,litres,notes\nA,10,X\nA,10,X\nB,\"1,234\",Y\nC,\"1,234,567\",Z\n"
				d.succeed("a.csv", file, "4 records imported", strings.Fields(c.before)...)
				d.edit(lens.NamedOp{Op: "delete", ID: d.idOf("B")})
				d.moved(d.idOf("C"))
				d.publish(2, c.step)
				d.succeed("a.csv", file+"A,10,X\n", "1 record imported, 4 already there", strings.Fields("--version=2 "+c.after)...)
				d.succeed("a.csv", file+"A,10,X\n", "5 already there", strings.Fields("--version=2 "+c.after)...)
			})
		})
	}
}

func TestAnArraysItemThatHasLeftIsNotImportedAgain(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "depots"
		d.publish(2, "{extract: depots.shelves, parent: depot}")
		d.succeed("a.csv", "id\na\nb\n", "2 records imported")
		flags := []string{"--version=2", "--collection=shelves"}
		const header, rows = "id,depot,name\n", "given,a,top\nown,b,low\n"
		d.succeed("a.csv", header+rows, "2 records imported", flags...)
		d.succeed("a.csv", header+"given,b,top\n", "1 updated", append(flags, "--upsert")...)
		far := d.moved("b").moved("b")
		d.succeed("a.csv", header+rows+"new,a,mid\nlate,b,end\n", "2 records imported, 2 already there", flags...)

		far.edit(lens.NamedOp{Op: "create", ID: "c"})
		far.succeed("a.csv", header+"namesake,c,theirs\n", "1 record imported", flags...)
		d.succeed("a.csv", header+"namesake,b,ours\n", "1 record imported", append(flags, "--twins=new")...)
	})
}
