package history

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Each of these spoils the story in one way.
var badHistories = []struct {
	breaks Promise
	name   string
	spoil  func(s *story)
}{
	{Durable, "an acknowledged edit is not in the log", func(s *story) {
		s.drop("offline logged")
		s.events["east audit"].Audit.Head = 1
	}},
	{Durable, "the log shrinks", func(s *story) { s.events["east audit"].Audit.Head = 1 }},
	{Durable, "a position is used again", func(s *story) {
		s.again("offline").Author = "cy"
	}},
	{Durable, "an edit is changed on its way", func(s *story) {
		s.log["elsewhere"].ops[0].Writes[0].Set = setOf(1, "title", "Pomp")
	}},

	{Visible, "a read is stale", func(s *story) { r := s.events["first read"].Read; r.Start, r.End = 55, 58 }},
	{Visible, "a read sees an edit before it is made", func(s *story) {
		r := s.events["second read"].Read
		r.Start, r.End = 36, 38
	}},
	{Visible, "a read goes back on an earlier read", func(s *story) {
		s.drop("city verdict")
		r := s.events["first read"].Read
		r.Start, r.End = 110, 115
	}},
	{Visible, "a read is translated wrongly", func(s *story) { s.doc("second read")["street"] = "5 High St, Leeds" }},
	{Visible, "a read misses a record", func(s *story) { s.events["second read"].Read.Records = nil }},
	{Visible, "the log contradicts the order of two edits", func(s *story) { s.events["address"].Edit.Start = 145 }},
	{Visible, "a device's view goes back", func(s *story) {
		s.read("later", "bo", 2, 2, 700, atVersion2("5 High St", "York"))
		s.events["later"].Read.Local = true
	}},

	{OneVerdict, "an edit is applied twice", func(s *story) {
		s.again("elsewhere").Position, s.log["offline"].Position, s.events["east audit"].Audit.Head = 2, 3, 3
	}},
	{OneVerdict, "a verdict changes", func(s *story) {
		s.add("again", Event{Verdict: &Verdict{EditID: s.events["missing"].Edit.EditID, Time: 800}})
	}},
	{OneVerdict, "a rejection has no ground", func(s *story) { s.rewrite("missing", Op{Op: "delete", Collection: "inspections", ID: "i1"}, 3) }},
	{OneVerdict, "a rejection has the wrong code", func(s *story) { s.events["missing verdict"].Verdict.Code = "invalid" }},
	{OneVerdict, "a rejection has no reason", func(s *story) { s.events["missing verdict"].Verdict.Reason = "" }},
	{OneVerdict, "a rejected edit takes effect", func(s *story) {
		s.log["missing"].Code = ""
	}},
	{OneVerdict, "a forbidden edit is applied", func(s *story) { s.events["city"].Edit.Expect = "forbidden" }},
	{OneVerdict, "a device forgets a rejected edit", func(s *story) { s.events["bo settled"].Settled.Kept.Rejected = nil }},
	{OneVerdict, "the log has an edit that nobody made", func(s *story) { s.drop("offline", "offline verdict") }},
	{OneVerdict, "an edit gets no verdict", func(s *story) {
		s.add("lost", Event{Edit: &Edit{EditID: EditID{north, "bo", 8, 3}, Version: 2, Start: 550}})
	}},

	{Preserved, "an old version's write clears a newer field", func(s *story) {
		s.events["missing"].Edit.Start, s.events["before amend"].Read.Cursor = 201, 3
		s.events["missing verdict"].Verdict.Time, s.doc("before amend")["priority"] = 210, 3.0
	}},

	{Ordered, "two edits swap places", func(s *story) {
		s.log["elsewhere"].Position, s.log["offline"].Position = 2, 1
	}},
	{Ordered, "an edit overtakes one in another space", func(s *story) { s.events["elsewhere verdict"].Verdict.Time = 90 }},
	{Ordered, "an edit is passed over", func(s *story) {
		s.drop("elsewhere verdict", "elsewhere logged")
		s.log["offline"].Position, s.events["east audit"].Audit.Head = 1, 1
	}},

	{OwnReads, "a pending edit does not show", func(s *story) { s.doc("own read")["address"] = "5 High St, Leeds" }},
	{Converged, "two devices on one version differ", func(s *story) { s.doc("bo final")["city"] = "York" }},
	{OneState, "a version ends in another state", func(s *story) { s.doc("after amend")["title"] = "Gate" }},

	{Window, "a supported version is refused", func(s *story) { s.events["refusal"].Refusal.Time = 390 }},
	{Window, "a retired app syncs", func(s *story) {
		s.events["upgrade"].Launch.Version = 1
		r := s.events["ana final"].Read
		r.Version, r.Records = 1, []fields{atVersion1("9 Low Rd, Hull")}
	}},
	{Window, "an upgrade loses the queue", func(s *story) {
		s.drop("offline verdict", "offline logged")
		s.events["east audit"].Audit.Head = 1
	}},

	{Rollback, "a read misses an amendment", func(s *story) { s.doc("after amend")["depth_m"] = 25.0 }},
	{Rollback, "the catalog forks", func(s *story) {
		other := *s.events["retire 1"].Catalog
		other.Entry.Number = 2
		s.add("other", Event{Catalog: &other})
	}},

	{Log, "an edit is logged under another version", func(s *story) { s.log["offline"].Version = 2 }},
	{Log, "an edit is ahead of its migration", func(s *story) { s.log["elsewhere"].Revision = 0 }},
	{Log, "a shard lacks a catalog entry", func(s *story) { s.events["east audit"].Audit.Revision = 7 }},

	{NoQuietOverwrite, "the loser is not told", func(s *story) { s.events["bo settled"].Settled.Kept.Conflicts = nil }},
	{NoQuietOverwrite, "the winner is not told", func(s *story) { s.events["ana settled"].Settled.Kept.Conflicts = nil }},
	{NoQuietOverwrite, "the history has another value", func(s *story) {
		s.events["north audit"].Audit.Conflicts[0].Value = "Hull"
	}},
	{NoQuietOverwrite, "a seen write is called a conflict", func(s *story) {
		s.rewrite("address", s.events["address"].Edit.Ops[0], 2)
		s.drop("own read")
	}},
	{NoQuietOverwrite, "a device claims to have seen what it overwrites", func(s *story) {
		s.rewrite("address", s.events["address"].Edit.Ops[0], 2)
		s.hushUp()
	}},
	{NoQuietOverwrite, "the leader finds no conflict", (*story).hushUp},
	{Durable, "the leader leaves out a write", func(s *story) {
		s.log["elsewhere"].Effects = []lens.Effect{{Omitted: []schema.Slot{setOf(1, "title", "").Slot}}}
	}},
	{Durable, "the leader skips a write that is later replaced", func(s *story) {
		for i, title := range []string{"Tap", "Gate"} {
			id, n := s.events["offline"].Edit.EditID, uint64(i)
			id.Seq += n + 1
			s.edit(title, id, 2, Op{Op: "create", ID: "i3", Set: fields{"title": title}}, n+3, 2, Time(530+i), 540)
		}
		s.log["Tap"].Effects, s.events["east audit"].Audit.Head = []lens.Effect{{Kind: lens.Skip}}, 4
	}},
	{Preserved, "the leader changes another field", func(s *story) {
		s.log["offline"].Effects = []lens.Effect{{Cells: []lens.Cell{{Set: setOf(1, "title", "Gate")}}}}
	}},

	{Incomplete, "the witness missed a position", func(s *story) { s.drop("city logged") }},
	{Incomplete, "the witness did not finish", func(s *story) { s.drop("east audit") }},
	{Incomplete, "the catalog has a gap", func(s *story) { s.drop("publish 3") }},
}

// hushUp takes the story's conflict out of the log, and away from all who tell of it.
func (s *story) hushUp() {
	s.log["address"].Effects, s.events["north audit"].Audit.Conflicts = nil, nil
	s.events["ana settled"].Settled.Kept.Conflicts, s.events["bo settled"].Settled.Kept.Conflicts = nil, nil
}
