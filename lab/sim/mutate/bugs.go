package main

import (
	"github.com/shapeshift-sync/shapeshift/lab/faults/overlay"
)

// A bug is a change to the server that the simulator must catch.
type bug struct {
	name    string
	changes []overlay.Change
	real    bool // it needs real shards
	moves   bool // and records that move between them
	spans   bool // or pushes that go to and fro between them
	// from is the first seed to try on a bug that few seeds catch. A change to the core's messages may call for a new one.
	from uint64
	// test names a test in package replica, for a bug that needs an order of messages which the simulator seldom comes to.
	// testIn names another package for it.
	test, testIn string
}

const lead, racingFlights = "./internal/shard/lead", "TestEveryLogIsOneChainWhateverBecomesOfTheFlights"

func in(file, old, new string) []overlay.Change {
	return []overlay.Change{{File: "internal/replication/" + file, Old: old, New: new}}
}

var bugs = []bug{
	// These are the fault suite's planted bugs that lie in what is simulated.
	{name: "ack-before-fsync", changes: in("replica/replica.go", "if promise && r.written > r.core.synced {", "if promise && false {")},
	{name: "no-fence", changes: in("replica/state.go", "if r.changed(); r.fresh {", "if r.changed(); true {")},
	{name: "stale-read", changes: in("replica/read.go", "if q.round > confirmed {", "if q.round > confirmed && false {")},
	{name: "no-deduplication", moves: true, changes: overlay.NoDeduplication},
	{name: "no-freeze", moves: true, changes: overlay.NoFreeze},
	{name: "children-left-behind", moves: true, changes: overlay.ChildrenLeftBehind},
	{name: "conflicts-left-behind", moves: true, changes: overlay.ConflictsLeftBehind},
	{name: "late-author-saw-all", moves: true, changes: overlay.LateAuthorSawAll},
	{name: "no-guest-receipts", moves: true, changes: overlay.NoGuestReceipts},
	{name: "late-edits-overtaken", moves: true, changes: overlay.LateEditsOvertaken},

	// Each of these takes away one thing by which a transaction, an edit or a move counts once.
	{name: "stale-transaction-installed", moves: true, changes: overlay.InShard("machine/install.go", "\tchecked, isCurrent, err := m.shard.Check(t)",
		"\tif now, err := m.shard.Header(t.Space); err == nil {\n\t\tt.Revision = now.Revision\n\t}\n\tchecked, isCurrent, err := m.shard.Check(t)")},
	{name: "receipts-left-behind", moves: true, changes: overlay.InShard("move/move.go", "seat.PutReceipt(tx, a, receipt)", "_ = receipt")},
	{name: "own-space-not-asked-again", moves: true, changes: overlay.InShard("routing/follow.go",
		"\tk.found = found\n\treturn decide.Reply{}, nil", "\tk.found = found\n\treturn k.follow(ctx, search)")},
	{name: "late-runs-overtaken", moves: true, changes: overlay.LateRunsOvertaken},
	{name: "surveyed-only-before-the-search", moves: true, changes: overlay.InShard("routing/itinerary.go",
		"if late, err = k.survey(ctx, name); !hasFetched {", "if !hasFetched {")},
	{name: "stay-not-checked", moves: true, changes: overlay.InShard("decide/seats.go", " || anchor.Stay != visit.Stay", "")},
	{name: "old-parcel-accepted", moves: true, changes: overlay.InShard("move/move.go", "} else if parcel.Number < link.Reply.Number {", "} else if false {")},

	// Each of these takes away one rule of a commit across shards.
	{name: "staged-space-read", spans: true, changes: overlay.StagedSpaceRead},
	{name: "staged-space-written", spans: true, changes: overlay.InShard("lead/stage.go", "if err != nil || !r.replica.IsStaged(id.name) {", "if true {")},
	{name: "staged-space-forgotten", spans: true, changes: overlay.InShard("machine/facts.go", "m.replica.FindStaged(snapshot)", "")},
	{name: "no-ruling-against", spans: true, changes: overlay.InShard("lead/ruling.go", "rule(annex, q.Part, false)", "")},
	{name: "no-ruling-for", spans: true, changes: overlay.InShard("lead/ruling.go", "rule(annex, p, true)", "")},
	{name: "earlier-ruling-counts", spans: true, changes: overlay.InShard("lead/ruling.go", "revision >= p.Revision\n\t\ttakesEffect = isRuled && revision == p.Revision &&", "revision > 0\n\t\ttakesEffect = isRuled &&")},
	{name: "ruling-not-asked-for", spans: true, changes: overlay.InShard("lead/stage.go", "if stage.Epoch == epoch {", "if false {")},
	{name: "withdrawn-too-late", spans: true, changes: overlay.InShard("routing/span.go", "fate = lead.Unknown //", "//")},
	{name: "stopped-share-kept", spans: true, changes: overlay.InShard("decide/answer.go", "if planned.isWhole && !p.isComplete() {", "if false {")},

	// Each of these takes away one rule of deciding ahead. A simulated leader has only one job at a time, so a test of its own races many.
	{name: "failed-flight-followed", test: racingFlights, testIn: lead, changes: overlay.InShard("lead/flight.go", "\t\t\t\terr = store.ErrStale\n", "")},
	{name: "flight-not-inherited", test: racingFlights, testIn: lead, changes: overlay.InShard("space/ahead.go", "tx.written.Write(row)", "")},
	{name: "anything-runs-ahead", test: racingFlights, testIn: lead, changes: overlay.InShard("lead/queue.go", "q.flight != nil && !j.mayOverlap", "false")},
	{name: "sealed-flight-inherited", test: racingFlights, testIn: lead, changes: overlay.InShard("space/ahead.go", " || len(earlier.Sealed) > 0 || tx.isDueToSeal()", "")},

	// Each of these takes away one rule of the fence, or one thing that its proof rests on.
	{name: "no-floor", changes: in("replica/fence.go", "\t\tr.floor = floor\n\t\tr.admit()", "\t\tr.admit()")},
	{name: "no-deposing", changes: in("replica/fence.go", "if deposes == term && term != 0 {", "if deposes == term && false {")},
	{name: "own-members-trusted", changes: in("replica/fence.go", "if newest.At.Less(report.Settled.At) {", "if len(newest.List) == 0 {")},
	{name: "floor-lowered-early", changes: in("replica/fence.go", "\tif len(silent) > 0 {", "\tif len(silent) > 0 && r.phase == fenced {")},
	{name: "floor-never-lowered", changes: in("replica/fence.go", "} else if floor.Less(r.floor) {", "} else if false {")},
	{name: "one-round", changes: in("replica/fence.go", "case !steady:", "case !steady && false:")},
	{name: "learners-count", changes: in("replica/fence.go", "\treturn report.Committed\n", "\treturn report.Last\n")},
	{name: "interim-not-asked", changes: in("replica/fence.go", "least := Interim", "least := Voter")},
	{name: "late-heartbeat-trusted", changes: in("replica/leadership.go", "if r.log.holds(p.Commit) {", "if true {")},
	{name: "one-voter-trusted", changes: in("replica/fence.go", "< min(r.core.layout.Replicas, 2) ||", "< 1 ||")},
	{name: "forks-pass", changes: in("replica/fence.go", "if !led && (round.cold", "if false && !led && (round.cold")},
	{name: "cold-start-unheard", changes: in("replica/fence.go", "case round.cold && (", "case false && (")},
	{name: "old-terms-kept", changes: in("replica/core.go", "\trecovered := conditions", "\tconditions.LeastTerm = 0\n\trecovered := conditions")},
	{name: "unsynced-leader-commits", changes: in("replica/leadership.go", "if index > r.log.durable {", "if false {")},
	{name: "two-of-four-are-a-quorum", changes: in("replica/fence.go", "return len(m.voters()) < 2 ||", "return true ||")},
	{name: "interim-not-awaited", changes: in("replica/members.go", "case planned.Voter && member.Role == Interim &&", "case false &&")},
	{name: "stuck-state-leads", changes: in("replica/leadership.go", " || r.lags()", "")},
	{name: "no-vacancies", changes: in("replica/members.go", "return max(q.replicas-1-voters, 0)", "return 0")},
	{name: "any-log-decrees", from: 3000099, changes: append(
		in("replica/fence.go", "if report.stands(id) && (r.log.last.Less", "if false && report.stands(id) && (r.log.last.Less"),
		in("replica/fence.go", "r.settingAside || !r.mayStand() {", "r.settingAside || r.log.empty() {")...)},
	{name: "unsealed-logs-compared", changes: append(
		in("replica/fence.go", "if !r.sealed && (!hasQuorum || anySealed) {", "if false && anySealed {"),
		in("replica/fence.go", "report.Running && !report.Sealed {", "false {")...)},
	{name: "seeds-not-awaited", changes: in("replica/core.go", " || len(c.conditions.Unheard) > 0", "")},

	// Each of these takes away one way in which a replica learns of a refused command.
	{name: "bar-not-reported", from: 4_000_000, changes: in("replica/fence.go", "r.noteBarred(m.Report.Barred)", "")},
	{name: "bar-not-pulsed", from: 4_000_000, changes: in("replica/leadership.go", "r.noteBarred(p.Barred); ", "")},
	{name: "bar-not-logged", from: 4_000_000, changes: in("replica/members.go", "next.Barred = r.barred()", "")},
	{name: "learner-applies-first", from: 4_000_000, changes: in("replica/state.go", ", r.applicable())", ")")},

	// And each of these takes away one thing that shows which replicas can have applied it.
	{name: "told-too-soon", from: 4_000_000, changes: in("replica/replica.go", "m.Commit = min(m.Commit, envelope.Permit)", "")},
	{name: "learner-applies-untold", from: 4_000_000, changes: in("replica/refusal.go", "if members.Demoted == r.ID {", "if false {")},
	{name: "earlier-lives-forgotten", from: 4_000_000, changes: in("replica/fence.go", "r.noteEarlierLives(round.reports, term)", "")},

	{name: "no-demotion", changes: in("replica/members.go", "if (silent || replaced) &&", "if (silent && false || replaced) &&")},
	{name: "broken-copy-completed", changes: append(
		in("cluster/applier.go", "if !w.trusted() {", "if false {"),
		in("cluster/applier.go", "err := a.use(writeOn)", "err := writeOn()")...)},
	{name: "probes-not-throttled", changes: in("replica/leadership.go", "f.acked.Index < r.log.last.Index && now >= f.probeAt {", "f.acked.Index < r.log.last.Index {")},
	{name: "rejections-not-throttled", test: "TestALeaderAnswersManyRejectionsForOneReasonOnce", changes: in("replica/leadership.go", "if hint == f.hint && r.core.now < f.hintUntil {", "if false {")},
	{name: "laggards-not-spared", changes: in("replica/state.go", "index = r.spareFollowers(index)", "r.spareFollowers(index)")},
}
