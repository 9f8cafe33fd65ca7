package lens_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Bo's addition of a bolt is rejected. Before he hears so, he removes it, once or twice over. Ana has added a part meanwhile.
func TestToTakeBackARejectedItemTellsOnlyWhoeverHasAddedItsTwin(t *testing.T) {
	const jobs, extract = "{create: jobs, fields: {parts: {type: array, of: {sku: string, id: string}}}}", "{extract: jobs.parts, into: parts, parent: job"
	for _, versions := range [][]string{{"{create: jobs, fields: {parts: {type: array, of: {sku: string}}}}", extract + ", key: sku}"}, {jobs, extract + "}"}} {
		part := func(sku string) map[string]any {
			if versions[0] == jobs {
				return map[string]any{"sku": sku, "id": sku}
			}
			return map[string]any{"sku": sku}
		}
		for _, anas := range []string{"bolt", "nut"} {
			for _, ops := range [][]string{{"create", "delete"}, {"create", "delete", "create", "delete"}} {
				d := &stockroom{State: lens.NewState(extend(schema.NewCatalog(), versions...)), left: map[string][]lens.Departure{}}
				d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": []any{part("saw")}}}, false)
				ana, bo := d.copy("ana", 1), d.copy("bo", 1)
				d.log(ana, editOfPart(ana, "create", anas, part(anas)), false)
				for i, op := range ops {
					d.log(bo, editOfPart(bo, op, "bolt", part("bolt")), i == 0)
				}
				isTold := slices.ContainsFunc(d.shown, func(c lens.Conflict) bool { return c.Lost.Author == "ana" })
				if isTold != (anas == "bolt") {
					t.Errorf("%s: Ana added a %s, and Bo did %s. The parts are %q; she is told: %v", versions[1], anas, ops, partsAt(d.State, 1), isTold)
				}
			}
		}
	}
}
