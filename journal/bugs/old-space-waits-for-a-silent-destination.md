# A space's pages, exports and syncs wait while the destination of a move has no quorum

**Found by** reading the guide to moves, which stated it as a limit.

**How it showed.** In a test, a record was frozen and its new space did not answer. The old space went on taking edits, but a device's `Sync` did not return.

**Cause.** The new space takes edits to a record as soon as it has it. Suppose that it falls silent. It may have done so before the record arrived, or after it had acknowledged an edit to the record. The old space has had the same messages in both cases. In the second, to show its copy as current would hide an acknowledged edit (P2), and in the first, to leave the record out would hide the record.

**Fix.** None yet, and none was built. These are reasoned.

- **Wait only for the reads that show the moving record.** That would free most pages, but no export and no sync, since those cover the whole space.
- **Have the new space hold edits to the record until the old one has dropped it.** The frozen copy is then always current, so no read need wait. If the old space's shard failed, only edits to that record would. But a move would need a fourth step, behind a gate, and the repairs after a restore or an unsafe recovery would have to know of it. This is the fix to try.

The wait needs the loss of a quorum in the instant of a move, which is beyond P14. Backlogs that wait for the frozen record [no longer hold up others](backlogs-to-moved-jobs-hold-up-other-groups.md).

**Test.** `TestASpaceSyncsWhileTheDestinationOfAMoveIsSilent` in `internal/edge/gateway` is expected to fail.

**Cost.** None.
