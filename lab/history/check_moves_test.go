package history

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
)

// newJourney returns a story in which a record moves from the north to the east. Bo follows both, and has two late edits on
// their way, of which he made the second after the record had left. Cy follows only the east, and Di both.
func newJourney(t *testing.T) *story {
	s := &story{events: map[string]*Event{}}
	for _, entry := range incident(t)[:6] {
		s.add(fmt.Sprint("publish ", entry.Number), Event{Catalog: &Catalog{Entry: entry, Start: 1, End: 2}})
	}
	valve := fields{"title": "Valve", "depth_cm": 250, "address": "5 High St"}
	s.edit("create", EditID{north, "ana", 7, 1}, 1, Op{Op: "create", ID: "i1", Set: valve}, 1, 0, 10, 20)
	moved := []Op{{Op: "create", Collection: "inspections", ID: "i1"}}
	s.add("leave", Event{Logged: &Logged{EditID: EditID{Space: north}, Position: 2, Version: 1, Revision: 6, Ops: moved, MovedTo: east, Time: 40}})
	s.add("arrive", Event{Logged: &Logged{EditID: EditID{Space: east}, Position: 1, Version: 1, Revision: 6, Ops: moved, MovedFrom: north, Time: 40}})
	for i, set := range []fields{{"address": "9 Low Rd"}, {"fax": "0113"}} {
		name, n := fmt.Sprint("late ", i), uint64(i)
		s.edit(name, EditID{north, "bo", 8, n + 1}, 1, Op{Op: "update", ID: "i1", Set: set}, n+3, n+1, Time(50+i), 500)
		sent := s.events[name+" logged"].Logged
		s.events[name].Edit.Seen = sent.Seen
		forwarded := *sent
		forwarded.Space, forwarded.Via, forwarded.Position, forwarded.Seen = east, north, n+2, 0
		sent.Ops = []Op{{Op: opForward, Collection: "inspections", ID: "i1"}}
		s.add(name+" forwarded", Event{Logged: &forwarded})
	}
	look := func(name, author, space string, cursor uint64, start Time, docs ...fields) {
		s.read(name, author, 1, cursor, start, docs...)
		s.events[name].Read.Space, s.events[name].Read.Local = space, true
	}
	look("bo north", "bo", north, 2, 60)
	look("bo east", "bo", east, 1, 70, atVersion1("9 Low Rd"))
	look("cy east", "cy", east, 1, 70, atVersion1("5 High St"))
	look("di north", "di", north, 2, 60)
	look("di east", "di", east, 1, 70)
	s.add("north audit", Event{Audit: &Audit{Space: north, Head: 4, Revision: 6}})
	s.add("east audit", Event{Audit: &Audit{Space: east, Head: 3, Revision: 6}})
	return s
}

func TestReadsAreCheckedWhileEditsAreOnTheirWay(t *testing.T) {
	for name, test := range map[string]struct {
		change func(s *story)
		breaks Promise
	}{
		"as it is":                      {func(*story) {}, ""},
		"a blind edit is shown":         {func(s *story) { s.doc("bo east")["fax"] = "0113" }, ""},
		"the other edit is not":         {func(s *story) { s.doc("bo east")["address"] = "5 High St" }, OwnReads},
		"the old copy is still shown":   {func(s *story) { s.events["bo north"].Read.Records = s.events["bo east"].Read.Records }, WorkIsKept},
		"the only copy is withheld":     {func(s *story) { s.events["cy east"].Read.Records = nil }, Visible},
		"a copy is withheld after sync": {func(s *story) { s.events["di north"].Read.Local = false }, Visible},
	} {
		s := newJourney(t)
		test.change(s)
		if report := s.check(t, 1); test.breaks == "" && !report.OK() || test.breaks != "" && report.Broken[test.breaks] == 0 {
			t.Errorf("%s: %s", name, report)
		}
	}
}

// Bo's second edit is not shown in the east. It replaces a covered write to another, and so says
// that he has seen the north only as far as a position at which the first was still there.
func TestAnEditThatMissedACoveredWriteIsBlindOnlyIfItsRecordHadLeft(t *testing.T) {
	for reached, breaks := range map[uint64]Promise{0: OwnReads, 2: ""} {
		s := newJourney(t)
		s.events["late 1"].Edit.Seen, s.events["late 1"].Edit.Reached, s.events["late 1 logged"].Logged.Seen = 1, reached, 1
		if report := s.check(t, 1); breaks == "" && !report.OK() || breaks != "" && report.Broken[breaks] == 0 {
			t.Errorf("having reached %d: %s", reached, report)
		}
	}
}

// The east gives the moved record a photo, and both move on. Bo updates that photo through the north, which never had it.
func TestAnEditNeedFollowOnlyARecordThatItsSpaceHasHad(t *testing.T) {
	const south = "south:crew"
	photo := func(op string) Op {
		return Op{Op: op, Collection: "inspections.photos", ID: "p1", Set: fields{"url": op}}
	}
	for name, test := range map[string]struct {
		op       Op
		isHisOwn bool // the photo's create went through the north after all
		breaks   Promise
	}{
		"the photo":     {photo("update"), false, ""},
		"his own photo": {photo("update"), true, WorkIsKept},
		"the record":    {Op{Op: "update", ID: "i1", Set: fields{"fax": "1"}}, false, WorkIsKept},
	} {
		s := newJourney(t)
		s.edit("photo", EditID{east, "cy", 9, 1}, 1, Op{}, 4, 3, 600, 610)
		created := photo("create")
		created.Parent, created.Position = "i1", "a0"
		s.events["photo"].Edit.Ops[0], s.events["photo logged"].Logged.Ops[0] = created, created
		moved := []Op{{Op: "create", Collection: "inspections", ID: "i1"}, {Op: "create", Collection: created.Collection, ID: "p1"}}
		s.add("leave again", Event{Logged: &Logged{EditID: EditID{Space: east}, Position: 5, Version: 1, Revision: 6, Ops: moved, MovedTo: south, Time: 900}})
		s.add("arrive again", Event{Logged: &Logged{EditID: EditID{Space: south}, Position: 1, Version: 1, Revision: 6, Ops: moved, MovedFrom: east, Time: 900}})
		s.add("south audit", Event{Audit: &Audit{Space: south, Head: 1, Revision: 6}})

		s.edit("stray", EditID{north, "bo", 8, 3}, 1, test.op, 5, 4, 700, 710)
		s.events["stray"].Edit.Ops[0].Collection = cmp.Or(test.op.Collection, "inspections")
		sent, verdict := s.events["stray logged"].Logged, s.events["stray verdict"].Verdict
		refused := *sent
		refused.Space, refused.Via, refused.Position, refused.Seen, refused.Ops = east, north, 6, 0, nil
		sent.Ops, verdict.Code, verdict.Reason = []Op{{Op: opForward, Collection: created.Collection, ID: test.op.ID}}, "forbidden", "it did not come along"
		s.add("stray refused", Event{Logged: &refused})
		s.events["north audit"].Audit.Head, s.events["east audit"].Audit.Head = 5, 6
		if test.isHisOwn {
			s.drop("photo", "photo verdict", "photo logged")
			s.events["late 1"].Edit.Ops, s.events["late 1 forwarded"].Logged.Ops = []Op{created}, []Op{created}
			s.events["late 1 logged"].Logged.Ops = []Op{{Op: opForward, Collection: created.Collection, ID: "p1"}}
			s.events["leave again"].Logged.Position, refused.Position, s.events["east audit"].Audit.Head = 4, 5, 5
		}
		report := s.check(t, 1)
		if test.breaks == "" && !report.OK() || test.breaks != "" && !strings.Contains(report.String(), "that its record had left") {
			t.Errorf("%s: %s", name, report)
		}
	}
}

// Bo's second edit also writes to a record that his device is withholding, and so is as old as that one's arrival. It must carry
// its cursor all the same, and no later one.
func TestAnEditToAWithheldRecordIsBlindOnlyIfItCarriesItsCursor(t *testing.T) {
	for reached, breaks := range map[uint64]Promise{0: OwnReads, 2: "", 3: NoQuietOverwrite} {
		s := newJourney(t)
		late := s.events["late 1"].Edit
		late.Seen, late.Cursor, late.Reached, s.events["late 1 logged"].Logged.Seen = 1, 2, reached, 1
		if report := s.check(t, 1); breaks == "" && !report.OK() || breaks != "" && report.Broken[breaks] == 0 {
			t.Errorf("having reached %d: %s", reached, report)
		}
	}
}

// Ed still shows the record in the north when he edits it in the east. The old copy may lack that edit only if the new one was withheld.
func TestTheOldCopyNeedNotShowAnEditToTheWithheldOne(t *testing.T) {
	for seen, breaks := range map[uint64]Promise{0: "", 1: OwnReads} {
		s := newJourney(t)
		s.edit("early", EditID{east, "ed", 9, 1}, 1, Op{Op: "update", ID: "i1", Set: fields{"notes": "Leak"}}, 4, seen, 60, 600)
		s.events["early"].Edit.Seen, s.events["early"].Edit.Reached, s.events["east audit"].Audit.Head = seen, 1, 4
		s.read("ed north", "ed", 1, 1, 70, atVersion1("5 High St"))
		s.events["ed north"].Read.Local = true
		if report := s.check(t, 1); breaks == "" && !report.OK() || breaks != "" && report.Broken[breaks] == 0 {
			t.Errorf("having seen %d: %s", seen, report)
		}
	}
}

// Bo's first late edit gives the record a city, and his second corrects that. Only if the east has refused the first may the
// second be logged with its base. No device need have recorded that verdict.
func TestACorrectionMayTakeTheBaseOfAWriteThatAnotherSpaceHasRefused(t *testing.T) {
	for _, isRefused := range []bool{true, false} {
		s := newJourney(t)
		s.drop("bo north", "bo east", "cy east", "di north", "di east", "late 0 verdict")
		for i, city := range [][2]any{{nil, "Leeds"}, {"Leeds", "York"}} {
			name, op := fmt.Sprint("late ", i), Op{Op: "update", Collection: "inspections", ID: "i1", Set: fields{"city": city[1]}, Base: fields{"city": city[0]}}
			made, forwarded := s.events[name].Edit, s.events[name+" forwarded"].Logged
			made.Version, forwarded.Version, s.events[name+" logged"].Logged.Version = 2, 2, 2
			op.OnTop = i == 1
			made.Ops = []Op{op}
			op.OnTop, op.Base = false, fields{"city": nil}
			forwarded.Ops = []Op{op}
		}
		if isRefused {
			s.events["late 0"].Edit.Expect, s.events["late 0 forwarded"].Logged.Ops = "rule_refused", nil
		}
		if report := s.check(t, 1); strings.Contains(report.String(), "not logged as it was written") == isRefused {
			t.Errorf("refused %v: %s", isRefused, report)
		}
	}
}
