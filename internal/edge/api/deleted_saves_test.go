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
	}{{"seen", "null", true}, {"both", read, true}} {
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
