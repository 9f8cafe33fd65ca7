// Command scripts prints scripts for another implementation of the lens core to play, one JSON
// object a line: the vectors, or with -edits, random histories with the answers that Go gives.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
)

const editsPerScript = 200

func main() {
	root := flag.String("root", ".", "the root of the repository")
	edits := flag.Int("edits", 0, "how many random edits to make")
	skip := flag.Int("skip", 0, "how many of those edits to leave out, since an earlier run has made them")
	seed := flag.Uint64("seed", 1, "the seed of the random histories")
	timed := flag.Bool("timed", false, "follow each group of histories with an empty script that has workMs, the processor's time so far")
	flag.Parse()
	debug.SetGCPercent(400)

	out := bufio.NewWriter(os.Stdout)
	encoder := json.NewEncoder(out)
	if *edits == 0 {
		scripts, err := lenstest.Vectors(*root)
		check(err)
		for _, script := range scripts {
			check(encoder.Encode(script))
		}
	}
	for i := (*skip + editsPerScript - 1) / editsPerScript; i*editsPerScript < *edits; i++ {
		dice := rand.New(rand.NewPCG(*seed, uint64(i))).IntN
		script, err := lenstest.Random(fmt.Sprintf("seed %d, history %d", *seed, i), dice, editsPerScript)
		check(err)
		check(encoder.Encode(script))
		if i%4 == 0 {
			crowded := lenstest.CrowdedHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, editsPerScript)
			script, err = lenstest.Answered(fmt.Sprintf("seed %d, crowded history %d", *seed, i), crowded)
			check(err)
			check(encoder.Encode(script))
		}
		script, err = lenstest.Answered(fmt.Sprintf("seed %d, items %d", *seed, i), lenstest.ItemsHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, editsPerScript/16))
		check(err)
		check(encoder.Encode(script))
		script, err = lenstest.Answered(fmt.Sprintf("seed %d, pipes %d", *seed, i), lenstest.PipesHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, 8))
		check(err)
		check(encoder.Encode(script))
		history := lenstest.ItemsHistory
		if i%2 == 1 {
			history = lenstest.WordsHistory
		}
		disputed := history(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, editsPerScript/16)
		script, err = lenstest.Answered(fmt.Sprintf("seed %d, disputes %d", *seed, i), lenstest.WithDisputes(disputed))
		check(err)
		check(encoder.Encode(script))
		script, err = lenstest.Answered(fmt.Sprintf("seed %d, sums %d", *seed, i), lenstest.SumsHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, editsPerScript/4))
		check(err)
		check(encoder.Encode(script))
		if i%4 == 0 {
			script, err = lenstest.Answered(fmt.Sprintf("seed %d, turns %d", *seed, i), lenstest.TurnsHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, 70))
			check(err)
			check(encoder.Encode(script))
			script, err = lenstest.Answered(fmt.Sprintf("seed %d, fractions %d", *seed, i), lenstest.FractionsHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, 40))
			check(err)
			check(encoder.Encode(script))
			script, err = lenstest.Answered(fmt.Sprintf("seed %d, clamps %d", *seed, i), lenstest.ClampedHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, 50))
			check(err)
			check(encoder.Encode(script))
		}
		script, err = lenstest.Answered(fmt.Sprintf("seed %d, words %d", *seed, i), lenstest.WordsHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, editsPerScript))
		check(err)
		check(encoder.Encode(script))
		script, err = lenstest.Answered(fmt.Sprintf("seed %d, mixed words %d", *seed, i), lenstest.MixedWordsHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, editsPerScript/4))
		check(err)
		check(encoder.Encode(script))
		script, err = lenstest.Answered(fmt.Sprintf("seed %d, retried words %d", *seed, i), lenstest.RetriedWordsHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, editsPerScript/4))
		check(err)
		check(encoder.Encode(script))
		if i%4 == 3 {
			script, err = lenstest.Answered(fmt.Sprintf("seed %d, long words %d", *seed, i), lenstest.LongWordsHistory(rand.New(rand.NewPCG(*seed, uint64(i))).IntN, 40))
			check(err)
			check(encoder.Encode(script))
		}
		script, err = lenstest.Texts(dice, editsPerScript)
		check(err)
		check(encoder.Encode(script))
		if *timed {
			check(encoder.Encode(map[string]any{"name": "the work in Go", "steps": []any{}, "workMs": work().Milliseconds()}))
		}
	}
	check(out.Flush())
}

func work() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
