package lens_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
)

// checkParts reads each composite of a state in parts of several sizes, and by id.
func checkParts(t *testing.T, name string, s *lens.State) {
	t.Helper()
	tr := s.Translator()
	for _, v := range tr.Catalog().Versions() {
		for _, collection := range v.Collections() {
			whole := tr.Rows(v.Number, collection, s)
			for _, bytes := range []int{1, 1500} {
				var joined []lens.Row
				for after := new(string); after != nil; {
					var rows []lens.Row
					rows, after = tr.RowsAfter(v.Number, collection, *after, bytes, s)
					joined = append(joined, rows...)
				}
				if !reflect.DeepEqual(joined, whole) {
					t.Fatalf("%s: in parts, %s is %v, and not %v", name, collection, joined, whole)
				}
			}
			for i, row := range whole {
				alone, _ := tr.Row(v.Number, collection, row.ID, s)
				among := tr.RowsAmong(v.Number, collection, []string{row.ID, "none"}, s)
				if !reflect.DeepEqual(alone.Document, row.Document) || !reflect.DeepEqual(among, whole[i:i+1]) {
					t.Fatalf("%s: by id, %s has %v and %v, and not %v", name, collection, alone, among, row)
				}
			}
		}
	}
}

func TestACompositeIsTheSameInPartsAsWhole(t *testing.T) {
	t.Parallel()
	scripts := must.Get(lenstest.Vectors("../.."))
	for seed := range 4 * len(lenstest.WideStepKinds) {
		most := lenstest.WideStepKinds[seed%len(lenstest.WideStepKinds)]
		steps := lenstest.WideHistory(rand.New(rand.NewPCG(uint64(seed), 0)).IntN, 40, most)
		scripts = append(scripts, story.Script{Name: fmt.Sprint("seed ", seed), Steps: steps})
	}
	for _, script := range scripts {
		var player story.Player
		for _, step := range script.Steps {
			if step.Do == story.Migrate || step.Do == story.Edit {
				must.Get(player.Do(step))
				checkParts(t, script.Name, player.State)
			}
		}
	}
}
