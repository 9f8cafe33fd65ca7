package workload

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A space applies edits, as a device would that had all of them.
type space struct {
	*lens.State
	position  uint64
	conflicts []lens.Conflict
}

func seeded(m *Model, name string) *space {
	s, e := &space{State: lens.NewState(m.translator)}, NewEditor()
	for seq := range m.SeedEdits() {
		s.apply(m, "loader", m.Seeder.Number, e.Seed(m, name, seq+1))
	}
	return s
}

func (s *space) apply(m *Model, author string, version uint32, edit *wire.Edit) {
	s.position++
	stamp := lens.Stamp{Position: s.position, Version: version, Author: author, Launch: 1}
	conflicts, _ := s.Edit(copyOf(edit), &lens.Origin{Stamp: stamp, Seen: edit.Seen, Revision: m.catalog.Revision()})
	s.conflicts = append(s.conflicts, conflicts...)
}

func TestEachBaseIsWhatItsAuthorSaw(t *testing.T) {
	for _, path := range []string{storm, clinic} {
		m, e := must.Get(modelOf(path, "data.crew_records=50", "edits.delete=0")), NewEditor()
		s, memory := seeded(m, "s"), NewMemory("s")
		for _, v := range m.catalog.Versions() {
			offline := Hand{Model: m, Version: v.Number, Gone: neverGone, Memory: memory.Fork()}
			hand := Hand{Model: m, Version: v.Number, Gone: neverGone, Memory: memory}
			for range 500 {
				e.Next(&offline, 0) // which the others never see
				edit := e.Next(&hand, s.position)
				op := edit.Ops[0]
				for _, set := range op.Sets {
					if op.Kind != lens.Update {
						continue
					}
					saw := m.translator.Values(op.ID, s.Record(op.Table, op.ID), nil, []schema.Slot{set.Slot})[0]
					if got := set.Base.Apply(set.Value); got != must.Get(value.Encode(saw)) {
						t.Fatalf("%s: version %d saw %v, and its base is %v", path, v.Number, saw, got.Decode())
					}
				}
				s.apply(m, "a", v.Number, edit)
			}
		}
	}
}

// BenchmarkBases reports what bases add to a crew's backlogs in the storm, and how many of the
// conflicts between those backlogs they merge.
func BenchmarkBases(b *testing.B) {
	forms := []struct {
		name string
		keep func(*Model, lens.Set) bool
	}{
		{"none", func(*Model, lens.Set) bool { return false }},
		{"all", func(*Model, lens.Set) bool { return true }},
		{"usable", func(m *Model, set lens.Set) bool { return m.translator.MayMerge(&lens.Op{Sets: []lens.Set{set}}) }},
	}
	for _, corrections := range []string{"0", "0.5", "1"} {
		m := must.Get(modelOf(storm, "edits.corrections="+corrections))
		for _, form := range forms {
			b.Run(fmt.Sprintf("corrections=%s/bases=%s", corrections, form.name), func(b *testing.B) {
				var edits, raw, packed, stored, shown float64
				for crew := 0; b.Loop(); crew++ {
					name, e := fmt.Sprint(crew), NewEditor()
					s := seeded(m, name)
					for device, backlog := range []int{2000, 600, 600, 600} {
						e.Reseed(uint64(crew), uint64(device))
						hand := Hand{Model: m, Version: 1 + e.Rand.Uint32N(5), Gone: neverGone, Memory: NewMemory(name)}
						var bodies []byte
						for range backlog {
							edit := e.Next(&hand, m.SeedEdits())
							for i, set := range edit.Ops[0].Sets {
								if !form.keep(m, set) {
									edit.Ops[0].Sets[i].Base = ""
								}
							}
							bodies = edit.Append(bodies)
							s.apply(m, fmt.Sprint(device), hand.Version, edit)
						}
						envelope := wire.Pack(string(bodies))
						edits, raw, packed = edits+float64(backlog), raw+float64(len(bodies)), packed+float64(len(envelope.Append(nil)))
					}
					for _, c := range s.conflicts {
						if c.Kind == lens.Overwrite {
							stored, shown = stored+float64(len(c.Losses())), shown+float64(len(m.translator.Unmerged(c)))
						}
					}
				}
				for unit, total := range map[string]float64{"B": raw, "packed-B": packed, "overwrites": stored, "conflicts": shown} {
					b.ReportMetric(total/edits, unit+"/edit")
				}
			})
		}
	}
}
