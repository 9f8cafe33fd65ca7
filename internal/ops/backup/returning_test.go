package backup_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// replace restores a backup into a new cluster, and launches some devices against that.
func (s *site) replace(b *backup.Backup, storages ...client.Storage) (fresh *site, tablets []*client.Client) {
	fresh = start(s.t, local.Config{Shards: 1})
	must.Do(s.t, b.Restore(fresh.ctx, fresh.Client, quiet))
	for _, storage := range storages {
		tablets = append(tablets, fresh.tablet(storage))
	}
	return fresh, tablets
}

func (s *site) retitle(c *client.Client, title string) {
	s.sync(c)
	must.Get(c.Space(crew).Update("inspections", "a", fields{"title": title}))
	s.sync(c)
}

// agree checks that the server and the devices have these titles, and no conflict.
func (s *site) agree(tablets []*client.Client, want ...any) {
	s.t.Helper()
	for _, c := range append(tablets, s.tablet(client.NewMemory())) {
		if s.sync(c); !reflect.DeepEqual(titles(c), want) || len(c.Conflicts())+len(c.Rejected()) > 0 {
			s.t.Errorf("a device shows %v, with the conflicts %v and the rejected edits %v; want %v", titles(c), c.Conflicts(), c.Rejected(), want)
		}
	}
	if open := must.Get(admin.Get[map[string][]json.RawMessage](s.ctx, s.Client, "/v1/spaces/"+crew+"/conflicts?version=1"))["conflicts"]; len(open) > 0 {
		s.t.Errorf("the server has the conflicts %s", open)
	}
}

// withRecord returns a cluster in which the first of two devices has created the record "a".
func withRecord(t *testing.T) (s *site, storages []client.Storage, ana, bo *client.Client) {
	t.Parallel()
	s, storages = start(t, local.Config{Shards: 1, Migrations: migrations}), []client.Storage{client.NewMemory(), client.NewMemory()}
	ana, bo = s.tablet(storages[0]), s.tablet(storages[1])
	must.Get(ana.Space(crew).Create("inspections", "a", fields{"title": "Dover"}))
	s.sync(ana)
	return s, storages, ana, bo
}

func clones(storages []client.Storage, order ...int) (all []client.Storage) {
	for _, i := range order {
		all = append(all, storages[i].(*client.Memory).Clone())
	}
	return all
}

func TestLostEditsReturnUnaskedAndTheNewerStands(t *testing.T) {
	old, storages, ana, bo := withRecord(t)
	b := old.backUp()
	old.retitle(ana, "York")
	old.retitle(bo, "Hull")
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		fresh, tablets := old.replace(b, clones(storages, order...)...)
		fresh.sync(tablets[0])
		fresh.sync(tablets[1])
		fresh.agree(tablets, "Hull")
	}
}

func TestARestoreThatLostNothingCausesNoConflict(t *testing.T) {
	old, storages, ana, bo := withRecord(t)
	old.retitle(bo, "York")
	old.sync(ana)
	must.Get(ana.Space(crew).Update("inspections", "a", fields{"title": "Hull"}))
	fresh, tablets := old.replace(old.backUp(), clones(storages, 0, 1)...)
	fresh.agree(tablets, "Hull")
}

func TestNoConflictOfALostHistorySurvives(t *testing.T) {
	old, storages, ana, _ := withRecord(t)
	b := old.backUp()
	old.write(crew, "script", edit(1, "update", "a", fields{"title": "DAMAGED"}))
	if old.sync(ana); len(ana.Conflicts()) != 1 {
		t.Fatalf("the script has caused the conflicts %v", ana.Conflicts())
	}
	fresh, tablets := old.replace(b, clones(storages, 0)...)
	fresh.agree(tablets, "Dover")
}

func TestARestoreCanSetLostEditsAside(t *testing.T) {
	old, storages, ana, bo := withRecord(t)
	b := old.backUp()
	old.retitle(ana, "York")
	old.retitle(bo, "Hull")
	must.Get(ana.Space(crew).Create("inspections", "b", fields{"title": "pending"}))
	b.SetAside = true
	fresh, tablets := old.replace(b, clones(storages, 0)...)
	if fresh.agree(tablets, "Dover", "pending"); len(tablets[0].Aside()) != 1 {
		t.Fatalf("the edits that are set aside are %v", tablets[0].Aside())
	}
	must.Do(t, tablets[0].Resend(tablets[0].Aside()[0]))
	fresh.agree(tablets, "York", "pending")

	// Bo has been away throughout, and a plain restore does not bring his edit back either.
	third, tablets := fresh.replace(fresh.backUp(), clones(storages, 1)...)
	if third.agree(tablets, "York", "pending"); len(tablets[0].Aside()) != 1 {
		t.Errorf("the edits that are set aside are %v", tablets[0].Aside())
	}
}

// Bo has seen the record leave, and makes another with its id. The restore brings the first back.
func TestACreateDoesNotSilentlyReplaceARecordThatARestoreHasBroughtBack(t *testing.T) {
	old, storages, ana, bo := withRecord(t)
	b := old.backUp()
	must.Get(old.Move(old.ctx, crew, "inspections", "a", 1, "north:away"))
	old.sync(bo)
	must.Get(bo.Space(crew).Create("inspections", "a", fields{"title": "Second"}))
	must.Do(t, ana.Close())
	fresh, tablets := old.replace(b, clones(storages, 1, 0)...)
	for _, c := range tablets {
		if fresh.sync(c); len(c.Conflicts()) != 1 {
			t.Errorf("a device shows %v with the conflicts %v", titles(c), c.Conflicts())
		}
	}
}

func TestAnEditThatWasHeldBeforeTheBackupUndoesNoLostEditThatCameAfterIt(t *testing.T) {
	t.Parallel()
	g := newGame(t, 0)
	ana, bo, name := g.tablets[0], g.tablets[1], lawSpaces[0]
	must.Get(ana.Space(name).Create("jobs", "x", fields{"risk": 0}))
	g.sync(ana)
	must.Do(t, g.setRules("broken"))
	must.Get(ana.Space(name).Update("jobs", "x", fields{"tag": "held", "risk": 1}))
	g.sync(ana)
	b := g.site.backUp()
	g.sync(bo)
	must.Get(bo.Space(name).Update("jobs", "x", fields{"tag": "later"}))
	g.sync(bo)

	g.site = start(t, local.Config{Shards: 1})
	must.Do(t, b.Restore(g.ctx, g.Client, quiet))
	for i := range 2 {
		g.launch(i)
		g.sync(g.tablets[i])
	}
	for must.Do(t, g.setRules("open")); len(g.tablets[0].Rejected()) > 0; {
		g.sync(g.tablets[0])
	}
	if job := must.Get(g.AllRecords(g.ctx, name, "jobs", 1))[0]; job["tag"] != "later" || job["risk"] != 1.0 {
		t.Errorf("the job is %v", job)
	}
}

func TestARefusedRetryIsMarkedIfARestoreLetsItsFirstEditBeReleased(t *testing.T) {
	old, storages, ana, _ := withRecord(t)
	allow := func(s *site, condition string) {
		source := `{version: 1, rules: [{name: title, collection: inspections, on: [update], allow: "` + condition + `"}]}`
		must.Get(admin.Post[any](s.ctx, s.Client, "/v1/admin/rules/publish", fields{"file": fields{"name": "rules.yaml", "source": source}}))
	}
	allow(old, "1 / size(after.title) > 0")
	old.retitle(ana, "")
	b := old.backUp()
	for allow(old, "false"); must.Get(ana.Rejected()[0].Wait(old.ctx)).Code != "rule_refused"; {
		old.sync(ana)
	}
	must.Get(ana.Retry(ana.Rejected()[0]))
	old.sync(ana)

	fresh, tablets := old.replace(b, clones(storages, 0)...)
	fresh.sync(tablets[0])
	for allow(fresh, "true"); titles(tablets[0])[0] != ""; {
		fresh.sync(tablets[0])
	}
	if listed := tablets[0].Rejected(); len(listed) != 1 || !listed[0].Reapplied() {
		t.Errorf("%d edits are listed, and should be one that is marked", len(listed))
	}
}

func TestADeviceThatHasLeftASpaceSaysThatARestoreHasLostItsEdit(t *testing.T) {
	old, storages, ana, _ := withRecord(t)
	earlier := old.backUp()
	old.retitle(ana, "York")
	must.Do(t, ana.Leave(crew))
	for b, want := range map[*backup.Backup]string{earlier: "[lost]", old.backUp(): "[]"} {
		fresh, tablets := old.replace(b, clones(storages, 0)...)
		fresh.sync(tablets[0])
		var codes []lens.Code
		for _, e := range tablets[0].Rejected() {
			codes = append(codes, e.Rejection().Code)
		}
		if fmt.Sprint(codes) != want {
			t.Errorf("it lists %v, not %s", codes, want)
		}
	}
}

func TestAKeptJobIsKeptAgainIfItsDeleteReturnsLast(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Shards: 1})
	must.Get(old.Publish(old.ctx, model.File{Name: "001.yaml", Source: "version: 1\nsteps: [{create: inspections, fields: {title: string, minutes: {type: int, merge: sum}}}]\n"}))
	old.write(crew, "erp", edit(1, "create", "a", fields{"title": "Dover", "minutes": 0}))
	bundle := must.Get(schema.Replay(must.Get(old.Catalog(old.ctx)).Entries)).Bundle(1)
	open := func(s *site, storage client.Storage) *client.Client {
		c := must.Get(client.Open(client.Config{Network: session.Network{URLs: s.URLs}, Bundle: bundle, Storage: storage, Spaces: []string{crew}, Offline: true}))
		t.Cleanup(func() { c.Close() })
		s.sync(c)
		return c
	}
	storages := []client.Storage{client.NewMemory(), client.NewMemory()}
	ana, office, b := open(old, storages[0]), open(old, storages[1]), old.backUp()
	must.Get(ana.Space(crew).Increment("inspections", "a", "minutes", 5))
	old.sync(ana)
	must.Get(ana.Space(crew).Increment("inspections", "a", "minutes", 5))
	must.Get(office.Space(crew).Delete("inspections", "a"))
	old.sync(office)
	old.sync(ana)
	must.Get(ana.Keep(ana.Conflicts()[0], client.Lost)) // the first of two
	old.sync(ana)

	fresh, _ := old.replace(b)
	copies := clones(storages, 0, 1)
	ana, _ = open(fresh, copies[0]), open(fresh, copies[1])
	fresh.eventually("the job is back, and Ana lists nothing", func() bool {
		fresh.sync(ana)
		return len(titles(ana)) == 1 && len(ana.Rejected())+len(ana.Conflicts()) == 0
	})
}
