package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestTheLooseKeysInMemoryAreThoseThatAScanFinds(t *testing.T) {
	r, random := startRig(t, Config{}), rand.New(rand.NewPCG(1, 2))
	var head uint64
	var runs []command.Stretch // of loose entries
	known, unknown := 0, 0
	for range 5000 {
		tx := command.Transaction{Space: crew}
		switch chance := random.IntN(100); {
		case chance < 15:
			r.writeBack()
		case chance < 16: // as after a restart
			r.writeBack()
			r.check(r.load())
		case chance < 21 && len(runs) > 0:
			tx.Sealed, runs = runs, nil
			if keys, ok := r.knownLooseKeys(&tx); !ok {
				unknown++
			} else if found := must.Get(r.readLooseKeys(&tx)); !slices.Equal(keys, found) {
				t.Fatalf("memory has %q, and a scan finds %q", keys, found)
			} else {
				known++
			}
			for _, run := range tx.Sealed {
				segment := command.Entry{Last: run.Through, End: run.Through, Frame: "segment"}
				tx.Rows = append(tx.Rows, command.Row{Key: LogKey(run.Through), Value: wire.Freeze(segment.Append(nil))})
			}
		}
		before, isLoose := head, random.IntN(10) > 0
		head += 1 + random.Uint64N(3)
		if isLoose && len(runs) > 0 && runs[len(runs)-1].Through == before {
			runs[len(runs)-1].Through = head
		} else if isLoose {
			runs = append(runs, command.Stretch{After: before, Through: head})
		}
		tx.Entries = []command.Entry{{Loose: isLoose, Last: head, End: head, Frame: noise(head, random.IntN(2000))}}
		r.install(tx)
		if kept := len(r.spaces[crew].storedLoose); len(tx.Sealed) > 0 && kept > 0 {
			t.Fatalf("%d keys are remembered after they were sealed", kept)
		}
	}
	if known < 100 || unknown < 10 {
		t.Errorf("memory has answered %d times, and has declined %d times", known, unknown)
	}
}
