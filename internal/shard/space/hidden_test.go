package space

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestACreateTakesNoRecordThatItsCollectionHides(t *testing.T) {
	y := startYardOf(t, `{create: extras, fields: {kind: string, value: string}}`,
		`{partition: extras, into: alarms, where: 'kind == "alarm"'}, {remove: alarms.kind},
		 {partition: extras, into: tags, where: 'kind == "tag"'}, {remove: tags.kind}, {drop: extras}`,
		`{add: tags.private, type: bool, default: false}, {filter: tags, for: older, where: '!private'}`)
	send := func(want lens.Code, w Writer, version uint32, seen uint64, named lens.NamedOp) {
		t.Helper()
		y.sent[yardWriter{w, crew}]++
		run := y.run(y.sent[yardWriter{w, crew}], version)
		run.Edits = wire.MakeEdits(bodyOf(seen, must.Get(y.translator.Load().Resolve(version, []lens.NamedOp{named}))...))
		if got := append(y.follow(batchOf(w, run)).Rejections, wire.Rejection{})[0]; got.Code != want {
			t.Errorf("%+v got %+v, want the code %q", named, got, want)
		} else if want == lens.IDTaken && (len(got.Taken) != 1 || got.Taken[0].ID != named.ID) {
			t.Errorf("%+v got a verdict that names %v", named, got.Taken)
		}
	}
	value := map[string]any{"value": "new"}
	send("", office, 2, 0, op("create", "alarms", "a", nil))
	send(lens.IDTaken, van, 2, 0, op("create", "tags", "a", value))
	send(lens.RecordMissing, van, 2, 0, op("update", "tags", "a", value))
	send(lens.RecordMissing, van, 2, 1, op("delete", "tags", "a", nil))
	send(lens.IDTaken, van, 2, y.head(), op("create", "tags", "a", value))
	send("", van, 2, y.head(), op("update", "alarms", "a", value)) // it has heard the verdict by now
	send("", van, 2, 0, op("create", "alarms", "a", value))

	send("", office, 2, 0, op("create", "alarms", "gone", nil))
	send("", office, 2, 0, op("delete", "alarms", "gone", nil))
	send(lens.IDTaken, van, 2, 0, op("create", "tags", "gone", value))
	send(lens.RecordMissing, van, 2, 0, op("restore", "tags", "gone", nil))

	send("", office, 3, 0, op("create", "tags", "t", nil))
	shown := y.head()
	send("", office, 3, shown, op("update", "tags", "t", map[string]any{"private": true}))
	send(lens.IDTaken, van, 2, 0, op("create", "tags", "t", value))
	send("", van, 2, shown, op("create", "tags", "t", value)) // this one is a late update
}

// A restore has made seen 0 in each edit.
func TestAnEditThatNamesTheLastRejectedCreateIsForTheOtherRecord(t *testing.T) {
	d := depot{startYardOf(t, `{create: extras, fields: {kind: string, value: string}}`,
		`{partition: extras, into: alarms, where: 'kind == "alarm"'}, {remove: alarms.kind}`)}
	send := func(want lens.Code, w Writer, named lens.NamedOp, follows ...lens.Followed) {
		t.Helper()
		ops := must.Get(d.translator.Load().Resolve(2, []lens.NamedOp{named}))
		ops[0].Follows = lens.MakeFollows(follows...)
		if got := d.sendNew(w, wire.Edit{Ops: ops}); got != want {
			t.Errorf("%+v after %+v got %q, want %q", named, follows, got, want)
		}
	}
	create, update := op("create", "extras", "a", map[string]any{"kind": "tag"}), op("update", "alarms", "a", map[string]any{"value": "new"})
	send("", office, op("create", "alarms", "a", nil))
	send(lens.IDTaken, van, create)
	send(lens.RecordMissing, van, update, lens.Followed{Launch: van.Launch, Seq: 1}) // it was pending then
	send("", van, update, lens.Heard(crew, van.Launch, 1))
	send(lens.IDTaken, van, create)
	send(lens.RecordMissing, van, update, lens.Heard(crew, van.Launch, 1))
	send("", van, update, lens.Heard(crew, van.Launch, 1), lens.Heard(crew, van.Launch, 4))
}

// A restore has lost the rejection, and the space's mark of it.
func TestAnEditThatRestsOnARejectedCreateSparesTheOtherRecord(t *testing.T) {
	d := depot{startYardOf(t, `{create: extras, fields: {kind: string, value: string}}`,
		`{partition: extras, into: alarms, where: 'kind == "alarm"'}, {remove: alarms.kind}`)}
	send := func(want lens.Code, w Writer, named lens.NamedOp, uncreated string, ticket uint64) {
		t.Helper()
		ops := must.Get(d.translator.Load().Resolve(2, []lens.NamedOp{named}))
		if ops[0].Follows = lens.MakeFollows(lens.Uncreated(crew, ops[0].Table, uncreated)); ticket != 0 {
			ops[0].SetRepeats(ticket)
		}
		if got := d.sendNew(w, wire.Edit{Ops: ops}); got != want {
			t.Errorf("%+v got %q, want %q", named, got, want)
		}
	}
	value := map[string]any{"value": "new"}
	send("", office, op("create", "alarms", "a", nil), "", 0)
	send(lens.RecordMissing, van, op("update", "extras", "a", value), "a", 0)
	send(lens.RecordMissing, van, op("delete", "extras", "a", nil), "a", 0)
	send("", van, op("update", "alarms", "a", value), "b", 0) // it only mentions that one

	send("", van, op("create", "extras", "b", nil), "", 7) // the restore has lost the other record too, so a retry succeeds
	send("", van, op("update", "extras", "b", value), "b", 8)
}
