package main

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/lab/faults/overlay"
	"github.com/shapeshift-sync/shapeshift/lab/history"
)

// A bug is a change to the server that the checker must catch.
type bug struct {
	name    string
	changes []overlay.Change
	faults  []string        // the kinds of fault that bring it out
	breaks  history.Promise // what the checker must report, among whatever else
	moves   bool            // it needs records that move
	spans   bool            // it needs pushes that go to and fro between shards
	count   int             // how many faults its run has, if it needs a longer one than most
}

func in(file, old, new string) []overlay.Change {
	return []overlay.Change{{File: file, Old: old, New: new}}
}

var killLeader = []string{"kill-leader"}

var bugs = []bug{
	{
		name: "ack-before-fsync", faults: []string{"power-loss-all"}, breaks: history.Durable,
		changes: []overlay.Change{{
			File: "internal/replication/wal/wal.go",
			Old:  "if err := l.active.SyncData(); err != nil {",
			New:  "go l.active.SyncData()\nif err := error(nil); err != nil {",
		}},
	},
	{
		name: "no-fence", faults: []string{"old-disk-worst-case"}, breaks: history.Durable,
		changes: []overlay.Change{{
			File: "internal/replication/replica/state.go",
			Old:  "if r.changed(); r.fresh {",
			New:  "if r.changed(); true {",
		}},
	},
	{
		name: "no-deduplication", faults: []string{"kill-leader"}, breaks: history.OneVerdict,
		changes: overlay.NoDeduplication,
	},
	{
		// Devices notice a gap, so this feed sends a change's places with nothing in them.
		name: "skipped-change", faults: []string{"slow-links"}, breaks: history.Visible,
		changes: []overlay.Change{{
			File: "internal/edge/gateway/follow.go",
			Old:  "f.head = max(f.head, u.Head)",
			New: `var change wire.Change
				_, err := wire.DecodeChange(u.Frame, &change)
				if err == nil && change.Position%50 == 0 && change.Author != c.hello.Author {
					change.Edits, change.Results = wire.MakeEdits(make([]string, change.Edits.Count)...), wire.Packed{}
					u.Frame = encode(&change)
				}
				f.head = max(f.head, u.Head)`,
		}},
	},
	{
		name: "stale-read", faults: []string{"partition-leader", "slow-links"}, breaks: history.Visible,
		changes: []overlay.Change{{
			File: "internal/replication/cluster/request.go",
			Old:  "answer, err := v.worker.queryWithin(ctx, localTimeout, req);",
			New:  "answer, err := v.worker.peek(ctx, req);",
		}},
	},
	{
		// A push's runs for the first shard are decided after those for the second.
		name: "reordered-shards", faults: []string{"slow-links"}, breaks: history.Ordered,
		changes: []overlay.Change{{
			File: "internal/shard/routing/submit.go",
			Old:  "reply, err := k.sendFront(ctx, k.rest)",
			New: `if later, n := *k.Submission, len(k.stretchOf(k.rest)); len(k.rest) > n {
					later.Runs = k.rest[n : n+1]
					_, _ = k.Submit(ctx, later)
					k.Pause(ctx, 30*movePoll)
				}
				reply, err := k.sendFront(ctx, k.rest)`,
		}},
	},
	{name: "staged-space-read", faults: killLeader, breaks: history.Ordered, spans: true, changes: overlay.StagedSpaceRead},
	{
		name: "quiet-overwrite", faults: killLeader, breaks: history.NoQuietOverwrite,
		changes: in("model/resolve/value_write.go", "range result.Losses {", "range result.Losses[:min(len(result.Losses), int(s.by.Position%50))] {"),
	},
	{
		// A write replaces what it should merge with.
		name: "bases-dropped", faults: killLeader, breaks: history.Durable,
		changes: in("model/resolve/value_write.go", "write.Base = w.Base.Apply(w.Value).Decode()", "write.Base, write.Replaces = now[write.Slot].Value, true"),
	},
	{
		name: "quiet-delete", faults: killLeader, breaks: history.NoQuietOverwrite,
		changes: in("model/resolve/hidden.go", "\t\td.reportBuried(own)\n", ""),
	},
	{
		name: "no-repair", faults: killLeader, breaks: history.Durable,
		count: 24, // so that devices upgrade and race before the wrong lens is amended
		changes: in("model/resolve/repair.go", "func (res *Resolver) NeedsRepair(",
			"func (res *Resolver) NeedsRepair(schema.Slot, *Record) bool { return false }\nfunc (res *Resolver) neededRepair("),
	},

	// Moves.
	{name: "no-freeze", moves: true, faults: []string{"slow-links"}, breaks: history.WorkIsKept, changes: overlay.NoFreeze},
	{
		name: "no-forwarding", moves: true, faults: killLeader, breaks: history.WorkIsKept,
		changes: in("internal/shard/decide/seats.go", "\t\t\t\tisApart = true\n", ""),
	},
	{name: "children-left-behind", moves: true, faults: killLeader, breaks: history.WorkIsKept, changes: overlay.ChildrenLeftBehind},
	{name: "conflicts-left-behind", moves: true, faults: killLeader, breaks: history.NoQuietOverwrite, changes: overlay.ConflictsLeftBehind},
	{name: "late-author-saw-all", moves: true, faults: killLeader, breaks: history.NoQuietOverwrite, changes: overlay.LateAuthorSawAll},
	{name: "no-guest-receipts", moves: true, faults: killLeader, breaks: history.OneVerdict, changes: overlay.NoGuestReceipts},
	{name: "late-edits-overtaken", moves: true, faults: killLeader, breaks: history.Ordered, changes: slices.Concat(overlay.LateEditsOvertaken, overlay.LateRunsOvertaken)},
}
