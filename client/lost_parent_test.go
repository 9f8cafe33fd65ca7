package client

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAPendingChildShowsAgainOnceItsLostParentIsBack(t *testing.T) {
	c, colleague := offline(t, NewMemory(), bundle(t, 1), here), offline(t, NewMemory(), bundle(t, 1), here)
	d, s, created := (*device)(c), c.Space(here), create(t, colleague.Space(here), fields{"title": "Valve"})
	echo(t, c, created)
	must.Get(s.Edit(lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: "p", Parent: "i1", Set: fields{"url": "a.jpg", "caption": "Rust"}}))
	must.Do(t, d.Restored(firstEpoch+1))
	must.Do(t, d.Snapshot(&wire.Snapshot{Space: here, First: true}))
	shows(t, s, "title", nil)
	echo(t, c, created)
	shows(t, s, "photos", []any{fields{"id": "p", "url": "a.jpg", "caption": "Rust"}})
}
