# Moves that return after a restore

**The problem.** A restore undoes moves, and the devices that queued them come back in any order. Values are ranked by where they were first applied. Moves were not, so a job could end with the wrong crew, or an acknowledged move could be rejected. Six scripts by three independent testers showed it.

**What was chosen.** A returning move is held until its record is in the space from which it moves. It gives way if the record's history has a queued move that first came later. Nothing new is stored: the ops of moves were in that history already, with their first positions, and positions rise along a record's life.

**The options.** All but the chosen one were reasoned, and not built.

| Option | Why not |
|---|---|
| Rank alone: move the record from wherever it is, unless a later move stands | The record skips a space, so that space's crew is cut off from it and its returning work is refused. The skipped move's cut-off is lost. The token must allow a space that it never named |
| Hold alone | With A to B, B to A and A to C, the last can return first. The other two then wait for ever |
| Treat a move whose record is in its destination as done | Right for the end, if it leaves its rank. But an operator who then repeats the earlier move by hand puts the job in the wrong space, and the middle crew's work is stranded. It is done only if the record has ever left the move's start |
| Let any HTTP move since the restore outrank a returning one | The PostgreSQL source repeats lost moves over HTTP, and those may be the earlier |
| Give HTTP moves a `former` position | It would settle the last doubtful case, but needs a new field, and a caller that keeps positions |

**What stays doubtful.** An HTTP move does not say when it was first made. If such moves have taken the record from A to B and back, a returning move from A to B may be the first of them or a third. It is rejected and kept. If an HTTP move is lost and never repeated, the queued moves after it stay held, where release 0.4 rejected them or applied only their fields.

**A wrong first design.** Work that a closed space turns away was first to be held where the record is. That space would have released it with no check of the token.

**The check.** `TestARestoreChangesNoHistoryOfMovesAndHandovers` plays random moves, handovers and edits of five people under a rule with former holders, and restores each history in two orders. `-return-histories N` plays more. Two of its first 60 histories left a move held: a later one had found the record in its destination, so no departure woke the earlier. Any applied move now does.

**Review.** An independent test, by a model, read the release of held moves for a way to write beyond a token, past a cut-off or past a rule, and found none. It found that [new work could release a refused edit](bugs/refused-edit-is-released-by-new-work.md), and that [the check of a record's life failed](bugs/lifecycle-judge-lacks-the-hold-for-a-move.md) on the new hold. Both are mended. It did not play a held move whose token has since been revoked, which by reading is still made.
