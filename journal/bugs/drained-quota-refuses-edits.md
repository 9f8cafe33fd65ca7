# A quota that had filled with edits refused new ones for good

**How it showed.** In Chromium, edits filled a quota of 4 MB. The site then used 9 MB while it sent them. Their verdicts were not recorded,
or else they were and no new edit could be saved, even after a reload.

**Cause.** There were two. Chromium counts deleted rows until it compacts its LevelDB, which it does only as more is written. And the
acknowledged edits that are kept for a restore, up to 4 MiB for each space, never gave way to a new edit.

**Fix.** Deleting a database makes Chromium compact the files that span its keys, but only a database that is older than the garbage does
so: one that was made and deleted on the spot freed next to nothing. So the adapter keeps two empty databases, and deletes and makes them
again when a write is refused. And a new edit or file that finds no room takes, even over the quota, that of the acknowledged edits.

**Test.** "edits that fill the quota are all sent, and more can then be saved" in `js/client/test/engines/engines.test.ts`, in Chromium, and
"the edits that are kept for a restore give way to a new one" in `js/client/test/storage/damage.test.ts`.

**Cost.** A write that is refused can take half a second to fail, and at most 4 s. A full device may lose its copies of acknowledged edits sooner, which matter only
after a restore.

**Review.** Without compaction the test in Chromium does not end in 70 s. If an edit cannot take the room of those kept for a restore, the other
test fails.
