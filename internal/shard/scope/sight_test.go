package scope_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// losers returns the subjects who have lost the open conflicts of a record.
func (r *rig) losers(collection, id string) (subjects []string) {
	r.View(depot, func(v *space.View) {
		for _, c := range v.Conflicts(r.key(collection, id)) {
			subjects = append(subjects, c.Lost.Subject)
		}
	})
	return subjects
}

// apply sends one edit that has read the whole log, after a change to its first op.
func (d *device) apply(change func(*lens.Op), texts ...string) {
	d.rig.t.Helper()
	ops := d.rig.ops(1, d.rig.head(), texts...)
	change(&ops[0])
	if v := d.rig.send(decide.Caller{Subject: d.subject, Author: d.Author, Claims: d.claims}, 1, ops)[0]; v.Code != "" {
		d.rig.t.Fatalf("%s: %s", texts, v.Reason)
	}
}

func overNothing(op *lens.Op) {
	for i := range op.Writes {
		op.Writes[i].Base = value.MakeDiff(value.Null, op.Writes[i].Value)
	}
}

func TestACursorDoesNotCoverARecordThatWasOutsideItsPart(t *testing.T) {
	for assignee, want := range map[string][]string{"bo": {"dispatcher"}, "ana": nil} {
		r := newRig(t, machine.Config{})
		r.dispatch(`create jobs j {"assignee": "` + assignee + `", "notes": "Leak"}`)
		ana := r.device("ana", nil)
		ana.hasHadAll()
		var create lens.OpKey
		ana.apply(func(*lens.Op) {}, `create jobs j {"title": "Pump"}`)
		r.View(depot, func(v *space.View) {
			cells := v.Record(r.key("jobs", "j").Table, "j").Cells
			create = cells[len(cells)-1].Op
		})
		ana.apply(func(op *lens.Op) { overNothing(op); op.Needs = create }, `update jobs j {"notes": "Dry"}`)
		if got := r.losers("jobs", "j"); !slices.Equal(got, want) {
			t.Errorf("in a job of %s's, the losers are %v", assignee, got)
		}
	}
}

func TestADeleteHasNotSeenTheRecordsBelowItThatWereOutsideItsPart(t *testing.T) {
	r := newRig(t, machine.Config{})
	r.publish(byAssignee + "  - {collection: readings, match: [{record: text, token: auth.sub}]}\n")
	for _, job := range []string{"hers", "his", "handed"} {
		reader := map[string]string{"hers": "ana", "his": "bo", "handed": "ana"}[job]
		r.dispatch(`create jobs `+job+` {"assignee": "ana"}`, `create readings `+job+` {"job_id": "`+job+`", "text": "`+reader+`"}`)
	}
	ana, read := r.device("ana", nil), r.head()
	r.device("ana", nil).apply(func(*lens.Op) {}, `update readings handed {"text": "bo"}`)
	for job, want := range map[string][]string{"hers": nil, "his": {"dispatcher"}, "handed": nil} {
		ana.apply(func(op *lens.Op) { op.Seen.Cursor.Position = read }, `delete jobs `+job)
		if got := r.losers("jobs", job); !slices.Equal(got, want) {
			t.Errorf("the delete of %q has the losers %v", job, got)
		}
	}
}

func TestACursorDoesNotCoverAFieldThatWasHiddenWhenItsEditWasMade(t *testing.T) {
	for price, want := range map[string][]string{"917": {"dispatcher"}, "null": nil} {
		r := newRig(t, machine.Config{})
		r.dispatch(`create jobs j {"assignee": "ana", "price": ` + price + `}`)
		r.device("ana", map[string]any{"role": "supervisor"}).apply(overNothing, `update jobs j {"price": 5}`)
		if got := r.losers("jobs", "j"); !slices.Equal(got, want) {
			t.Errorf("over the price %s, the losers are %v", price, got)
		}
	}
}

func TestToHideAFieldEndsNoConflictAmongThoseWhoSeeIt(t *testing.T) {
	r := newRig(t, machine.Config{})
	r.dispatch(`create jobs j {"assignee": "ana"}`)
	read := r.head()
	r.dispatch(`update jobs j {"price": 917}`)
	r.dispatch(`update jobs j {"price": null}`)
	r.device("ana", map[string]any{"role": "supervisor"}).apply(func(op *lens.Op) { overNothing(op); op.Seen.Cursor.Position = read }, `update jobs j {"price": 5}`)
	if got := r.losers("jobs", "j"); !slices.Equal(got, []string{"dispatcher"}) {
		t.Errorf("the losers are %v", got)
	}
}
