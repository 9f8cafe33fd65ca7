# A node runs on a copy of another's disk, and never starts its own replicas

**Found by** an independent test of replication.

**How it showed.** A lost disk was replaced by a clone of another node's, whose `NODE` file was damaged. The node said that it was ready, but every shard stayed at two working copies.

**Cause.** Only `NODE` said whose directory it was, and a damaged one was written anew. The node then ran the other's replicas, to which nobody sent anything at its address.

**Fix.** Before it writes the label, a node checks that its stored map gives none of its stored replicas to another address. If it does, the node refuses the directory, as it would with a sound label.

**Test.** `TestACopyOfAnotherNodesDiskIsRefusedAlthoughItsLabelIsDamaged` in `internal/replication/cluster`.

**Cost.** None.
