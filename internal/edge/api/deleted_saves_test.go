package api_test

import "testing"

var deleteJob, restoreJob = op("delete", "inspections", "j", ""), op("restore", "inspections", "j", "")

func TestAWholeSaveOfADeletedRecordChangesOnlyWhatItsAuthorDid(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {title: string, status: {type: enum, values: [open, working]},
		parts: {type: array, of: {sku: string, qty: int}}, tags: {type: list, of: string}}}`,
		`{add: inspections.parts.serial, type: string}, {enum: inspections.status, values: {open: [open], working: [working], escalated: [working]}}`)
	const (
		read  = `{"title": "Pump", "status": "working", "parts": [{"sku": "valve", "qty": 1}], "tags": ["gas", "wet"]}`
		saved = `{"title": "Pump 7", "status": "working", "parts": [{"sku": "valve", "qty": 2}], "tags": ["gas"]}`
		want  = `{"title": "Pump 7", "status": "escalated", "parts": [{"sku": "valve", "qty": 2, "serial": "S1"}], "tags": ["gas"]}`
	)
	for _, c := range []struct {
		name, base string
		hasCursor  bool
	}{{"seen", "null", true}, {"base", read, false}, {"both", read, true}} {
		begin := func(s scene) string {
			s.ana.send(2, create("j", `{"title": "Pump", "status": "escalated", "parts": [{"sku": "valve", "qty": 1, "serial": "S1"}]}`), create("j", `{"tags": ["gas", "wet"]}`))
			if c.hasCursor {
				s.office.look()
			}
			s.ana.send(2, deleteJob)
			return based("create", "inspections", "j", saved, c.base)
		}
		node.scene(c.name+" once an admin applies it", func(s scene) {
			s.office.send(1, begin(s)).verdicts("record_deleted")
			s.applyRejections(`{"restore": true}`)
			s.endsAs(2, want)
		})
		node.scene(c.name+" beside a live record", func(s scene) {
			s.office.send(1, begin(s)+","+create("k", `{}`)).verdicts("applied")
			s.ana.look().send(2, restoreJob)
			s.endsAs(2, want)
		})
	}
}

func TestARemovalHasSeenWhatItsBaseShowsAndNoMore(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {title: string, visits: {type: list, of: {who: string, note: string}}}},
		{create: bills, fields: {job: {type: ref, to: inspections, on_delete: cascade}}}`,
		`{add: inspections.visits.risk, type: string}, {add: inspections.visits.photos, type: list, of: string}`)
	const (
		read  = `{"title": "Pump", "visits": [{"id": "v", "who": "Ana", "note": null}]}`
		noted = `{"title": "Pump", "visits": [{"id": "v", "who": "Ana", "note": "Gas"}]}`
	)
	for name, removal := range map[string]func(base string) string{
		"an item":  func(base string) string { return based("create", "inspections", "j", `{"visits": []}`, base) },
		"a record": func(base string) string { return based("delete", "inspections", "j", `{}`, base) },
	} {
		node.scene(name+" whose base is true", func(s scene) {
			s.ana.send(2, create("j", read))
			s.office.send(1, removal(read)).verdicts("applied")
			s.get("/v1/spaces/" + s.space + "/records/inspections?version=1").omits("Ana")
			s.conflictsIn(s.space).has(noConflicts)
		})
		node.scene(name+" whose base has the writers own work", func(s scene) {
			s.ana.send(2, create("j", read))
			s.office.look().send(1, based("create", "inspections", "j", noted, read), removal(noted))
			s.conflictsIn(s.space).has(noConflicts)
		})
		node.scene(name+" whose hidden field is older than its cursor", func(s scene) {
			s.ana.send(2, create("j", read), op("update", "inspections.visits", "v", `{"risk": "Low"}`))
			s.office.look().send(1, based("create", "inspections", "j", noted, read), removal(noted))
			if name == "an item" { // it may be pasted elsewhere, without its risk
				s.hasLost(2, "ana")
			} else {
				s.conflictsIn(s.space).has(noConflicts)
			}
		})
		for work, set := range map[string]string{"note": `{"note": "Gas"}`, "hidden field": `{"risk": "Gas"}`, "hidden list": `{"photos": ["a.jpg"]}`} {
			node.scene(name+" with a colleagues "+work, func(s scene) {
				s.desk("dispatch", s.space).send(1, create("j", read))
				s.ana.look().send(2, `{"op": "create", "collection": "inspections.visits", "id": "v", "parent": "j", "set": `+set+`}`)
				s.office.send(1, removal(read))
				s.hasLost(2, "ana")
			})
			node.scene(name+" with another forms "+work, func(s scene) {
				s.ana.send(1, create("j", read))
				s.office.look().send(2, `{"op": "create", "collection": "inspections.visits", "id": "v", "parent": "j", "set": `+set+`}`)
				s.office.send(1, removal(read))
				s.hasLost(2, "office")
			})
		}
	}
	node.scene("a record with a child that no base shows", func(s scene) {
		s.office.send(1, create("j", read))
		s.ana.send(1, op("create", "bills", "b", `{"job": "j"}`))
		s.office.send(1, based("delete", "inspections", "j", `{}`, read))
		s.hasLost(1, "ana")
	})
	node.scene("a record with a field that the base leaves out", func(s scene) {
		s.ana.send(1, create("j", `{"title": "Pump"}`))
		s.office.send(1, based("delete", "inspections", "j", `{}`, `{"visits": []}`))
		s.hasLost(1, "ana")
	})
	node.scene("two forms that an admin applies", func(s scene) {
		s.ana.send(1, create("j", read))
		s.office.look()
		s.ana.send(1, deleteJob)
		for _, set := range []string{noted, `{"visits": []}`} {
			s.office.send(1, based("create", "inspections", "j", set, read)).verdicts("record_deleted")
		}
		s.applyRejections(`{"restore": true}`)
		s.hasLost(1, "office")
	})
}

func TestEditsBelowADeletedRecord(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {checks: {type: list, of: {text: string, photos: {type: list, of: string}}}}},
		{create: bills, fields: {job: {type: ref, to: inspections, on_delete: cascade}}}, {create: visits, fields: {job: string, who: string}}`,
		`{embed: visits, into: inspections.visits, parent: job}`)
	node.scene("an admin can apply the delete of a child", func(s scene) {
		s.ana.send(1, create("j", `{}`), op("create", "bills", "b", `{"job": "j"}`))
		s.office.look()
		s.ana.send(1, deleteJob)
		s.office.send(1, op("delete", "bills", "b", "")).verdicts("record_deleted")
		s.applyRejections(`{"restore": true}`)
		s.endsAs(1, `{"id": "j"}`)
		s.get("/v1/spaces/" + s.space + "/records/bills?version=1").has(`{"records": []}`)
	})
	node.scene("a create with nested lists is rejected", func(s scene) {
		s.ana.send(1, create("j", `{}`), deleteJob)
		s.office.send(1, create("j", `{"checks": [{"text": "Seal", "photos": ["a.jpg"]}]}`)).verdicts("record_deleted")
	})
	node.scene("a version that still shows a child can edit it", func(s scene) {
		s.ana.send(1, create("j", `{}`), op("create", "visits", "v", `{"job": "j"}`), deleteJob)
		s.office.look().send(1, op("update", "visits", "v", `{"who": "Bo"}`)).verdicts("applied")
	})
}
