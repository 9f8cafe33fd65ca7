package lens_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Long edits write to a long chain. The first op of an edit uses no survey, so each op is also applied as if it were that.
func TestASurveyChangesNoResultAndServesManyWrites(t *testing.T) {
	for seed := range uint64(20) {
		random, c := rand.New(rand.NewPCG(seed, 11)), newCrew(map[string]any{"s": "a,b,c"}, splits[:2]...)
		records, chains := [2]*lens.Record{c.record().Clone(), c.record().Clone()}, [2]lens.Chains{{}, {}}
		surveys, writes := map[any]bool{}, 0
		for position := uint64(2); position < 8; position++ {
			version, hasBases := uint32(1), position == 2 || random.IntN(2) == 0
			if position > 2 && (!hasBases || random.IntN(2) == 0) {
				version = 2
			}
			from := &lens.Origin{Seen: random.Uint64N(position) * (position % 2), Revision: 2,
				Stamp: lens.Stamp{Position: position, Version: version, Author: fmt.Sprint(random.IntN(2)), Launch: random.Uint64N(2)}}
			for n := range 200 {
				named := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"s": fmt.Sprint("a,", n, ",c")}, Base: map[string]any{"s": "a,q,c"}}
				if part := fmt.Sprint("p", random.IntN(2)); version == 2 {
					named.Set, named.Base = map[string]any{part: fmt.Sprint(n)}, map[string]any{part: "q"}
				}
				op := must.Get(c.Translator().Resolve(version, []lens.NamedOp{named}))[0]
				if !hasBases {
					op.DropBases()
				}
				want := c.Translator().ApplyInSequence(records[0], &op, 0, from, chains[0], nil)
				got := c.Translator().ApplyInSequence(records[1], &op, 100+n, from, chains[1], nil)
				if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(records[1].Cells, records[0].Cells) {
					t.Fatalf("seed %d: op %d of the edit at %d has another result", seed, n, position)
				}
				surveys[lens.Survey(records[1])], writes = true, writes+1
			}
		}
		if len(surveys) < 3 || len(surveys) > writes/32 {
			t.Errorf("seed %d: %d writes made %d surveys", seed, writes, len(surveys))
		}
	}
}

// Two versions edit one value of three parts, ten times on each day of ten years. Each is up to three edits behind, or has just synced.
// A chain is refused once it fills the record's quota, and this one stays far from that.
func TestYearsOfTurnsLeaveAChainFarBelowItsQuota(t *testing.T) {
	const years, quota = 10, 16 << 20
	resplit := []string{"{create: c, fields: {p0: string, p1: string, p2: string}}",
		`{merge: c, from: [p0, p1, p2], into: s, separator: ","}, {split: c.s, into: [q0, q1, q2], separator: ","}`}
	for name, versions := range map[string][]string{"a split": splits[:2], "a merge and a split": resplit} {
		for _, synced := range []int{100, 50, 10} { // in a hundred writes
			translator := extend(schema.NewCatalog(), versions...)
			random, record := rand.New(rand.NewPCG(uint64(synced), 12)), &lens.Record{Born: 1}
			values, seen := [][]string{{"a", "b", "c"}}, [2]int{}
			for n := 1; n <= years*3650; n++ {
				who, part, behind := random.IntN(2), random.IntN(3), 0
				if random.IntN(100) >= synced {
					behind = 1 + random.IntN(3)
				}
				seen[who] = max(seen[who], n-1-behind)
				base, next := values[seen[who]], slices.Clone(values[n-1])
				written := slices.Clone(base)
				next[part], written[part] = fmt.Sprint("x", n), fmt.Sprint("x", n)
				values = append(values, next)
				field := fmt.Sprint([]string{"p", "q"}[who], part)
				if name == "a split" {
					field = []string{"s", fmt.Sprint("p", part)}[who]
				}
				spell := func(parts []string) map[string]any {
					if field == "s" {
						return map[string]any{field: parts[0] + "," + parts[1] + "," + parts[2]}
					}
					return map[string]any{field: parts[part]}
				}
				from := &lens.Origin{Seen: uint64(seen[who]), Revision: 2, Stamp: lens.Stamp{Position: uint64(n), Version: uint32(who + 1), Author: fmt.Sprint(who), Launch: 1}}
				ops := must.Get(translator.Resolve(from.Version, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r", Set: spell(written), Base: spell(base)}}))
				translator.Update(record, &ops[0], 0, from)
				if size := translator.SizeOf(record); size.Reaches(quota/4) || len(record.Cells) > 1000 {
					t.Fatalf("%s, %d%% synced: %d writes leave %d cells", name, synced, n, len(record.Cells))
				}
			}
		}
	}
}
