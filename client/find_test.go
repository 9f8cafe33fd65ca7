package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// readVectors decodes a YAML file of the specification by way of JSON.
func readVectors(t *testing.T, name string, into any) {
	var parsed any
	must.Do(t, yaml.Unmarshal(must.Get(os.ReadFile(filepath.Join("../spec/vectors", name))), &parsed))
	must.Do(t, json.Unmarshal(must.Get(json.Marshal(parsed)), into))
}

type vectorMigrations []struct{ Steps json.RawMessage }

func (all vectorMigrations) world(t *testing.T) ownWorld {
	var versions []string
	for _, m := range all {
		versions = append(versions, string(m.Steps[1:len(m.Steps)-1]))
	}
	return worldOf(t, versions...)
}

func asJSON(v any) (plain any) {
	_ = json.Unmarshal(must.Get(json.Marshal(v)), &plain)
	return plain
}

func idsOf(records []client.Record) []string {
	ids := []string{}
	for _, r := range records {
		ids = append(ids, r.ID())
	}
	return ids
}

type queryVector struct {
	Version         uint32
	List, Aggregate json.RawMessage
	Gives           any
	Fails           string
}

func (v queryVector) run(s *client.Space) (any, error) {
	var q query.Query
	var a query.Aggregation
	if v.Aggregate != nil {
		if err := json.Unmarshal(v.Aggregate, &a); err != nil {
			return nil, err
		}
		return s.Aggregate("jobs", a)
	} else if err := json.Unmarshal(v.List, &q); err != nil {
		return nil, err
	}
	records, err := s.Find("jobs", q)
	if q.With == nil {
		return idsOf(records), err
	}
	var rows []fields
	for _, r := range records {
		row := fields{"record": r.ID()}
		for name := range q.With {
			row[name] = r.With[name]["id"]
		}
		rows = append(rows, row)
	}
	return rows, err
}

func TestQueryVectors(t *testing.T) {
	t.Parallel()
	var file struct {
		Migrations vectorMigrations
		Records    map[string][]fields
		Deleted    []string
		Vectors    map[string]queryVector
	}
	readVectors(t, "queries/jobs.yaml", &file)
	w, storage := file.Migrations.world(t), client.NewMemory()
	writer, s := w.open(w.config(1, storage))
	for collection, records := range file.Records {
		for _, r := range records {
			must.Get(s.Create(collection, r["id"].(string), r))
		}
	}
	for _, path := range file.Deleted {
		collection, id, _ := strings.Cut(path, "/")
		must.Get(s.Delete(collection, id))
	}
	for _, state := range []string{"pending", "synced"} {
		for name, v := range file.Vectors {
			_, s := w.open(w.config(cmp.Or(v.Version, 1), storage.Clone()))
			got, err := v.run(s)
			if v.Fails != "" && (err == nil || !strings.Contains(err.Error(), v.Fails)) {
				t.Errorf("%s, %s: the error is %v, want %q", name, state, err, v.Fails)
			} else if v.Fails == "" && (err != nil || !reflect.DeepEqual(asJSON(got), v.Gives)) {
				t.Errorf("%s, %s: it gives %v and %v, want %v", name, state, got, err, v.Gives)
			}
		}
		w.sync(writer)
	}
}

// A randomCrew is a tablet and an office that change the same jobs and their visits at random.
type randomCrew struct {
	ownWorld
	*rand.Rand
}

func (d randomCrew) change(s *client.Space) {
	job, visit := fmt.Sprint("j", d.IntN(30)), fmt.Sprint("v", d.IntN(30))
	set := fields{"status": []any{"open", "done", nil}[d.IntN(3)], "rank": d.IntN(9) - 4, "notes": strings.Repeat("x", d.IntN(2000))}
	switch d.IntN(10) { // an edit that makes no sense by now is refused
	case 0:
		_, _ = s.Delete("jobs", job)
	case 1:
		_, _ = s.Restore("jobs", job)
	case 2, 3, 4:
		_, _ = s.Create("visits", visit, fields{"job_id": job, "hours": d.IntN(5)})
	default:
		_, _ = s.Create("jobs", job, set)
	}
}

// plainPage is what the query below should give, worked out from a list of everything.
func plainPage(s *client.Space) (page []fields, hours float64) {
	page = slices.DeleteFunc(s.List("jobs"), func(r fields) bool { return r["status"] != "open" || r["rank"] == 0.0 })
	slices.SortStableFunc(page, func(a, b fields) int { return cmp.Compare(b["rank"].(float64), a["rank"].(float64)) })
	for _, visit := range s.List("visits") {
		hours += visit["hours"].(float64)
	}
	return page[:min(5, len(page))], hours
}

func fieldsOf(records []client.Record) (all []fields) {
	for _, r := range records {
		all = append(all, r.Fields)
	}
	return all
}

func TestIndexesAndLiveQueriesAgreeWithAListOfEverything(t *testing.T) {
	t.Parallel()
	d := randomCrew{worldOf(t,
		`{create: jobs, fields: {status: string, rank: int, notes: string, visits: {type: list, fields: {hours: int}}}}`,
		`{extract: jobs.visits, into: visits, parent: job_id}`,
	), rand.New(rand.NewPCG(1, 2))}
	file := must.Get(client.OpenFile(filepath.Join(t.TempDir(), "device.db")))
	t.Cleanup(func() { file.Close() })
	office, theirs := d.open(d.config(2, client.NewMemory()))
	q, sum := query.Query{Where: query.Where{"status": "open", "rank": query.Is{"ne": 0}}, OrderBy: []string{"-rank"}, Limit: 5}, query.Aggregation{Sum: []string{"hours"}}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 6 {
		tablet, s := d.open(d.config(2, file))
		live, liveSum := must.Get(s.Watch("jobs", q)), must.Get(s.WatchAggregate("visits", sum))
		shown, total := map[string]fields{}, any(nil)
		for step := range 80 {
			switch d.IntN(12) {
			case 0:
				d.sync(office, tablet)
			case 1:
				tablet.Pack()
			case 2, 3, 4, 5, 6:
				d.change(theirs)
			default:
				d.change(s)
			}
			want, hours := plainPage(s)
			if got := fieldsOf(must.Get(s.Find("jobs", q))); !slices.EqualFunc(got, want, func(a, b fields) bool { return reflect.DeepEqual(a, b) }) {
				t.Fatalf("after step %d the page is %v, want %v", step, got, want)
			}
			if update, err := live.Next(ended); err == nil { // the app's own copy takes only what is said to have changed
				for _, r := range update.Records {
					if slices.Contains(update.Added, r.ID()) || slices.Contains(update.Changed, r.ID()) {
						shown[r.ID()] = r.Fields
					}
				}
				for _, id := range update.Removed {
					delete(shown, id)
				}
			}
			if groups, err := liveSum.Next(ended); err == nil {
				total = groups[0].Sum["hours"]
			}
			isStale := func(r fields) bool { return !reflect.DeepEqual(shown[r["id"].(string)], r) }
			if len(shown) != len(want) || slices.ContainsFunc(want, isStale) || total != hours {
				t.Fatalf("after step %d the live queries have %v and %v, want %v and %v", step, shown, total, want, hours)
			}
		}
		must.Do(t, errors.Join(tablet.Damage(), tablet.Close()))
	}
}

func TestALiveQueryWaitsForAChangeToItsResult(t *testing.T) {
	t.Parallel()
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	ana, hers := w.open(w.config(1, client.NewMemory()))
	bo, his := w.open(w.config(1, client.NewMemory()))
	live := must.Get(hers.Watch(inspections, query.Query{Where: query.Where{"title": query.Is{"contains": "valve"}}}))
	if first := must.Get(live.Next(w.ctx)); len(first.Records) > 0 {
		t.Fatalf("it begins with %v", first)
	}
	ana.Connect()
	bo.Connect()
	must.Get(his.Create(inspections, "a", fields{"title": "Pump"}))
	must.Get(his.Create(inspections, "b", fields{"title": "Válve"}))
	if update := must.Get(live.Next(w.ctx)); !slices.Equal(update.Added, []string{"b"}) {
		t.Errorf("the update is %v", update)
	}
	go live.Close()
	if _, err := live.Next(w.ctx); !errors.Is(err, client.ErrClosed) {
		t.Errorf("once it is closed it gives %v", err)
	}
}

func TestACompositeCanBeQueriedAndSaved(t *testing.T) {
	t.Parallel()
	w := worldOf(t, `{create: jobs, fields: {parts: {type: array, of: {name: string, qty: int}}}}`, `{extract: jobs.parts, into: parts, parent: job_id}`)
	old, its := w.open(w.config(1, client.NewMemory()))
	must.Get(its.Create("jobs", "a", fields{"parts": []any{fields{"name": "bolt", "qty": 2}, fields{"name": "nut", "qty": 5}}}))
	must.Get(its.Create("jobs", "b", fields{"parts": []any{fields{"name": "seal", "qty": 9}}}))
	c, s := w.open(w.config(2, client.NewMemory()))
	w.sync(old, c)
	found := must.Get(s.Find("parts", query.Query{Parent: "a", OrderBy: []string{"-qty"}}))
	if len(found) != 2 || found[0].Fields["name"] != "nut" {
		t.Fatalf("it finds %v", found)
	}
	_, _, err := s.Save("parts", found[0], fields{"qty": 6})
	if groups := must.Get(s.Aggregate("parts", query.Aggregation{Sum: []string{"qty"}})); err != nil || groups[0].Sum["qty"] != 17.0 {
		t.Errorf("after the save there are %v and %v", groups, err)
	}
}
