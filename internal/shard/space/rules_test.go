package space

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const ownRule = `{name: own, collection: inspections, on: update, allow: before.inspector == auth.sub}`

func (r *rig) publishRules(rules ...string) {
	entry, changed, err := migration.Rules(r.catalog(), "rules", []byte("version: 1\nrules: ["+strings.Join(rules, ",")+"]"))
	if r.check(err); changed {
		r.execute(must.Get(CatalogCommand(entry)))
	}
}

// A proposal is a batch on its way to a verdict, which takes several turns if the shard lacks something.
type proposal struct {
	Batch
	result Result
}

func (r *rig) proposal(subject string, seq uint64, version uint32, ops ...lens.NamedOp) *proposal {
	run := r.run(seq, version, ops...)
	run.Launch = 1
	return &proposal{Batch: Batch{Subject: subject, Author: subject, Caller: version, Runs: []Run{run}}}
}

// turn proposes p once, and reports whether it has been decided. If not, it adds what was lacking.
func (r *rig) turn(p *proposal) bool {
	switch p.result = r.execute(p.Command()); p.result.Refusal {
	case Unclaimed:
		p.Writer.Claims = must.Get(value.Encode(map[string]any{"sub": p.Subject}))
	case Unread:
		question := must.Get(ReadExcerpts.Query(ExcerptQuestion{Space: crew, Revision: p.result.Revision, Records: p.result.Unread}))
		r.check(p.TakeExcerpts(must.Get(ReadExcerpts.Answer(must.Get(r.Query(question))))))
	case Costly:
		p.Prepaid = true
	}
	return p.result.Refusal == NotRefused
}

func (r *rig) prepareStep(at Preparation) PreparationStep {
	return must.Get(Prepare.Answer(must.Get(r.Query(must.Get(Prepare.Query(at))))))
}

func TestPreparedRecordsNeedNoSecondProposal(t *testing.T) {
	r := startRig(t, fernhollow())
	var creates, notes []lens.NamedOp
	for i := range 2*preparedAtOnce + 1 {
		creates = append(creates, op("create", "inspections", fmt.Sprint(i), map[string]any{"title": "t", "inspector": "ana"}))
		notes = append(notes, note(fmt.Sprint(i), "done"))
	}
	r.write(office, creates...)
	r.publishRules(ownRule)
	first := r.prepareStep(Preparation{})
	// The first step's excerpts are out of date by the time that they are applied.
	for gift := r.proposal("ana", 1, 1, op("update", "inspections", "0", map[string]any{"inspector": "bo"})); !r.turn(gift); {
	}
	for step := first; !step.Finished; step = r.prepareStep(step.Next) {
		r.execute(step.Command)
	}
	if r.crash(); !r.prepareStep(Preparation{}).Finished {
		t.Error("a new leader would go through the space again")
	}
	p := r.proposal("ana", 2, 1, notes...)
	if r.turn(p); !r.turn(p) { // the first turn asks for the claims
		t.Fatalf("the edits were refused as %v", p.result.Refusal)
	}
	if rejected := rejectionsIn(p.result); len(rejected) != 1 || rejected[0].Seq != 2 {
		t.Errorf("the rejections are %v", rejected)
	}
}

// Proposals overlap, so the excerpts that one brings are often out of date by the time that it is applied.
func TestRulesSeeEachRecordAsItIsOnEveryReplica(t *testing.T) {
	r, dice := startRig(t, fernhollow()), rand.New(rand.NewPCG(1, 1))
	people, ids := []string{"ana", "bob", "cy"}, []string{"a", "b", "c"}
	owners, sent, flying, gifts := map[string]string{}, map[string]uint64{}, map[string]*proposal{}, map[string][2]string{}
	for _, id := range ids {
		sent["ana"], owners[id] = sent["ana"]+1, "ana"
		r.turn(r.proposal("ana", sent["ana"], 1, op("create", "inspections", id, map[string]any{"title": "t", "inspector": "ana"})))
	}
	ruled, refusals := false, 0
	for step := range 1500 {
		who := people[dice.IntN(3)]
		switch p := flying[who]; {
		case step%20 == 0:
			if ruled = dice.IntN(4) > 0; ruled {
				r.publishRules(ownRule, fmt.Sprintf(`{name: r%d, collection: inspections, valid: %s != ""}`, step, []string{"title", "notes"}[dice.IntN(2)]))
			} else {
				r.publishRules()
			}
		case step%150 == 1:
			r.foldAll()
		case p == nil:
			id, heir, version := ids[dice.IntN(3)], people[dice.IntN(3)], uint32(1+4*dice.IntN(2))
			set := map[uint32]map[string]any{1: {"inspector": heir}, 5: {"inspectors": []any{heir}}}[version]
			sent[who]++
			flying[who], gifts[who] = r.proposal(who, sent[who], version, op("update", "inspections", id, set)), [2]string{id, heir}
		case r.turn(p):
			id, applied := gifts[who][0], len(p.result.Outcomes[0].Rejections) == 0
			if delete(flying, who); applied != (!ruled || owners[id] == who) {
				t.Fatalf("step %d: %s owns %s, and the edit of %s got %v", step, owners[id], id, who, p.result.Outcomes)
			} else if applied {
				owners[id] = gifts[who][1]
			} else {
				refusals++
			}
		}
	}
	if refusals < 50 {
		t.Errorf("only %d edits were refused", refusals)
	}
	other := startRig(t, fernhollow())
	for some := range slices.Chunk(r.log[len(other.log):], 7) {
		var commands [][]byte
		for _, entry := range some {
			commands = append(commands, entry.Command)
		}
		other.execute(commands...)
		other.store.newest = nil
		other.book.Store(nil)
		other.check(other.swap(other.load))
	}
	for i, entry := range r.log {
		if string(other.log[i].Result) != string(entry.Result) {
			t.Fatalf("entry %d had another result on a replica that keeps nothing in memory", entry.Index)
		}
	}
}

func TestSmallEditsToALargeExcerptAreDecidedAFewAtATime(t *testing.T) {
	r := startRig(t, fernhollow())
	r.turn(r.proposal("ana", 1, 1, op("create", "inspections", "a", map[string]any{"title": "t", "inspector": "ana", "notes": strings.Repeat("n", 60_000)})))
	r.publishRules(ownRule, `{name: n, collection: inspections, on: update, allow: size(before.notes) > 0}`)
	p := r.proposal("ana", 2, 1, slices.Repeat([]lens.NamedOp{op("update", "inspections", "a", map[string]any{"fax": "1"})}, 200)...)
	for done, head := false, r.head(); !done; head = r.head() {
		prepaid := p.Prepaid
		if done = r.turn(p); r.head()-head > 20 || !prepaid && r.head() > head {
			t.Fatalf("one proposal decided %d edits, with prepaid %t", r.head()-head, prepaid)
		}
	}
	if outcome := p.result.Outcomes[0]; outcome.Next != 202 || len(outcome.Rejections) > 0 || r.head() != 201 {
		t.Errorf("the outcome is %v, and the log ends at %d", outcome, r.head())
	}
}

func TestACollectionWithoutRulesNeedsNeitherClaimsNorExcerpts(t *testing.T) {
	r := startRig(t, fernhollow())
	r.publishRules(`{name: https, collection: inspections.photos, valid: url != ""}`)
	if !r.turn(r.proposal("ana", 1, 1, create("a"), note("a", "n"))) {
		t.Error("the shard asked for more")
	}
	r.view(crew, func(v *View) {
		for k := range v.reader.scan(v.key(kindExcerpt), nil) {
			t.Errorf("it stored %q", k)
		}
	})
}

func TestExcerptsOutliveAMigrationAndARuleThatReadsNothingNew(t *testing.T) {
	r := startRig(t, fernhollow())
	r.publishRules(ownRule)
	for p := r.proposal("ana", 1, 1, op("create", "inspections", "a", map[string]any{"title": "t", "inspector": "ana"})); !r.turn(p); {
	}
	file := must.Get(migration.Parse("6", []byte("version: 6\nsteps: [{unwrap: inspections.inspectors, into: lead}]")))
	actions, _, err := migration.Plan(r.catalog(), []migration.File{file})
	r.check(err)
	r.execute(must.Get(CatalogCommand(actions[0].Entries[0])))
	r.publishRules(ownRule, `{name: keep, collection: inspections, on: delete, allow: "false"}`)
	p := r.proposal("ana", 2, 6, op("update", "inspections", "a", map[string]any{"lead": "bob"}), note("a", "no longer hers"))
	if r.turn(p); !r.turn(p) || len(p.result.Outcomes[0].Rejections) != 1 {
		t.Errorf("with its claims, the batch got %v", p.result)
	}
}

// A leader reads the held edits that are due under one catalog, and may propose them under the next. By then earlier
// edits are due too. One that passed them would find its record missing, and would never be tried again.
func TestAHeldEditThatWasReadUnderAnOlderCatalogWaitsForThoseBeforeIt(t *testing.T) {
	r := startRig(t, fernhollow())
	r.publishRules(`{name: broken, collection: inspections, on: create, allow: size(after.notes) > 0}`)
	for p := r.proposal("ana", 1, 1, create("a"), note("a", "n")); !r.turn(p); {
	}
	due := func() Held {
		return must.Get(ReadHeld.Answer(must.Get(r.Query(must.Get(ReadHeld.Query(HeldQuestion{}))))))
	}
	retry := func(held Held) {
		for _, e := range held.Edits {
			run := Run{Space: crew, Launch: RetryLaunch, Seq: 1, Version: 1, Again: e.Position, Overtaken: e.Overtaken, Edits: wire.MakeEdits(string(e.Body))}
			r.execute((&Batch{Subject: e.Subject, Author: e.Author, Caller: 1, Runs: []Run{run}, Retry: held.Revision}).Command())
		}
	}
	stale := due()
	r.publishRules()
	retry(stale)
	if retry(due()); len(stale.Edits) != 1 || stale.Edits[0].Position != 2 || r.head() != 4 {
		t.Errorf("%d edits were due at first, and the log ends at %d", len(stale.Edits), r.head())
	}
}

// onEvolving calls a function when a replica has taken up a catalog, which is before it commits that call of Apply.
type onEvolving struct {
	deaf
	call func()
}

func (o onEvolving) Evolved(*lens.Translator) { o.call() }

func TestNoExcerptIsPreparedFromBeforeItsCatalog(t *testing.T) {
	r := startRig(t, fernhollow())
	r.write(office, op("create", "inspections", "x", map[string]any{"title": "t", "inspector": "ana"}))
	entry, _, err := migration.Rules(r.catalog(), "rules", []byte("version: 1\nrules: ["+ownRule+"]"))
	r.check(err)
	var early PreparationStep
	r.store.config.Observer = onEvolving{call: func() { early = r.prepareStep(Preparation{}) }}
	gift := r.proposal("ana", 1, 1, op("update", "inspections", "x", map[string]any{"inspector": "bo"}))
	if r.execute(gift.Command(), must.Get(CatalogCommand(entry))); early.Command != nil {
		r.execute(early.Command)
	}
	p := r.proposal("bo", 1, 1, note("x", "mine"))
	for !r.turn(p) {
	}
	expect(t, p.result, "next 2")
}
