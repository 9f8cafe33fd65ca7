# A second reading of the tests that changed after 677779cf

A model that had written none of these changes read them up to `1c0a12c6`, and planted faults in scratch copies. It read new test files only where they replace old ones. A verdict that names no run is by reading.

| Check | Verdict |
|---|---|
| The law of the twin stories | Stricter, but any conflict on a job counted as telling its loser. **Tightened:** each field must be named. With conflicts taken out of recorded ends, 246 of 578 cases had passed, and 115 of a larger sample of 661 now do. Another conflict over the same field still counts |
| A whole on top of a rejected swap | It still left out the case of a fixed bug. **Tightened** |
| Recounts in the resolver's laws and vectors | They follow the new rule. A missing doubt and a needless one were planted, and both were caught. The lifecycle's judge and the check of clashes allow that doubt without requiring it |
| The lifecycle's judge | Looser in two ways. It allows a doubt if a form lacked its user's own addition. It does not judge notes whose words were mixed in a lost history, which excused none of 2,993 records in 600 seeds |
| The judge's rule for any field | Stricter, since nothing judged those races. **A planted word that nobody wrote passes** |
| Arrivals, rival words, notices, ordinary use and the audit's order of items | As strict or stricter, or they follow a changed rule |
| `now` in erasures, and `--keep-tokens` | They follow changed defaults. No random run meets an erasure that waits |
| The SDK's pending texts, repeated saves and spellings | They follow changed rules. The spellings read each job once more, which avoids a needless conflict that has a test of its own |
| The long download, and the run for `no-repair` | The workloads changed, and the limits did not. `make test-slow` leaves out the promise checks' overload |
| The simulator's dying voter | Rightly replaced, since no node uses the code that it tested |
| Tests of known bugs in `lab/bugs` that were deleted | They were played again. **One still showed a bug,** because its successors backed up a record first: after the restore of an empty backup, a held edit was not released. That is now fixed. Four others fail as written, because the work is held for a moment or somebody is told instead |
| The other tests | As strict or stricter |

## The [five weak checks](changed-tests-after-0.2.md)

| Check | Is it strict now? |
|---|---|
| The audit's `explain` | Yes. With the old bug planted in the SDK, the full run has 20 violations. The short run, which CI makes, has none |
| `judgeSum` | Yes. A doubt needs a missed edit, and one is required for two lower figures. It allows one for a program's figure a little more freely |
| `isSameMark` | Partly. A planted wrong writer fails. Marks that were all made to name nobody pass, and those may differ in the array's name |
| Removals in the twin stories | Nearly. The loser must have worked on a removed item, which excused 2 of those 661 cases. In an array, one such item excuses the whole conflict |
| `allowRivals` | Yes. The word must be gone |

## A story that fails

With `SEED=2 STORIES=20`, the twin stories of the upgrade from 0.1 fail for arrays, and by the tightened law for lists too. The values agree, but a conflict over a text is missing if the upgrade comes between its edits. The cause was not traced. CI plays seed 1.
