package api_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// Ana and Bo both change the city. The first lens has the parts the wrong way round, so they have no conflict until amend is called.
func startWithHiddenRace(t *testing.T, space string) (s *server, amend func()) {
	split := func(into string) model.File {
		return version(2, `{split: inspections.address, into: [`+into+`], separator: ", "}`)
	}
	s = startWith(t, version(1, "{create: inspections, fields: {address: string}}"), split("city, street"))
	s.desk("office", space).send(1, create("j", `{"address": "Elm, Elm"}`)).verdicts("applied")
	ana, bo := s.desk("ana", space).look(), s.desk("bo", space).look()
	ana.send(2, save(`{"city": "Hull"}`, `{"city": "Elm"}`)).verdicts("applied")
	bo.send(1, save(`{"address": "Elm, York"}`, `{"address": "Elm, Elm"}`)).verdicts("applied")
	s.conflictsIn(space).omits("ana")
	return s, func() { s.post("amend", model.Amend{File: split("street, city")}).has(`{}`) }
}

func (s *server) awaitText(path, text string) answer {
	s.t.Helper()
	eventually(s.t, path+" says "+text, func() bool { return strings.Contains(string(s.get(path).body), text) })
	return s.get(path)
}

func TestAConflictThatARepairOpensIsListedAfterAReadersCursor(t *testing.T) {
	t.Parallel()
	space := crews(t)[0]
	s, amend := startWithHiddenRace(t, space)
	path, cursor := "/v1/spaces/"+space+"/conflicts?version=1", s.conflictsIn(space).header.Get(model.CursorHeader)
	amend()
	repaired := s.awaitText(path, "ana").header.Get(model.CursorHeader)
	s.get(path + "&after=" + cursor).has(`{"conflicts": [{"lost": {"subject": "ana"}}]}`)
	s.get(path + "&after=" + repaired).has(`{}`).omits("ana")
}

func TestARepairTellsALoserInTheSpaceThatTheRecordHasLeft(t *testing.T) {
	t.Parallel()
	spaces := crews(t)
	s, amend := startWithHiddenRace(t, spaces[0])
	s.move("j", spaces[0], spaces[1]).has(`{}`)
	amend()
	s.awaitText("/v1/spaces/"+spaces[0]+"/conflicts?version=1&writer=ana", "ana").has(`{"conflicts": [{"moved": true, "lost": {"subject": "ana"}}]}`)
}
