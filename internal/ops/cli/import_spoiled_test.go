package cli_test

import "testing"

func TestASpoiledReferenceMakesItsRowBad(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.depot, type: ref, to: depots}")
		d.succeed("a.csv", "id\n1\n2.0\n", "2 records imported", "--collection=depots")
		d.succeed("a.csv", "id,depot\na,1\nb,2.0\nc,later\n", "3 records imported", "--version=2")
		for _, spoiled := range []string{"1.0", "4.00638E+12", "#N/A"} {
			d.refuse("a.csv", "id,depot\na,"+spoiled, "spoiled", "--version=2", "--upsert")
			d.refuse("a.csv", "id,depot\nnew,"+spoiled, "spoiled", "--version=2")
		}
	})
}

func TestTheFlagForNullsAppliesToNDJSON(t *testing.T) {
	atDesk(t, func(d importDesk) {
		const stored = `{"title":"A","litres":-999}` + "\n"
		d.succeed("a.ndjson", stored, "1 record imported")
		d.succeed("a.ndjson", stored+`{"title":"B","notes":"N/A","litres":-999}`, "1 already there", "--null=N/A", "--null=-999")
		d.holds("{litres:-999,title:A} {title:B}")
	})
}

func TestAFileThatMayHaveEscapesStopsTheImport(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.refuse("a.tsv", "id\tnotes\n1\tLeak\\nShut off\n2\t\\N\n", "escapes", `--null=\N`)
		d.succeed("a.tsv", "id\tnotes\n1\t\\N\n", "1 record imported", `--null=\N`)
		d.succeed("a.tsv", "id\tnotes\n2\tC:\\new\n3\tC:\\plans\n", "2 records imported")
		d.succeed("a.tsv", "id\tnotes\n4\tD:\\new\n", "1 record imported", "--format=quoted-tsv")
		d.holds(`{notes:C:\\new} {notes:C:\\plans} {notes:D:\\new} {}`)
	})
}

func TestARowOfTotalsMayHaveAmountsAndPercentages(t *testing.T) {
	atDesk(t, func(d importDesk) {
		for _, figure := range []string{"100%", "£3.00", "3 €", "-"} {
			d.refuse("a.csv", "title,litres,notes\nValve,10,x\nTotal,10,"+figure, "row of totals")
		}
	})
}

func TestAProposalRefusesTwoColumnsWithOneName(t *testing.T) {
	atDesk(t, func(d importDesk) {
		const file = "id,Discount (%),Discount (£)\n1,5,2\n"
		d.refuse("a.csv", file, "would both be the field discount", "--propose")
		d.succeed("a.csv", file, "pounds: int", "--propose", "--map=Discount (£)=pounds")
	})
}
