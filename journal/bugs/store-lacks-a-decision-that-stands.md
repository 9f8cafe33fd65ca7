# A restore undid erasures and revocations that the file store had never been told of

**Who found it.** An independent test of the operator's tools, by a model, in two scripts.

**How it showed.** A node was killed in the middle of an erasure, which the cluster then finished. Or a node that had yet to be given `--files` confirmed a revocation. A later restore undid them, and said that it had not.

**Cause.** Only the request wrote the note, and only to its own node's store. A sealed store was confirmed each minute without being compared with the cluster's lists.

**Fix.** Before each confirmation the store is given whatever it lacks. A node with no store has the others write its notes. To refuse such a request was rejected, since a cluster may have given up its store for good.

**Tests.** `TestTheStoreIsGivenTheDecisionsThatItLacks` and `TestANodeWithNoStoreHasAnotherNoteItsRevocation` in `internal/ops/backup`.

**Cost.** One node lists the erasures each minute, and keeps them in memory. It reads the store's notes once. A decision whose request failed is unnoted for up to a minute.
