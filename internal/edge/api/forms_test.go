package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// startWithSteps returns a server with one version for each list of steps.
func startWithSteps(t *testing.T, versions ...string) *server {
	return start(t, withSteps(versions...))
}

func withSteps(versions ...string) func(*node.Config) {
	return func(config *node.Config) {
		config.Migrations = nil
		for i, steps := range versions {
			source := fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps)
			config.Migrations = append(config.Migrations, must.Get(migration.Parse(fmt.Sprint(i+1, ".yaml"), source)))
		}
	}
}

// ownSpace returns a space that no other test uses.
func ownSpace(t *testing.T) string { return fmt.Sprintf("crew:%x", xxh3.HashString(t.Name())) }

func based(kind, collection, id, set, base string) string {
	return fmt.Sprintf(`{"op": %q, "collection": %q, "id": %q, "set": %s, "base": %s}`, kind, collection, id, set, base)
}

func save(set, base string) string { return based("update", "inspections", "j", set, base) }

// A back office has one writer's name, and two forms that are open on one record.
func TestTwoFormsOfOneWriterMeetAsTwoWritersDo(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {title: string, address: string, parts: {type: array, of: {sku: string, note: string}}}}`,
		`{split: inspections.address, into: [street, city], separator: ", "}, {extract: inspections.parts, into: parts, parent: job, key: sku}`)
	const shown = `{"title": "Pump", "address": "1 St, Leeds", "parts": []}`
	first := save(`{"title": "A", "address": "1 St, York", "parts": [{"sku": "A"}]}`, shown)
	second := save(`{"title": "B", "address": "2 St, Leeds", "parts": [{"sku": "B"}]}`, shown)
	for name, send := range map[string]func(office *desk){
		"two requests": func(office *desk) { office.send(1, first); office.send(1, second) },
		"one request":  func(office *desk) { office.send(1, first, second) },
		"two versions": func(office *desk) {
			office.send(2, save(`{"title": "A", "city": "York"}`, `{"title": "Pump", "city": "Leeds"}`)+","+op("create", "parts", "a", `{"job": "j", "sku": "A"}`))
			office.send(1, second)
		},
	} {
		for _, hasCursor := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", hasCursor), func(t *testing.T) {
				s, space := node.in(t), ownSpace(t)
				s.desk("ana", space).send(1, create("j", shown))
				office := s.desk("office", space)
				if hasCursor {
					office.look()
				}
				send(office)
				s.job(space, "j", 1).has(`{"title": "B", "address": "2 St, York", "parts": [{"sku": "A"}, {"sku": "B"}]}`)
				s.conflictsIn(space).has(`{"conflicts": [{"fields": ["title"], "lost": {"value": "A"}, "won": {"value": "B"}}]}`)
			})
		}
	}

	t.Run("two saves of one item in one request", func(t *testing.T) {
		s, space := node.in(t), ownSpace(t)
		const read = `{"job": "j", "sku": "P", "note": "Worn"}`
		s.desk("ana", space).send(2, create("j", `{}`), op("create", "parts", "p", read))
		s.desk("office", space).look().send(2, based("update", "parts", "p", `{"note": "A"}`, read), based("update", "parts", "p", `{"note": "B"}`, read))
		s.conflictsIn(space).has(`{"conflicts": [{"lost": {"value": [{"note": "A"}]}, "won": {"value": [{"note": "B"}]}}]}`)
	})
	t.Run("a writer that builds on its own edits has no conflict", func(t *testing.T) {
		s, space := node.in(t), ownSpace(t)
		office := s.desk("office", space)
		office.send(1, create("j", shown))
		office.send(1, first)
		office.send(1, save(`{"title": "C", "address": "1 St, Hull"}`, `{"title": "A", "address": "1 St, York"}`))
		office.send(2, save(`{"city": "Ely"}`, `{"city": "Hull"}`), update("j", `{"title": "D"}`))
		office.send(2, op("create", "parts", "p", `{"job": "j", "sku": "P", "note": "Worn"}`))
		office.send(2, op("update", "parts", "p", `{"note": "Bent"}`),
			based("update", "parts", "p", `{"note": "Cut"}`, `{"note": "Bent"}`), based("update", "parts", "p", `{"note": "Gone"}`, `{"note": "Cut"}`))
		office.send(2, op("delete", "parts", "p", "")).verdicts("applied")
		s.conflictsIn(space).has(`{"conflicts": []}`)
	})
}

func TestADeleteOfAPartClearsWhatItsVersionCannotShow(t *testing.T) {
	t.Parallel()
	s := startWithSteps(t, `{create: inspections, fields: {title: string, hours: string, fault: string}}`,
		`{convert: inspections.hours, to: {hours: number}, up: double(hours), down: string(hours)}`,
		`{extract: inspections, fields: [hours, fault], into: times, parent: job}`)
	space := ownSpace(t)
	ana := s.desk("ana", space)
	for id, base := range map[string]string{"plain": `{}`, "form": `{"hours": null, "fault": "Leak"}`} {
		ana.send(1, create(id, `{"hours": "a day or two", "fault": "Leak"}`))
		ana.send(3, based("delete", "times", id, `{}`, base)).verdicts("applied")
		s.job(space, id, 1).has(`{"hours": null, "fault": null}`)
	}
}

// An app saves the whole record that it has read, with a new title. What it has sent back must not replace what it stands for.
func TestValuesThatAreSentBackAreNotWritten(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {title: string, address: string, hours: string, size: int,
			parts: {type: array, of: {sku: string, length: string}}}}`,
		`{split: inspections.address, into: [street, city], separator: ", "},
			{convert: inspections.hours, to: {hours: number}, up: double(hours), down: string(hours)},
			{convert: inspections.parts, from: [length], to: {length: number}, up: double(length), down: string(length)},
			{extract: inspections.parts, into: parts, parent: job, key: sku}`)
	const site, oldRead, newRead = `{"street": "Flat 2, 5 High St", "city": "Leeds"}`, `"address": "Flat 2, 5 High St, Leeds"`, `"hours": null`
	run := func(name string, test func(s *server, space string, ana, office *desk)) {
		t.Run(name, func(t *testing.T) {
			s, space := node.in(t), ownSpace(t)
			ana := s.desk("ana", space)
			ana.send(1, create("j", `{"hours": "a day or two", "size": 1}`))
			ana.send(2, update("j", site))
			test(s, space, ana, s.desk("office", space).look())
		})
	}
	for _, kind := range []string{"update", "create"} {
		for _, hasBase := range []bool{true, false} {
			run(fmt.Sprint(kind, " ", hasBase), func(s *server, space string, _, office *desk) {
				for version, read := range []string{oldRead, newRead} {
					base := "{}"
					if hasBase {
						base = "{" + read + "}"
					}
					office.send(version+1, based(kind, "inspections", "j", `{"title": "New", `+read+`}`, base)).verdicts("applied")
				}
				s.job(space, "j", 1).has(`{"title": "New", "hours": "a day or two"}`)
				s.job(space, "j", 2).has(site)
				s.conflictsIn(space).has(`{"conflicts": []}`)
			})
		}
	}
	run("a colleague's write stays", func(s *server, space string, ana, office *desk) {
		ana.send(1, update("j", `{"size": 2}`))
		office.send(1, save(`{"title": "New", "size": 1}`, `{"title": null, "size": 1}`), save(`{"size": 1}`, `{"size": 1}`)).verdicts("applied", "applied")
		s.job(space, "j", 1).has(`{"title": "New", "size": 2}`)
		s.conflictsIn(space).has(`{"conflicts": []}`)
	})
	run("a value that undoes an earlier edit of the request is written", func(s *server, space string, _, office *desk) {
		office.send(2, update("j", `{"hours": 3}`), update("j", `{`+newRead+`}`))
		s.job(space, "j", 1).has(`{"hours": null}`)
	})
	run("a value that is set by itself is meant", func(s *server, space string, _, office *desk) {
		office.send(2, update("j", `{`+newRead+`}`))
		s.job(space, "j", 1).has(`{"hours": null}`)

		// It changes what the later edit's version shows, so that one is no longer sent back either.
		s.do("POST", "/v1/spaces/"+space+"/edits", `{"version": 2, "writer": "clerk", "edits": [
			{"seq": 1, "version": 1, "ops": [`+update("j", `{`+oldRead+`}`)+`]},
			{"seq": 2, "ops": [`+update("j", site)+`]}]}`).verdicts("applied", "applied")
		s.job(space, "j", 2).has(site)
	})
	run("the side that lost a conflict can be kept, although both sides show the same", func(s *server, space string, ana, office *desk) {
		ana.look().send(1, update("j", `{"hours": "3"}`))
		office.look()
		ana.look().send(2, update("j", `{`+newRead+`}`))
		office.send(1, update("j", `{"hours": "a week"}`))
		s.get("/v1/spaces/" + space + "/conflicts?version=2").has(`{"conflicts": [{"lost": {"set": {` + newRead + `}}}]}`)
		office.look().send(2, update("j", `{`+newRead+`}`))
		s.job(space, "j", 1).has(`{"hours": null}`)
	})
	run("an item's values are left out too", func(s *server, space string, ana, office *desk) {
		ana.send(2, op("create", "parts", "p", `{"job": "j", "sku": "a", "length": 1}`))
		office.look()
		ana.send(1, update("j", `{"parts": [{"sku": "a", "length": "2.0"}]}`))
		office.send(2, based("update", "parts", "p", `{"job": "j", "sku": "b", "length": 1}`, `{"job": "j", "sku": "a", "length": 1}`))
		office.look().send(2, op("update", "parts", "p", `{"sku": "c", "length": 2}`))
		s.job(space, "j", 1).has(`{"parts": [{"sku": "c", "length": "2.0"}]}`)
		s.conflictsIn(space).has(`{"conflicts": []}`)
	})
}

const (
	wornSeal = `{"job": "j", "sku": "seal", "note": "Worn", "length": 2}`
	asItWas  = `{"address": "1 St, Leeds", "hours": "2.0", "parts": [{"sku": "seal", "note": "Worn", "length": "2.0"}]}`
)

// saveAfterHeld has an edit held, lets the office save at version 7, and applies the held edit. It returns the job at version 6.
func saveAfterHeld(t *testing.T, holder string, version int, held, save string) answer {
	admin := start(t)
	for _, steps := range []string{
		`{version: 6, steps: [{create: jobs, fields: {risk: int, address: string, hours: string,
					parts: {type: array, of: {sku: string, note: string, length: string}}}}]}`,
		`{version: 7, steps: [{split: jobs.address, into: [street, city], separator: ", "},
					{convert: jobs.hours, to: {hours: number}, up: double(hours), down: string(hours)},
					{convert: jobs.parts, from: [length], to: {length: number}, up: double(length), down: string(length)},
					{extract: jobs.parts, into: parts, parent: job, key: sku}]}`,
	} {
		admin.do("POST", "/v1/admin/catalog/publish", `{"files": [`+fileJSON("%s", steps)+`]}`).has(`{}`)
	}
	desks := map[string]*desk{}
	for _, name := range []string{"office", "ana"} {
		desks[name] = admin.member(name, nil).desk(name, "north:crew")
	}
	desks["ana"].send(7, op("create", "jobs", "j", `{}`), op("create", "parts", "p", wornSeal))
	desks["ana"].send(6, op("update", "jobs", "j", asItWas))
	admin.publishRules(7, `{name: risk, collection: jobs, on: create, allow: 100 / after.risk > 0}`).has(`{}`)
	desks[holder].look().send(version, held+","+op("create", "jobs", "k", `{"risk": 0}`)).verdicts("rule_undecided")
	desks["office"].look().send(7, save).verdicts("applied")
	admin.awaitHeld(1)
	admin.publishRules(7).has(`{}`)
	admin.awaitHeld(0)
	admin.get(crew + "/records/jobs/k?version=7").has(`{"risk": 0}`)
	return admin.get(crew + "/records/jobs/j?version=6")
}

// The record still shows the old note while the first edit is held, so the second sets what it shows.
func TestAnItemsValueThatIsSetByItselfUndoesAHeldEdit(t *testing.T) {
	t.Parallel()
	admin := start(t)
	const steps = `{version: 6, steps: [{create: jobs, fields: {risk: int, parts: {type: array, of: {sku: string, note: string}}}},
		{extract: jobs.parts, into: parts, parent: job, key: sku}]}`
	admin.do("POST", "/v1/admin/catalog/publish", `{"files": [`+fileJSON("%s", steps)+`]}`).has(`{}`)
	office := admin.member("office", nil).desk("office", "north:crew")
	office.send(6, op("create", "jobs", "j", `{}`), op("create", "parts", "p", `{"job": "j", "sku": "seal", "note": "Worn"}`))
	admin.publishRules(6, `{name: risk, collection: jobs, on: create, allow: 100 / after.risk > 0}`).has(`{}`)
	office.look().send(6, op("update", "parts", "p", `{"note": "Bent"}`)+","+op("create", "jobs", "k", `{"risk": 0}`),
		op("update", "parts", "p", `{"note": "Worn"}`)).verdicts("rule_undecided", "applied")
	admin.awaitHeld(1)
	admin.publishRules(6).has(`{}`)
	admin.awaitHeld(0)
	admin.get(crew + "/records/jobs/k?version=6").has(`{"risk": 0}`)
	admin.get(crew + "/records/parts/p?version=6").has(`{"note": "Worn"}`)
}

// A save of several fields has no base, and puts back what the writer's held edit would change.
func TestAWholeSaveUndoesItsWritersHeldEdit(t *testing.T) {
	t.Parallel()
	job, part := func(set string) string { return op("update", "jobs", "j", set) }, func(set string) string { return op("update", "parts", "p", set) }
	for _, c := range []struct {
		name, holder     string
		version          int
		held, save, want string
	}{
		{"a field", "office", 7, job(`{"city": "York"}`), job(`{"city": "Leeds", "hours": 2}`), asItWas},
		{"a field at another version", "office", 6, based("update", "jobs", "j", `{"address": "1 St, York"}`, asItWas), job(`{"street": "1 St", "city": "Leeds", "hours": 2}`), asItWas},
		{"a field that a create sets", "office", 7, job(`{"hours": 3}`), op("create", "jobs", "j", `{"city": "Leeds", "hours": 2}`), `{"hours": "2"}`},
		{"a converted field", "office", 7, job(`{"hours": 3}`), job(`{"city": "Leeds", "hours": 2}`), `{"hours": "2"}`},
		{"an item", "office", 7, part(`{"note": "Bent"}`), part(wornSeal), asItWas},
		{"a cleared field", "office", 7, job(`{"hours": null}`), job(`{"city": "Leeds", "hours": 2}`), `{"hours": "2"}`},
		{"one field of two", "office", 7, job(`{"hours": 3, "city": "York"}`), job(`{"street": "1 St", "city": "Leeds"}`), `{"address": "1 St, Leeds", "hours": "3"}`},
		{"two ops on an item", "office", 7, part(`{"note": "Bent"}`) + "," + part(`{"length": 3}`), part(wornSeal), asItWas},
		{"other fields keep what is not shown", "office", 7, job(`{"risk": 5}`), job(`{"city": "Leeds", "hours": 2}`) + "," + part(wornSeal), asItWas},
		{"a colleague's is not undone", "ana", 7, job(`{"hours": 3}`), job(`{"city": "Leeds", "hours": 2}`), `{"hours": "3"}`},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			saveAfterHeld(t, c.holder, c.version, c.held, c.save).has(c.want)
		})
	}
}

// An office reads an item of an extracted array. Before it writes, a colleague moves or removes that item.
func TestAnEditToAnItemMeetsWhatItsWriterHadMissed(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {title: string, parts: {type: array, of: {sku: string, note: string}}}}`,
		`{extract: inspections.parts, into: parts, parent: job, key: sku}`)
	const (
		read                  = `{"job": "j", "sku": "seal", "note": "Worn"}`
		move, remove, nothing = `{"op": "update", "collection": "parts", "id": "p", "set": {"job": "k"}}`, `{"op": "delete", "collection": "parts", "id": "p"}`, ""
	)
	for _, c := range []struct {
		name, missed, kind, set, want string
		// kept is the row once the lost side has been kept. It is empty if there is no conflict.
		kept string
	}{
		{"a save leaves a move alone", move, "update", `{"job": "j", "sku": "seal", "note": "Bent"}`, `{"job": "k", "note": "Bent"}`, ""},
		{"so does a create", move, "create", `{"job": "j", "sku": "seal"}`, `{"id": "p", "job": "k", "note": "Worn"}`, ""},
		{"a second move is a conflict", move, "update", `{"job": "l"}`, `{"job": "k", "note": "Worn"}`, `{"id": "p", "job": "l", "note": "Worn"}`},
		{"the same move is not", move, "update", `{"job": "k"}`, `{"job": "k", "note": "Worn"}`, ""},
		{"a change to a removed item is a conflict", remove, "update", `{"note": "Bent"}`, "", `{"id": "p", "job": "j", "sku": "seal", "note": "Bent"}`},
		{"so is its move", remove, "update", `{"job": "l"}`, "", `{"id": "p", "job": "l", "sku": "seal", "note": "Worn"}`},
		{"an unchanged save is not", remove, "update", read, "", ""},
		{"a delete that misses a move is a conflict", move, "delete", `{}`, "", `{"id": "p", "job": "k", "note": "Worn"}`},
		{"a second delete is dropped", remove, "delete", `{}`, "", ""},
		{"a create with another parent moves it", nothing, "create", `{"job": "k", "sku": "seal"}`, `{"id": "p", "job": "k", "note": "Worn"}`, ""},
	} {
		for _, says := range []string{"base", "seen", "base and seen"} {
			t.Run(c.name+" with "+says, func(t *testing.T) {
				s, space := node.in(t), ownSpace(t)
				ana, office, base := s.desk("ana", space), s.desk("office", space), "{}"
				ana.send(2, create("j", `{}`), create("k", `{}`), create("l", `{}`), op("create", "parts", "p", read))
				if strings.Contains(says, "seen") {
					office.look()
				}
				verdict, kept := "applied", c.kept
				if strings.Contains(says, "base") {
					base = read
				} else if c.missed == remove { // only a base can say what the item was, and which record had it
					verdict, kept = "record_missing", ""
				} else if c.missed == move && strings.Contains(c.set, `"j"`) { // or show that the parent was not meant
					kept = strings.Replace(c.want, `"k"`, `"j"`, 1)
				}
				if c.missed != nothing {
					ana.look().send(2, c.missed)
				}
				office.send(2, update("k", `{}`), based(c.kind, "parts", "p", c.set, base)).verdicts("applied", verdict)
				rows := "/v1/spaces/" + space + "/records/parts?version=2"
				if s.get(rows).has(`{"records": [` + c.want + `]}`); kept != "" {
					for _, key := range s.conflictKeys(space) {
						office.keep(2, key, model.Lost).verdicts("applied")
					}
					s.get(rows).has(`{"records": [` + kept + `]}`)
				}
				s.conflictsIn(space).has(`{"conflicts": []}`)
			})
		}
	}

	t.Run("two who add one key make one item", func(t *testing.T) {
		s, space := node.in(t), ownSpace(t)
		ana := s.desk("ana", space)
		ana.send(1, create("j", `{}`))
		office := s.desk("office", space).look()
		ana.send(1, update("j", `{"parts": [{"sku": "seal", "note": "Bent"}]}`))
		office.send(2, op("create", "parts", "p", read))
		s.job(space, "j", 1).has(`{"parts": [{"sku": "seal", "note": "Worn"}]}`)
		s.conflictsIn(space).has(`{"conflicts": [{}]}`)
	})
	for version, removal := range []string{
		save(`{"parts": []}`, `{"parts": [{"sku": "seal", "note": "Worn"}]}`), based("delete", "parts", "p", `{}`, read),
	} {
		t.Run(fmt.Sprint("a removal from another form misses its own writer's move at version ", version+1), func(t *testing.T) {
			s, space := node.in(t), ownSpace(t)
			s.desk("ana", space).send(2, create("j", `{}`), create("k", `{}`), op("create", "parts", "p", read))
			office := s.desk("office", space).look()
			office.send(2, move)
			office.send(version+1, removal).verdicts("applied")
			s.conflictsIn(space).has(`{"conflicts": [{"lost": {"author": "office"}}]}`)
			left := []string{`{"job": "k"}`, ""}[version] // a change to a whole array does not follow an item out of it
			s.get("/v1/spaces/" + space + "/records/parts?version=2").has(`{"records": [` + left + `]}`)
		})
	}
	t.Run("a writer knows its own moves", func(t *testing.T) {
		s, space := node.in(t), ownSpace(t)
		office := s.desk("office", space)
		office.send(2, create("j", `{}`), create("k", `{}`), op("create", "parts", "p", read))
		office.look().send(2, move, op("update", "parts", "p", `{"job": "j"}`), move+","+op("update", "parts", "p", `{"job": "j"}`))
		s.job(space, "j", 1).has(`{"parts": [{"sku": "seal"}]}`)
		office.send(2, move, op("delete", "parts", "p", "")).verdicts("applied", "applied")
		s.conflictsIn(space).has(`{"conflicts": []}`)
	})
}

// A field shows the first row of a list. An office reads it, and a colleague then changes which row that is.
func TestAWriteToAFirstItemMeetsWhatItsWriterHadMissed(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections}, {create: postings, fields: {job: string, site: string, current: bool}}`,
		`{embed: postings, into: inspections, parent: job}, {filter: inspections.postings, where: current == true},
			{unwrap: inspections.postings, field: site, into: site}`)
	posting := func(id, site string) string {
		return op("create", "postings", id, fmt.Sprintf(`{"job": "j", "site": %q, "current": true}`, site))
	}
	both, ends := posting("a", "Ely")+","+posting("b", "York"), op("update", "postings", "a", `{"current": false}`)
	for _, c := range []struct {
		name, before, missed, kind, set, base, want string
		conflicts                                   string
	}{
		{"a new first row takes the write", update("j", `{}`), posting("b", "York"), "update", `"Hull"`, `null`, `"Hull"`, `{}`},
		{"an older one takes it with a conflict", both, ends, "update", `"Hull"`, `"Ely"`, `"Hull"`, `{"lost": {"value": "York"}}`},
		{"a clearing keeps the older one, and tells of its value", both, ends, "update", `null`, `"Ely"`, `null`, `{"lost": {"value": "York"}}`},
		{"a create can clear the field", posting("a", "Ely"), update("j", `{}`), "create", `null`, `"Ely"`, `null`, ``},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, space := node.in(t), ownSpace(t)
			ana := s.desk("ana", space)
			ana.send(1, create("j", `{}`), c.before)
			office := s.desk("office", space).look()
			ana.send(1, c.missed)
			office.send(2, based(c.kind, "inspections", "j", `{"site": `+c.set+`}`, `{"site": `+c.base+`}`)).verdicts("applied")
			s.job(space, "j", 2).has(`{"site": ` + c.want + `}`)
			s.conflictsIn(space).has(`{"conflicts": [` + c.conflicts + `]}`)
		})
	}
}

func TestACreateOfAUnionsMarkedIDIsAnUpdate(t *testing.T) {
	t.Parallel()
	s := startWithSteps(t, `{create: calls, fields: {who: string}}, {create: emails, fields: {who: string}}`, `{union: [calls, emails], into: contacts, by: kind}`)
	s.write(2, "office", 1, op("create", "contacts", "a", `{"kind": "calls"}`), op("create", "contacts", "a", `{"kind": "emails"}`),
		op("create", "contacts", "a@emails", `{"kind": "emails", "who": "Al"}`))
	s.write(2, "office", 4, op("create", "contacts", "a@emails", `{"kind": "calls"}`)).verdicts("invalid")
	s.get(crew + "/records/contacts?version=2").has(`{"records": [{"id": "a", "who": null}, {"id": "a@emails", "who": "Al"}]}`)
}
