package reads

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An op is about one stored record, but a view can change without one: a job shows the town of its site, and the site is
// edited. To say what the job read just then would take the whole space as it was. So a change names what it may have
// left stale, and the follower reads that again. It may name too much, and never too little.

// maxStaleIDs is how many records of a collection a change names, before it names the collection instead.
const maxStaleIDs = 1000

// A staleness gathers what one edit leaves stale.
type staleness struct {
	*scene
	tracer *lens.Tracer
	ids    map[string]map[string]bool // by collection; the id "" stands for all
}

func (s *scene) newStaleness(dependencies *lens.Dependencies) *staleness {
	st := &staleness{scene: s, ids: map[string]map[string]bool{}}
	st.tracer = dependencies.Tracer(bounded{s},
		func(table *schema.Table, id string) { st.add(lens.Place{Collection: table.Name, ID: id}) },
		func(collection string) { st.add(lens.Place{Collection: collection}) })
	return st
}

func (st *staleness) add(place lens.Place) {
	ids := st.ids[place.Collection]
	switch {
	case place.ID == "" || len(ids) == maxStaleIDs:
		st.ids[place.Collection] = map[string]bool{"": true}
	case ids == nil:
		st.ids[place.Collection] = map[string]bool{place.ID: true}
	case !ids[""]:
		ids[place.ID] = true
	}
}

// note takes in a step, and what the reader is told of it.
func (st *staleness) note(step *lens.Step, seen translation) {
	st.tracer.TraceBeyond(step)
	for _, place := range st.t.Unsaid(st.Version, step, seen.changes, seen.makes, seen.exact, bounded{st.scene}) {
		st.add(place)
	}
}

// places returns them in order.
func (st *staleness) places() (places []lens.Place) {
	if st.omitting() { // the tracer has not been shown every record
		for _, place := range st.everyCollection() {
			st.add(place)
		}
	}
	for collection, ids := range st.ids {
		for id := range ids {
			places = append(places, lens.Place{Collection: collection, ID: id})
		}
	}
	slices.SortFunc(places, func(a, b lens.Place) int {
		return cmp.Or(cmp.Compare(a.Collection, b.Collection), cmp.Compare(a.ID, b.ID))
	})
	return places
}
