package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAnErasureWaitsForAMoveAndFollowsIt(t *testing.T) {
	t.Parallel()
	s, spaces := startSiteOf(t, 1), crews(t)
	s.desk("ana", spaces[0]).send(5, create("x", `{"title": "gone-title."}`), photoOf("p", "x", s.upload(spaces[0], "gone-photo.")), create("y", `{"title": "kept-title."}`))
	s.freeze("x", spaces[0], spaces[1])
	s.erase(spaces[0], "x").says(spaces[1])
	s.holds("kept-title.")
}

func TestAnErasureIsFinishedInASpaceThatWasQuarantined(t *testing.T) {
	t.Parallel()
	s, spaces := startSiteOf(t, 1), crews(t)
	s.desk("ana", spaces[0]).send(1, create("x", `{"title": "gone-title."}`), create("y", `{"title": "kept-title."}`))
	s.carry("x", spaces[0], spaces[1])
	must.Get(s.client().Quarantine(t.Context(), spaces[0], true))
	s.erase(spaces[1], "x").fails(model.Quarantined)
	s.job(spaces[1], "x", 5).says("has been erased")
	must.Get(s.client().Quarantine(t.Context(), spaces[0], false))
	s.holds("kept-title.")
}

func TestAHeldEditLosesItsErasedValuesAndIsNotAppliedInPart(t *testing.T) {
	t.Parallel()
	s, space := startSiteOf(t, 1), crews(t)[0]
	ana := s.desk("ana", space)
	ana.send(1, create("x", `{"title": "gone-title."}`), create("y", `{"title": "kept-title."}`))
	s.publishRules(5, `{name: broken, collection: inspections, on: [update], allow: int(after.title) > 0}`).has(`{}`)
	ana.send(1, update("x", `{"notes": "gone-held."}`)+","+update("y", `{"notes": "kept-held."}`)).verdicts("rule_undecided")
	s.erase(space, "x").has(`{}`)
	s.publishRules(5).has(`{}`)
	s.keepsNo(space, "rule_undecided").says("record_erased").says("kept-held.")
	s.job(space, "y", 1).omits("kept-held.")
	s.holds("kept-title.", "kept-held.")
}

func TestAChildWhoseIDIsNotTextHoldsUpNoErasure(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("x", `{"title": "gone-title."}`))
	translator := s.node.Shards.Translator()
	edit := wire.Edit{Ops: must.Get(lower.Resolve(translator, 5, decode[[]lens.NamedOp]([]byte("["+photoOf("p", "x", "a")+"]"))))}
	edit.Ops[0].ID = "\xff"
	run := wire.Run{Space: "north:crew", Writer: 1, Seq: 1, Version: 5, Fingerprint: translator.Catalog().Version(5).Fingerprint, Edits: wire.MakeEdits(string(edit.Append(nil)))}
	must.Get(s.node.Shards.Submit(t.Context(), routing.Submission{Author: "tablet", Caller: 5, Runs: []routing.Run{{Run: run}}}))
	s.erase("north:crew", "x").has(`{}`)
	s.get(crew + "/log").omits("gone-title.")
	for entry := range s.logged("north:crew") {
		for _, effect := range entry.Effects {
			if !utf8.ValidString(effect.Record.ID) {
				t.Error("devices are sent an id that they cannot read")
			}
		}
	}
}

func TestOnlyThoseWhoHaveUsedASpaceAreToldWhatIsErasedThere(t *testing.T) {
	t.Parallel()
	s, space := start(t), crews(t)[0]
	s.desk("ana", space).send(1, create("x", `{"title": "Pump"}`), create("y", `{"title": "Valve"}`))
	s.erase(space, "x").has(`{}`)
	table := s.node.Shards.Translator().Catalog().Version(1).Table("inspections").Slot
	asked := &wire.Erased{Space: space, Records: []lens.Address{{Key: lens.Key{Table: table, ID: "x"}}, {Key: lens.Key{Table: table, ID: "y"}}}}
	for _, c := range []struct {
		subject string
		mayRead bool
		told    int
	}{{"ana", false, 1}, {"bo", true, 1}, {"bo", false, 0}} {
		q := reads.ErasedQuestion{Space: space, Subject: c.subject, MayRead: c.mayRead, Frame: wire.AppendFrame(nil, asked)}
		frame, _, _ := wire.NextFrame(string(must.Get(routing.AskAbout(t.Context(), s.node.Shards, space, reads.Erased, q))))
		if answer := frame.(*wire.Erased); !slices.Equal(answer.Records, asked.Records[:c.told]) || (answer.Last > 0) != c.mayRead {
			t.Errorf("%+v is told %+v", c, answer)
		}
	}
}

// The log has the photo's values under its first job, long after the histories and the copies of moved records have expired.
func TestAnErasureFindsAnItemsFormerHolderAfterTheRetention(t *testing.T) {
	t.Parallel()
	for _, moves := range []string{"neither", "first", "last"} {
		t.Run(moves+" has moved", func(t *testing.T) {
			t.Parallel()
			s, spaces := startWithPhotos(t, briefRetention), crews(t)
			office, _ := photographed(t, s, spaces[0], "first", "last", "neither")
			office.send(2, op("update", "photos", "of-first", `{"caption": "secret"}`), give("of-first", "last")).verdicts("applied", "applied")
			s.moveJob(moves, spaces[0], spaces[1])
			s.awaitRetention(spaces[:2]...)
			s.eraseJob(spaces[0], "last", "").says(`jobs \"first\"`).fails(model.Refused)
			s.eraseJob(spaces[0], "first", "").has(`{}`)
			s.eraseJob(spaces[0], "last", "").has(`{}`)
			for _, space := range spaces {
				s.get("/v1/spaces/" + space + "/log").omits("secret")
			}
		})
	}
}

func briefRetention(config *node.Config) { config.Retention = 3 * time.Second }

// awaitRetention returns once all that some spaces have had so far has expired. A sweep has ended once the next has dropped an edit.
func (s *server) awaitRetention(spaces ...string) {
	for round := range 2 {
		for _, space := range spaces {
			s.submit(space, model.Edits{Version: 1, Writer: fmt.Sprint("clock-", round), Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{{Op: "tick"}}}}}).verdicts("invalid")
		}
		for _, space := range spaces {
			s.keepsNo(space, "clock-")
		}
	}
}

// A job gives its photo away, and an old app then adds another with the same id. That one is erased with the job.
func TestAnErasureKeepsARejectedEditToAnEarlierItemOfItsRecordWithTheSameID(t *testing.T) {
	t.Parallel()
	s, spaces := startWithChosenIDs(t), crews(t)
	s.createJob(spaces[0], "erased", "p")
	s.createJob(spaces[0], "leaves")
	s.syncedDesk("ana", spaces[0]).send(2, op("update", "photos", "p", `{"url": 5, "caption": "Work"}`), give("p", "leaves")).verdicts("invalid", "applied")
	s.moveJob("leaves", spaces[0], spaces[1])
	s.syncedDesk("bo", spaces[0]).send(1, op("update", "jobs", "erased", `{"photos": [{"id": "p"}]}`)).verdicts("applied")
	s.eraseJob(spaces[0], "erased", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work")
	s.eraseJob(spaces[1], "leaves", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("Work")
}

func invalidWorkOn(photo string) string {
	return op("update", "photos", photo, `{"url": 5, "caption": "Work on `+photo+`"}`)
}

// An old app has given the photos of two jobs the same id. One job has left with its photo, and the other is erased (P16).
func TestAnErasureKeepsARejectedEditToAnotherRecordsItemWithTheSameID(t *testing.T) {
	t.Parallel()
	for name, ops := range map[string]string{
		"alone": invalidWorkOn("p"), "after another wrong op": op("update", "jobs", "leaves", `{"nonsense": 1}`) + "," + invalidWorkOn("p"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, spaces := startWithChosenIDs(t), crews(t)
			s.createJob(spaces[0], "leaves", "p")
			s.syncedDesk("ana", spaces[0]).send(2, ops).verdicts("invalid")
			s.moveJob("leaves", spaces[0], spaces[1])
			s.createJob(spaces[0], "erased", "p")
			s.eraseJob(spaces[0], "erased", "").has(`{}`)
			s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work on p")
			s.eraseJob(spaces[1], "leaves", "").has(`{}`)
			s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("Work on p")
		})
	}
}

func TestAnErasureTakesARejectedEditToAnItemWhoseIDAnotherNowHas(t *testing.T) {
	t.Parallel()
	s, space := startWithChosenIDs(t), crews(t)[0]
	s.createJob(space, "erased", "p")
	s.syncedDesk("ana", space).send(2, invalidWorkOn("p")).verdicts("invalid")
	s.createJob(space, "stays", "p")
	s.eraseJob(space, "erased", "").has(`{}`)
	s.get("/v1/spaces/" + space + "/rejections").omits("Work on p")
}

// The photo has left with its job, and its id has been erased here with another job.
func TestALateEditIsKeptThoughANamesakeOfItsItemHasBeenErased(t *testing.T) {
	t.Parallel()
	s, spaces := startWithChosenIDs(t), crews(t)
	s.createJob(spaces[0], "leaves", "p", "q")
	ana := s.syncedDesk("ana", spaces[0])
	ana.send(2, op("update", "photos", "q", `{"caption": "Known"}`)).verdicts("applied")
	s.moveJob("leaves", spaces[0], spaces[1])
	s.createJob(spaces[0], "erased", "p")
	s.eraseJob(spaces[0], "erased", "").has(`{}`)
	ana.send(2, invalidWorkOn("p")).verdicts("invalid")
	s.get("/v1/spaces/" + spaces[1] + "/rejections").says("Work on p")
}

func TestAnErasureTakesARejectedEditThatCreatesItsItem(t *testing.T) {
	t.Parallel()
	for name, ops := range map[string]string{
		"again, and names no job": op("create", "photos", "p", `{"url": 5, "caption": "Work on p"}`),
		"and then changes it":     op("create", "photos", "new", `{"job": "erased"}`) + "," + invalidWorkOn("new"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, space := startWithChosenIDs(t), crews(t)[0]
			s.createJob(space, "erased", "p")
			s.createJob(space, "other", "q")
			s.syncedDesk("ana", space).send(2, ops).verdicts("invalid")
			s.eraseJob(space, "other", "").has(`{}`)
			s.get("/v1/spaces/" + space + "/rejections").says("Work on")
			s.eraseJob(space, "erased", "").has(`{}`)
			s.get("/v1/spaces/" + space + "/rejections").omits("Work on")
		})
	}
}

func TestAnInvalidEditThatNamesAnErasedRecordIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	s := start(t, quickErasure)
	s.write(1, "w", 1, create("x", `{"title": "Pump"}`)).verdicts("applied")
	s.erase("north:crew", "x").has(`{}`)
	translator := s.node.Shards.Translator()
	ops := "[" + update("x", `{"notes": "gone-notes."}`) + "," + update("y", `{"notes": "Work"}`) + "]"
	edit := wire.Edit{Ops: must.Get(lower.Resolve(translator, 1, decode[[]lens.NamedOp]([]byte(ops))))}
	edit.Ops[1].Table = 4500 // which no version has
	run := wire.Run{Space: "north:crew", Writer: 1, Seq: 1, Version: 1, Fingerprint: translator.Catalog().Version(1).Fingerprint, Edits: wire.MakeEdits(string(edit.Append(nil)))}
	must.Get(s.node.Shards.Submit(t.Context(), routing.Submission{Author: "tablet", Caller: 1, Runs: []routing.Run{{Run: run}}}))
	kept := decode[model.Rejections](s.keepsNo("north:crew", "gone-").body).Rejections
	if len(kept) != 1 {
		t.Fatalf("the kept edits are %+v", kept)
	}
	s.do("POST", fmt.Sprintf("%s/rejections/%d/apply", adminCrew, kept[0].Position), `{}`).fails(model.Refused)
	s.get(crew + "/records/inspections?version=1").has(`{"records": []}`)
}

func TestARefusalFollowsAFormerHolderThroughEveryMove(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	office, _ := photographed(t, s, spaces[0], "first", "last")
	office.send(2, give("of-first", "last")).verdicts("applied")
	s.moveJob("first", spaces[0], spaces[1])
	s.moveJob("first", spaces[1], spaces[2])
	s.eraseJob(spaces[0], "last", "").says(`jobs \"first\" in ` + spaces[0] + ", from which it has moved").fails(model.Refused)
	s.eraseJob(spaces[0], "first", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[2] + "/records/jobs?version=2").has(`{"records": []}`)
	s.eraseJob(spaces[0], "last", "").has(`{}`)
}
