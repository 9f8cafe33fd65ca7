# A move that is held after a restore can be made although its token has been revoked

**Who found it.** An independent test of restores, by a model, by reading alone. Release 0.4 does not hold moves, so it is new.

**How it showed.** It has not been played, and has no script. After a restore, [a move that returns before its record is held](restore-rejects-an-acknowledged-move.md). If its token is then revoked, the move is still made, however much later the record arrives.

**The cause** is read in the code. The token's right to write to the move's spaces is checked before the move is held. The release, in `internal/shard/routing/held.go`, grants `CanMove`, and `CanWrite` for those spaces, on the strength of that earlier check.

**It is open.** No fix has been tried or designed. The same reading found no other way to write beyond a token, past a cut-off or past a rule.
