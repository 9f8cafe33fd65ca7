package client_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// BenchmarkQueries times the first run of each query on 50,000 records, which builds its index, and then the later ones.
// The file is as release 0.3 left it, so the first of all converts it.
func BenchmarkQueries(b *testing.B) {
	url, dice := startWith(b, migrations), rand.New(rand.NewPCG(1, 2))
	words := func(count int) string {
		var text strings.Builder
		for range count {
			fmt.Fprintf(&text, "%s%c ", []string{"valve", "pump", "leak", "seal"}[dice.IntN(4)], 'a'+dice.IntN(26))
		}
		return text.String()
	}
	file := must.Get(client.OpenFile(filepath.Join(b.TempDir(), "device.db")))
	defer file.Close()
	config := (&world{url: url, space: "north:crew"}).config(1, file)
	restore := client.NeverPack()
	c := must.Get(client.Open(config))
	for batch := range 100 {
		var ops []lens.NamedOp
		for i := range 500 {
			set := fields{"title": words(3), "notes": words(30), "status": []string{"open", "done"}[dice.IntN(2)], "pressure_psi": 100 * dice.Float64()}
			ops = append(ops, lens.NamedOp{Op: "create", Collection: inspections, ID: fmt.Sprint(batch, "-", i), Set: set})
		}
		must.Get(c.Space("north:crew").Edit(ops...))
	}
	must.Get(c.SyncOnce(b.Context()))
	must.Do(b, c.Close())
	restore()
	c = must.Get(client.Open(config))
	defer c.Close()
	s, open, title := c.Space("north:crew"), query.Where{"status": "open"}, []string{"title"}
	find := func(q query.Query) func() { return func() { must.Get(s.Find(inspections, q)) } }
	for _, run := range []struct {
		name string
		once func()
	}{
		{"conversion and page", find(query.Query{Limit: 50})},
		{"page", find(query.Query{Where: open, OrderBy: title, Limit: 50})},
		{"count", func() { must.Get(s.Count(inspections, query.Query{Where: open})) }},
		{"sums", func() {
			must.Get(s.Aggregate(inspections, query.Aggregation{By: []string{"status"}, Sum: []string{"pressure_psi"}}))
		}},
		{"common word", find(query.Query{Search: "leak", OrderBy: title, Limit: 50})},
		{"missing word", find(query.Query{Search: "gasket", OrderBy: title, Limit: 50})},
	} {
		b.Run(run.name, func(b *testing.B) {
			began := time.Now()
			run.once()
			first := time.Since(began)
			for b.Loop() {
				run.once()
			}
			b.ReportMetric(float64(first.Milliseconds()), "first-ms")
		})
	}
}
