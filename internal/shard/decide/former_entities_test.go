package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const manageLeeds = `{"op": "update", "collection": "regions", "id": "Leeds", "set": {"manager": "Cy"}}`

// withHullInLeeds returns a shard whose wrong lens counts a site in Hull among those in Leeds.
func withHullInLeeds(t *testing.T) (r *rig, office *tablet, amend func()) {
	r = newRig(t, quota.Default)
	file := func(version int, steps string) migration.File {
		return must.Get(migration.Parse(fmt.Sprint(version, ".yaml"), fmt.Appendf(nil, "{version: %d, steps: [%s]}", version, steps)))
	}
	region := func(up string) migration.File {
		return file(3, `{convert: sites.zone, to: {region: string}, up: '`+up+`', down: region}`)
	}
	r.evolve(migration.Publish(r.t.Catalog(), file(2, "{create: sites, fields: {zone: string}}")))
	r.evolve(migration.Publish(r.t.Catalog(), region(`zone == "Hull" ? "Leeds" : zone`)))
	r.evolve(migration.Publish(r.t.Catalog(), file(4, "{extract: sites, key: [region], into: regions, reference: region_id}, {add: regions.manager, type: string}")))
	office = r.tablet("office")
	office.version = 2
	for _, zone := range []string{"Leeds", "Hull"} {
		office.push(office.edit(fmt.Sprintf(`{"op": "create", "collection": "sites", "id": %q, "set": {"zone": %[1]q}}`, zone)))
	}
	return r, office, func() { r.evolve(migration.Amend(r.t.Catalog(), region("zone"))) }
}

func TestAHeldWriteIsNotReleasedOntoAnEntityThatAnAmendmentHasSplit(t *testing.T) {
	for _, isHeldFirst := range []bool{true, false} {
		r, office, amend := withHullInLeeds(t)
		rules := func(list string) {
			r.evolve(migration.Rules(r.t.Catalog(), "rules.yaml", []byte("{version: 4, rules: ["+list+"]}")))
		}
		rules(`{name: broken, collection: regions.source, on: [create, update], allow: "int(after.manager) > 0"}`)
		if !isHeldFirst {
			amend()
			office.push(office.edit(create("first", "")))
		}
		ana := r.tablet("ana")
		ana.version = 4
		r.expect(ana.push(ana.edit(manageLeeds)), fmt.Sprint(r.head(), ":rule_undecided"))
		if isHeldFirst {
			amend()
		}
		rules("")
		released := verdicts(ana.sendRuns(r.kept()[0].Again(crew, r.t, true)))
		r.expect(strings.HasSuffix(released, "record_missing"), isHeldFirst)
	}
}

func TestATrimmedLogStillTellsWhoHadAnAmendment(t *testing.T) {
	r, office, amend := withHullInLeeds(t)
	bo := r.tablet("bo")
	amend()
	office.push(office.edit(create("first", "")))
	ana, read := r.tablet("ana"), r.head()
	for i := range 30 {
		office.push(office.edit(create(fmt.Sprint(i), text("title", i, 2000))))
		r.Fold(crew)
	}
	r.Do(crew, func(tx *lead.Tx) { tx.Trim(1, 1) })
	r.View(crew, func(v *space.View) { r.expect(v.Floor() >= read, true) })

	ana.version, bo.version = 4, 4
	r.expect(ana.push(ana.edit(manageLeeds)), fmt.Sprint(r.head()))
	r.expect(bo.push(bo.edit(manageLeeds)), fmt.Sprint(r.head(), ":record_missing"))
}
