package lens_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

type shownAs struct {
	version        uint32
	collection, id string
}

func allShown(s *lens.State) map[shownAs]map[string]any {
	all := map[shownAs]map[string]any{}
	for _, v := range s.Translator().Catalog().Versions() {
		for _, collection := range v.Collections() {
			for _, record := range s.List(v.Number, collection) {
				all[shownAs{v.Number, collection, record["id"].(string)}] = record
			}
		}
	}
	return all
}

func TestATracerNamesEveryRecordThatLooksDifferent(t *testing.T) {
	t.Parallel()
	scripts := must.Get(lenstest.Vectors("../.."))
	seeds := 4 * len(lenstest.WideStepKinds)
	for seed := range seeds {
		most := lenstest.WideStepKinds[seed%len(lenstest.WideStepKinds)]
		steps := lenstest.WideHistory(rand.New(rand.NewPCG(uint64(seed), 0)).IntN, 40, most)
		scripts = append(scripts, story.Script{Name: fmt.Sprint("seed ", seed), Steps: steps})
	}
	type moment struct {
		before map[shownAs]map[string]any
		edit   story.Step
	}
	for _, script := range scripts {
		var player story.Player
		var recent []moment // the last few edits since the catalog changed
		var now map[shownAs]map[string]any
		for _, step := range script.Steps {
			if step.Do != story.Migrate && step.Do != story.Edit {
				continue
			}
			before, answer := now, must.Get(player.Do(step))
			if now = allShown(player.State); step.Do == story.Migrate {
				recent = nil
				for key, record := range before {
					if e := step.Entry; e.Kind == schema.Publish && e.Version.Narrows == nil && !reflect.DeepEqual(record, now[key]) {
						t.Fatalf("%s: a publication has changed %v", script.Name, key)
					}
				}
			} else if answer == story.Applied {
				recent = append(recent[max(len(recent)-3, 0):], moment{before, step})
			}
			// A reader may be several edits behind, and then traces them all in the space as it is now.
			named := map[shownAs]bool{}
			for _, past := range slices.Backward(recent) {
				for _, v := range player.State.Translator().Catalog().Versions() {
					tracer := player.State.Translator().Dependencies(v.Number).Tracer(player.State,
						func(table *schema.Table, id string) { named[shownAs{v.Number, table.Name, id}] = true },
						func(collection string) { named[shownAs{v.Number, collection, ""}] = true })
					for i := range past.edit.Ops {
						tracer.Trace(&past.edit.Ops[i], i, past.edit.Position)
					}
				}
				for _, either := range []map[shownAs]map[string]any{past.before, now} {
					for key := range either {
						if !named[key] && !named[shownAs{key.version, key.collection, ""}] && !reflect.DeepEqual(past.before[key], now[key]) {
							t.Fatalf("%s: from edit %d to %d, %v went from %v to %v, and was not named",
								script.Name, past.edit.Position, step.Position, key, past.before[key], now[key])
						}
					}
				}
			}
		}
	}
}

// A follower that lags learns what a delete hid only from the children that still exist.
func TestAChildThatExpiresIsStale(t *testing.T) {
	s := newSpace(extend(schema.NewCatalog(),
		`{create: jobs, fields: {visits: {type: list, of: {note: string}}}}`, `{extract: jobs.visits, into: visits, parent: job}`))
	expiry := lens.Op{Kind: lens.Purge, Table: s.Translator().Catalog().Version(2).Table("visits").Slot, ID: "v"}
	if got := s.Translator().Unsaid(2, &expiry, nil, false, true, s.State); !slices.Equal(got, []lens.Place{{Collection: "visits", ID: "v"}}) {
		t.Errorf("got %v", got)
	}
}
