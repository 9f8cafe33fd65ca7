package client_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Each value has its record's id in it. The device hears of an erasure from its feed, or from a download that writes its pages ahead.
func TestNoErasedValueStaysInAnyPageBatchOrIndex(t *testing.T) {
	t.Parallel()
	n := nodetest.Start(t, 1, func(config *node.Config) {
		config.Cluster.Shards, config.Migrations = 2, must.Get(migration.Load(migrations))
	})[0]
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, dir, random := &world{t, t.Context(), n.URL, fmt.Sprint("north:", seed)}, t.TempDir(), rand.New(rand.NewPCG(seed, 0))
			file := must.Get(client.OpenFile(filepath.Join(dir, "device.db")))
			t.Cleanup(func() { file.Close() })
			office, theirs := w.open(w.config(1, client.NewMemory()))
			c, s := w.open(w.config(1, file))
			titles, all := map[string]string{}, []string(nil)
			for i := range 100 {
				all = append(all, fmt.Sprint("r", i))
			}
			write := func(op string, round int, ids []string) {
				var ops []lens.NamedOp
				for _, id := range ids {
					titles[id] = fmt.Sprintf("gone-%sx%d.", id, round)
					ops = append(ops, lens.NamedOp{Op: op, Collection: inspections, ID: id, Set: fields{"title": titles[id], "notes": strings.Repeat(titles[id]+" ", 50)}})
				}
				must.Get(theirs.Edit(ops...))
				w.sync(office)
			}
			write("create", 0, all)
			for round := 1; round <= 12; round++ {
				w.sync(c)
				must.Get(s.Find(inspections, byTitle))
				must.Get(s.Find(inspections, query.Query{Search: "gone"}))
				random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
				if write("update", round, all[:1+random.IntN(2)*20]); random.IntN(2) == 0 {
					w.sync(c)
				}
				victim := all[0]
				if random.IntN(2) == 0 {
					must.Get(s.Update(inspections, victim, fields{"notes": "gone-" + victim + "xlate."}))
				}
				if random.IntN(2) == 0 {
					must.Do(t, c.Close())
					c, s = w.open(w.config(1, file))
				}
				must.Get(admin.New(w.url, "").EraseRecord(w.ctx, w.space, inspections, victim, 1, model.Erase{}))
				delete(titles, victim)
				if all = all[1:]; random.IntN(2) == 0 {
					must.Do(t, errors.Join(n.Fold(w.ctx, w.space), c.DownloadAgain()))
				}
				w.sync(c)
				if slices.ContainsFunc(must.Get(nodetest.Marks(dir)), func(mark string) bool { return strings.HasPrefix(mark, "gone-"+victim+"x") }) {
					t.Fatalf("after round %d the file has a value of %s", round, victim)
				}
				shown := map[string]string{}
				for _, doc := range s.List(inspections) {
					shown[doc["id"].(string)] = doc["title"].(string)
				}
				if !maps.Equal(shown, titles) || c.Damage() != nil {
					t.Fatalf("after round %d it shows %v, with the damage %v", round, shown, c.Damage())
				}
			}
		})
	}
}
