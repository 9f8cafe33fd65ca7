package decide_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The base of such a write may have a rejected edit in it, so it cannot stand for the value of the formula that the write ends.
func TestAFormulasValueIsNotedIfAnEarlierLaunchHadEditsPending(t *testing.T) {
	r := rigWithFormula(t, "title", true)
	office := r.tablet("office")
	office.push(office.edit(create("j", `"title": "Pump"`)))
	ana := r.tablet("ana")
	ana.version = 2
	e := ana.edit(update("j", `"cover": "Valve"`))
	e.Ops[0].Seen.Mine = []lens.Numbered{{Writer: 99, Seq: 1}}
	ana.push(e)
	r.View(crew, func(v *space.View) {
		for _, notes := range v.Log(v.Head() - 1) {
			r.expect(len(notes), 1)
		}
	})
	r.expect(r.head(), uint64(2))
}
