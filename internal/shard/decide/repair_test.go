package decide_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// amendedBelowADelete returns a shard that has not been swept. A wrong lens let Ana replace Bo's work on a photo, whose job Cy then deleted.
func amendedBelowADelete(t *testing.T) (r *rig, office *tablet) {
	r = newRig(t, quota.Quotas{})
	splitInto := func(fields string) migration.File {
		return must.Get(migration.Parse("2.yaml", []byte(`{version: 2, steps: [{split: jobs.photos.url, into: [`+fields+`], separator: "/"}]}`)))
	}
	r.evolve(migration.Publish(r.t.Catalog(), splitInto("name, folder")))
	office = r.tablet("office")
	office.push(office.edit(create("j", ""), photo("p", "j", "roof/1")))
	ana, bo, cy := r.tablet("ana"), r.tablet("bo"), r.tablet("cy")
	bo.version = 2
	bo.push(bo.edit(updatePhoto(`"folder": "wall"`)))
	ana.push(ana.edit(updatePhoto(`"url": "roof/2"`)))
	cy.push(cy.edit(remove("j")))
	r.evolve(migration.Amend(r.t.Catalog(), splitInto("folder, name")))
	r.expect(r.losers(crew), []string{"ana"})
	return r, office
}

func updatePhoto(set string) string {
	return `{"op": "update", "collection": "jobs.photos", "id": "p", "set": {` + set + `}}`
}

// losers returns the subjects who have lost a conflict on the job.
func (r *rig) losers(name string) (subjects []string) {
	r.View(name, func(v *space.View) {
		for _, c := range v.Conflicts(r.key("j")) {
			subjects = append(subjects, c.Lost.Subject)
		}
	})
	slices.Sort(subjects)
	return subjects
}

func TestARepairBeforeAnEditReportsWorkBelowADelete(t *testing.T) {
	r, office := amendedBelowADelete(t)
	office.push(office.edit(updatePhoto(`"url": "roof/3"`)))
	r.expect(r.losers(crew), []string{"ana", "bo", "office"})
}

func TestARepairOnArrivalReportsWorkBelowADelete(t *testing.T) {
	const south = "south:crew"
	r, _ := amendedBelowADelete(t)
	child := lens.Key{Table: r.t.Catalog().Version(1).Table("jobs.photos").Slot, ID: "p"}
	var parcel *move.Parcel
	r.Do(crew, func(tx *lead.Tx) {
		parcel, _ = move.Freeze(tx, move.Move{To: south}, []lens.Address{{Key: child}, {Key: r.key("j")}})
	})
	r.Do(south, func(tx *lead.Tx) { move.Accept(tx, parcel, move.None) })
	r.expect(r.losers(south), []string{"ana", "bo"})
}
