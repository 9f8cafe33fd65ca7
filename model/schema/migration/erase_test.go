package migration_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestWhatAnErasureOfFieldsNames(t *testing.T) {
	objects := []string{
		`{create: c, fields: {name: string, home: {type: object, fields: {city: string, old: string, note: string}}}}`,
		`{remove: c.home.old}, {rename: c.home.note, to: note}`, `{rename: c.home, to: site}`, `{add: c.site.new, type: string}`,
		`{remove: c.site}`, `{add: c.site, type: object, fields: {other: string}}`,
	}
	collections := []string{
		`{create: c, fields: {name: string, old: string, pets: {type: list, of: {kind: string}}}}, {create: jobs, fields: {title: string}}`,
		`{remove: c.old}, {remove: c.pets}`, `{rename: c, to: people}, {add: people.new, type: string}`,
		`{drop: people}`, `{create: c, fields: {other: string}}`,
	}
	home := []string{`{create: c, fields: {name: string, home: {type: object, fields: {city: string, old: string}}}}`, `{remove: c.home.old}`}
	anew := `{rename: c.home, to: site}, {add: c.home, type: object, fields: {other: string}}`
	succeeded := append(home[:2:2], anew, `{add: c.site.new, type: string}`)
	respelled := append(home[:2:2], `{rename: c.home, to: site}, {rename: c.site.city, to: site.town}`, `{add: c.site.new, type: string}`)
	two := []string{
		`{create: c, fields: {home: {type: object, fields: {city: string, old: string}}, work: {type: object, fields: {street: string}}}}`, `{remove: c.home.old}`,
	}
	swapped := append(two[:2:2], `{rename: c.home, to: spare}, {rename: c.work, to: home}, {rename: c.spare, to: work}`,
		`{add: c.work.new, type: string}, {add: c.home.other, type: string}`)
	shifted := append(two[:2:2], `{rename: c.home, to: site}, {rename: c.work, to: home}`, `{add: c.home.new, type: string}`)
	emptied := append(two[:2:2], `{rename: c.home.city, to: work.city}`, `{add: c.work.other, type: string}`)
	listed := append([]string{
		`{create: c, fields: {home: {type: object, fields: {rooms: {type: list, of: {city: string, old: string}}}}, ` +
			`work: {type: object, fields: {desks: {type: list, of: {street: string}}}}}}`, `{remove: c.home.rooms.old}`,
	}, swapped[2:]...)
	nested := append([]string{
		`{create: c, fields: {home: {type: object, fields: {wing: {type: object, fields: {rooms: {type: list, of: {city: string, old: string}}}}}}, ` +
			`work: {type: object, fields: {rooms: {type: list, of: {street: string}}}}}}`, `{remove: c.home.wing.rooms.old}`,
	}, swapped[2:]...)
	relisted := append(listed[:2:2], `{rename: c.home.rooms, to: home.halls}, `+swapped[2], swapped[3])
	union := []string{`{create: calls, fields: {who: string}}, {create: emails, fields: {who: string}}`, `{union: [calls, emails], into: contacts, by: kind}`}
	entity := []string{
		`{create: orders, fields: {customer: string}}`,
		`{extract: orders, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}`,
	}
	for _, c := range []struct {
		versions   []string
		path, want string
	}{
		{objects, "c.home", "city new old"},
		{objects, "c.home.city", "city"},
		{succeeded, "c.home", "city new old"},
		{[]string{home[0], `{remove: c.home.old}, ` + anew}, "c.home", "other"},
		{respelled, "c.home", "city new old"},
		{swapped, "c.home", "city new old"},
		{listed, "c.home", "city new old"},
		{nested, "c.home", "city new old"},
		{relisted, "c.home", "city new old"},
		{shifted, "c.work", "new street"},
		{emptied, "c.home", "city old"},
		{collections, "c", "kind name new old"},
		{union, "contacts.who", "who who"},
		{union, "contacts.calls.who", "who"},
		{entity, "customers.note", "note"},
	} {
		catalog, got := publishSteps(t, c.versions...), []string{}
		for _, slot := range catalog.SlotsOf(2, c.path) {
			name := catalog.Slot(slot).Name
			got = append(got, name[strings.LastIndex(name, ".")+1:])
		}
		if slices.Sort(got); strings.Join(got, " ") != c.want {
			t.Errorf("%s names %v, and should name %s", c.path, got, c.want)
		}
	}
}

func TestAFieldOfItemsIsErasedOnlyIfNothingInUseHasItsValues(t *testing.T) {
	const remove = `{remove: jobs.photos.caption}`
	for steps, want := range map[string]string{
		remove: "",
		`{add: jobs.photos.size, type: int}, ` + remove:                                                                       "",
		`{add: jobs.photos.link, type: string, from: url}, ` + remove:                                                         "",
		`{add: jobs.photos.title, type: string, from: caption}, ` + remove:                                                    "only as a whole",
		`{rename: jobs.photos.caption, to: label}`:                                                                            "version 2 is not retired",
		`{convert: jobs.photos, from: [caption], to: {where: string}, up: caption, down: where}`:                              "version 2 is not retired",
		`{convert: jobs.photos, from: [caption], to: {where: string}, up: caption, down: where}, {remove: jobs.photos.where}`: "",
		`{add: jobs.count, type: int, from: size(photos)}, ` + remove:                                                         "version 2 is not retired",
	} {
		catalog := publishSteps(t, `{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}`, steps)
		catalog = must.Get(catalog.Apply(schema.Entry{Revision: 3, Kind: schema.Retire, Number: 1}))
		if _, _, err := migration.Erase(catalog, 1, "jobs.photos.caption"); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("after %s: got %v", steps, err)
		}
	}
}
