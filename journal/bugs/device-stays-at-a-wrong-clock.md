# A device stayed at a node whose clock was wrong

**Found** by an independent test of replication, by a model. Release 0.3 has it too.

**How it showed.** One node's clock was two hours ahead. A device that began there showed it 29 new tokens in a minute, and was told that each had expired, although the other nodes would have taken any of them.

**Cause.** The SDK did not go on to the next URL after a refused token. The Go client did.

**Fix.** The SDK now does so too.

**Test.** "a device whose token is refused shows the next to another node" in `js/client/test/dialling.test.ts`.

**Cost.** None.
