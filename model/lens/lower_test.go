package lens_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// lower makes an edit as a node does for an HTTP writer who has seen everything.
func (s *space) lower(version uint32, op string) error {
	ops, err := s.Translator().ResolveIn(version, []lens.NamedOp{parse[lens.NamedOp](op)}, s.State, true)
	if err != nil {
		return err
	}
	s.position++
	_, err = s.Edit(ops, &lens.Origin{Stamp: lens.Stamp{Position: s.position, Version: version}, Seen: s.position - 1})
	return err
}

func TestSendingBackANullFirstItemKeepsIt(t *testing.T) {
	s := newSpace(extend(schema.NewCatalog(),
		`{create: inspections, fields: {title: string, visits: {type: list, of: {who: string, notes: string}}}}`,
		`{unwrap: inspections.visits, field: who, into: who}`))
	must.Get(s.edit(1, create(`{"visits": [{"id": "v", "notes": "Gas smell"}]}`)))
	if err := s.lower(2, update(`{"title": "Pump", "who": null}`)); err != nil {
		t.Fatal(err)
	}
	sameJSON(t, s.List(1, "inspections"), `[{"id": "i1", "title": "Pump", "visits": [{"id": "v", "who": null, "notes": "Gas smell"}]}]`)
}

func TestNoItemIsWrittenWhileItsArrayIsUntranslated(t *testing.T) {
	s := newSpace(extend(schema.NewCatalog(), `{create: inspections, fields: {parts: string}}`,
		`{convert: inspections.parts, to: {parts: {type: array, of: {name: string}}}, up: parseJson(parts), down: toJson(parts)},
		 {extract: inspections.parts, into: parts, parent: job}`))
	must.Get(s.edit(1, create(`{"parts": "a seal and a bolt"}`)))
	err := s.lower(2, `{"op": "create", "collection": "parts", "id": "p", "set": {"job": "i1", "name": "gasket"}}`)
	if err == nil || !strings.Contains(err.Error(), "cannot show") {
		t.Errorf("the create got %v", err)
	}
	sameJSON(t, s.List(1, "inspections"), `[{"id": "i1", "parts": "a seal and a bolt"}]`)
}

func TestAnItemIsFoundByTheParentInItsBase(t *testing.T) {
	s := newSpace(extend(schema.NewCatalog(), `{create: inspections, fields: {lines: {type: array, of: {id: string, text: string}}}}`,
		`{extract: inspections.lines, into: lines, parent: job}`))
	must.Get(s.edit(1, create(`{"lines": [{"id": "1", "text": "Theirs"}]}`)))
	must.Get(s.edit(1, strings.Replace(create(`{"lines": [{"id": "1", "text": "Mine"}]}`), "i1", "i2", 1)))
	op := `{"op": "update", "collection": "lines", "id": "1", "set": {"text": "Corrected"}, "base": {"job": "i2", "text": "Mine"}}`
	if err := s.lower(2, op); err != nil {
		t.Fatal(err)
	}
	sameJSON(t, s.List(2, "lines"), `[{"id": "1@i1", "job": "i1", "text": "Theirs"}, {"id": "1@i2", "job": "i2", "text": "Corrected"}]`)
	if err := s.lower(2, strings.Replace(op, "i2", "i3", 1)); err == nil {
		t.Error("an edit of an item that has gone reached another with its id")
	}
}

func TestAnItemDoesNotMoveIfThatWouldLoseAValue(t *testing.T) {
	s := newSpace(extend(schema.NewCatalog(),
		`{create: inspections, fields: {parts: {type: array, of: {qty: string}}}}, {extract: inspections.parts, into: parts, parent: job}`,
		`{add: parts.finding, type: string}, {convert: parts, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}`))
	part := func(op, id, set string) string {
		return fmt.Sprintf(`{"op": %q, "collection": "parts", "id": %q, "set": %s}`, op, id, set)
	}
	must.Get(s.edit(1, create(`{}`)))
	must.Get(s.edit(1, strings.Replace(create(`{}`), "i1", "i2", 1)))
	for _, step := range []struct {
		version uint32
		op      string
		refused bool
	}{
		{2, part("create", "found", `{"job": "i1", "finding": "Cracked weld"}`), false},
		{1, part("create", "vague", `{"job": "i1", "qty": "a few"}`), false},
		{1, part("update", "found", `{"job": "i2"}`), true},
		{2, part("update", "vague", `{"job": "i2"}`), true},
		{2, part("update", "found", `{"job": "i2"}`), false},
		{1, part("update", "vague", `{"job": "i2"}`), false},
	} {
		if err := s.lower(step.version, step.op); (err != nil) != step.refused {
			t.Errorf("%s at version %d got %v", step.op, step.version, err)
		}
	}
}

func TestAnItemDoesNotMoveWhileAnOlderAppHasMoreOfIt(t *testing.T) {
	c := extend(schema.NewCatalog(), `{create: inspections, fields: {parts: {type: array, of: {name: string, note: string}}}}`,
		`{remove: inspections.parts.note}, {extract: inspections.parts, into: parts, parent: job}`).Catalog()
	retirement, _, _ := migration.Retire(c, 1)
	for c, refused := range map[*schema.Catalog]bool{c: true, must.Get(c.Apply(retirement)): false} {
		s := newSpace(extend(c))
		must.Get(s.edit(1, create(`{"parts": [{"name": "seal", "note": "Ordered"}, {"name": "bolt"}]}`)))
		must.Get(s.edit(1, strings.Replace(create(`{}`), "i1", "i2", 1)))
		for _, part := range s.List(2, "parts") {
			err := s.lower(2, fmt.Sprintf(`{"op": "update", "collection": "parts", "id": %q, "set": {"job": "i2"}}`, part["id"]))
			if (err != nil) != (refused && part["name"] == "seal") {
				t.Errorf("to move the %s got %v", part["name"], err)
			}
		}
	}
}

func TestABareIDNeverReachesAnotherRecordsItem(t *testing.T) {
	s := newSpace(extend(schema.NewCatalog(), `{create: inspections, fields: {lines: {type: array, of: {id: string, text: string}}}}`,
		`{extract: inspections.lines, into: lines, parent: job}`))
	must.Get(s.edit(1, create(`{}`)))
	must.Get(s.edit(1, strings.Replace(create(`{"lines": [{"id": "1", "text": "Mine"}]}`), "i1", "i2", 1)))
	must.Get(s.edit(1, update(`{"lines": [{"id": "1", "text": "Theirs"}]}`)))
	if err := s.lower(2, `{"op": "delete", "collection": "lines", "id": "1"}`); err == nil {
		t.Error("an id that two items have was taken for one of them")
	}
	for _, op := range []string{"update", "create"} {
		id := map[string]string{"update": "1@i2", "create": "1"}[op]
		if err := s.lower(2, fmt.Sprintf(`{"op": %q, "collection": "lines", "id": %q, "set": {"job": "i2", "text": %[1]q}}`, op, id)); err != nil {
			t.Fatal(err)
		}
		sameJSON(t, s.List(2, "lines"), fmt.Sprintf(`[{"id": "1@i1", "job": "i1", "text": "Theirs"}, {"id": "1@i2", "job": "i2", "text": %q}]`, op))
	}
}

// An old app's required number shows 0 for a text that it cannot read. To send the record back as it was read must leave that text.
func TestAStandInThatIsSentBackWithItsBaseIsNotWritten(t *testing.T) {
	s := newSpace(extend(schema.NewCatalog(), `{create: inspections, fields: {title: string, hours: {type: int, required: true}}}`,
		`{convert: inspections.hours, to: {hours: string}, up: string(hours), down: int(hours)}`))
	must.Get(s.edit(2, create(`{"hours": "2 to 3"}`)))
	for _, c := range [][2]string{{`{"title": "Pump", "hours": 0}`, "2 to 3"}, {`{"hours": 0}`, "0"}} {
		if err := s.lower(1, `{"op": "update", "collection": "inspections", "id": "i1", "base": {"hours": 0}, "set": `+c[0]+`}`); err != nil {
			t.Fatal(err)
		}
		sameJSON(t, s.List(2, "inspections"), fmt.Sprintf(`[{"id": "i1", "title": "Pump", "hours": %q}]`, c[1]))
	}
}
