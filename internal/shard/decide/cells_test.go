package decide_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestRulesAreShownTheCellsOfTheFullSteps(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed += 2 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newHistory(t, seed)
			h.afterRun = h.checkCells
			h.play()
		})
	}
}

func (h *history) checkCells() {
	h.Do(crew, func(tx *lead.Tx) {
		m := marks.Of(tx, marks.NewLayout(tx.Facts().Resolver), nil)
		defer m.Done()
		for key, whole := range h.full.records {
			pruned := func(r *lens.Record) []byte {
				r = r.Clone()
				r.Cells, r.Writers = tx.Translator().Prune(key.Table, r.Cells), ""
				return wire.AppendRecord(nil, r)
			}
			if got, want := m.Cells(key), whole.Public(); !slices.Equal(pruned(got), pruned(want)) {
				h.T.Errorf("rules would read %v as\n%+v\nand not as\n%+v", key, got, want)
			}
		}
	})
}
