// This program records what release 0.1 holds as it plays its own lens tests. It runs in a checkout of that release:
//
//	go run record.go SEEDS FILE
//
// It writes the state after each edit of every story, and after every fifth edit of so many random histories of each kind.
package main

import (
	"encoding/gob"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A state is read by histories_test.go. Its catalog is empty if it is that of the state before.
type state struct {
	Name                        string
	Catalog, Records, Conflicts []byte
}

func main() {
	file := must.Get(os.Create(os.Args[2]))
	packer := must.Get(zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression)))
	out := gob.NewEncoder(packer)
	for _, script := range must.Get(lenstest.Vectors(".")) {
		play(out, script.Name, script.Steps, 1)
	}
	for name, history := range map[string]func(lenstest.Dice, int) []story.Step{
		"any": lenstest.History, "crowded": lenstest.CrowdedHistory, "items": lenstest.ItemsHistory, "pipes": lenstest.PipesHistory,
		"backlogs": lenstest.BacklogsHistory, "sums": lenstest.SumsHistory, "cents": lenstest.CentsHistory, "words": lenstest.WordsHistory,
	} {
		for seed := range must.Get(strconv.ParseUint(os.Args[1], 10, 64)) {
			play(out, fmt.Sprint(name, " ", seed), history(rand.New(rand.NewPCG(seed, 1)).IntN, 15), 5)
		}
	}
	must.Get(0, packer.Close())
	must.Get(0, file.Close())
}

func play(out *gob.Encoder, name string, steps []story.Step, every int) {
	var p story.Player
	edits, revision := 0, uint64(0)
	for i, step := range steps {
		if must.Get(p.Do(step)); step.Do != story.Edit {
			continue
		} else if edits++; edits%every != 0 {
			continue
		}
		s, t := state{Name: fmt.Sprintf("%s, after step %d", name, i)}, p.State.Translator()
		if t.Catalog().Revision() != revision {
			s.Catalog, revision = must.Get(json.Marshal(t.Catalog().Entries())), t.Catalog().Revision()
		}
		for table := range p.State.Tables() {
			for id, r := range p.State.Records(table) {
				s.Records = wire.AppendString((&wire.Key{Table: table, ID: id}).Append(s.Records), string(wire.AppendRecord(nil, r)))
			}
		}
		for _, stored := range p.Conflicts {
			for each := range t.Expand(stored, p.State) {
				for _, c := range t.Unmerged(each) {
					s.Conflicts = wire.AppendConflict(&c, s.Conflicts)
				}
			}
		}
		must.Get(0, out.Encode(s))
	}
}
