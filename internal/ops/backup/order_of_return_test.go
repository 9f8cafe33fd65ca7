package backup_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

var (
	returnHistories = flag.Int("return-histories", 3, "how many random histories of moves and handovers are restored")
	firstHistory    = flag.Uint64("first-history", 1, "the seed of the first")
)

const (
	north, south, east = "north:crew", "south:crew", "east:crew"

	ownJobs = `version: 1
rules:
  - name: own-jobs
    collection: inspections
    on: update
    allow: auth.sub.startsWith("office") || before.inspector == auth.sub
    former_holders: {by: inspector, for: 168h, cut_off: fax}
`
)

// These are the users who hold only a part of each space.
const contractor, colleague = "dee", "eli"

var crews = []string{north, south, east}

// A firm has one job, which its people hand on from their tablets. The office may write everywhere.
type firm struct {
	*site
	key issuer
	// only has the one space to which a technician may write, unless she may write to all.
	only     map[string]string
	storages map[string]*client.Memory
	tablets  map[string]*client.Client
	backup   *backup.Backup
}

// newFirm begins with Ana's job in the north. Everybody has synced by the time of the backup.
func newFirm(t *testing.T, only map[string]string, people ...string) *firm {
	key := newIssuer(t)
	s := key.admit(start(t, local.Config{Shards: 2, AuthKey: string(key)}))
	must.Get(s.Publish(s.ctx, must.Get(admin.LoadFiles(migrations))[0]))
	f := &firm{site: s, key: key, only: only, storages: map[string]*client.Memory{}, tablets: map[string]*client.Client{}}
	f.write(north, "erp", edit(1, "create", "job", fields{"title": "Pump", "inspector": "ana"}))
	must.Get(f.PublishRules(f.ctx, model.File{Name: "rules.yaml", Source: ownJobs}))
	for _, name := range people {
		f.storages[name] = client.NewMemory()
		f.sync(f.tabletOf(name))
	}
	f.backup = f.backUp()
	return f
}

func (f *firm) tabletOf(name string) *client.Client {
	if f.tablets[name] == nil {
		spaces := crews
		if space, isLimited := f.only[name]; isLimited {
			spaces = []string{space}
		}
		token := f.key.sign(auth.Grant{Subject: name, Read: spaces, Write: spaces})
		if name == contractor || name == colleague {
			token = f.key.sign(auth.Grant{Subject: name, WritePart: spaces})
		}
		c := must.Get(client.Open(client.Config{
			Network: session.Network{URLs: f.URLs, Token: func(context.Context) (string, error) { return token, nil }},
			Bundle:  must.Get(migration.Catalog(migrations)).Bundle(1), Storage: f.storages[name], Spaces: spaces, Offline: true,
		}))
		f.t.Cleanup(func() { c.Close() })
		f.tablets[name] = c
	}
	return f.tablets[name]
}

// job returns the space that has the job, and its values.
func (f *firm) job() (space, values string) {
	for _, name := range crews {
		for _, record := range must.Get(f.AllRecords(f.ctx, name, "inspections", 1)) {
			space, values = space+name, fmt.Sprint(record)
		}
	}
	return space, values
}

// does has somebody change the job, and move it unless to is empty. It reports whether that was applied.
func (f *firm) does(name, to string, set fields) bool {
	c := f.tabletOf(name)
	f.sync(c)
	from, _ := f.job()
	rejected := len(c.Rejected())
	if to == "" {
		must.Get(c.Space(from).Update("inspections", "job", set))
	} else {
		must.Get(c.Space(from).QueueMove("inspections", "job", to, set))
	}
	f.sync(c)
	return len(c.Rejected()) == rejected
}

func (f *firm) mustDo(name, to string, set fields) {
	f.t.Helper()
	if !f.does(name, to, set) {
		f.t.Fatalf("%s could not set %v", name, set)
	}
}

// restored returns the firm on a new cluster, to which some people have come back, one after another.
func (f *firm) restored(t *testing.T, order ...string) *firm {
	s := f.key.admit(start(t, local.Config{Shards: 2, AuthKey: string(f.key)}))
	fresh := &firm{site: s, key: f.key, only: f.only, storages: map[string]*client.Memory{}, tablets: map[string]*client.Client{}}
	b := *f.backup
	b.KeepTokens = true
	must.Do(t, b.Restore(s.ctx, s.Client, quiet))
	for name, storage := range f.storages {
		fresh.storages[name] = storage.Clone()
	}
	for _, name := range order {
		fresh.sync(fresh.tabletOf(name))
	}
	return fresh
}

// state describes the job, and all that the tablets list.
func (f *firm) state() string {
	state := fmt.Sprintln(f.job())
	for name, c := range f.tablets {
		f.sync(c)
		for _, e := range c.Rejected() {
			state += fmt.Sprintf("%s lists %+v\n", name, e.Rejection())
		}
	}
	return state
}

func (f *firm) awaitState(want string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, patience*3/4)
	defer cancel()
	for got := f.state(); got != want; got = f.state() {
		if !pause.For(ctx, 50*time.Millisecond) {
			f.t.Fatalf("got  %swant %s", got, want)
		}
	}
}

// endsAlike restores the backup once for each order of return. Each must end as the lost history did, and pass any further check.
func (f *firm) endsAlike(then func(*firm), orders ...string) {
	want := fmt.Sprintln(f.job())
	for _, order := range orders {
		f.t.Run(order, func(t *testing.T) {
			t.Parallel()
			fresh := f.restored(t, strings.Fields(order)...)
			if fresh.awaitState(want); then != nil {
				then(fresh)
			}
		})
	}
}

func TestAJobEndsWhereItsLastQueuedMovePutIt(t *testing.T) {
	t.Parallel()
	f := newFirm(t, nil, "office1", "office2", "office3")
	f.mustDo("office1", south, fields{"status": "given"})
	f.mustDo("office2", north, fields{"notes": "handed back"})
	f.mustDo("office3", east, nil)
	f.endsAlike(nil, "office2 office1 office3", "office3 office2 office1", "office1 office3 office2")
}

func TestAHeldMoveGivesWayToALaterOneThatHadNothingToDo(t *testing.T) {
	t.Parallel()
	f := newFirm(t, nil, "office1", "office2")
	f.mustDo("office1", east, nil)
	f.mustDo("office2", south, nil)
	f.mustDo("office1", north, fields{"notes": "handed back"})
	f.mustDo("office1", east, nil)
	f.endsAlike(nil, "office1")
}

func TestWorkInASpaceThatItsJobHasYetToReachIsHeld(t *testing.T) {
	t.Parallel()
	f := newFirm(t, map[string]string{"cy": south}, "office1", "cy")
	must.Get(f.Move(f.ctx, north, "inspections", "job", 1, east))
	f.backup = f.backUp()
	f.mustDo("office1", south, fields{"inspector": "cy"})
	f.mustDo("cy", "", fields{"notes": "done"})
	f.endsAlike(nil, "cy office1")
}

func TestAChildOfAJobThatHasYetToReachItsSpaceIsHeld(t *testing.T) {
	t.Parallel()
	f := newFirm(t, map[string]string{"cy": south}, "office1", "cy")
	f.mustDo("office1", south, fields{"inspector": "cy"})
	cy := f.tabletOf("cy")
	f.sync(cy)
	must.Get(cy.Space(south).Edit(lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: "p", Parent: "job", Set: fields{"url": "leak"}}))
	must.Get(cy.Space(south).Update("inspections.photos", "p", fields{"caption": "Leak"}))
	f.sync(cy)
	f.endsAlike(nil, "cy office1")
}

func TestHeldWorkFollowsItsJobAndAwaitsItsAssignmentThere(t *testing.T) {
	t.Parallel()
	f := newFirm(t, nil, "office1", "office2", "cy")
	f.mustDo("office1", south, nil)
	f.mustDo("office2", "", fields{"inspector": "cy"})
	f.mustDo("cy", "", fields{"notes": "done"})
	f.endsAlike(nil, "cy office1 office2", "cy office2 office1")
}

func TestOfflineWorkAwaitsItsAssignment(t *testing.T) {
	t.Parallel()
	f := newFirm(t, nil, "office1", "cy")
	f.mustDo("office1", "", fields{"inspector": "cy"})
	f.sync(f.tabletOf("cy"))
	must.Get(f.tabletOf("cy").Space(north).Update("inspections", "job", fields{"notes": "done underground"}))
	fresh := f.restored(t, "cy", "office1")
	f.sync(f.tabletOf("cy"))
	fresh.awaitState(fmt.Sprintln(f.job()))
}

func TestRefusedOfflineWorkDoesNotPassBecauseALaterValueHidesIt(t *testing.T) {
	t.Parallel()
	f := newFirm(t, nil, "office1", "office2", "office3")
	const rules = `{version: 1, rules: [
  {name: permit, collection: inspections, on: update, fields: [status], allow: 'after.status != "closed" || after.fax == "permit"'},
  {name: marker, collection: inspections, on: update, fields: [title], allow: 'after.address == "known"'}]}`
	must.Get(f.PublishRules(f.ctx, model.File{Name: "rules.yaml", Source: rules}))
	f.backup = f.backUp()
	offline := map[string]fields{"office1": {"status": "closed", "notes": "refused"}, "office2": {"title": "Valve"}, "office3": {"status": "open", "address": "known"}}
	for name, set := range offline {
		must.Get(f.tabletOf(name).Space(north).Update("inspections", "job", set))
	}
	fresh := f.restored(t, "office1", "office2", "office3")
	fresh.eventually("both held edits have been tried, in their order", func() bool {
		_, values := fresh.job()
		return strings.Contains(values, "Valve")
	})
	if _, values := fresh.job(); strings.Contains(values, "refused") {
		t.Errorf("the job has %s", values)
	}
}

func TestAMoveAwaitsTheCreateOfItsRecord(t *testing.T) {
	t.Parallel()
	f := newFirm(t, map[string]string{"cy": north}, "ana", "office1", "cy")
	for _, id := range []string{"new", "other"} {
		must.Get(f.tabletOf("ana").Space(north).Create("inspections", id, fields{"title": id}))
	}
	for _, name := range []string{"ana", "office1", "cy"} {
		f.sync(f.tabletOf(name))
	}
	must.Get(f.tabletOf("office1").Space(north).QueueMove("inspections", "new", south, nil))
	f.sync(f.tabletOf("office1"))
	must.Get(f.tabletOf("cy").Space(north).QueueMove("inspections", "other", south, nil)) // which his token does not allow

	fresh := f.restored(t, "cy", "office1", "ana")
	fresh.eventually("the record has moved", func() bool { return len(must.Get(fresh.AllRecords(fresh.ctx, south, "inspections", 1))) > 0 })
	if state := fresh.state(); strings.Contains(state, "held") || len(must.Get(fresh.AllRecords(fresh.ctx, north, "inspections", 1))) != 2 {
		t.Errorf("a forbidden move was held or made: %s", state)
	}
}

func TestAMoveThatOthersHaveRepeatedAndUndoneIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	f := newFirm(t, nil, "office1")
	f.mustDo("office1", south, nil)
	fresh := f.restored(t)
	must.Get(fresh.Move(fresh.ctx, north, "inspections", "job", 1, south))
	must.Get(fresh.Move(fresh.ctx, south, "inspections", "job", 1, north))
	fresh.sync(fresh.tabletOf("office1"))
	if state := fresh.state(); !strings.HasPrefix(state, north) || !strings.Contains(state, "moved the record back") {
		t.Error(state)
	}
}

func TestARecalledHolderStaysCutOff(t *testing.T) {
	t.Parallel()
	f := newFirm(t, nil, "office1", "office2", "ana")
	f.mustDo("office1", "", fields{"inspector": "bo"})
	f.mustDo("office2", "", fields{"fax": "recalled"})
	f.endsAlike(func(fresh *firm) {
		if fresh.does("ana", "", fields{"notes": "mine again"}) {
			fresh.t.Error("she can write again")
		}
	}, "office2 office1")
}

func TestAHolderWhoseHandoverReturnsLastStillCounts(t *testing.T) {
	t.Parallel()
	f := newFirm(t, nil, "office1", "office2", "cy")
	f.mustDo("office1", "", fields{"inspector": "cy"})
	f.mustDo("cy", "", fields{"notes": "done"})
	f.mustDo("office2", "", fields{"inspector": "bo"})
	f.endsAlike(nil, "office2 office1 cy", "cy office2 office1")
}

func TestARestoreChangesNoHistoryOfMovesAndHandovers(t *testing.T) {
	t.Parallel()
	for seed := *firstHistory; seed < *firstHistory+uint64(*returnHistories); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			pick := func(of ...string) string { return of[random.IntN(len(of))] }
			people := []string{"office1", "office2", "office3", "ana", "cy"}
			f, holder := newFirm(t, nil, people...), "ana"
			for step := range 7 {
				who, to, set := pick(people[:3]...), "", fields{pick("notes", "status"): fmt.Sprint(step)}
				space, _ := f.job()
				switch random.IntN(4) {
				case 0:
					who = holder
				case 1:
					holder = pick("ana", "cy")
					set["inspector"] = holder
				default:
					to = pick(slices.DeleteFunc(slices.Clone(crews), func(name string) bool { return name == space })...)
				}
				t.Log(who, to, set)
				f.mustDo(who, to, set)
			}
			var orders []string
			for range 2 {
				random.Shuffle(len(people), func(i, j int) { people[i], people[j] = people[j], people[i] })
				orders = append(orders, strings.Join(people, " "))
			}
			f.endsAlike(nil, orders...)
		})
	}
}

func TestRefusedOfflineWorkIsNotReleasedByNewWork(t *testing.T) {
	t.Parallel()
	for name, wake := range map[string]func(*firm){
		"by a return": func(f *firm) { f.sync(f.tabletOf("office2")) },
		"by a move":   func(f *firm) { f.mustDo("office3", south, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFirm(t, nil, "office1", "office2", "office3")
			const rules = `{version: 1, rules: [
  {name: permit, collection: inspections, on: update, fields: [status], allow: 'after.status != "closed" || after.fax == "permit"'}]}`
			must.Get(f.PublishRules(f.ctx, model.File{Name: "rules.yaml", Source: rules}))
			f.backup = f.backUp()
			must.Get(f.tabletOf("office1").Space(north).Update("inspections", "job", fields{"status": "closed", "notes": "refused"}))
			must.Get(f.tabletOf("office2").Space(north).Update("inspections", "job", fields{"title": "Valve"}))
			fresh := f.restored(t, "office1", "office3")
			fresh.mustDo("office3", "", fields{"fax": "permit"})
			wake(fresh)
			fresh.awaitVerdict()
			if _, values := fresh.job(); strings.Contains(values, "refused") {
				t.Errorf("the job has %s", values)
			}
		})
	}
}
