package check

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An amendment cannot repair every entity. One that changes a key may split an entity or join several, and nothing says which should
// have what people wrote. The copy that a move makes has no history to merge again. So those are looked for before it is made.

// A Forecast asks a shard for the page of [Stranded] that follows After. Its Proposal is one amendment of a version.
type Forecast struct {
	Proposal
	Inquiry
}

// MayStrand reports whether the amendment touches any entity, or the ids of any rows. If not, no record need be read.
func (f Forecast) MayStrand() (bool, error) {
	in, err := f.incident()
	if err != nil {
		return false, err
	}
	return len(in.misdirected)+len(in.computedRows)+len(in.spoiledEntities()) > 0, nil
}

// Stranded lists the entities, the entries of their lists, and the named rows that [Unrepaired] would list once an amendment had been made.
var Stranded = query.Read[Forecast, Listed]{Name: "stranded", Run: func(r *space.Reader, f Forecast) (Listed, error) {
	in, err := f.incident()
	if err != nil {
		return Listed{}, err
	}
	return in.unrepaired(r, in.spoiledEntities(), f.After), nil
}}

func (f Forecast) incident() (incident, error) {
	t, err := compile(slices.Concat(f.Present, f.Proposed))
	if err != nil {
		return incident{}, err
	}
	in := incidentOf(t, f.Version)
	in.isForecast = true
	return in, nil
}

// spoiledEntities returns those of the spoiled tables whose records a move may copy.
func (in *incident) spoiledEntities() []schema.Slot {
	return slices.DeleteFunc(in.spoiledTables(), func(table schema.Slot) bool {
		return !slices.ContainsFunc(in.t.Catalog().Versions(), func(v *schema.Version) bool { return isInEntity(v, table) })
	})
}

func isInEntity(v *schema.Version, slot schema.Slot) bool {
	table := v.TableBySlot(slot)
	return v.IsEntity(slot) || table != nil && table.List != nil && isInEntity(v, table.Link.Table)
}
