package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// newJourney returns a story in which a record moves from the north to the east, with its photo. Bo follows both, and has two late
// edits on their way. Cy follows only the east, and Di both.
func newJourney(t *testing.T) *story {
	s := &story{events: map[string]*Event{}, log: map[string]*entry{}}
	for _, entry := range incident(t)[:6] {
		s.add(fmt.Sprint("publish ", entry.Number), Event{Catalog: &Catalog{Entry: entry, Start: 1, End: 2}})
	}
	valve := fields{"title": "Valve", "depth_cm": 250, "address": "5 High St"}
	s.edit("create", EditID{north, "ana", 7, 1}, 1, Op{Op: "create", ID: "i1", Set: valve}, 1, 0, 10, 20)
	s.edit("photo", EditID{north, "ana", 7, 2}, 1, Op{Op: "create", Collection: "inspections.photos", ID: "p1", Parent: "i1", Set: fields{"url": "u"}}, 2, 0, 11, 20)
	var freezes, puts, drops []lens.Effect
	for _, name := range []string{"create", "photo"} {
		op, whole := &s.log[name].ops[0], new(lens.Record)
		lens.Install(whole, &lens.Step{Op: op, Stamp: lens.Stamp{Position: s.log[name].Position, Version: 1}})
		whole.Home, whole.Arrived = north, 4
		freezes = append(freezes, lens.Effect{Kind: lens.Freeze, Record: op.Address})
		puts = append(puts, lens.Effect{Kind: lens.Put, Record: op.Address, Whole: whole, Space: north})
		drops = append(drops, lens.Effect{Kind: lens.Drop, Record: op.Address, Space: east})
	}
	s.logged("freeze", wire.Change{Space: north, Position: 3}, freezes...)
	s.logged("arrive", wire.Change{Space: east, Position: 4, Skipped: 3}, puts...)
	s.logged("leave", wire.Change{Space: north, Position: 4}, drops...)
	for i, set := range []fields{{"address": "9 Low Rd"}, {"fax": "0113"}} {
		name, n := fmt.Sprint("late ", i), uint64(i)
		s.edit(name, EditID{north, "bo", 8, n + 1}, 1, Op{Op: "update", ID: "i1", Set: set}, n+5, 2, Time(50+i), 500)
		e := s.log[name]
		e.Change.Space, e.Via, e.ops[0].Home = east, north, north
	}
	look := func(name, author, space string, cursor uint64, others map[string]uint64, changes ...fields) {
		s.read(name, author, 1, cursor, 70)
		r := s.events[name].Read
		for _, changed := range changes {
			r.Records = append(r.Records, atVersion1("5 High St"))
			r.Records[0]["photos"] = []fields{{"id": "p1", "url": "u", "caption": nil}}
			maps.Copy(r.Records[0], changed)
		}
		r.Space, r.Local, r.Others = space, true, others
	}
	look("bo north", "bo", north, 4, map[string]uint64{east: 4})
	look("bo east", "bo", east, 4, map[string]uint64{north: 4}, fields{"address": "9 Low Rd", "fax": "0113"})
	look("cy east", "cy", east, 4, nil, fields{})
	look("di north", "di", north, 2, map[string]uint64{east: 4})
	s.add("north audit", Event{Audit: &Audit{Space: north, Head: 4, Revision: 6}})
	s.add("east audit", Event{Audit: &Audit{Space: east, Head: 6, Revision: 6}})
	return s
}

func TestMovesAreChecked(t *testing.T) {
	if report := newJourney(t).check(t, 1); !report.OK() || report.Moves != 1 || report.Forwarded != 2 {
		t.Fatal(report)
	}
	stays := func(s *story, position uint64) {
		e := s.log["late 1"]
		e.Change.Space, e.Via, e.ops[0].Home, e.Position = north, "", "", position
		s.events["north audit"].Audit.Head, s.events["east audit"].Audit.Head = 5, 5
	}
	for want, spoil := range map[string]func(s *story){
		"does not read its own edit": func(s *story) { s.doc("bo east")["address"] = "5 High St" },
		`"i1" reads as null`:         func(s *story) { s.events["cy east"].Read.Records = nil },
		"and should read as null":    func(s *story) { s.events["di north"].Read.Records = s.events["cy east"].Read.Records },
		"not the view":               func(s *story) { s.events["bo north"].Read.Records = s.events["bo east"].Read.Records },
		"ends in both":               func(s *story) { s.log["leave"].Effects = nil },
		"not arrived in the other":   func(s *story) { s.log["arrive"].Effects = s.log["arrive"].Effects[:1] },
		"without leaving another":    func(s *story) { s.log["freeze"].Effects = nil },
		"the server did not change":  func(s *story) { s.log["arrive"].Effects[0].Whole.Cells = nil },
		"in the wrong order":         func(s *story) { s.log["late 0"].Position, s.log["late 1"].Position = 6, 5 },
		"that was leaving its space": func(s *story) { stays(s, 4); s.log["leave"].Position = 5 },
		"that its record had left":   func(s *story) { stays(s, 5); s.log["late 1"].Code = lens.RecordMissing },
		"decided twice":              func(s *story) { s.again("late 1").Position, s.events["east audit"].Audit.Head = 7, 7 },
		"and its parent": func(s *story) {
			for _, step := range []string{"freeze", "arrive", "leave"} {
				s.log[step].Effects = s.log[step].Effects[:1]
			}
		},
	} {
		s := newJourney(t)
		spoil(s)
		if report := s.check(t, 1); !strings.Contains(report.String(), want) {
			t.Errorf("the report lacks %q: %s", want, report)
		}
	}
}

// Bo has heard no verdict, and the copy holds the second of his two writes to the address.
func TestAnOpMustLeaveTheShowOnceTheCopyHasPassedIt(t *testing.T) {
	for _, code := range []lens.Code{"", lens.TooLarge} {
		for address, isRight := range map[string]bool{"2 Mill Ln": true, "9 Low Rd": false} {
			s := newJourney(t)
			s.rewrite("late 1", Op{Op: "update", Collection: "inspections", ID: "i1", Set: fields{"address": "2 Mill Ln"}}, 2)
			s.log["late 1"].ops[0].Home, s.log["late 0"].Code, s.events["late 0"].Edit.Expect = north, code, string(code)
			s.drop("late 0 verdict")
			s.events["bo east"].Read.Cursor, s.doc("bo east")["address"], s.doc("bo east")["fax"] = 6, address, nil
			if report := s.check(t, 1); report.OK() != isRight {
				t.Errorf("with the code %q and the address %q: %s", code, address, report)
			}
		}
	}
}

// Cy creates the record that has arrived, and the edit is lost before it is decided.
func TestACreateOfARecordThatHasMovedIsNeverOnShow(t *testing.T) {
	for address, isRight := range map[string]bool{"5 High St": true, "2 Mill Ln": false} {
		s := newJourney(t)
		s.edit("taken", EditID{north, "cy", 9, 1}, 1, Op{Op: "create", ID: "i1", Set: fields{"address": "2 Mill Ln"}}, 7, 4, 60, 500)
		s.drop("taken verdict", "taken logged")
		s.doc("cy east")["address"] = address
		read := *s.events["cy east"]
		s.drop("cy east")
		s.add("cy east again", read)
		if report := s.check(t, 1); report.OK() != isRight {
			t.Errorf("with the address %q: %s", address, report)
		}
	}
}

// The record goes on from the east to the west, while Di's copy of the north still has it.
func TestAnOldCopyStaysHiddenOnceANewerOneHasLeft(t *testing.T) {
	const west = "west:crew"
	for _, c := range []struct {
		eastCursor             uint64
		hasSeenIt, shows, isOK bool
	}{{8, true, false, true}, {8, true, true, false}, {8, false, true, true}, {8, false, false, true}, {0, false, false, false}} {
		s := newJourney(t)
		onward := func(step, other string) []lens.Effect {
			effects := slices.Clone(s.log[step].Effects)
			for i := range effects {
				if effects[i].Space = other; effects[i].Whole != nil {
					effects[i].Whole = effects[i].Whole.Clone()
					effects[i].Whole.Arrived = 8
				}
			}
			return effects
		}
		s.drop("late 0", "late 0 verdict", "late 0 logged", "late 1", "late 1 verdict", "late 1 logged", "bo east")
		s.logged("freeze again", wire.Change{Space: east, Position: 7, Skipped: 2}, onward("freeze", "")...)
		s.logged("arrive again", wire.Change{Space: west, Position: 8, Skipped: 7}, onward("arrive", east)...)
		s.logged("leave again", wire.Change{Space: east, Position: 8}, onward("leave", west)...)
		s.add("west audit", Event{Audit: &Audit{Space: west, Head: 8, Revision: 6}})
		s.events["east audit"].Audit.Head = 8
		late, early := s.events["di north"].Read, s.events["cy east"].Read
		if late.ID, late.Others[east], late.Start, late.End = "i1", c.eastCursor, 90, 95; c.hasSeenIt {
			early.Author = "di"
		}
		if c.shows {
			late.Records = early.Records
		}
		if report := s.check(t, 1); report.OK() != c.isOK {
			t.Errorf("%+v: %s", c, report)
		}
	}
}

// A program writes to the east before the record has ever been there.
func TestAProgramsIDMeansNoRecordThatArrivesOnlyLater(t *testing.T) {
	for code, isRight := range map[lens.Code]bool{lens.RecordMissing: true, "": false} {
		s := newJourney(t)
		s.drop("photo", "photo verdict", "photo logged", "bo east", "cy east")
		for _, step := range []string{"freeze", "arrive", "leave"} {
			s.log[step].Effects = s.log[step].Effects[:1]
		}
		s.edit("early", EditID{east, "office", 0, 1}, 1, Op{Op: "update", ID: "i1", Set: fields{"notes": "Seized"}}, 2, 1, 21, 25)
		e, verdict := s.log["early"], s.events["early verdict"].Verdict
		e.Change.Space, e.Via, e.Writer, e.Code = north, east, program.Writer("", "office", east), code
		verdict.Code, verdict.Reason = string(code), string(code)
		if report := s.check(t, 1); report.OK() != isRight {
			t.Errorf("with the code %q: %s", code, report)
		}
	}
}

// Bo follows only the north, and his copy of that is from before the move. His late edits were applied in the east.
func TestAVerdictHidesAnOldCopyOnlyIfItsDeviceMayKnowIt(t *testing.T) {
	for name, change := range map[string]func(s *story){
		"heard":   func(*story) {},
		"unheard": func(s *story) { s.events["bo north"].Read.Start, s.events["bo north"].Read.End = 70, 75 },
		"forgotten": func(s *story) {
			s.add("back", Event{Launch: &Launch{Author: "bo", Version: 1, Time: 550, Backup: 40}})
			again := *s.events["bo north"]
			s.drop("bo north")
			s.add("bo again", again)
		},
	} {
		s := newJourney(t)
		s.drop("bo east")
		read := s.events["bo north"].Read
		read.ID, read.Cursor, read.Others, read.Start, read.End = "i1", 2, nil, 600, 605
		change(s)
		if report := s.check(t, 1); report.OK() != (name == "heard") || !report.OK() && !strings.Contains(report.String(), `"i1" reads as null`) {
			t.Errorf("%s: %s", name, report)
		}
	}
}

// Bo's late photo is rejected in the east, before Cy's with the same id is decided.
func TestAnIDIsKeptOnlyForAnotherSpacesChild(t *testing.T) {
	for name, c := range map[string]struct {
		space, id string
		made      Time
		isOK      bool
	}{
		"it is kept":             {east, "p2", 60, true},
		"Cy's has another id":    {east, "p3", 60, false},
		"Cy's is made later":     {east, "p2", 950, false},
		"Cy's has the same home": {north, "p2", 60, false},
	} {
		s := newJourney(t)
		photo := Op{Op: "create", Collection: "inspections.photos", ID: "p2", Parent: "i1", Set: fields{"url": "u"}}
		s.drop("bo east", "cy east")
		s.rewrite("late 1", photo, 2)
		s.log["late 1"].ops[0].Home, s.log["late 1"].Code = north, lens.IDTaken
		verdict := s.events["late 1 verdict"].Verdict
		verdict.Code, verdict.Reason = string(lens.IDTaken), "taken"
		photo.ID = c.id
		s.edit("namesake", EditID{c.space, "cy", 9, 1}, 1, photo, 7, 4, c.made, 990)
		s.drop("namesake verdict", "namesake logged")
		s.events["namesake"].Edit.Unsure = true
		if report := s.check(t, 1); report.OK() != c.isOK || !c.isOK && !strings.Contains(report.String(), "rejected as id_taken") {
			t.Errorf("%s: %s", name, report)
		}
	}
}

// A device that has read nothing of a space cannot say a record's home, so the space does. One that has read the record must.
func TestOnlyADeviceWithNoCopyMayLeaveAHomeUnsaid(t *testing.T) {
	for _, c := range []struct {
		seen uint64
		home string
		isOK bool
	}{{0, north, true}, {0, "", false}, {4, north, false}} {
		s := newJourney(t)
		s.edit("blind", EditID{east, "ed", 9, 1}, 1, Op{Op: "update", ID: "i1", Set: fields{"title": "Valve"}}, 7, c.seen, 600, 700)
		s.log["blind"].ops[0].Home, s.events["east audit"].Audit.Head = c.home, 7
		if report := s.check(t, 1); report.OK() != c.isOK {
			t.Errorf("%+v: %s", c, report)
		}
	}
}
