package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// seeded returns a server that has a model's first records.
func seeded(t *testing.T, m *Model) *story.Space {
	s, e := story.NewSpace(m.translator), NewEditor()
	for seq := range m.SeedEdits() {
		edit := &pending.Edit{Writer: 1, Seq: seq + 1, Version: m.Seeder.Number, Ops: copyOf(e.Seed(m, story.SpaceName, seq+1))}
		if v := s.Submit("loader", edit, ""); v.Code != "" {
			t.Fatalf("edit %d of the seed is rejected: %s", edit.Seq, v.Reason)
		}
	}
	return s
}

// A twin is a simulated device, beside one with a real device's logic.
type twin struct {
	Hand
	real *story.Device
}

func (w *twin) absorbedBy(position uint64) (count int) {
	for count < len(w.real.Edits) && w.real.Edits[count].Verdict != nil && w.real.Edits[count].Verdict.At.Position <= position {
		count++
	}
	return count
}

// relaunch starts an app. The real device picks the writer, which shows only once it has made an edit.
func (w *twin) relaunch(version uint32) {
	w.real.Relaunch()
	w.Launch(version, 0)
}

// spell returns what an op says, in a form that does not depend on the order of its lists.
func spell(op *lens.Op) string {
	slices.SortFunc(op.Seen.Except, func(a, b lens.Exception) int { return cmp.Compare(a.Slot, b.Slot) })
	slices.SortFunc(op.Seen.Mine, func(a, b lens.Numbered) int { return cmp.Compare(a.Writer, b.Writer) })
	text := fmt.Sprintf("%v needs %v, saw %v", op.Address, op.Needs, op.Seen)
	for _, w := range op.Writes {
		if w.Base != "" {
			text += fmt.Sprintf(", %d from %v", w.Slot, w.Base.Apply(w.Value).Decode())
		}
		text += fmt.Sprintf(" to %v", w.Value.Decode())
	}
	return text
}

func TestASimulatedDeviceWritesWhatARealOneWould(t *testing.T) {
	m := must.Get(modelOf(storm, "data.crew_records=30", "edits.zipf=0.3", "edits.delete=0"))
	server, e, rng := seeded(t, m), NewEditor(), rand.New(rand.NewPCG(1, 1))
	memory := NewMemory(m, story.SpaceName, m.SeedEdits(), nil)
	var twins []*twin
	for _, v := range m.catalog.Versions() {
		w := &twin{Hand{Model: m, Gone: neverGone, Memory: memory}, server.NewDevice(fmt.Sprint("device ", v.Number))}
		w.relaunch(v.Number)
		twins = append(twins, w)
	}
	compared := map[string]int{}
	for range 6000 {
		w := twins[rng.IntN(len(twins))]
		switch roll := rng.IntN(100); {
		case roll < 1:
			w.relaunch(1 + rng.Uint32N(5))
		case roll < 20:
			w.real.Pull()
		case roll < 65:
			if unsent := w.real.Unsent(); unsent != nil {
				if v := w.real.Send(unsent, ""); v.Code != "" {
					t.Fatal(v.Reason)
				}
				must.Do(t, memory.Advance(&server.Log[len(server.Log)-1].Change))
			}
		default:
			if w.last.Writer == 0 {
				title := lens.NamedOp{Op: "create", Collection: "inspections", ID: fmt.Sprint(rng.Uint64()), Set: map[string]any{"title": "t"}}
				first := must.Get(w.real.Edit(w.version, []lens.NamedOp{title}, false))
				w.last, w.made = lens.Numbered{Writer: first.Writer, Seq: first.Seq}, w.made+1
			}
			w.See(w.real.Copy().Cursor, w.absorbedBy)
			op := &copyOf(e.Next(&w.Hand))[0]
			if op.Seen.Cursor.Position > w.cursor.Position {
				t.Fatal("a device has lagged by more than the memory keeps, so this test needs more records")
			}
			want := &must.Get(w.real.Edit(w.version, []lens.NamedOp{m.translator.Describe(w.version, op)}, false)).Ops[0]
			if op.Create { // a real device also fills in what its version cannot show
				op.Writes, want = nil, &lens.Op{Address: want.Address, Seen: want.Seen}
			}
			if spell(op) != spell(want) {
				t.Fatalf("version %d wrote\n%s\nand a real device wrote\n%s", w.version, spell(op), spell(want))
			}
			compared["exceptions"], compared["earlier writers"] = compared["exceptions"]+len(op.Seen.Except), compared["earlier writers"]+len(op.Seen.Mine)
			compared["pending creates"] += int(min(op.Needs.Seq, 1))
		}
	}
	for what, count := range compared {
		if count == 0 {
			t.Errorf("no op had any %s", what)
		}
	}
}

func TestAMemoryThatStartsFromACopyGivesTheSameBases(t *testing.T) {
	for _, path := range []string{storm, clinic} {
		m := must.Get(modelOf(path, "data.crew_records=20", "edits.create=0"))
		server, followed := seeded(t, m), NewMemory(m, story.SpaceName, m.SeedEdits(), nil)
		write := func(memory *Memory, writer uint64) (edits []*pending.Edit) {
			e, hand := NewEditor(), Hand{Model: m, Gone: neverGone, Memory: memory}
			hand.Launch(uint32(writer%3+1), writer)
			e.Reseed(writer, 0)
			hand.See(server.Head(), func(uint64) int { return 0 })
			for seq := range uint64(300) {
				edits = append(edits, &pending.Edit{Writer: writer, Seq: seq + 1, Version: hand.version, Ops: copyOf(e.Next(&hand))})
			}
			return edits
		}
		for _, edit := range slices.Concat(write(followed, 2), write(followed, 3), write(followed, 4)) {
			if err := m.translator.Validate(edit.Version, edit.Ops); err != nil {
				t.Fatalf("%s: %v", path, err)
			} else if v := server.Submit(fmt.Sprint(edit.Writer), edit, ""); v.Code != "" {
				t.Fatalf("%s: %s", path, v.Reason)
			}
			must.Do(t, followed.Advance(&server.Log[len(server.Log)-1].Change))
		}
		want := write(followed, 5)
		for i, got := range write(NewMemory(m, story.SpaceName, server.Head().Position, server.Public), 5) {
			if spell(&got.Ops[0]) != spell(&want[i].Ops[0]) {
				t.Fatalf("%s: got\n%s\nwant\n%s", path, spell(&got.Ops[0]), spell(&want[i].Ops[0]))
			}
		}
	}
}
