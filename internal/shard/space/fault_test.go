package space

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// containing restarts the rig as a node runs, with its faults contained.
func (r *rig) containing() *rig {
	r.check(r.Sync())
	r.config.Uncontained = false
	r.crash()
	return r
}

// poison returns a batch whose second run creates a record, and then meets a row that does not decode.
func (r *rig) poison() []byte {
	r.check(r.store.db.Set(spaceKeys{r.shard, crew}.key(kindKeptBytes).rest(mallory.Subject), []byte{0xff}, pebble.NoSync))
	r.check(r.Sync())
	b := r.nextBatch(mallory, bodyOf(0, r.resolve(create("before"))...))
	bodies := wire.MakeEdits(bodyOf(0, r.resolve(create("undone"))...), bodyOf(0, r.resolve(note("missing", "n"))...))
	b.Runs = append(b.Runs, Run{Space: crew, Launch: mallory.Launch, Seq: 2, Version: 1, Edits: bodies})
	return b.Command()
}

func TestACommandThatCannotBeAppliedIsUndoneAndRefused(t *testing.T) {
	r := startRig(t, fernhollow()).containing()
	first, last := r.nextBatch(office, bodyOf(0, r.resolve(create("first"))...)), r.nextBatch(office, bodyOf(0, r.resolve(note("undone", "n"))...))
	result := r.execute(first.Command(), r.poison(), last.Command())
	if refusal := must.Get(DecodeResult(r.log[len(r.log)-2].Result)).Refusal; refusal != Faulted || len(rejectionsIn(result)) != 1 {
		t.Errorf("the command got %v, and the next %+v", refusal, result)
	}
	for range 2 {
		r.view(crew, func(v *View) {
			if v.head != 3 || v.Count() != 2 {
				t.Errorf("the log ends at %d, with %d records", v.head, v.Count())
			}
		})
		r.crash()
	}
}

func TestAReplicaGivesItselfUpOnlyIfAnotherHasAppliedWhatItCannot(t *testing.T) {
	for want, answers := range map[error][][]byte{nil: {{entryAhead}, {entryFailed}}, cluster.ErrCorrupt: {{entryAhead}, {entryApplied}}} {
		r := newRig(t, fernhollow(), Config{Siblings: func(context.Context, uint32, []byte) ([][]byte, int, bool) { return answers, 3, true }}).containing()
		t.Cleanup(r.close)
		entry := r.applied + 1
		if err := r.Apply([]cluster.Entry{{Index: entry, Command: r.poison()}}); !errors.Is(err, want) {
			t.Errorf("with the answers %v, Apply gives %v", answers, err)
		}
		for asked, want := range map[uint64]byte{entry - 1: entryApplied, entry: entryFailed, entry + 1: entryAhead} {
			if got := must.Get(r.Query(wire.AppendUint([]byte{queryFault}, asked))); got[0] != want {
				t.Errorf("of entry %d it says %d", asked, got[0])
			}
		}
	}
}

func TestAValueThatDoesNotDecodeCostsOnlyItsSpace(t *testing.T) {
	r := furnished(t).containing()
	t.Cleanup(r.close)
	r.check(r.Sync())
	r.check(r.store.db.Set(spaceKeys{r.shard, crew}.key(kindHeader), []byte{0xff}, pebble.NoSync))
	r.check(r.Sync())
	r.crash()
	if _, err := r.Query((&Pull{Space: crew}).Query()); !errors.Is(err, ErrFault) || errors.Is(err, cluster.ErrCorrupt) {
		t.Errorf("a read gives %v", err)
	}
	if result := r.write(office, create("c")); result.Refusal != Faulted {
		t.Errorf("an edit gets %+v", result)
	}
	run := r.run(1, 1, create("c"))
	run.Space = neighbour
	if result := r.submit(office, run); result.Refusal != NotRefused {
		t.Errorf("the neighbour's edit gets %+v", result)
	}
	must.Get(r.Query((&Pull{Space: neighbour}).Query()))
}

func TestAPanicInAReadFailsOnlyThatRead(t *testing.T) {
	broken := Read[int, int]{Name: "broken", Run: func(r *Reader, _ int) (int, error) {
		for range r.Spaces("") {
			panic("a bug")
		}
		return 0, nil
	}}
	r := newRig(t, fernhollow(), Config{Reads: []Runner{broken}}).containing()
	t.Cleanup(r.close)
	r.write(office, create("x"))
	if _, err := r.Query(must.Get(broken.Query(0))); !errors.Is(err, ErrFault) {
		t.Errorf("the read gives %v", err)
	}
}
