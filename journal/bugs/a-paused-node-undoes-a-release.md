# A paused node undid a confirmed release or quarantine when it woke

**Found by** an independent test of the operator's tools, by a model. Release 0.4 has the same handler.

**How it showed.** `space quarantine` gave up on a paused node, and succeeded through the next. `space release` succeeded too. When the node woke, 2 to 10 of 30 spaces were in quarantine again.

**Cause.** The abandoned request was still in the node's socket. It is safe to repeat at once, but not after a later command.

**Fix.** All tries of one command have one random key, in the header `Shapeshift-Command`. A space keeps digests of its last 16 keys in a later field of its layout, and a try with one of those changes nothing. A node may ignore or lose that field, so it needs no gate.

**What else we weighed.** A deadline would rest on the operator's clock. `Expect: 100-continue` would not stop a node that is paused once it has the body, and a proxy answers it. A count of the commands would need a new read before each. A node of 0.4 refuses an unknown member of the body.

**Tests.** Those in `internal/edge/api/quarantine_test.go`. The tester's script passed with three real nodes, for either order of the commands.

**Cost.** The header of a space that has had such a command is up to 131 bytes longer.

**What it does not cover.** A try that is 16 commands late, one that a node of 0.4 handles, and a command of which no try succeeded. Other commands had no key, and [were later found to be repeated too](a-paused-node-repeats-a-command.md).

**Review.** An independent test by a model gave 960 commands to three real nodes, during an upgrade from 0.4, a way back and a second upgrade. Each was obeyed, and nodes of 0.4 read the longer header. A backup kept a quarantine.
It mended [a release that was dropped for sharing a quarantine's key](a-release-with-a-quarantines-key-is-dropped.md), and [the case of an empty space](a-late-release-of-an-empty-space-ends-a-quarantine.md).
It also showed that [an interrupted command still undoes a later one](../../lab/open/operators/interrupted-quarantine-takes-effect-after-a-later-release.mjs), in 3 and 4 of 30 spaces, as it does in 0.4. No space has seen that command's key. A fix would have each command name the state that it replaces. There was no time to try that.
