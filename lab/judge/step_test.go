package judge_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/lab/judge"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// A watchedTrial shows its judge each step. It begins with a pump that the office has made.
type watchedTrial struct {
	*trial
	watcher *judge.Judge
	found   string
}

func newWatchedTrial(moreMigrations ...string) *watchedTrial {
	r := &watchedTrial{trial: newTrial(moreMigrations...)}
	r.watcher = judge.New(judge.Config{First: r.Translator(), Last: r.Translator(), Fail: func(_, format string, args ...any) {
		r.found += fmt.Sprintf(format, args...)
	}})
	office := r.device("office")
	r.send(office, edit(office, 1, "create", "pump", set{"title": "Pump"}), "")
	return r
}

// send has the server decide an edit of one op. spoil may change the record before the judge sees it.
func (r *watchedTrial) send(d *story.Device, e *pending.Edit, refusal lens.Code, spoil ...func(*lens.Record)) {
	id, number := e.Ops[0].ID, lens.Numbered{Writer: e.Writer, Seq: e.Seq}
	before := r.record(id).Clone()
	r.watcher.Made(d.Name, number, e.Version, string(e.Body()))
	if r.watcher.Decided(number, d.Send(e, refusal).At.Position, refusal != ""); refusal != "" {
		return
	}
	for _, change := range spoil {
		change(r.record(id))
	}
	r.watcher.Step(r.Translator(), e.Key(0), before, r.record(id).Clone(), nil)
}

// needFinding ends the trial. If want is empty, the judge must have found nothing.
func (r *watchedTrial) needFinding(t *testing.T, want string) {
	t.Helper()
	for _, d := range r.devices {
		r.watcher.Told(d.Name, r.Public)
	}
	if r.watcher.Judge(r.Public); !strings.Contains(r.found, want) || want == "" && r.found != "" {
		t.Errorf("it found %q, and should find %q", r.found, want)
	}
}

func TestATextMayBeInDoubtOnlyOnTopOfRejectedWords(t *testing.T) {
	for rejected, want := range map[int]string{-1: "is in doubt", 0: "is in doubt", 1: "", 3: "is in doubt"} {
		r := newWatchedTrial()
		ana := r.device("ana")
		for _, fields := range []set{{"title": "seal"}, {"notes": "seal, leaks, badly"}, {"notes": "old, valve, leaks"}, {"notes": "seal"}} {
			edit(ana, 1, "update", "pump", fields)
		}
		for i, e := range ana.Edits {
			r.send(ana, e, map[int]lens.Code{rejected: lens.RuleRefused}[i])
			if i == 1 && want != "" { // a word of her base goes for another reason
				bo := r.device("bo")
				r.send(bo, edit(bo, 1, "update", "pump", set{"notes": "leaks, badly"}), "")
			}
		}
		if want != "" {
			r.invent(lens.Overwrite, "pump", 1, 2, 1, 2)
		} else if len(r.record("pump").Conflicts) != 1 {
			t.Error("the server had no doubt")
		}
		r.needFinding(t, want)
	}
}

func TestACreateHasSeenNothingOnlyUnderARejectedDelete(t *testing.T) {
	for rejected, want := range map[string]string{"delete": "", "restore": "unseen, and has not"} {
		r := newWatchedTrial()
		ana := r.device("ana")
		refused, create := edit(ana, 1, rejected, "pump", nil), edit(ana, 1, "create", "pump", set{"title": "Valve"})
		for i := range create.Ops[0].Writes { // with no delete, this plants a device that drops its bases
			create.Ops[0].Writes[i].Base = ""
		}
		r.send(ana, refused, lens.RuleRefused)
		r.send(ana, create, "", func(pump *lens.Record) { // as a shard would
			r.invent(lens.Overwrite, "pump", 0, 0, 1, 1)
			pump.Conflicts[0].Lost.Sets = []lens.Set{r.set("title", "Pump")}
		})
		r.needFinding(t, want)
	}
}

func TestACreateUnderARejectedDeleteNeedsAConflict(t *testing.T) {
	r := newWatchedTrial()
	ana := r.device("ana")
	refused, create := edit(ana, 1, "delete", "pump", nil), edit(ana, 1, "create", "pump", set{"title": "Valve"})
	r.send(ana, refused, lens.RuleRefused)
	r.send(ana, create, "", dropConflicts)
	r.needFinding(t, "no conflict")
}

func dropConflicts(r *lens.Record) { r.Conflicts = nil }

func TestAFillOfNullNeedsAConflictOnlyIfItsAuthorHadChosenIt(t *testing.T) {
	for isChosen, want := range map[bool]string{false: "", true: "there is no conflict"} {
		r := newWatchedTrial()
		ana, bo := r.device("ana"), r.device("bo")
		tap := set{"title": "Tap", "fax": nil}
		refused, create := edit(ana, 1, "create", "tap", tap), edit(ana, 1, "create", "tap", tap)
		refused.Ops[0].Find(r.set("fax", "").Slot).Fill, create.Ops[0].Find(r.set("fax", "").Slot).Fill = !isChosen, true
		create.Ops[0].Find(r.set("fax", "").Slot).Retyped = isChosen
		r.send(ana, refused, lens.RuleRefused)
		r.send(ana, create, "")
		r.send(bo, edit(bo, 1, "update", "tap", set{"fax": "0113"}), "", dropConflicts)
		r.needFinding(t, want)
	}
}

// Ana's status is "other". Bo's text shows as that too, until he changes it again.
func TestAnEnumsFallbackEndsAValueOnlyIfItsAuthorHadSeenThat(t *testing.T) {
	for boSawAna, want := range map[bool]string{true: "", false: `put "other"`} {
		r := newWatchedTrial()
		ana, bo := r.device("ana"), r.device("bo")
		r.send(ana, edit(ana, 3, "update", "pump", set{"status": "other"}), "")
		if boSawAna {
			bo.Pull()
		}
		r.send(bo, edit(bo, 1, "update", "pump", set{"status": "ask Sam"}), "", dropConflicts)
		r.send(bo, edit(bo, 1, "update", "pump", set{"status": "done"}), "", dropConflicts)
		r.needFinding(t, want)
	}
}

// The inspector is one member of a later set. Bo replaces Ana's with one that shares a word, and somebody then writes with no cursor.
func TestAWordOfAReplacedMemberBelongsToWhoeverKnowinglyWroteItAgain(t *testing.T) {
	for _, c := range []struct {
		boSawAna   bool
		last, want string
	}{{true, "bo", ""}, {true, "cy", `put "Sam"`}, {false, "bo", `put "Sam"`}} {
		r := newWatchedTrial("testdata/crews")
		ana, bo := r.device("ana"), r.device("bo")
		r.send(ana, edit(ana, 1, "update", "pump", set{"inspector": "Sam"}), "")
		bo.Pull()
		again, last := edit(bo, 1, "update", "pump", set{"inspector": "Sam, Sam"}), bo
		if !c.boSawAna {
			again.Ops[0].Seen = lens.Sight{}
		}
		if r.send(bo, again, "", dropConflicts); c.last != "bo" {
			last = r.device(c.last)
		}
		blind := edit(last, 1, "update", "pump", set{"inspector": "Kim"})
		blind.Ops[0].Seen, blind.Ops[0].Writes[0].Base = lens.Sight{}, ""
		r.send(last, blind, "", dropConflicts)
		r.needFinding(t, c.want)
	}
}

func TestAWordOfATextThatMergesStaysWithItsAuthor(t *testing.T) {
	r := newWatchedTrial()
	ana, bo := r.device("ana"), r.device("bo")
	r.send(ana, edit(ana, 1, "update", "pump", set{"notes": "leaks"}), "")
	bo.Pull()
	r.send(bo, edit(bo, 1, "update", "pump", set{"notes": "leaks badly"}), "")
	blind := edit(bo, 1, "update", "pump", set{"notes": "fine"})
	blind.Ops[0].Seen, blind.Ops[0].Writes[0].Base = lens.Sight{}, ""
	r.send(bo, blind, "", dropConflicts)
	r.needFinding(t, `put "leaks"`)
}
