# A third reading: the tests that changed after e62817f5

A model that had written none of these changes read them up to `9de926a7`, and planted faults in a scratch copy. It read new test files only where they replace old ones. A verdict that names no run is by reading, and each fault was planted in one run. It changed no test itself.

## Looser than before

| Check | Was the old one wrong? | What passes now |
|---|---|---|
| Two lower figures in a sum, and a number on top of a rejected one, in the vectors and judges | No, [the rule was taken back](bugs/racing-withdrawals-are-a-conflict.md) | Two recounts of 300 over 500 give 100, with no conflict. A planted needless conflict fails two of the resolver's laws. **A missing conflict over an overdraft passes all three,** and the stock of one starts at a million, so it is never overdrawn. Five vectors and a test of the fleet's judge catch that |
| The judge's required conflict over an overdraft, which now skips all writes up to the last null | **It is not shown.** A null that fills an empty sum is no change, but the failure's null may have cleared a figure. Its message does not say who made the two later writes, or why the author's base was 30,102 too high | An overdraft with no conflict after an unseen clearing. That run's sum did fall to -26,648.625 with none. To skip only nulls that found the sum empty would be as strict as before. In four small stories with an unseen clearing, the record did end with a conflict |
| A failed `setToken` | No, it was reversed by choice | If the app has not called `signOut`, whoever relaunches a tablet with one user, while the token function fails, sees her records. Release 0.2 hid them. Who gets the edits is still checked |
| A withdrawn split | Yes, it required a text that nobody wrote | The judges accept either value where they cannot tell whether the split counts. The laws catch a split that always counts, and one that never does. The fleet's `TestARollbackUnderLoad` passes the first |
| The lifecycle check's retry of a held edit | Yes, a held edit may be released | The excuse is never cleared, so it also covers an op whose hold has ended in a final rejection. The op must still count once, and be marked |
| Erased children in the upgrade's seeds | Probably, but the cause is only reasoned | Any child of a job whose erasure had no answer may be missing from a list of erasures, even if its create was answered |
| Rival words in the check of clashes | Yes | A conflict, if the loser cut the same word and any word of hers stands beside its replacement. It is not required |
| The judge's rule for any field, in `e62817f5` | Yes | A lost piece, if any conflict that its author lost over that field has an equal piece. The commit has no test of the judge |
| The wait in `TestADamagedNoteDoesNotCloseARecoveredCluster` | Yes, a revocation covers its whole second | **Fresh tokens may be refused for two minutes,** where that cause needs one second. A cluster that stays closed still fails |
| When a sync counts as after a restore, in the promise check | Yes | A device counts as recovering until it has synced after the new cluster's founding. Only syncs before the restore command starts are affected |
| Orphans after an `embed`, in the judge and the law of imports | They follow a new rule | A conflict of a create with itself, over an empty parent. Only a story in `lab/bugs` requires it. With no `embed`, the laws of imports also excused such a conflict about no field. That has been mended |
| A save that was read before an amendment | No, a fix was narrowed | A field outside any item, which is sent back as the wrong lens showed it, is written. The test no longer sends one, and an expected failure has that case |
| A removal that is undone twice | Yes, by `spec/arrays.md` | That one conflict. Its test refuses three near misses |
| The SDK's size | No | The limit rose twice, from 118,000 to 122,000 bytes |

## Tests that went without a repair

- **A list's entry that is cut, and pasted in another field,** [loses its hidden values in silence again](bugs/save-is-refused-for-a-locked-field-that-it-never-touched.md). Its two cases were right. They were deleted, and no expected failure took their place.
- **An erased value behind a trigger,** and **a cut-off writer's late entry,** are expected failures, since their fixes were undone. Their stories are unchanged.
- **Seed 702124** passes because it now plays another history, so it guards nothing in its new list.
- **The export of an item whose parent moves** may now have it once or fail. It fails in five of the test's six orders, and the test would pass if all six did.
- **An orphan after an `embed`,** and **an edit that release 0.1 held** and a restore lost, are reported and not repaired. The old tests accepted that too.

## As strict, or stricter

| Check | Verdict |
|---|---|
| `checkNoticed` in the fault suite | Stricter, and it fires. A short run with moves required 44 notices and passed. With a Go client that drops notices, it had 25 violations. **`TestShortRun` has no moves and passes that fault,** and no test of `lab/history` gives the check a conflict |
| `id_taken` in the fault suite | Stricter. It too needs a run with moves |
| A figure that was typed over a wrong lens, in both clients' tests of moves | As strict, and the Go test now checks both sides. The SDK's old test was wrong to require -79, which nobody meant. It still requires that figure on her screen until the verdict |
| Held edits after a download, in the Go client | They follow a narrower rule, with a test for each side of it |
| Permits and keeps in ordinary use | Stricter. The judge's own test has an untold permit |
| A part that shows beside a pending write | The old tests required a needless conflict. A resolver that takes hidden parts as shown fails a law and a new test |
| The two audits | Stricter for split strings, and they follow the new rules for texts and overdrafts. A device now finishes its move before it closes |
| The wait for held edits in the check of restores | As strict. The views could be taken on either side of a release, and no comparison changed |
| Returning changes to moved items, namesakes, and a parent's change | They follow new rules, and each requires the new outcome. The tests of held edits wait for the release, and then allow no conflict |
| The repeated scan in the random erasures, and the 5 s for `/readyz` | As strict. A scan that broke off had seen nothing, and the last one's error still fails |
| Three deleted tests of the Go client's inherited edits | Their code is gone. The server and the SDK have tests of the new way, and the Go client has none |
| The checksum of release 0.1's code | It changed for one added function, which only reads |
| The other tests | They have more cases, follow a changed signature, or were expected failures that now pass |

## Two stories that fail as they were first written

- **[A move's key during a rolling upgrade](bugs/moves-key-is-ignored-during-a-rolling-upgrade.md)** should accept a refusal, since the bug was a key that was accepted and ignored. It must then check that the job has stayed, that it moves without a key, and that an upgraded cluster takes the key. With those checks, all 20 moves were refused and the story passed. Before the fix, 6 of 20 jobs moved again. Until the upgrade ends, clients move without a key, so a repeat is no safer than in release 0.2.
- **[The move of a new item after a restore](bugs/restore-undoes-the-move-of-a-new-item.md)** reads before the server has released the held move. It passed twice with a wait of 3 s.
