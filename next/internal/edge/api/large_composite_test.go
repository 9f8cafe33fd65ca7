package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/next/internal/node"
	"github.com/shapeshift-sync/shapeshift/next/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/next/internal/shard/routing"
)

func TestACollectionThatIsMadeFromManyLargeRecordsCanBeReadAndWritten(t *testing.T) {
	t.Parallel()
	s := start(t, func(config *node.Config) { config.Migrations = nil })
	for i, steps := range []string{
		"{create: orders, fields: {customer: string, lines: {type: array, of: {id: string, text: string}}}}",
		"{extract: orders, key: customer, into: customers, reference: customer_id}, {extract: orders.lines, into: lines, parent: order}",
	} {
		must.Get(s.client().Publish(t.Context(), model.File{Name: "m.yaml", Source: fmt.Sprintf("version: %d\nsteps: [%s]", i+1, steps)}))
	}
	const orders = 80
	var lines []string
	for i := range orders {
		set := fmt.Sprintf(`{"customer": "c%d", "lines": [{"id": "1", "text": "%s%d."}]}`, i%2, strings.Repeat("x", 900_000), i)
		s.write(1, "w", i+1, op("create", "orders", fmt.Sprint(i), set)).verdicts("applied")
		lines = append(lines, fmt.Sprint("1@", i))
	}
	slices.Sort(lines)
	ana := s.as(auth.Grant{Subject: "ana", Write: []string{"north:*"}, Read: []string{"north:*"}})
	ids := func(query string) (ids []string) {
		for after := new(string); after != nil; {
			answer := ana.get(crew + "/records/" + query + "&after=" + *after)
			if answer.status != 200 {
				t.Fatalf("%s: %s", query, answer.body)
			}
			page := decode[model.Records](answer.body)
			for _, record := range page.Records {
				ids = append(ids, record["id"].(string))
			}
			after = page.Next
		}
		return ids
	}
	for query, want := range map[string][]string{"customers?version=2": {"c0", "c1"}, "lines?version=2": lines, "lines?version=2&search=x77.": {"1@77"}} {
		if got := ids(query); !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", query, got, want)
		}
	}
	ana.get(crew + "/records/customers/c1?version=2").holds(`{"id": "c1"}`)
	ana.write(2, "ana", 1, op("update", "lines", "1@7", `{"text": "Bolts"}`)).verdicts("applied")
	ana.get(crew + "/records/lines/1@7?version=2").holds(`{"order": "7", "text": "Bolts"}`)

	// The answer does not depend on how fast the node is. An asker that has not said that it will wait is told to.
	q := reads.Question{Space: "north:crew", Version: 2, Collection: "customers", Wait: time.Nanosecond}
	for _, q.Patient = range []bool{false, true} {
		answer := must.Get(routing.AskAbout(t.Context(), s.node.Shards, q.Space, reads.Records, q))
		if got := strings.Count(string(answer.Bytes), "\n"); answer.Long == q.Patient || q.Patient && (answer.Problem != nil || got != 2) {
			t.Errorf("with patience %v, got %d records and %v", q.Patient, got, answer.Problem)
		}
	}

	// Records that are deleted take as long to read.
	for i := range orders {
		s.write(1, "w", orders+i+1, op("delete", "orders", fmt.Sprint(i), "")).verdicts("applied")
	}
	q = reads.Question{Space: "north:crew", Version: 2, Collection: "lines", Deleted: true, Search: "x77."}
	if answer := must.Get(routing.AskAbout(t.Context(), s.node.Shards, q.Space, reads.Records, q)); !answer.Long {
		t.Error("a read of the deleted lines was not told to wait")
	}
}
