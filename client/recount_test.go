package client_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestARecountReplacesASum(t *testing.T) {
	run := crews(t)
	run("two equal ones agree, in any units", 1, 2, func(c *crew) {
		must.Get(c.hers.Recount(jobs, "j", "used", 7))
		must.Get(c.his.Recount(jobs, "j", "tenths", 70))
		c.holds(c.hers, jobs, "j", fields{"used": 7})
		c.ends(fields{"tenths": 70})
	})
	run("the figure on show replaces an unseen increment, with a conflict", 1, 1, func(c *crew) {
		must.Get(c.hers.Recount(jobs, "j", "used", 10))
		must.Get(c.his.Increment(jobs, "j", "used", 5))
		c.sync(c.bo)
		c.ends(fields{"used": 10}, "overwrite [used]")
	})
	run("bad input queues nothing", 2, 2, func(c *crew) {
		tenths := map[string]float64{"tenths": 1}
		for why, n := range map[string]lens.NamedOp{
			"merge: sum":            {Recount: map[string]float64{"hours": 1}},
			"no field":              {Recount: map[string]float64{"colour": 1}},
			"tenths":                {Recount: map[string]float64{"tenths": 0.5}},
			"tenths: ":              {Recount: map[string]float64{"tenths": math.NaN()}},
			"both set":              {Recount: tenths, Set: fields{"tenths": 2.0}},
			"both incremented":      {Recount: tenths, Increment: tenths},
			"only an update":        {Recount: tenths, Op: "create"},
			"the fields of an item": {Recount: tenths, Collection: "parts", ID: c.hers.List("parts")[0]["id"].(string)},
		} {
			n.Op, n.Collection, n.ID = cmp.Or(n.Op, "update"), cmp.Or(n.Collection, jobs), cmp.Or(n.ID, "j")
			if _, err := c.hers.Edit(n); !strings.Contains(fmt.Sprint(err), why) || len(c.ana.Pending()) > 0 {
				c.Errorf("the error is %v, want %q", err, why)
			}
		}
	})
}

func TestARecountOfAHiddenSumIsAConflict(t *testing.T) {
	t.Parallel()
	d := depotWith(t, `{version: 1, scopes: [{collection: jobs, match: all}], hide: [{collection: jobs, fields: [minutes], unless: 'auth.sub != "ana"'}]}`)
	office, all := d.user("office", crewA)
	for _, id := range []string{"hidden", "added to"} {
		must.Get(all.Create(jobs, id, fields{"minutes": 900}))
	}
	must.Get(all.Create(jobs, "unset", nil))
	d.sync(office)
	storage := client.NewMemory()
	ana, hers := d.open(d.configFor(auth.Grant{Subject: "ana", WritePart: []string{crewA}}, storage, crewA))
	d.sync(ana)
	must.Get(hers.Increment(jobs, "added to", "minutes", 1))
	for _, id := range []string{"hidden", "added to", "unset"} {
		must.Get(hers.Recount(jobs, id, "minutes", 5))
	}
	must.Do(t, ana.Close())

	promoted, _ := d.open(d.configFor(auth.Grant{Subject: "ana", Write: []string{crewA}}, storage, crewA))
	d.sync(promoted, office)
	var got []string
	for _, c := range office.Conflicts() {
		got = append(got, c.ID)
	}
	if slices.Sort(got); !slices.Equal(got, []string{"added to", "hidden"}) || len(promoted.Rejected()) > 0 {
		t.Errorf("the conflicts are over %q, and %d edits are rejected", got, len(promoted.Rejected()))
	}
	d.holds(all, jobs, "hidden", fields{"minutes": 5})
}
