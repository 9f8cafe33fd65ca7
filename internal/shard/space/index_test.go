package space

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Apply goes on while a fold packs the index, so the test also writes between a fold's reading and its commit.
func TestAnIndexIsTheSameHoweverMuchOfItIsPacked(t *testing.T) {
	catalog := fernhollow()
	table := catalog.Version(5).Table("photos")
	ids := rapid.StringOfN(rapid.SampledFrom([]rune("\x00\x01a")), 1, 3, -1)
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t, catalog, Config{
			indexBlockBytes: rapid.SampledFrom([]int{1, 30, indexBlockBytes}).Draw(t, "block"),
			rewriteBytes:    rapid.SampledFrom([]int{1, rewriteBytes}).Draw(t, "rewrite"),
		})
		defer r.close()
		parents, seq := map[string]string{}, uint64(0)
		edit := func(*rapid.T) {
			seq++
			r.submit(tablet, r.run(seq, 1, create("other table")))
		}
		write := func(t *rapid.T) {
			record := wire.Key{Table: table.Slot, ID: ids.Draw(t, "id")}
			r.batch = r.store.db.NewBatch()
			if was := parents[record.ID]; rapid.Bool().Draw(t, "drop") {
				delete(parents, record.ID)
				r.spaces[crew].dropIndexed(record, was)
			} else {
				parents[record.ID] = rapid.SampledFrom([]string{"p", "p\x00"}).Draw(t, "parent")
				r.spaces[crew].putIndexed(record, indexed{parent: parents[record.ID]}, was)
			}
			r.check(r.commit())
		}
		edit(t)
		t.Repeat(map[string]func(*rapid.T){
			"edit": edit, "write": write, "write more": write,
			"pack": func(t *rapid.T) {
				r.check(r.Sync())
				r.tend(crew, func(w *rewrite) {
					w.packIndex()
					write(t)
				})
			},
			"": func(t *rapid.T) {
				r.view(crew, func(v *View) {
					id, all := ids.Draw(t, "id"), slices.Sorted(maps.Keys(parents))
					if x, found := v.reader.lookUp(v.spaceKeys, wire.Key{Table: table.Slot, ID: id}); x.parent != parents[id] || found != (x.parent != "") {
						t.Fatalf("%q has parent %q, want %q", id, x.parent, parents[id])
					}
					expect := func(prefix, after string, unwanted func(string) bool) {
						got, want := slices.Collect(v.reader.indexedIDs(v.spaceKeys, prefix, after)), slices.DeleteFunc(slices.Clone(all), unwanted)
						if !slices.Equal(got, want) {
							t.Fatalf("under %q after %q: got %q, want %q", prefix, after, got, want)
						}
					}
					expect(recordsOf(table.Slot), id, func(other string) bool { return other <= id })
					expect(childrenOf(table.Link.Slot, "p"), "", func(other string) bool { return parents[other] != "p" })
				})
			},
		})
	})
}

func TestManyRecordsAreLookedUpAtOnceHoweverFarApartTheyLie(t *testing.T) {
	r := startRig(t, fernhollow())
	var creates []lens.NamedOp
	for i := range 600 {
		creates = append(creates, create(fmt.Sprintf("%03d", i)))
	}
	r.submit(tablet, r.run(1, 1, creates...))
	for range 2 { // first as rows, and then packed
		var wanted []wire.Key
		for _, id := range []string{"599", "000", "001", "001+", "066", "132", "300+", "400", "zzz"} {
			wanted = append(wanted, wire.Key{Table: r.catalog().Version(1).Table("inspections").Slot, ID: id})
		}
		r.view(crew, func(v *View) {
			found := v.reader.lookUpAll(v.spaceKeys, wanted)
			for _, record := range wanted {
				_, got := found[record]
				if _, want := v.reader.lookUp(v.spaceKeys, record); got != want {
					t.Errorf("that %s is found is %v", record.ID, got)
				}
			}
		})
		r.foldAll()
	}
}
