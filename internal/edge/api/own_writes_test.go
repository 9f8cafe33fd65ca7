package api_test

import (
	"strings"
	"testing"
)

func TestTwoFormsOfTwoVersionsInOneRequestConflict(t *testing.T) {
	t.Parallel()
	s, space := start(t), ownSpace(t)
	s.desk("ana", space).send(1, create("j", `{"title": "Pump"}`))
	s.do("POST", "/v1/spaces/"+space+"/edits", `{"version": 2, "writer": "office", "edits": [
		{"seq": 1, "version": 1, "ops": [`+save(`{"title": "A"}`, `{"title": "Pump"}`)+`]},
		{"seq": 2, "ops": [`+save(`{"title": "B"}`, `{"title": "Pump"}`)+`]}]}`).verdicts("applied", "applied")
	if !strings.Contains(string(s.conflictsIn(space).body), `"A"`) {
		t.Errorf("the first title is in no conflict")
	}
}

// The office reads its own write at another version, and gives that as its base. It has kept its first cursor.
func TestAWriterHasNoConflictWithItsOwnWriteAtAnotherVersion(t *testing.T) {
	t.Parallel()
	s := startWithSteps(t, `{create: inspections, fields: {hours: string}}`,
		`{convert: inspections.hours, to: {hours: number}, up: double(hours), down: string(hours)}`)
	for _, text := range []string{"3", "3.0"} {
		t.Run(text, func(t *testing.T) {
			s, space := s.in(t), ownSpace(t)
			s.desk("ana", space).send(1, create("j", `{"hours": "2"}`))
			office := s.desk("office", space).look()
			office.send(1, save(`{"hours": "`+text+`"}`, `{"hours": "2"}`))
			office.send(2, save(`{"hours": 4}`, `{"hours": 3}`))
			s.job(space, "j", 2).has(`{"hours": 4}`)
			if got := s.conflictsIn(space); strings.Contains(string(got.body), `"office"`) {
				t.Errorf("the conflicts are %s", got.body)
			}
		})
	}
}

func TestAValueThatIsSentBackToADeletedRecordIsNotWritten(t *testing.T) {
	t.Parallel()
	s, space := start(t), ownSpace(t)
	office := s.desk("office", space)
	office.send(2, create("j", `{"title": "Pump", "street": "Flat 2, 5 High St", "city": "Leeds"}`), op("delete", "inspections", "j", ""))
	office.send(1, op("restore", "inspections", "j", ""), update("j", `{"title": "Valve", "address": "Flat 2, 5 High St, Leeds"}`)).verdicts("applied", "applied")
	if got := s.job(space, "j", 2); !strings.Contains(string(got.body), `"city":"Leeds"`) {
		t.Errorf("the record is %s", got.body)
	}
}

func TestADeleteThatMissesAMoveIsAConflictThoughItsEditHasChangedTheItem(t *testing.T) {
	t.Parallel()
	s, space := startWithSteps(t, `{create: inspections, fields: {parts: {type: array, of: {sku: string, note: string}}}}`,
		`{extract: inspections.parts, into: parts, parent: job, key: sku}`), ownSpace(t)
	const read = `{"job": "j", "sku": "seal", "note": "Worn"}`
	ana := s.desk("ana", space)
	ana.send(2, create("j", `{}`), create("k", `{}`), op("create", "parts", "p", read))
	office := s.desk("office", space).look()
	ana.look().send(2, op("update", "parts", "p", `{"job": "k"}`))
	office.send(2, based("update", "parts", "p", `{"note": "Bent"}`, read)+","+based("delete", "parts", "p", `{}`, read)).verdicts("applied")
	if !strings.Contains(string(s.conflictsIn(space).body), `"ana"`) {
		t.Errorf("Ana is in no conflict")
	}
}
