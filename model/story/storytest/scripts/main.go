// Command scripts prints scripts for another reader to play, one JSON object a line: the vectors, or with -edits, random histories.
// Each step that changes the space has the frames that the server logged, and each question has its answer.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"

	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/story/storytest"
)

const editsPerScript = 50

func main() {
	root := flag.String("root", ".", "the root of the repository")
	edits := flag.Int("edits", 0, "how many random edits to make")
	seed := flag.Uint64("seed", 1, "the seed of the random histories")
	flag.Parse()

	out := bufio.NewWriter(os.Stdout)
	encoder := json.NewEncoder(out)
	if *edits == 0 {
		scripts, err := storytest.Vectors(*root)
		check(err)
		for _, script := range scripts {
			var player story.Player
			for i, step := range script.Steps {
				script.Steps[i], _, err = player.Record(step)
				check(err)
			}
			check(encoder.Encode(script))
		}
	}
	for i := 0; i*editsPerScript < *edits; i++ {
		script, err := storytest.Random(fmt.Sprintf("seed %d, history %d", *seed, i), rand.New(rand.NewPCG(*seed, uint64(i))).IntN, editsPerScript)
		check(err)
		check(encoder.Encode(script))
	}
	check(out.Flush())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
