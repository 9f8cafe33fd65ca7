package api_test

import "testing"

func TestALateEditAttachesNothingToARecordOfTheNewSpace(t *testing.T) {
	t.Parallel()
	const ref = `{type: ref, to: inspections, on_delete: cascade}`
	s, spaces := startTwoVersions(t, `{create: inspections, fields: {under: `+ref+`}}, {create: memos, fields: {first: `+ref+`, loose: string}}`,
		`{embed: memos, into: inspections.memos, parent: loose}`), crews(t)
	office := s.desk("office", spaces[0])
	office.send(1, create("moves", `{}`), create("follows", `{}`), op("create", "memos", "m", `{"first": "moves"}`))
	s.desk("cleo", spaces[1]).send(1, create("theirs", `{}`)).verdicts("applied")
	for _, id := range []string{"moves", "follows"} {
		s.tour(id, spaces[0], spaces[1])
	}
	office.send(1, update("moves", `{"under": "theirs"}`), op("update", "memos", "m", `{"loose": "theirs"}`),
		update("moves", `{"under": "follows"}`)).verdicts("record_missing", "record_missing", "applied")
	s.get("/v1/spaces/" + spaces[1] + "/rejections").says("theirs")
}
