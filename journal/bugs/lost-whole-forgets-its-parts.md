# A lost address came back with other parts than it had

**Found by** `shapeshift fleet faults`, after the fix for [shifted pieces](removed-inspector-comes-back-untold.md).

**How it showed.** The judge said that no conflict brought a piece back to the postcode, which had held separators.

**Cause.** The lost side was the whole text, which the lens cuts in its own way. A failed run's history showed how that loses
pieces. The conflict did exist, and its lost side had two values: the whole address, and then the street, whose words merge. To keep
it cut the first pieces of the postcode into the street, and then wrote the street over them.

**Fix.** It is the parts in that case (`loseWhole` in `model/resolve/field/parts.go`).

**Test.** The story "A lost whole comes back with the parts that it had" in `spec/vectors/lenses/recut.yaml`.
`TestNothingIsLostInSilenceFromASplitTextWithAPartThatMerges` in `lab/judge/splits_test.go` plays random races on the fault suite's
address. Of 3,000 seeds, 42 fail at fa3c7c02, and as many with this fix alone taken out. All of 5,000 pass with it, and on 483f0caf.
The story "A lost whole has a part whose words merge, and another that is split again" is a second loss from that history, which the
report had not shown. It also fails at fa3c7c02, and passes on 483f0caf.

These are the runs of `shapeshift fleet faults --rate 1500 --faults 15`. A seed does not fix a run's timing, so a pass says little by itself.

| Commit | Seed | Edits | Result |
|---|---|---|---|
| fa3c7c02, before the fix | 1 | 85,214 | P12 failed. Judged again at 9cd7e75f, it has this loss on two records, and 67 unexplained doubts, which were not traced |
| 2663481e, after it | 1 | 68,260 | Passed |
| 2663481e | 2 | 66,603 | Passed |
| 2663481e | 3 | 56,002 | Passed |
| 2663481e | 4 | 60,700 | Passed |
| 2663481e | 5 | 75,517 | Passed |
| 9cd7e75f, with a [fix to feeds](connected-device-shows-a-moving-job-in-neither-space.md) | 1 | 92,063 | Passed |
| The same, with `--moves` | 6 | 25,984 | Passed |
| 483f0caf, release 0.2 | 1 | 81,284 | Passed |
| 483f0caf | 2 | 73,847 | Passed |
| 483f0caf | 3 | 54,882 | Passed |

**Cost.** None was measured.
