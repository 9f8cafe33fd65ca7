package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// A lens that truncates a binary fraction reads 0.29 dollars as 28 cents. To add cents must still add just so many.
func TestCentsAddUpExactlyAboveASumInDollars(t *testing.T) {
	holdTo(t, 120, func(t *trial) {
		t.server = story.NewSpace(translator(`{create: c, fields: {n: {type: number, merge: sum}}}`,
			`{convert: c.n, to: {n: int}, up: int(n * 100.0), down: double(n) / 100.0}`))
		devices, created := []*story.Device{t.server.NewDevice("ana"), t.server.NewDevice("bo")}, update("c", "r", map[string]any{"n": float64(t.IntN(100000)) / 1000})
		created[0].Op = "create"
		must.Get(devices[0].Edit(1, created, false))
		for _, d := range devices {
			d.Sync()
		}
		cents := func() int {
			doc, _ := t.server.Public.Get(2, "c", "r")
			return number(doc["n"])
		}
		for range 50 {
			d, added, want := pick(t.dice, devices...), 1+t.IntN(500), cents()
			shown, _, _ := d.Get(2, "c", "r")
			must.Get(d.Edit(2, update("c", "r", map[string]any{"n": number(shown["n"]) + added}), false))
			if t.send(d, ""); t.chance(0.3) {
				d.Pull()
			}
			law(cents() == want+added, addsExactly, want, "and", added, "make", cents())
		}
		law(len(t.server.Record(t.server.Keys()[0].Table, "r").Conflicts) == 0, conflictsAreReal)
	})
}
