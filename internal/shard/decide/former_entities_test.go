package decide_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestATrimmedLogStillTellsWhoHadAnAmendment(t *testing.T) {
	r := newRig(t, quota.Default)
	file := func(version int, steps string) migration.File {
		return must.Get(migration.Parse(fmt.Sprint(version, ".yaml"), fmt.Appendf(nil, "{version: %d, steps: [%s]}", version, steps)))
	}
	region := func(up string) migration.File {
		return file(3, `{convert: sites.zone, to: {region: string}, up: '`+up+`', down: region}`)
	}
	r.evolve(migration.Publish(r.t.Catalog(), file(2, "{create: sites, fields: {zone: string}}")))
	r.evolve(migration.Publish(r.t.Catalog(), region(`zone == "Hull" ? "Leeds" : zone`)))
	r.evolve(migration.Publish(r.t.Catalog(), file(4, "{extract: sites, key: [region], into: regions, reference: region_id}, {add: regions.manager, type: string}")))
	office := r.tablet("office")
	office.version = 2
	for _, zone := range []string{"Leeds", "Hull"} {
		office.push(office.edit(fmt.Sprintf(`{"op": "create", "collection": "sites", "id": %q, "set": {"zone": %[1]q}}`, zone)))
	}
	bo := r.tablet("bo")
	r.evolve(migration.Amend(r.t.Catalog(), region("zone")))
	office.push(office.edit(create("first", "")))
	ana, read := r.tablet("ana"), r.head()
	for i := range 30 {
		office.push(office.edit(create(fmt.Sprint(i), text("title", i, 2000))))
		r.Fold(crew)
	}
	r.Do(crew, func(tx *lead.Tx) { tx.Trim(1, 1) })
	r.View(crew, func(v *space.View) { r.expect(v.Floor() >= read, true) })

	const manage = `{"op": "update", "collection": "regions", "id": "Leeds", "set": {"manager": "Cy"}}`
	ana.version, bo.version = 4, 4
	r.expect(ana.push(ana.edit(manage)), fmt.Sprint(r.head()))
	r.expect(bo.push(bo.edit(manage)), fmt.Sprint(r.head(), ":record_missing"))
}
