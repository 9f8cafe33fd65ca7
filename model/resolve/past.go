package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// At returns the record as it was at a position, without its conflicts. It is missing if it was not yet created, or had yet to
// arrive. prune is given the cells from time to time. exact is false if the history no longer reaches back to that position.
// After a repair, the past is as it would have been with the right lenses.
func (r *Record) At(position uint64, prune func([]lens.Cell) []lens.Cell) (then lens.Record, exact bool) {
	if !r.Exists() || r.Born/lens.MaxOps > position || r.Arrived > position {
		return lens.Record{}, true
	}
	then = lens.Record{Home: r.Home, Born: r.Born, Arrived: r.Arrived, Cells: slices.Clone(r.Cells)}
	if position >= r.last {
		return then, true
	}
	start := r.start()
	known := len(start)
	then.Cells = slices.DeleteFunc(start, func(c lens.Cell) bool { return c.Position > position })
	exact = len(then.Cells) == known
	const spareCells = 64
	limit := 2*known + spareCells
	for _, raw := range r.entries(0) {
		if raw.kind() != stepEntry {
			continue
		}
		e := raw.decode()
		if e.stamp.Position > position {
			break
		}
		lens.Install(&then, &lens.Step{Op: e.op, Effect: &lens.Effect{Omitted: e.effect.Omitted, Cells: e.effect.Cells}, Stamp: e.stamp})
		if len(then.Cells) > limit {
			then.Cells = prune(then.Cells)
			limit = 2*len(then.Cells) + spareCells
		}
	}
	return then, exact
}
