package api_test

import (
	"fmt"
	"testing"
)

func TestRejectedSavesOfAListEndAsTheLastOnceTheyAreApplied(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {tags: {type: list, of: string}}}`, `{alter: inspections.tags, type: array}`)
	node.scene("in order", func(s scene) {
		s.ana.send(2, create("j", `{"tags": ["gas"]}`))
		s.office.look()
		s.ana.send(2, op("delete", "inspections", "j", ""))
		s.office.send(2, save(`{"tags": ["gas", "safe"]}`, `{"tags": ["gas"]}`)).verdicts("record_deleted")
		s.office.send(2, save(`{"tags": ["gas", "wet"]}`, `{"tags": ["gas", "safe"]}`), save(`{"tags": ["gas", "leaking"]}`, `{"tags": ["gas", "wet"]}`))
		s.applyRejections(`{"restore": true}`)
		s.job(s.space, "j", 2).has(`{"tags": ["gas", "leaking"]}`)
	})
}

func TestALaterOrderStandsAgainstAHeldOne(t *testing.T) {
	t.Parallel()
	admin := startWithSteps(t, `{create: inspections, fields: {risk: int, tags: {type: list, of: string}}}`)
	office, orders := admin.desk("office", "north:crew"), []string{"abc", "acb", "bac", "bca", "cab", "cba"}
	job := func(risk int, order string) string {
		return fmt.Sprintf(`{"risk": %d, "tags": ["%c", "%c", "%c"]}`, risk, order[0], order[1], order[2])
	}
	admin.publishRules(1, `{name: risk, collection: inspections, valid: 100 / risk > 1}`).has(`{}`)
	want := map[string]string{}
	for _, held := range orders {
		for _, later := range orders {
			for i, base := range []string{`{}`, job(0, held)} {
				id := fmt.Sprint(held, later, i)
				office.send(1, create(id, job(1, "abc")))
				office.look().send(1, create(id, job(0, held)), based("create", "inspections", id, job(9, later), base)).verdicts("rule_undecided", "applied")
				want[id] = job(9, later)
			}
		}
	}
	admin.publishRules(1).has(`{}`)
	admin.awaitHeld(0)
	for id := range want {
		admin.job(office.space, id, 1).has(want[id])
	}
}

func TestALaterSaveOfAListStandsAgainstAHeldOne(t *testing.T) {
	t.Parallel()
	const seal, worn, vent = `{"text": "Seal", "note": null}`, `{"text": "Seal", "note": "Worn"}`, `{"text": "Vent"}`
	for name, c := range map[string]struct{ held, later string }{
		"an addition": {seal + "," + vent, seal}, "the same addition": {seal + "," + vent, seal + "," + vent}, "a removal": {"", seal}, "a change": {worn, seal},
	} {
		for _, hasCursor := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", hasCursor), func(t *testing.T) {
				t.Parallel()
				admin := startWithSteps(t, `{create: inspections, fields: {risk: int, checks: {type: list, of: {text: string, note: string}}}}`)
				office := admin.desk("office", "north:crew")
				job := func(risk int, checks string) string {
					return create("j", fmt.Sprintf(`{"risk": %d, "checks": [%s]}`, risk, checks))
				}
				if office.send(1, job(1, seal)); hasCursor {
					office.look()
				}
				admin.publishRules(1, `{name: risk, collection: inspections, valid: 100 / risk > 1}`).has(`{}`)
				office.send(1, job(0, c.held), job(9, c.later)).verdicts("rule_undecided", "applied")
				admin.awaitHeld(1)
				admin.publishRules(1).has(`{}`)
				admin.awaitHeld(0)
				admin.get(crew + "/rejections").says("reapplied")
				admin.job(office.space, "j", 1).has(`{"risk": 9, "checks": [` + c.later + `]}`)
			})
		}
	}
}
