package client_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// The office moves a part to another job, and that job to another crew, while Ana changes the part offline.
func TestAKeptChangeFollowsItsItemToAnotherSpace(t *testing.T) {
	t.Parallel()
	const south = "south:crew"
	w := worldOf(t, "{create: jobs, fields: {parts: {type: array, of: {sku: string, qty: int}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	open := func() (*client.Client, *client.Space) {
		config := w.config(2, client.NewMemory())
		config.Spaces = append(config.Spaces, south)
		return w.open(config)
	}
	ana, hers := open()
	office, theirs := open()
	must.Get(theirs.Create("jobs", "a", nil))
	must.Get(theirs.Create("jobs", "b", nil))
	must.Get(theirs.Create("parts", "p", fields{"job": "a", "sku": "Seal", "qty": 1}))
	w.sync(office, ana)

	must.Get(hers.Update("parts", "p", fields{"qty": 2}))
	must.Get(theirs.Update("parts", "p", fields{"job": "b", "sku": "Large seal"}))
	w.sync(office)
	office.Connect()
	must.Do(t, theirs.Move(w.ctx, "jobs", "b", south))
	w.sync(ana)
	if conflicts := ana.Conflicts(); len(conflicts) != 1 {
		t.Fatalf("the conflicts are %+v", conflicts)
	}

	must.Get(ana.Keep(ana.Conflicts()[0], client.Lost))
	w.sync(ana, office)
	w.holds(office.Space(south), "parts", "p", fields{"job": "b", "sku": "Large seal", "qty": 2})
	if left, conflicts := theirs.List("parts"), ana.Conflicts(); len(left)+len(conflicts) > 0 {
		t.Errorf("the first space has the parts %v, and the conflicts are %+v", left, conflicts)
	}
}

func TestAKeptChangeFollowsItsItemThroughTwoJobsToASpaceThatIsNotFollowed(t *testing.T) {
	t.Parallel()
	const south = "south:crew"
	w := worldOf(t, "{create: jobs, fields: {parts: {type: array, of: {qty: int}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	ana, hers := w.open(w.config(2, client.NewMemory()))
	config := w.config(2, client.NewMemory())
	config.Spaces = append(config.Spaces, south)
	office, theirs := w.open(config)
	for _, id := range []string{"a", "b", "c"} {
		must.Get(theirs.Create("jobs", id, nil))
	}
	must.Get(theirs.Create("parts", "p", fields{"job": "a", "qty": 1}))
	w.sync(office, ana)

	must.Get(hers.Update("parts", "p", fields{"qty": 2}))
	must.Get(theirs.Update("parts", "p", fields{"job": "b"}))
	must.Get(theirs.Update("parts", "p", fields{"job": "c"}))
	w.sync(office)
	office.Connect()
	must.Do(t, theirs.Move(w.ctx, "jobs", "c", south))
	w.sync(ana)
	for range 2 { // the first keep brings the change to the job from which the item left the space
		must.Get(ana.Keep(ana.Conflicts()[0], client.Lost))
		w.sync(ana, office)
	}
	w.holds(office.Space(south), "parts", "p", fields{"job": "c", "qty": 2})
	if conflicts := ana.Conflicts(); len(conflicts) > 0 {
		t.Errorf("the conflicts are %+v", conflicts)
	}
}
