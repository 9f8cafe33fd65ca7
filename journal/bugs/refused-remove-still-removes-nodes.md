# A refused `cluster remove` still removes some of its nodes

**Found by** an independent test of the operator's tools.

**How it showed.** `cluster remove A B` on four nodes was refused, since three replicas need three nodes. A was removed all the same, and the command did not say so.

**Cause.** The node changed the map once for each address, and stopped at the first refusal. `cluster add` did the same.

**Fix.** Each command is one change of the map, so it is made for all of its addresses or for none.

**Test.** `TestARefusedChangeOfSeveralNodesChangesNone` in `internal/replication/cluster`.

**Cost.** None.
