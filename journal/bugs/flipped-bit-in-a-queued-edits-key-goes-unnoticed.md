# A flipped bit in the key of a queued edit leaves edits unsent, and the SDK says that it is synced

**Who found it.** The model that taught the SDK to notice a damaged name of a chunk of records listed this gap. Another model then wrote a script for it.

**How it showed.** One bit flipped in the key of a queued edit, in SQLite's own index. Of 300 edits, 149 were not sent, and the status was `synced`.

**Cause.** The SDK checks each row that it reads, but trusted SQLite to find them. A damaged entry is out of order, so a scan stops at it, or a search turns the wrong way there, with no error.
If the SDK did meet the entry, it dropped that edit as damaged, although the edit was whole.

**Fix.** Each load reads the names in the index of the small rows, with no search, and checks their order. A name that is damaged but in order differs from the one within its row. Either way the table is written anew, with each row under the name that it has within it. No edit is lost, and the app is told of damage.

**What failed.** `PRAGMA integrity_check` at each launch took 41 ms for 10,000 edits on a busy machine, so it only confirms a suspicion. To check just the two entries beside each search seemed enough, and was built.
But SQLite tests a comparison of two columns again for each row, and so silently drops a damaged one in the middle of a scan. The test found that.

**Test.** [names.test.ts](../../js/client/test/storage/names.test.ts) makes five kinds of flip in the index's root, its leaves and the table, for both kinds of launch. `FLIP_EVERY=1` tries every edit.

**Cost.** One statement for each load, which grows with the number of small rows. On a busy machine, the storage's share of a launch went from 1.1 to 2.9 ms with 2,000 pending edits, and from 1.1 to 18 ms with 20,000 (medians of 15 alternating runs). Most of that is SQLite joining each bucket to its key. An edit costs no more. Mending needs room for a copy of them. A flip that comes while the app is open is found at its next load. Damage to the number of entries in a page's header is not covered.

**Review.** An independent test, by a model, made three kinds of flip under a real node, while the app was open and on a full disk. An open app sent all 300 edits. [A full one could not open](full-device-with-a-damaged-name-cannot-open.md). Encrypted stores were not tried.
