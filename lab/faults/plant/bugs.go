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
		changes: []overlay.Change{{
			File: "internal/shard/space/decide.go",
			Old:  "\tif end <= next {\n\t\treturn NotRefused, nil\n\t}\n",
			New: "\tif end == next {\n\t\tnext, d.outcome.Rejections = d.run.Seq, nil\n\t}" +
				" else if end < next {\n\t\treturn NotRefused, nil\n\t}\n",
		}},
	},
	{
		// Devices notice a gap, so this feed sends a change's places with nothing in them.
		name: "skipped-change", faults: []string{"slow-links"}, breaks: history.Visible,
		changes: []overlay.Change{{
			File: "internal/edge/gateway/follow.go",
			Old:  "f.head = max(f.head, u.Head)",
			New: `var change wire.Change
				_, err := wire.DecodeChange(u.Frame, &change)
				if err == nil && u.First%50 == 0 && change.Author != c.hello.Author {
					change.Edits = wire.MakeEdits(make([]string, change.Edits.Count)...)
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
			Old:  "decided, err := c.decide(ctx, shard, &batch, &s)",
			New: `if later := s; len(rest) > len(batch.Runs) {
					later.Runs = rest[len(batch.Runs) : len(batch.Runs)+1]
					_, _ = c.Submit(ctx, later)
				}
				decided, err := c.decide(ctx, shard, &batch, &s)`,
		}},
	},
	{
		name: "quiet-overwrite", faults: []string{"kill-leader"}, breaks: history.NoQuietOverwrite,
		changes: []overlay.Change{{
			File: "internal/shard/space/fold.go",
			Old:  "slices.Values(conflicts.sorted())",
			New:  "slices.Values(conflicts.sorted()[len(conflicts.found)/2:])",
		}},
	},
	{
		// An edit on top of a pending one replaces what it should merge with.
		name: "bases-dropped", faults: killLeader, breaks: history.Durable,
		changes: in("internal/shard/space/decide.go", "altered := repeated ||",
			"for i := range kept { if kept[i].Follows != \"\" { kept[i].DropBases(); repeated = true } }; altered := repeated ||"),
	},

	// Moves.
	{
		name: "no-freeze", moves: true, faults: []string{"slow-links"}, breaks: history.Visible,
		changes: in("internal/shard/space/forward.go", "&& s.isFrozen(&op):", "&& false:"),
	},
	{
		name: "no-forwarding", moves: true, faults: killLeader, breaks: history.WorkIsKept,
		changes: in("internal/shard/space/forward.go", "if s.moves.departed == 0 {", "if s.moves.departed >= 0 {"),
	},
	{
		name: "children-left-behind", moves: true, faults: killLeader, breaks: history.WorkIsKept,
		changes: in("internal/shard/space/move.go", "for i := 0; i < len(ops); i++ {", "for i := 0; i < 0; i++ {"),
	},
	{
		name: "conflicts-left-behind", moves: true, faults: killLeader, breaks: history.NoQuietOverwrite,
		changes: in("internal/shard/space/move.go", "c.Position() >= own.Born/lens.MaxOps {", "false {"),
	},
	{
		name: "late-author-saw-all", moves: true, faults: killLeader, breaks: history.NoQuietOverwrite,
		changes: in("internal/shard/space/forward.go", "= went.Position(d.edit.Seen)", "= arrivedAt(&went.Renumbering)"),
	},
	{
		// Its author had heard that the record had left, and so had none of its cells.
		name: "informed-author-saw-all", moves: true, faults: killLeader, breaks: history.NoQuietOverwrite,
		changes: in("internal/shard/space/forward.go", "seen := went.Base //", "seen := arrivedAt(&went.Renumbering) //"),
	},
	{
		name: "late-edits-side-by-side", moves: true, faults: killLeader, breaks: history.Ordered,
		changes: slices.Concat(
			in("internal/shard/space/forward.go", "route == 0 && f.hasParcels():", "false:"),
			in("internal/shard/space/decide.go", "if d.forwarding.hasParcels() && (", "if false && ("),
			in("internal/shard/space/forward.go", "n == 0 || f.parcels[n-1].position != position {", "n >= 0 {")),
	},
	{
		name: "skip-keeps-cursor", moves: true, faults: []string{"slow-links"}, breaks: history.NoQuietOverwrite,
		changes: in("internal/shard/space/way.go", "= went.Position(edits[i].Seen)", "= arrivedAt(&went.Renumbering)"),
	},
}
