package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const byTech = "scopes: [{collection: jobs, match: [{record: tech, token: auth.sub}]}]"

// contractor opens a synced device that holds only its user's jobs.
func (d *depot) contractor(name string) (*client.Client, *client.Space) {
	c, s := d.open(d.configFor(auth.Grant{Subject: name, WritePart: []string{crewA}}, client.NewMemory(), crewA))
	d.syncsOnce(c)
	return c, s
}

func (d *depot) publish(rules string) {
	must.Get(d.admin.PublishRules(d.ctx, model.File{Name: "rules.yaml", Source: "{version: 1, " + rules + "}"}))
}

func TestWorkOnAChildOutlastsTheMoveOfItsFormerParent(t *testing.T) {
	t.Parallel()
	d := depotWith(t, "{version: 1, "+byTech+"}")
	office, all := d.user("office", crewA, crewB)
	must.Get(all.Create(jobs, "hers", fields{"tech": "ana"}))
	must.Get(all.Create(jobs, "his", fields{"tech": "bo"}))
	must.Get(all.Create("notes", "n", fields{"job": "hers"}))
	d.syncsOnce(office)
	ana, hers := d.contractor("ana")
	edit := must.Get(hers.Update("notes", "n", fields{"text": "Done"}))
	must.Get(all.Update("notes", "n", fields{"job": "his"}))
	must.Get(all.QueueMove(jobs, "hers", crewB, nil))
	d.syncsOnce(office)
	d.gets(ana, edit, "")
}

// One edit is carried by itself, and several together.
func TestWorkOnAChildOutlastsTheMoveOfItsNewParent(t *testing.T) {
	for _, texts := range [][]string{{"Done"}, {"Begun", "Half", "Done"}} {
		t.Run(texts[0], func(t *testing.T) {
			t.Parallel()
			d := depotWith(t, "{version: 1, "+byTech+"}")
			office, all := d.user("office", crewA, crewB)
			must.Get(all.Create(jobs, "hers", fields{"tech": "ana"}))
			must.Get(all.Create(jobs, "his", fields{"tech": "bo"}))
			must.Get(all.Create("notes", "n", fields{"job": "hers"}))
			d.syncsOnce(office)
			ana, hers := d.contractor("ana")
			var edits []*client.Edit
			for _, text := range texts {
				edits = append(edits, must.Get(hers.Update("notes", "n", fields{"text": text})))
			}
			must.Get(all.Update("notes", "n", fields{"job": "his"}))
			must.Get(all.QueueMove(jobs, "his", crewB, nil))
			d.syncsOnce(office)
			for _, edit := range edits {
				d.gets(ana, edit, "")
			}
			d.gets(ana, must.Get(hers.Create("notes", "another", fields{"job": "his"})), lens.RuleRefused)
		})
	}
}

const byCrew = "{version: 1, scopes: [{collection: jobs, match: [{record: tech, token: auth.crew}]}]}"

// anaJoins opens a synced device that holds a crew's part of a space.
func (d *depot) anaJoins(crew, space string) (*client.Client, *client.Space) {
	grant := auth.Grant{Subject: "ana", WritePart: []string{space}, Expires: time.Now().Add(time.Hour)}
	config, token := d.configFor(grant, client.NewMemory(), space), must.Get(d.signer.Sign(auth.Claims{Grant: grant, Extra: fields{"crew": crew}}))
	config.Network.Token = func(context.Context) (string, error) { return token, nil }
	c, _ := d.open(config)
	d.syncsOnce(c)
	return c, c.Space(space)
}

// The old space's positions are higher than that at which the new one has met her.
func TestWhatHerCrewHadInAnotherSpaceIsNotHersOnceItArrives(t *testing.T) {
	t.Parallel()
	d := depotWith(t, byCrew)
	office, all := d.user("office", crewA, crewB)
	must.Get(office.Space(crewB).Create(jobs, "first", nil))
	must.Get(all.Create(jobs, "never hers", fields{"tech": "blue"}))
	must.Get(all.Create(jobs, "hers", fields{"tech": "blue"}))
	must.Get(all.Update(jobs, "never hers", fields{"tech": "red"}))
	d.syncsOnce(office)
	ana, hers := d.anaJoins("blue", crewB)
	must.Get(all.QueueMove(jobs, "never hers", crewB, nil))
	must.Get(all.QueueMove(jobs, "hers", crewB, nil))
	d.syncsOnce(office)
	d.syncsOnce(ana)
	must.Get(office.Space(crewB).Update(jobs, "hers", fields{"tech": "red"}))
	d.syncsOnce(office)
	d.gets(ana, must.Get(hers.Create("notes", "honest", fields{"job": "hers"})), "")
	d.gets(ana, must.Get(hers.Create("notes", "other", fields{"job": "never hers"})), lens.RuleRefused)
}

func TestWorkOnAChildThatItsNewParentsSpaceHoldsIsReleased(t *testing.T) {
	t.Parallel()
	d := depotWith(t, "{version: 1, "+byTech+", rules: [{name: broken, collection: notes, on: update, fields: [text], allow: 'int(after.text) > 0'}]}")
	office, all := d.user("office", crewA, crewB)
	must.Get(all.Create(jobs, "hers", fields{"tech": "ana"}))
	must.Get(all.Create(jobs, "his", fields{"tech": "bo"}))
	must.Get(all.Create("notes", "n", fields{"job": "hers"}))
	d.syncsOnce(office)
	ana, hers := d.contractor("ana")
	edit := must.Get(hers.Update("notes", "n", fields{"text": "Done"}))
	must.Get(all.Update("notes", "n", fields{"job": "his"}))
	must.Get(all.QueueMove(jobs, "his", crewB, nil))
	d.syncsOnce(office)
	d.gets(ana, edit, lens.RuleUndecided)
	d.publish(byTech)
	d.awaitRelease(ana)
	d.sync(office)
	if note, _ := office.Space(crewB).Get("notes", "n"); note["text"] != "Done" {
		t.Errorf("the note is %v", note)
	}
}

func TestAMoveGivesANewcomerNothingThatHerCrewOnceHad(t *testing.T) {
	for _, c := range []struct {
		name, crewBefore string
		want             lens.Code
	}{{"a newcomer to the space", "", lens.RuleRefused}, {"one from another crew", "green", lens.RuleRefused}, {"a former holder", "blue", ""}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			d := depotWith(t, byCrew)
			office, all := d.user("office", crewA, crewB)
			must.Get(all.Create(jobs, "j", fields{"tech": "blue"}))
			if d.syncsOnce(office); c.crewBefore != "" {
				d.anaJoins(c.crewBefore, crewA)
			}
			must.Get(all.Update(jobs, "j", fields{"tech": "red"}))
			d.syncsOnce(office)
			ana, hers := d.anaJoins("blue", crewA)
			must.Get(all.QueueMove(jobs, "j", crewB, nil))
			d.syncsOnce(office)
			first, second := must.Get(hers.Create("notes", "first", fields{"job": "j"})), must.Get(hers.Create("notes", "second", fields{"job": "j"}))
			d.gets(ana, first, c.want)
			d.gets(ana, second, c.want)
			d.gets(ana, must.Get(hers.Create("notes", "alone", fields{"job": "j"})), c.want)
		})
	}
}

func TestAFormerHoldersEditThatIsHeldInAnotherSpaceIsReleased(t *testing.T) {
	t.Parallel()
	d := depotWith(t, "{version: 1, "+byTech+", rules: [{name: broken, collection: jobs, on: update, fields: [status], allow: 100 / after.price > 0}]}")
	office, all := d.user("office", crewA, crewB)
	must.Get(all.Create(jobs, "j", fields{"tech": "ana", "price": 0}))
	d.syncsOnce(office)
	ana, hers := d.contractor("ana")
	edit := must.Get(hers.Update(jobs, "j", fields{"status": "Done"}))
	must.Get(all.Update(jobs, "j", fields{"tech": "bo"}))
	must.Get(all.QueueMove(jobs, "j", crewB, nil))
	d.syncsOnce(office)
	d.gets(ana, edit, lens.RuleUndecided)
	d.publish(byTech)
	d.awaitRelease(ana)
	d.finds(office, "j", crewB, fields{"status": "Done"})
}

func TestAPartOfTheNewSpaceTakesNothingFromAWriterOfTheOld(t *testing.T) {
	t.Parallel()
	d := depotWith(t, "{version: 1, "+byTech+"}")
	office, all := d.user("office", crewA, crewB)
	must.Get(all.Create(jobs, "j", fields{"tech": "bo"}))
	d.syncsOnce(office)
	ana, hers := d.open(d.configFor(auth.Grant{Subject: "ana", Write: []string{crewA}, WritePart: []string{crewB}}, client.NewMemory(), crewA))
	d.sync(ana)
	edit := must.Get(hers.Update(jobs, "j", fields{"status": "Done"}))
	grab := must.Get(hers.Update(jobs, "j", fields{"tech": "ana"}))
	must.Get(all.QueueMove(jobs, "j", crewB, nil))
	d.syncsOnce(office)
	d.gets(ana, edit, "")
	d.gets(ana, grab, lens.RuleRefused)
}

func TestWhatAWholeDeviceIsSentLiveCountsAsHeld(t *testing.T) {
	for name, rules := range map[string]string{"the space was empty": byTech, "the scopes are new": "rules: [{name: any, collection: jobs, allow: 'true'}]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := depotWith(t, "{version: 1, "+rules+"}")
			office, all := d.user("office", crewA)
			if rules != byTech {
				must.Get(all.Create(jobs, "older", nil))
				d.sync(office)
			}
			storage := client.NewMemory()
			ana, hers := d.open(d.configFor(auth.Grant{Subject: "ana", Write: []string{crewA}}, storage, crewA))
			ana.Connect()
			must.Do(t, ana.Sync(d.ctx))
			d.publish(byTech)
			must.Get(all.Create(jobs, "j", fields{"tech": "bo"}))
			d.sync(office)
			for job, _ := hers.Get(jobs, "j"); job == nil && pause.For(d.ctx, 10*time.Millisecond); {
				job, _ = hers.Get(jobs, "j")
			}
			ana.Disconnect()
			must.Get(hers.Update(jobs, "j", fields{"status": "Done"}))
			ana.Close()
			ana, _ = d.open(d.configFor(auth.Grant{Subject: "ana", WritePart: []string{crewA}}, storage, crewA))
			d.sync(ana)
			d.finds(office, "j", crewA, fields{"status": "Done"})
		})
	}
}

// awaitRelease waits until a device lists no edit as held.
func (d *depot) awaitRelease(c *client.Client) {
	d.Helper()
	isHeld := func(e *client.Edit) bool { return lens.IsHold(e.Rejection().Code, e.Rejection().Reason) }
	for d.sync(c); slices.ContainsFunc(c.Rejected(), isHeld); d.sync(c) {
		c.Disconnect() // each connection asks
		pause.For(d.ctx, 20*time.Millisecond)
	}
}
