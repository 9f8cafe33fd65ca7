package client_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// overwritten has the office overwrite Ana's status unawares, in an edit that may give her job to somebody else. She has not heard of it.
func overwritten(t *testing.T, tech string) (d *depot, office, ana *client.Client) {
	t.Parallel()
	d = depotWith(t, "{version: 1, "+byTech+"}")
	office, all := d.user("office", crewA)
	must.Get(all.Create(jobs, "j", fields{"tech": "ana"}))
	d.syncsOnce(office)
	office.Disconnect()
	ana, hers := d.contractor("ana")
	must.Get(hers.Update(jobs, "j", fields{"status": "unsafe"}))
	d.syncsOnce(ana)
	must.Get(all.Update(jobs, "j", fields{"status": "done", "tech": tech}))
	d.syncsOnce(office)
	return d, office, ana
}

func TestALoserWithAPartLearnsWhatSheLostWhileSheHoldsTheRecord(t *testing.T) {
	for tech, want := range map[string]any{"ana": "unsafe", "bo": nil} {
		t.Run(tech, func(t *testing.T) {
			d, office, ana := overwritten(t, tech)
			must.Get(office.Keep(office.Conflicts()[0], client.Won))
			d.syncsOnce(office, ana)
			if told := ana.Conflicts(); len(told) != 1 || !told[0].Settled || told[0].Lost.Value != want {
				t.Errorf("Ana is told %+v", told)
			}
		})
	}
}

func TestANoticeEndsWhenItsConflictCloses(t *testing.T) {
	for name, before := range map[string]func(*depot){
		"by a change":   func(*depot) {},
		"by a download": func(d *depot) { d.publish(byTech + ", hide: [{collection: jobs, fields: [price]}]") },
	} {
		t.Run(name, func(t *testing.T) {
			d, office, ana := overwritten(t, "bo")
			if d.syncsOnce(ana); len(ana.Conflicts()) != 1 {
				t.Fatalf("Ana is told %+v", ana.Conflicts())
			}
			must.Get(office.Keep(office.Conflicts()[0], client.Lost))
			d.syncsOnce(office)
			before(d)
			if d.syncsOnce(ana); len(ana.Conflicts()) > 0 {
				t.Errorf("Ana still lists %+v", ana.Conflicts())
			}
		})
	}
}
