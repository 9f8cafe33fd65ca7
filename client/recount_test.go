package client_test

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"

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
