package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// Ana's screen has Bo's city beside her pending address. The server keeps that address whole, so her next base has a piece that is gone.
func TestAPieceThatShowedBesideAPendingWriteIsNotDoubted(t *testing.T) {
	s := story.NewSpace(translator(`{create: jobs, fields: {address: string}}`,
		`{split: jobs.address, into: [street, city, postcode], separator: ", ", rest: street}`))
	ana, bo := s.NewDevice("ana"), s.NewDevice("bo")
	save := func(d *story.Device, version uint32, set values) {
		must.Get(d.Edit(version, update("jobs", "j", set), false))
	}
	saveJob(bo, 1, "create", values{"address": ", , YO1"})
	ana.Sync()
	save(ana, 1, values{"address": "4 Elm"})
	save(bo, 2, values{"city": "York"})
	bo.Sync()
	ana.Pull()
	save(ana, 1, values{"address": "York"})
	save(bo, 2, values{"street": "9 Oak", "postcode": "YO2"})
	bo.Sync()
	ana.Sync()
	if job, _ := s.Public.Get(1, "jobs", "j"); job["address"] != "York" {
		t.Fatalf("the address is %v", job["address"])
	}
	for _, c := range s.Record(s.Keys()[0].Table, "j").Conflicts {
		if c.Kind == lens.Overwrite && c.Lost.Op == c.Won.Op {
			t.Errorf("an edit is in doubt, and %v is offered", story.Show(c.Lost.Sets))
		}
	}
}
