package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const crewA, crewB, crewC = "north:a", "south:b", "east:c"

// A depot is a node that checks tokens and has rules. Version 2 calls a job's technician its owner.
type depot struct {
	*world
	catalog *schema.Catalog
	signer  *auth.Signer
	admin   *admin.Client
}

func depotWith(t *testing.T, rules string) *depot {
	dir, key := t.TempDir(), filepath.Join(t.TempDir(), "key")
	for i, steps := range []string{
		`{create: jobs, fields: {tech: string, status: string, price: int, recall: string, minutes: {type: int, merge: sum}, notes: {type: list, of: {text: string}}}},
		 {extract: jobs.notes, into: notes, parent: job}`,
		`{rename: jobs.tech, to: owner}`,
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps), 0o600))
	}
	must.Do(t, auth.GenerateKey(key))
	url := nodetest.Start(t, 1, func(config *node.Config) {
		config.Cluster.Shards, config.Migrations = 2, must.Get(migration.Load(dir))
		config.Files.Store = filestore.Dir{Path: t.TempDir()}
		config.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: key + ".pub"}))
	})[0].URL
	d := &depot{world: &world{t, t.Context(), url, crewA}, catalog: must.Get(migration.Catalog(dir)), signer: must.Get(auth.NewSigner(key))}
	d.admin = admin.New(url, d.sign(auth.Grant{Subject: "office", Admin: true}))
	must.Get(d.admin.PublishRules(d.ctx, model.File{Name: "rules.yaml", Source: rules}))
	return d
}

func (d *depot) sign(grant auth.Grant) string {
	grant.Expires = time.Now().Add(time.Hour)
	return must.Get(d.signer.Sign(auth.Claims{Grant: grant}))
}

func (d *depot) configFor(grant auth.Grant, storage client.Storage, spaces ...string) client.Config {
	token := d.sign(grant)
	return client.Config{
		Network: session.Network{URLs: []string{d.url}, Token: func(context.Context) (string, error) { return token, nil }},
		Bundle:  d.catalog.Bundle(1), Storage: storage, Spaces: spaces, Offline: true, User: grant.Subject,
	}
}

// user opens a synced device that follows, and may write to, some spaces.
func (d *depot) user(name string, spaces ...string) (*client.Client, *client.Space) {
	c, s := d.open(d.configFor(auth.Grant{Subject: name, Write: spaces}, client.NewMemory(), spaces...))
	d.sync(c)
	return c, s
}

// gets syncs a device, and checks the code of an edit's verdict.
func (d *depot) gets(c *client.Client, edit *client.Edit, code lens.Code) {
	d.Helper()
	d.sync(c)
	if verdict := must.Get(edit.Wait(d.ctx)); verdict.Code != code {
		d.Errorf("the verdict on %v is %+v, want %q", edit.Ops(), verdict, code)
	}
}

// finds checks in which space a device shows a job after a sync, and some of its fields.
func (d *depot) finds(c *client.Client, id, space string, want fields) {
	d.Helper()
	d.sync(c)
	for _, name := range c.Spaces() {
		if doc, _ := c.Space(name).Get("jobs", id); (doc != nil) != (name == space) {
			d.Errorf("%s shows %s as %v, and it should be in %s", name, id, doc, space)
		}
	}
	d.holds(c.Space(space), "jobs", id, want)
}

const ownJobs = `{version: 2, rules: [
  {name: own, collection: jobs, on: [update, move], allow: 'auth.sub == "sue" || before.owner == auth.sub'},
  {name: status, collection: jobs, valid: 'status != "bad"'}]}`

func TestAQueuedMoveSurvivesARelaunchAndKeepsItsPlace(t *testing.T) {
	t.Parallel()
	d := depotWith(t, strings.Replace(ownJobs, "[update, move]", "[move]", 1))
	sue, _ := d.user("sue", crewA, crewB)
	config := d.configFor(auth.Grant{Subject: "ana", Write: []string{crewA, crewB}}, client.NewMemory(), crewA)
	ana, here := d.open(config)
	must.Get(here.Create("jobs", "x", fields{"tech": "ana", "minutes": 0}))
	must.Get(here.Increment("jobs", "x", "minutes", 5))
	must.Get(here.QueueMove("jobs", "x", crewB, fields{"tech": "bo", "status": "handed over"}))
	must.Get(here.Update("jobs", "x", fields{"status": "explained"}))
	must.Get(here.Create("notes", "n", fields{"job": "x", "text": "Bring a ladder"}))
	must.Do(t, ana.Close())

	ana, here = d.open(config)
	d.holds(here, "jobs", "x", fields{"tech": "bo"})
	move := ana.Pending()[2]
	if ops := move.Ops(); len(ops) != 2 || ops[1].To != crewB {
		t.Errorf("the pending move is %+v", ops)
	}
	d.gets(ana, move, "")
	d.finds(sue, "x", crewB, fields{"tech": "bo", "status": "explained", "minutes": 5})
	d.holds(sue.Space(crewB), "notes", "n", fields{"text": "Bring a ladder"})
	if doc, _ := here.Get("jobs", "x"); doc != nil || len(ana.Pending())+len(ana.Rejected()) > 0 {
		t.Errorf("Ana still has %v, with %d pending and %d rejected edits", doc, len(ana.Pending()), len(ana.Rejected()))
	}
}

func TestARefusedMoveSetsNothingAndRefusedFieldsMoveNothing(t *testing.T) {
	t.Parallel()
	d := depotWith(t, ownJobs)
	sue, office := d.user("sue", crewA, crewB, crewC)
	for _, id := range []string{"x", "twin", "deleted", "gone"} {
		must.Get(office.Create("jobs", id, fields{"tech": "ana"}))
	}
	must.Get(office.Create("jobs", "other", fields{"tech": "bo"}))
	must.Get(sue.Space(crewB).Create("jobs", "twin", fields{"tech": "cy"}))
	d.sync(sue)
	ana, here := d.user("ana", crewA, crewB)
	must.Get(office.Delete("jobs", "deleted"))
	d.gets(sue, must.Get(office.QueueMove("jobs", "gone", crewC, nil)), "")

	set := fields{"status": "moved"}
	want := map[*client.Edit]lens.Code{
		must.Get(here.QueueMove("jobs", "deleted", crewB, set)):                 lens.RecordMissing,
		must.Get(here.QueueMove("jobs", "gone", crewB, set)):                    lens.RecordMissing,
		must.Get(here.QueueMove("jobs", "other", crewB, nil)):                   lens.RuleRefused,
		must.Get(here.QueueMove("jobs", "twin", crewB, set)):                    lens.IDTaken,
		must.Get(here.QueueMove("jobs", "x", crewB, fields{"status": "bad"})):   lens.RuleRefused,
		must.Get(here.QueueMove("jobs", "x", crewC, fields{"status": "moved"})): lens.Forbidden,
		must.Get(here.Update("jobs", "x", fields{"price": 7})):                  "",
	}
	for edit, code := range want {
		d.gets(ana, edit, code)
	}
	d.finds(sue, "x", crewA, fields{"status": nil, "price": 7})
	d.finds(sue, "gone", crewC, fields{"status": nil})
	d.finds(sue, "other", crewA, nil)
	d.holds(office, "jobs", "twin", fields{"status": nil})

	// A rejected move is kept, and can be retried or applied by an admin. It then happens once.
	must.Get(office.Update("jobs", "other", fields{"tech": "ana"}))
	d.sync(sue)
	kept := must.Get(d.admin.Rejections(d.ctx, crewA, "")).Rejections
	if shown := string(must.Get(json.Marshal(kept[1]))); !strings.Contains(shown, `"to":"`+crewB) {
		t.Errorf("the admin is not shown that the edit is a move: %s", shown)
	}
	if _, err := here.Edit(ana.Rejected()[2].Ops()...); err == nil {
		t.Error("an op with To was taken for an update")
	}
	must.Get(d.admin.Reapply(d.ctx, crewA, kept[1].Position, model.Reapply{}))
	d.finds(sue, "other", crewB, nil)
	d.gets(sue, must.Get(sue.Space(crewB).QueueMove("jobs", "other", crewA, nil)), "")
	d.gets(ana, must.Get(ana.Retry(ana.Rejected()[2])), "")
	d.finds(sue, "other", crewA, nil)
}

func TestAQueuedMoveGoesOnFromThoseBeforeIt(t *testing.T) {
	t.Parallel()
	d := depotWith(t, ownJobs)
	sue, office := d.user("sue", crewA, crewB, crewC)
	for _, id := range []string{"on", "back", "cut"} {
		must.Get(office.Create("jobs", id, fields{"tech": "ana"}))
	}
	d.sync(sue)
	ana, here := d.user("ana", crewA)
	must.Get(office.QueueMove("jobs", "on", crewB, nil))
	must.Get(office.QueueMove("jobs", "back", crewB, nil))
	must.Get(office.QueueMove("jobs", "on", crewC, fields{"status": "far"}))
	must.Get(office.QueueMove("jobs", "back", crewA, nil))
	must.Get(office.QueueMove("jobs", "cut", crewB, fields{"status": "taken"}, client.CutOff))
	d.finds(sue, "on", crewC, fields{"status": "far"})
	d.finds(sue, "back", crewA, nil)
	d.finds(sue, "cut", crewB, fields{"status": "taken"})
	followed, cut := must.Get(here.Update("jobs", "on", fields{"price": 1})), must.Get(here.Update("jobs", "cut", fields{"price": 1}))
	d.gets(ana, followed, "")
	d.gets(ana, cut, lens.Forbidden)
	if len(sue.Rejected()) > 0 {
		t.Errorf("Sue's move was rejected: %v", must.Get(sue.Rejected()[0].Wait(d.ctx)))
	}
}

func TestATokenForAPartCannotQueueAMove(t *testing.T) {
	t.Parallel()
	d := depotWith(t, `{version: 1, scopes: [{collection: jobs, match: [{record: tech, token: auth.sub}]}]}`)
	sue, office := d.user("sue", crewA, crewB)
	d.gets(sue, must.Get(office.Create("jobs", "x", fields{"tech": "ana"})), "")
	for _, grant := range []auth.Grant{
		{Subject: "ana", WritePart: []string{crewA}, Write: []string{crewB}},
		{Subject: "ana", WritePart: []string{crewB}, Write: []string{crewA}},
	} {
		ana, here := d.open(d.configFor(grant, client.NewMemory(), crewA))
		d.finds(ana, "x", crewA, nil)
		d.gets(ana, must.Get(here.QueueMove("jobs", "x", crewB, nil)), lens.Forbidden)
	}
	d.finds(sue, "x", crewA, nil)
}

func holdersFor(limit string) string {
	return strings.ReplaceAll(`{version: 2, rules: [
  {name: own, collection: jobs, on: [update, move], allow: 'auth.sub == "sue" || before.owner == null || before.owner == auth.sub && before.status != "approved"',
   former_holders: {by: owner, for: LIMIT, cut_off: recall}},
  {name: notes, collection: notes, allow: 'parent.owner == auth.sub', former_holders: {by: parent.owner, for: LIMIT, cut_off: parent.recall}}]}`, "LIMIT", limit)
}

func TestAFormerHoldersWorkIsAcceptedUntilSheIsCutOff(t *testing.T) {
	t.Parallel()
	d := depotWith(t, holdersFor("1h"))
	sue, office := d.user("sue", crewA, crewB)
	for _, id := range []string{"x", "moved", "cut", "approved"} {
		must.Get(office.Create("jobs", id, fields{"tech": "ana"}))
	}
	must.Get(office.Create("jobs", "never", nil))
	d.sync(sue)
	ana, here := d.user("ana", crewA, crewB)
	must.Get(office.Update("jobs", "x", fields{"tech": "bo"}))
	must.Get(office.Update("jobs", "x", fields{"tech": "cy"}))
	must.Get(office.QueueMove("jobs", "moved", crewB, fields{"tech": "bo"}))
	must.Get(office.Update("jobs", "cut", fields{"tech": "bo", "recall": "dismissed"}))
	must.Get(office.Update("jobs", "approved", fields{"tech": "bo", "status": "approved"}))
	must.Get(office.Update("jobs", "never", fields{"tech": "bo"}))
	d.sync(sue)

	want := map[*client.Edit]lens.Code{}
	for id, code := range map[string]lens.Code{"x": "", "moved": "", "cut": lens.RuleRefused, "never": lens.RuleRefused} {
		want[must.Get(here.Update("jobs", id, fields{"status": "done"}))] = code
		want[must.Get(here.Create("notes", "n"+id, fields{"job": id}))] = code
	}
	want[must.Get(here.Update("jobs", "approved", fields{"price": 1}))] = lens.RuleRefused // the rest of the test reads the present
	want[must.Get(here.Update("jobs", "x", fields{"tech": "di"}))] = lens.RuleRefused
	want[must.Get(here.Update("jobs", "x", fields{"recall": "mine"}))] = lens.RuleRefused
	want[must.Get(here.QueueMove("jobs", "x", crewB, nil))] = lens.RuleRefused
	for edit, code := range want {
		d.gets(ana, edit, code)
	}
	d.finds(sue, "x", crewA, fields{"tech": "cy", "status": "done"})
	d.finds(sue, "moved", crewB, fields{"tech": "bo", "status": "done"})

	// Bo was named, but first came here after he had lost the job.
	bo, his := d.user("bo", crewA)
	d.gets(bo, must.Get(his.Update("jobs", "x", fields{"price": 2})), lens.RuleRefused)
	d.gets(sue, must.Get(office.Update("jobs", "x", fields{"recall": "now"})), "")
	d.gets(ana, must.Get(here.Update("jobs", "x", fields{"price": 3})), lens.RuleRefused)
}

func TestAFormerHolderIsAllowedOnlyForTheRulesTime(t *testing.T) {
	t.Parallel()
	d := depotWith(t, holdersFor("1s"))
	sue, office := d.user("sue", crewA)
	d.gets(sue, must.Get(office.Create("jobs", "x", fields{"tech": "ana"})), "")
	ana, here := d.user("ana", crewA)
	early := must.Get(here.Update("jobs", "x", fields{"status": "done"})) // by her clock and her cursor, the job is still hers
	d.gets(sue, must.Get(office.Update("jobs", "x", fields{"tech": "bo"})), "")
	time.Sleep(time.Second)
	d.gets(ana, early, lens.RuleRefused)

	for former, problem := range map[string]string{
		"{by: status, for: 1h}": "does not read status", "{by: owner}": "for", "{by: owner, for: 7d}": "168h",
		"{by: ownr, for: 1h}": "no field", "{by: owner, for: 1h, cut_off: owner}": "cannot cut off",
	} {
		source := "{version: 2, rules: [{name: own, collection: jobs, on: update, allow: before.owner == auth.sub, former_holders: " + former + "}]}"
		if _, err := d.admin.PublishRules(d.ctx, model.File{Name: "rules.yaml", Source: source}); err == nil || !strings.Contains(err.Error(), problem) {
			t.Errorf("%s gives %v, want %q", former, err, problem)
		}
	}
}

func TestAFormIsSavedAfterItsJobHasLeft(t *testing.T) {
	t.Parallel()
	for _, hold := range []func(fields) fields{func(shown fields) fields { return shown }, maps.Clone[fields]} {
		const home, other = "west:crew", "south:crew"
		w := &world{t, t.Context(), startNode(t), "north:crew"}
		ana, here := w.open(w.config(1, client.NewMemory()))
		config := w.config(1, client.NewMemory())
		config.Spaces = append(config.Spaces, home, other)
		office, dispatcher := w.open(config)
		must.Get(office.Space(home).Create(inspections, "x", fields{"title": "Pump", "photos": []any{fields{"url": "1"}, fields{"url": "2"}}}))
		must.Get(office.Space(home).QueueMove(inspections, "x", w.space, nil)) // so its home is not the form's space
		w.sync(office, ana)
		shown, _ := here.Get(inspections, "x")
		must.Get(dispatcher.QueueMove(inspections, "x", other, fields{"title": "Valve"}))
		w.sync(office, ana)
		w.shows(here, "x", "title", nil)

		edit := must.Get(here.Edit(
			lens.NamedOp{Op: "update", Collection: inspections, ID: "x", Base: hold(shown), Set: fields{"title": "Pump", "notes": "Leaks"}},
			lens.NamedOp{Op: "delete", Collection: "inspections.photos", ID: shown["photos"].([]any)[0].(fields)["id"].(string)},
			lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: "new", Parent: "x", Set: fields{"url": "3"}}))
		w.sync(ana, office)
		if verdict := must.Get(edit.Wait(w.ctx)); !verdict.Applied() {
			t.Errorf("the verdict is %v", verdict)
		}
		saved := must.Get(ana.Space(other).LookUp(w.ctx, inspections, "x"))
		var urls []any
		for _, photo := range saved["photos"].([]any) {
			urls = append(urls, photo.(fields)["url"])
		}
		if got := fmt.Sprint(saved["title"], " ", saved["notes"], " ", urls); got != "Valve Leaks [2 3]" {
			t.Errorf("the job is %v", saved)
		}
		if gone, err := here.LookUp(w.ctx, inspections, "x"); gone != nil || err != nil {
			t.Errorf("the old space gives %v, %v", gone, err)
		}
	}
}
