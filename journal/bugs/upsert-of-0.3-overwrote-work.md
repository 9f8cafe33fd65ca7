# The upsert of release 0.3 overwrote a technician's work on a newer node

**Found by** a review of the admitted issues of release 0.4, by a model.

**How it showed.** An unchanged file opened a closed job again, with no conflict.

**Cause.** That command resets each record to its row, and gives a cursor that covers all that it replaces.

**Fix.** A node does not trust the cursor of an import's update that has no `compared`, so the overwrite is a conflict. To refuse such updates would also have stopped the command of 0.4, which a node cannot tell from it.

**Test.** `TestAnUpsertOfRelease03OverwritesNoWorkUnseen` in internal/ops/cli.

**Cost.** None for today's command.
