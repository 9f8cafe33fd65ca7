# A test abandoned a cluster before that had claimed its file store

**Who found it.** A model, in a run of the backup's tests on an overloaded machine.

**How it showed.** `TestARestoreIntoAnAbandonedClusterRepairsItsMoves` failed once, since `cluster abandon` said that the file store was not the cluster's.

**The cause.** A new cluster marks its store in the background. The test gave the command 76 ms after the node was ready, and the mark came later. The command was right to wait for it.

**The fix.** The test waits for the mark. It asserts what it did before. The failure was not made to repeat, and its cause was read from the node's log and its store.
