package revert_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// offline makes an edit on a tablet, and returns the function that sends it.
func (s *site) offline(line string) (send func() *client.Client) {
	subject, version, op := parse(line)
	tablet := s.tablet(subject, version)
	tablet.Disconnect()
	must.Get(tablet.Space(s.space).Edit(op))
	return func() *client.Client {
		tablet.Connect()
		must.Do(s, tablet.Sync(s.Context()))
		return tablet
	}
}

// hasConflicts checks how many open conflicts concern Bo.
func (s *site) hasConflicts(want int) {
	s.Helper()
	got := must.Get(s.as("admin").Conflicts(s.Context(), s.space, 1, 0)).Conflicts
	if got = slices.DeleteFunc(got, func(c model.Conflict) bool { return c.Lost.Subject != "bo" && c.Won.Subject != "bo" }); len(got) != want {
		s.Fatalf("want %d conflicts, got %+v", want, got)
	}
}

func TestAConflictOverARemovedItemStaysOpen(t *testing.T) {
	s := start(t)
	s.do(valve)
	send := s.offline(`bo v1 update jobs/j {"checks": [{"name": "seal", "result": "ok"}, {"name": "bolt", "result": "new"}]}`)
	s.do(`bot v1 update jobs/j {"checks": [{"name": "seal", "result": "ok"}]}`)
	send()
	s.do("revert bot j.checks:changed")
	s.hasConflicts(1)
}

func TestADevicesIncrementStaysOnTopOfTheFormerFigure(t *testing.T) {
	s := start(t)
	s.do(spoiled)
	tablet := s.tablet("bo", 2)
	must.Get(tablet.Space(s.space).Increment("jobs", "j", "boxes", 1))
	must.Do(t, tablet.Sync(t.Context()))
	s.do("revert bot\n" + `ana v1 sees jobs/j {"parts": 41}`)
	s.do("revert admin\n" + `ana v1 sees jobs/j {"parts": 141}`)
	s.do("revert bot\n" + `ana v1 sees jobs/j {"parts": 41}`)
}

func TestTwoTypedCorrectionsThatTakeASumBelowZeroAreAConflict(t *testing.T) {
	s := start(t)
	s.do(`ana v1 create jobs/j {"parts": 500}`)
	sendAna, sendBo := s.offline(`ana v1 update jobs/j {"parts": 12}`), s.offline(`bo v1 update jobs/j {"parts": 12}`)
	sendAna()
	sendBo()
	s.do(`ana v1 sees jobs/j {"parts": -476}`)
	s.hasConflicts(1)
	s.offline(`bo v1 update jobs/j {"parts": 12}`)()
	s.do(`ana v1 sees jobs/j {"parts": 12}`)
}

func TestARepairThatArrivesAfterTheRevertIsAConflict(t *testing.T) {
	cluster := start(t)
	for field, value := range map[string]string{
		"parts": `12`, "notes": `"Drips"`, "crew": `["Ana"]`, "checks": `[{"name": "seal"}]`, "tools": `[{"name": "saw"}]`,
	} {
		t.Run(field, func(t *testing.T) {
			s := cluster.in(t, "north:"+field)
			s.do(valve + `
				ana v1 update jobs/j {"tools": [{"name": "saw"}]}
				bot v1 update jobs/j {"parts": 500, "notes": "", "crew": [], "checks": [], "tools": []}`)
			send := s.offline(`bo v1 update jobs/j {"` + field + `": ` + value + `}`)
			s.do("revert bot")
			tablet := send()
			s.hasConflicts(1)
			must.Get(tablet.Keep(tablet.Conflicts()[0], client.Lost))
			must.Do(t, tablet.Sync(t.Context()))
			s.do(`ana v1 sees jobs/j {"` + field + `": ` + value + `}`)
		})
	}
}

func TestAProgramsLateCorrectionIsAConflictAndItsIncrementIsNone(t *testing.T) {
	s := start(t)
	s.do(spoiled + "\nrevert bot\n" + `bo v1 update jobs/j {"parts": 1} {"parts": 0}`)
	s.hasConflicts(0)
	s.do(`bo v1 update jobs/j {"parts": 12} {"parts": 129}`)
	s.hasConflicts(1)
}
