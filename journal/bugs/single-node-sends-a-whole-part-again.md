# A single node sent a whole part again after edits outside it

**Who found it.** An independent test of scopes, by a model. Release 0.4 has it too.

**How it showed.** Nothing changed in Ana's part, and others wrote 40 MB. Her return took 300 KB, where three nodes sent 237 bytes. That breaks P22.

**Cause.** A single node may have been given an old disk, so it checks a device's cursor against the time in its log. Once the log had been trimmed past the cursor it could not, and discarded the device's mark.

**Fix.** The index remembers the last 16 cursors and marks that it has given each device. One that it finds there is of this history, since the index lives only in this process.

To trust any mark that the index can reproduce was rejected. A lost history can have the same records at the same position, with other values.

**Test.** `TestASingleNodeTakesItsOwnMarkOnceTheLogHasMovedOn` in `internal/shard/scope`. The story that showed it now takes 236 bytes.

**Cost.** About 550 bytes of the index for each device, on a single node.
