package overlay

// These are the bugs that both the fault suite and the simulator must catch.
var (
	// NoDeduplication decides a run again if it is its writer's latest.
	NoDeduplication = InShard("decide/run.go", "\tw.known = rs.between(",
		"\tif len(run.Drafts) == 0 && rs.next == run.Seq+uint64(run.Count()) {\n\t\t*rs = receipts{view: rs.view, row: rs.row, next: run.Seq}\n\t}\n\tw.known = rs.between(")
	// StagedSpaceRead answers a read of a space whose part of a push has yet to be installed.
	StagedSpaceRead = InShard("space/staged.go", "if concerns(name) &&", "if false && concerns(name) &&")
	// NoFreeze applies edits to a record that is on its way out.
	NoFreeze = InShard("decide/seats.go", "} else if s.Frozen != 0 {", "} else if false {")
	// ChildrenLeftBehind moves a record alone.
	ChildrenLeftBehind = InShard("routing/mover.go", "\treturn family, nil\n", "\treturn family[:1], nil\n")
	// ConflictsLeftBehind has a record arrive without its conflicts.
	ConflictsLeftBehind = InShard("move/move.go", "record.Frozen = a.Home, position, 0", "record.Frozen, record.Conflicts = a.Home, position, 0, nil")
	// LateAuthorSawAll takes an edit that has followed its record to have seen the whole log of the new space.
	LateAuthorSawAll = InShard("decide/edit.go", "\tops, rejected := w.edit.Ops, w.standing.rejected\n", `ops, rejected := w.edit.Ops, w.standing.rejected
		for i := 0; w.isGuest() && i < len(ops); i++ {
			ops[i].Seen = lens.Sight{Cursor: lens.Cursor{Epoch: w.stamp.Epoch, Position: w.stamp.Position - 1}}
		}
	`)
	// NoGuestReceipts forgets the verdict on an edit that has followed its record.
	NoGuestReceipts = InShard("decide/seats.go", "w.putOnSeats(e, anchor, receipt)", "_ = anchor")
	// LateEditsOvertaken sends the edits behind one that must follow its record before it has.
	LateEditsOvertaken = InShard("routing/submit.go", "\t\treply, err := k.follow(ctx, search)\n", `if later, run := *k.Submission, k.rest[0]; k.found != nil && run.Edits.Count > 1 {
			next, _ := run.Slice(1, 2)
			later.Runs = []Run{next}
			_, _ = k.Submit(ctx, later)
		}
		reply, err := k.follow(ctx, search)
	`)
	// LateRunsOvertaken does the same to edits that follow their records together.
	LateRunsOvertaken = InShard("routing/itinerary.go", "\treply, err := k.sendFront(ctx, runs)\n", `if len(runs) > 1 && runs[0].Seat() != runs[0].Space {
			_, _ = k.send(ctx, runs[1].Seat(), runs[1:2], nil)
		}
		reply, err := k.sendFront(ctx, runs)
	`)
)

// InShard returns a change to a file below internal/shard.
func InShard(file, old, new string) []Change {
	return []Change{{File: "internal/shard/" + file, Old: old, New: new}}
}
