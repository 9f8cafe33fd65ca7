# A paused node brought back older rules, repeated a move and revoked a new token

**Found by** an independent test of the operator's tools, by a model. Release 0.4 has it too.

**How it showed.** `rules publish`, `space move` and `token revoke` gave up on a paused node behind a proxy, and succeeded at the next. The operator gave later commands. When the node woke, it carried out the first tries. `migrate amend` did the same in one run.

**Cause.** A request that is safe to repeat at once is not safe after a later command. [Only a quarantine had a key](a-paused-node-undoes-a-release.md), and the command line did not use that of moves.

**Fix.** Each try of a command has the command's key, and says how many tries no node has answered. If that is not 0, the node notes it in a list of the directory before it acts. A try with a smaller number is refused.
That covers every change to the catalog, `token revoke`, and `cluster add`, `remove` and `split`. The catalog and the revocations check again between reading their list and appending to it, so their node may be paused at any point. `space move` now has a random key.

**What else we weighed.** A key in each catalog entry would miss a command that changed nothing, and a revocation has no room for one that 0.4 could read. To name the state that a command replaces would also cover an interrupted command.
But it needs a read before each command and a rule for each kind, and a revocation that was wrongly taken for done would leave a stolen token good.

**Tests.** `internal/edge/api/tries_test.go`. The tester's script passes with three real nodes.

**Cost.** One or two more reads of the directory for each such command. A command that has given up a try adds about 50 bytes to the directory, for good. A node of 0.4 ignores the headers and stores the list like any other, so there is no gate.

**What it does not cover.** A command that failed or was interrupted, and a try that a node of 0.4 handles. `cluster add`, `remove` and `split` are checked only as they begin. `cluster abandon`, `recover` and `destroyed` are not checked, since they may have to work without the directory.

**Review.** An independent test by a model ran three real nodes with none, one, two and all of them on 0.5, and with either release as the directory's leader. Both releases' commands succeeded at each node after a broken try.
Each of 20 late tries from a command of 0.5, given to a node of 0.5, was refused or moved nothing. Nodes went back to 0.4 with the list in their directory. Both releases' backups of that cluster were restored into both.
