package history

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// versions is the catalog, and when each entry was made.
type versions struct {
	entries []schema.Entry
	timed   map[uint64]stamped[Catalog] // by revision, for entries whose maker was recorded
	// compiled[r] is the catalog at revision r.
	compiled []*lens.Translator
}

// checkCatalog puts the catalog together, and reports whether it is whole.
func (c *checker) checkCatalog() bool {
	v := &versions{timed: map[uint64]stamped[Catalog]{}}
	byRevision := map[uint64]schema.Entry{}
	for _, s := range c.catalog {
		e := s.event.Entry
		if first, ok := byRevision[e.Revision]; ok && !sameEntry(first, e) {
			c.fail(Rollback, fmt.Sprintf("the catalog has had two entries at revision %d", e.Revision), first, e)
		}
		byRevision[e.Revision] = e
		if s.event.Start != 0 {
			v.timed[e.Revision] = s
		}
	}
	for r := range uint64(len(byRevision)) {
		e, ok := byRevision[r+1]
		if !ok {
			c.fail(Incomplete, fmt.Sprintf("it lacks revision %d of the catalog", r+1))
			return false
		}
		v.entries = append(v.entries, e)
	}
	if err := v.compile(); err != nil {
		c.fail(Rollback, "the catalog does not compile: "+err.Error())
		return false
	}
	c.versions = v
	return true
}

func sameEntry(a, b schema.Entry) bool {
	return a.Kind == b.Kind && a.Number == b.Number && reflect.DeepEqual(a.Version, b.Version)
}

func (v *versions) compile() error {
	for revision := range len(v.entries) + 1 {
		catalog, err := schema.Replay(v.entries[:revision])
		if err != nil {
			return err
		}
		t, err := lens.New(catalog)
		if err != nil {
			return err
		}
		v.compiled = append(v.compiled, t)
	}
	return nil
}

// at returns the catalog at a revision, or at the end if it never had that.
func (v *versions) at(revision uint64) *lens.Translator {
	return v.compiled[min(revision, uint64(len(v.entries)))]
}

func (v *versions) latest() *lens.Translator { return v.compiled[len(v.entries)] }

// isAmendedBy reports whether any lens had been amended by a revision.
func (v *versions) isAmendedBy(revision uint64) bool {
	return slices.ContainsFunc(v.entries, func(e schema.Entry) bool {
		return e.Revision <= revision && e.Kind != schema.Publish && e.Version != nil
	})
}

// revisionOf returns the revision of the entry of this kind for a version, or 0.
func (v *versions) revisionOf(kind schema.EntryKind, number uint32) uint64 {
	return uint64(1 + slices.IndexFunc(v.entries, func(e schema.Entry) bool { return e.Kind == kind && e.Number == number }))
}

// madeBefore returns the last revision that was surely in force at t, by a part's clock.
func (v *versions) madeBefore(t Time, part int) (revision uint64) {
	for r, s := range v.timed {
		if s.part == part && s.event.End != 0 && s.event.End < t {
			revision = max(revision, r)
		}
	}
	return revision
}

// begunBefore returns the last revision that may have been in force at t, by a part's clock.
func (v *versions) begunBefore(t Time, part int) uint64 {
	revision := uint64(len(v.entries))
	for r, s := range v.timed {
		if s.part == part && s.event.Start > t {
			revision = min(revision, r-1)
		}
	}
	return revision
}

// checkRefusals checks that nobody inside the window was told to upgrade.
func (c *checker) checkRefusals() {
	for _, s := range c.refusals {
		retired := c.versions.revisionOf(schema.Retire, s.event.Version)
		if retired == 0 || retired > c.versions.begunBefore(s.event.Time, s.part) {
			c.fail(Window, "a client was told to upgrade from a version that was not retired", s.event)
		}
	}
}

// checkWindow checks that an app launched below the window did not get to sync.
func (c *checker) checkWindow(r *read) {
	if r.Local || r.launches == 0 {
		return
	}
	launch := c.authors[r.Author].launches[r.launches-1]
	retired := c.versions.revisionOf(schema.Retire, launch.Version)
	if retired != 0 && retired <= c.versions.madeBefore(launch.Time, r.part) {
		c.fail(Window, "an app on a retired version synced, and was not told to upgrade",
			c.versions.timed[retired].event, launch, r)
	}
}
