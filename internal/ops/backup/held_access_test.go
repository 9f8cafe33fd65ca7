package backup_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// awaitVerdict waits until the first edit that the north keeps is no longer held, and returns its reason unless it has been applied.
func (f *firm) awaitVerdict() (reason string) {
	f.eventually("the edit is no longer held", func() bool {
		all := must.Get(f.Rejections(f.ctx, north, "")).Rejections
		if len(all) == 0 {
			f.t.Fatal("no edit has been held")
		}
		kept := all[0]
		if reason = kept.Reason; kept.Reapplied != 0 {
			reason = ""
		}
		return reason == "" || !lens.IsHold(kept.Code, kept.Reason)
	})
	return reason
}

func TestAHeldMoveIsNotMadeOnceItsTokenHasBeenRevoked(t *testing.T) {
	t.Parallel()
	f := newFirm(t, nil, "ana", "office1")
	must.Get(f.tabletOf("ana").Space(north).Create("inspections", "new", fields{"title": "Valve"}))
	f.sync(f.tabletOf("ana"))
	f.sync(f.tabletOf("office1"))
	must.Get(f.tabletOf("office1").Space(north).QueueMove("inspections", "new", south, nil))
	f.sync(f.tabletOf("office1"))

	fresh := f.restored(t, "office1")
	must.Get(fresh.Revoke(fresh.ctx, "office1"))
	fresh.sync(fresh.tabletOf("ana"))
	reason, moved := fresh.awaitVerdict(), must.Get(fresh.AllRecords(fresh.ctx, south, "inspections", 1))
	if !strings.Contains(reason, "revoked") || len(moved) > 0 {
		t.Errorf("the move gets %q, and the south has %v", reason, moved)
	}
}

func TestRefusedOfflineWorkIsNotReleasedByNewWorkOnAChild(t *testing.T) {
	t.Parallel()
	write := func(f *firm, ops ...lens.NamedOp) {
		if v := f.write(north, "desk", model.Edit{Seq: 1, Ops: ops})[0]; v.Code != "" {
			f.t.Fatal(v.Reason)
		}
	}
	giveAway := func(f *firm) {
		write(f, lens.NamedOp{Op: "create", Collection: "inspections", ID: "next", Set: fields{"title": "Tank"}},
			lens.NamedOp{Op: "update", Collection: "inspections.photos", ID: "p", Parent: "next"})
	}
	for name, work := range map[string]func(*firm){
		"a caption": func(f *firm) {
			write(f, lens.NamedOp{Op: "update", Collection: "inspections.photos", ID: "p", Set: fields{"caption": "The pump"}})
		},
		"an erasure": func(f *firm) {
			must.Get(f.EraseRecord(f.ctx, north, "inspections.photos", "p", 1, model.Erase{Now: true}))
		},
		"another parent": giveAway,
		"another space": func(f *firm) {
			giveAway(f)
			must.Get(f.Move(f.ctx, north, "inspections", "next", 1, south))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFirm(t, nil, "office1", "office2")
			const rules = `{version: 1, rules: [{name: captions, collection: inspections.photos, valid: 'parent.status != "closed" || caption != null'}]}`
			must.Get(f.PublishRules(f.ctx, model.File{Name: "rules.yaml", Source: rules}))
			photo := lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: "p", Parent: "job", Set: fields{"url": "a.jpg"}}
			f.write(north, "erp", model.Edit{Seq: 2, Ops: []lens.NamedOp{photo}})
			f.sync(f.tabletOf("office1"))
			f.backup = f.backUp()
			must.Get(f.tabletOf("office1").Space(north).Update("inspections", "job", fields{"status": "closed"}))
			must.Get(f.tabletOf("office2").Space(north).Create("inspections", "other", fields{"title": "Valve"}))

			fresh := f.restored(t, "office1")
			work(fresh)
			fresh.sync(fresh.tabletOf("office2"))
			if reason := fresh.awaitVerdict(); !strings.Contains(reason, "has changed since") {
				t.Errorf("the edit gets %q", reason)
			}
		})
	}
}

// newFirmWithAContractor has scopes, under which the contractor holds only the jobs that are hers.
func newFirmWithAContractor(t *testing.T) (f *firm, scopes model.File) {
	f = newFirm(t, nil, "office1")
	scopes = model.File{Name: "rules.yaml", Source: `{version: 1, scopes: [{collection: inspections, match: [{record: inspector, token: auth.sub}]}]}`}
	must.Get(f.PublishRules(f.ctx, scopes))
	f.storages[contractor] = client.NewMemory()
	f.sync(f.tabletOf(contractor))
	f.backup = f.backUp()
	return f, scopes
}

func TestARestoreLetsNoPartChangeAnothersRecord(t *testing.T) {
	t.Parallel()
	f, scopes := newFirmWithAContractor(t)
	must.Get(f.tabletOf(contractor).Space(north).Create("inspections", "job", fields{"title": "Pump", "notes": "All fine"}))
	fresh := f.restored(t)
	must.Get(fresh.PublishRules(fresh.ctx, scopes))
	fresh.sync(fresh.tabletOf(contractor))
	if _, values := fresh.job(); strings.Contains(values, "All fine") || len(fresh.tabletOf(contractor).Rejected()) != 1 {
		t.Errorf("the job has %s", values)
	}
}

func TestAPartsWorkAwaitsItsLostAssignment(t *testing.T) {
	t.Parallel()
	assignment := fields{"inspector": contractor}
	for name, assign := range map[string]func(*firm){
		"which returns":           func(f *firm) { f.sync(f.tabletOf("office1")) },
		"which a program repeats": func(f *firm) { f.write(north, "desk", edit(1, "update", "job", assignment)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, scopes := newFirmWithAContractor(t)
			f.mustDo("office1", "", assignment)
			f.mustDo(contractor, "", fields{"notes": "done"})
			fresh := f.restored(t)
			must.Get(fresh.PublishRules(fresh.ctx, scopes))
			fresh.sync(fresh.tabletOf(contractor))
			assign(fresh)
			if reason, job := fresh.awaitVerdict(), fmt.Sprint(fresh.job()); reason != "" || !strings.Contains(job, "done") {
				t.Errorf("her edit gets %q, and the job is %s", reason, job)
			}
		})
	}
}

func TestAPartsOfflineWorkIsAppliedOnceAProgramRepeatsItsAssignment(t *testing.T) {
	t.Parallel()
	for _, op := range []string{"update", "create"} {
		t.Run(op, func(t *testing.T) {
			t.Parallel()
			f, scopes := newFirmWithAContractor(t)
			f.mustDo("office1", "", fields{"inspector": contractor})
			f.sync(f.tabletOf(contractor))
			must.Get(f.tabletOf(contractor).Space(north).Update("inspections", "job", fields{"notes": "done"}))
			fresh := f.restored(t)
			must.Get(fresh.PublishRules(fresh.ctx, scopes))
			fresh.sync(fresh.tabletOf(contractor))
			fresh.write(north, "desk", edit(1, op, "job", fields{"title": "Pump", "inspector": contractor}))
			if reason, job := fresh.awaitVerdict(), fmt.Sprint(fresh.job()); reason != "" || !strings.Contains(job, "done") {
				t.Errorf("her edit gets %q, and the job is %s", reason, job)
			}
		})
	}
}

// deliver has a device send its edits and its files.
func (f *firm) deliver(c *client.Client) {
	c.Connect()
	defer c.Disconnect()
	must.Do(f.t, c.Sync(f.ctx))
	f.eventually("its uploads are over", func() bool { return len(c.Uploads()) == 0 })
}

func TestAReferenceThatAPartHasCopiedStillGivesItsFileAfterARestore(t *testing.T) {
	t.Parallel()
	f, scopes := newFirmWithAContractor(t)
	drawing := must.Get(f.tabletOf("office1").AddFile(bytes.NewReader([]byte("The drawing")), "text/plain"))
	f.mustDo("office1", "", fields{"inspector": contractor, "notes": drawing})
	f.deliver(f.tabletOf("office1"))
	hers := f.tabletOf(contractor)
	f.sync(hers)
	f.backup = f.backUp()
	must.Get(hers.Space(north).Create("inspections", "follow-up", fields{"title": "Valve", "inspector": colleague, "notes": drawing}))
	f.deliver(hers)

	fresh := f.restored(t)
	must.Get(fresh.PublishRules(fresh.ctx, scopes))
	fresh.eventually("her edit has returned", func() bool {
		fresh.sync(fresh.tabletOf(contractor))
		return len(must.Get(fresh.AllRecords(fresh.ctx, north, "inspections", 1))) == 2
	})
	fresh.storages[colleague] = client.NewMemory()
	his := fresh.tabletOf(colleague)
	fresh.sync(his)
	file, err := his.Space(north).OpenFile(fresh.ctx, drawing)
	must.Do(t, err)
	must.Do(t, file.Close())
}
