# Independent tests of merging

After release 0.4, the resolver learned to [correct writes that a wrong lens misled](correcting-a-misled-write.md), to [find values that a write destroys unseen](one-check-after-every-write.md), and to know [what a cursor covers](what-a-cursor-covers.md). Two independent tests, each by a model, then tried to break that. Timings are from busy machines. The generators of their stories are described here, and not named as files.

## What was tried, and what held

**The first test** wrote 13 failing scripts, of which 8 showed regressions. All but [the recount of a hidden sum](bugs/a-recount-overwrites-a-hidden-sum.md) have had fixes.

| What was tried | Result |
|---|---|
| One story with the right lens and with an amended one, on six kinds of field | At first, 16 of 900 records differed after one amendment, 2 of them with no further conflict. After two amendments, 35 of 600 differed, 6 with no further conflict. After a round of fixes, none of 600 differed without a further conflict |
| Four seeds begun on 0.4 and upgraded, and four with a kill after the amendment | The counts were the same as without |
| An amendment before any edit | Nothing changed in 150 records |
| Eight orders of backup, restore, amendment and removals; `rollback --amend`; an HTTP base; a settlement | All ended rightly |
| Three runs in a cluster of releases 0.4 and 0.5, with leaders of each | All 903 reads agreed |
| One story with and without a hidden field | No value changed in 480 records, but the count of conflicts did in 37 (0 of 240 on 0.4). After that round of fixes, 11 of 240 differed, and hidden sums still got needless conflicts |
| A technician who is promoted to see a hidden field | She got her conflict for plain, required, converted, map, item and sum fields |

**Finish the upgrade before amending.** While a node of 0.4 leads, its bug is still there: 19 and 31 of 150 records were wrong with nobody told. A later leader of 0.5 does not mend that.

The changes to moves, imports, held edits and `threeway.List` were only read.

**The second test** played 41 pairs of a wrong lens and an edit, with each edit before and after the amendment. Lenses that only convert, only filter or cut a text held, as did items with stored ids.
It found and fixed five bugs, four of them regressions, and mended five tests of `model/resolve/array` that an earlier fix had broken. It left two open: [the ids of computed rows](bugs/an-amendment-changes-the-ids-of-computed-rows.md), and [a set whose wrong view has the same members](bugs/an-amendment-misses-a-set-with-the-same-members.md).
After its fixes, ten of the first test's scripts passed, none of 300 twin records differed without a further conflict, and the law of amended stories passed on 1,500 seeds. A backlog of 150 misled edits took 1.1 s. It did not play the script of slow removals from a map, and made no run with a cluster, a kill or mixed releases.

**A test of clients and connectors,** also by a model, had found five bugs of merging that 0.4 has too, and which have had fixes. A figure wiped a partly untranslated text, two corrections of one line scrambled an address, and three kinds of lost side lacked their hidden values. It also played the same backlog as runs and as weaves on 15 seeds, with equal verdicts, records and conflicts. Two longer runs met the harness's time limit, and their first five seeds passed one by one.

**The author of the fixes** compared them with 0.4, before the last three rounds. In 5,024 saves of ordinary use on one node, both had no silent loss, 3 needless conflicts and 6 needless rejections. On 600 seeds each of the laws of values and of a record's life, both failed only seed 7000495, which is not traced.

## Second readings

| Test, judge or promise | Reading |
|---|---|
| `mayRestOnWrongView` in `lab/judge/untranslated.go` | **It is looser, and was not tightened.** `isStale` belongs to the whole op, and `Judge.Replaced` sets it on every earlier write to a lensed field at an amendment. So any needless doubt on an amended array, map or JSON value passes, and no test plants one. It excuses no wrong value |
| `model/resolve/imported_test.go` | **It is looser, and was not tightened.** It ignores `ErrNoConflict` at any settlement, so it misses a conflict that is wrongly absent, even between an import and a person. Its laws about values are unchanged |
| The bound of 1,024 writers in P12 | Both readers call it **a weaker promise, and no fix.** The script of [that bug](bugs/early-writers-of-a-value-are-not-told.md) still fails |
| `isSaidToStand` in `model/resolve/misled_test.go` | It was looser, since it compared in the coarser unit. The second test tightened it to the exact figure with its remainder |
| `replacesUntranslated` in `lab/judge/untranslated.go` | It is sound and narrow, with a planted counter-example. It allows the conflict and never requires it, so the fleet would not notice if the silent loss came back |
| `transfer_test.go` | It is stricter |
| The test that changed in bf7972e6 | It is as strict as before |

No second reading is recorded of the second test's own fixes (396fd5f9 and 2e510436), or of its change to `isSaidToStand`. Commit 4dd54a46 was not tested, and only its message and its test's change were read.

## Leads that nobody followed

- A technician's delete of a job whose hidden price the office had written had no conflict. That was seen once, and she had synced after that write.
- A removal and its undo under a wrong lens left the tenfold figure, as `[100, 2000, 300]`, with nobody told. That was seen once, and 0.4 is wrong too.
- `isFamiliar` ignores order, so a text whose lens only reorders or drops words is never corrected.
- A map key that a wrong filter hid, and that a user then types, is overwritten with no conflict. To clear a filtered array also clears what was hidden. Both are as in 0.4.
- An array that a `convert` computes can still get a needless doubt when a removal and a move race.
- A lens that cannot translate one item alone is not checked for wrong pairs.
- Before the fixes to the stalls, 1,000 misled edits of a map with two members took 54 s under load, against 3 s for 4,000 on 0.4. Edits behind a `convert` took two to three times as long as on 0.4.
- Nobody played cursors after moves, `doubtStart`, a held edit that is released after its history has expired, or the erasure of noted bases by a node of 0.4.

## Costs that remain

A backlog of n misled writes to one record [decodes its history n times](bugs/a-backlog-after-an-amendment-stalls-its-space.md): 600 edits took 4.5 s, and other writes waited 1.7 s. 200 removals from a map with hidden fields took 2.9 s, against 1.8 s in an earlier run on 0.4. If each hidden value had an edit of its own, a removal can still take 128 folds. No test checks these times.

The author did not measure the effect on a storm's CPU per edit. Guarded creates and deletes now read records, carried claims run lenses once more, and contested writes to amended arrays, maps and merged texts bypass the shortcut.

## Designed, and not done

- [A conflict between two typed figures](typed-figures.md) was tried, and landed later in another form. Its author listed `lab/open/native/restored-go-form-conflicts-with-itself-over-a-sum.mjs` under the same change. That bug is not traced. Its finder suspects that `sawOnlyBase` in `model/lower/record.go` leaves the write with no cursor, so that `isDoubtful` in `model/resolve/field/sum.go` doubts it.
- The loss in `lab/open/admitted/cut-and-paste-under-a-node-of-03-loses-a-photo-untold.mjs` needs a coarse hold in both clients.
- [A queued move's fields](bugs/a-rejected-move-has-moved-its-job.md) should be written in the commit in which its record arrives.
- A large law of merging, checks on the cookbook's schemas, a comparison of the shortcut with the full resolver, and the tracing of seeds were planned and not done.
