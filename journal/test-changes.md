# Checking the changes to the fault tests

Whoever changes a fault test can make it weaker without meaning to, so somebody else checks each change.
[Fault testing](fault-testing.md#changes-to-the-tests-checked) has the earlier checks. This page covers the changes since `ae4e0db`,
which replaced the Raft engine and added merging, moves and splits. The reader had written none of them. [A second reader](#the-changes-since-4dc4246) checked the changes after those.

## Six were weaker, and were mended

| Change | What was lost | How we knew | Now |
|---|---|---|---|
| The checker's reference called the server's own functions to merge sums, sets and text | A bug in those would be in both, and so would agree with itself | We planted three, each of which lost one side's change. The test of the reference against the server passed with all three | The reference has its own sum and set, and tests that a merged text has every word that a side added. All three bugs fail it |
| An op could be logged without its bases after *any* earlier rejection of its device | The suite's devices are all rejected within seconds, so the check was off nearly throughout | The planted `bases-void-for-ever` passed 26,614 edits | The rejected edit must be to the same record, and past the device's cursor. The bug is caught 526 times in one run |
| The simulator's clients went from a write every 3 or 15 ms to every 5 or 20 (`07405db`) | A quarter or more of the load | By reading. The commit gives no reason | Seeds from 1,000,000 on have the old load. 5,000 of them passed. Lower ones keep theirs, or they would no longer replay the bugs that they found |
| The test of the log's stored bytes went with the old log | A change of layout could pass without a new disk format | By reading | The new log has that test |
| The example app's test watches for "Connecting", where it used to poll | Its limit grew from 60 s to 240 s | Its author said so | The limit is 60 s again |
| The second audit excuses a writer's stamp that a dead launch's late edit has lowered | It then checked nothing of that writer on that record, before or after | By reading | Only a read that shows the dead launch's own stamp is excused |

Our first try at the first row was wrong. We planted the bug with the fault suite's tool, and it was caught. But that tool changes only the
node, and a real bug would be in the checker's binary too.

## The checker of moves can fail

It had gained three rules after its first runs failed, and had never met a planted bug. Two were allowances, which have since been [replaced by checks](one-copy.md#the-checkers).
The third is that an author who had heard that a record had left has seen nothing of it. That asks for more conflicts, not fewer. `informed-author-saw-all` breaks just this rule.

[Six planted bugs](../lab/testing.md#planted-bugs) were each caught, 20 to 532 times in a run of half a minute. But `no-freeze`, which lets an edit in while its record is leaving, passed
72 moves under killed leaders. It needs slow links, which lengthen a move.

## The rule that no mutant tested

A replica that starts must hear from interim members, and the simulator had never caught a fence without that rule. It matters only when a group has three voters
and a fourth member that leads by a promotion which no other good log has. [A story](../lab/sim/testdata/interim_leader.txt) now sets that up. Without the rule, it elects a leader that lacks a committed write.

## The rest are as strict

These were judged by reading, except where a row says otherwise.

| Change | Why it stands |
|---|---|
| The old engine's tests of the fence, the members and the log are gone | They tested code that is gone. Stories, seeds and the new log's tests cover the same faults, and we saw all 22 of the simulator's mutants caught, and the fault suite's seven older planted bugs |
| The cluster's tests no longer check how much a start replays, or that a restore is resumed | Those were the old engine's ways. The faults, and the check that every replica has every acknowledged write, remain |
| The test of a flipped bit in Pebble's log is gone | The state's store has no log, and the new log's test harms each of its own files |
| The drills that harm a node's files were overwritten, and put back | The file is the same, byte for byte |
| The story `learner_tail` mutes its learner, and `fork` has a second seed | Both reach the same situations, and assert the same or more |
| The simulator allows a gap in its client's numbers after an unsafe recovery, writes to each group when it checks P14, and lets a pause end before it times a recovery | The writes in that gap were given up on purpose. A group that is sent nothing can acknowledge nothing, and a paused node is still a fault. No limit changed |
| The fault suite's schema merges, its report marks rejoining nodes, and an edit that is too large is refused on the device | The counts, times and seeds are the same, and the refusal is asserted |
| The audit's model merges, and its search for a device's pending edits was shortened and then mended | A read must still equal one explanation exactly. A shorter search can only raise false alarms, as it did |
| The audit publishes with `--allow-loss`, and two tests of very large records lift the quota | Each only lets the old workload past a new check, which has tests of its own |
| The audit's probes use text that does not compress, and expect a delete's conflict too | Both ask more |
| A snapshot that is outrun may now end without starting again | It must be exact either way, and a second case still forces it to start again |
| A lone node with a damaged block must go on, where it had to stop | The promise changed. The bad record must still never be served, and a dropped connection no longer passes |
| A device may leave out a base that the catalog cannot use | The reference decides that for itself, and then merges with the bases that are logged |
| A device need not hear of a delete from before its first edit | Such a delete can have hidden nothing of that device's |

Three allowances remained then, for the server's merges, for conflicts on a crowded record, and for omitted values. [All three have since been taken up](suspicions.md#what-the-checkers-excused).

## The changes since `4dc4246`

The second reader wrote only the two mends and the change to the probe of joins, which [a third reader](#the-second-readers-own-changes) has checked. That reader read every change to a test, a checker, an audit or the Makefile. They were judged by reading, except where a row gives a run.

### Two were weaker, and were mended

| Change | What was lost | Now |
|---|---|---|
| The checker of moves began to check reads that have edits on their way | It stopped asking whether a device shows a record in a space that the record has left, for good, once that device had edited the record through another space. In two recorded runs that skipped 900 and 785 checks | The check is skipped only until the edit has its verdict, as before. Both recordings pass those checks |
| The probe of a write on top of a rejected edit goes through one copy, since a device no longer shows two | It had also moved the acknowledged write before the rejected one, so that write no longer lost its base | The writes have their first order again, and the probe passes. A unit test has the case of two copies |

### What is checked less

| Change | What is no longer checked | Why it stands |
|---|---|---|
| A device may withhold a record that has arrived | That it shows the record before its next sync, or while it has an edit to it on its way | [The design changed](../docs/reference/moves.md#on-a-device). After a sync it must show it |
| A conflict is hidden if its loser's own change stands, and a backlog tells of one only once | That those authors are told | The specification changed. To tell the first kind is now a failure, and an earlier write whose change is gone must be told |
| A text merge can clash | The reference asks the server's function whether it did, so it cannot find a wrong answer to that | The second audit shares no such code, and now fails on a needless conflict or a removed word that stays |
| With several workers, a scenario waits for folds until the last worker must have finished | A stall in folding that ends by then | One worker cannot tell a stall from the others' edits. The folds must still finish, and one worker alone has the old limit |
| `make audit` runs the probe of leaders alone | That probe's edits on a machine that the other probes have filled | The guide already said that leaders stay put on a busy machine, so the test was wrong. Its workload and assertions are the same |
| A scenario's set-up may take as long to download a device's records as the scenario's own timeout | That it takes at most three minutes | The slowest link cannot carry a crew's space in that time. The timed phase and the checks have their old limits |
| `make test` compares TypeScript with Go on 25,000 expressions, 1,500 edits and 10 histories of rules | It had 100,000, 3,000 and 30 | These inject no faults, and `make test-long` has more than before. We ran the old counts once, and they passed |

### The rest are as strict

| Change | Why it stands |
|---|---|
| A device must report that a delete hid somebody's edit if it follows the space where the record ends, and not the one where it was deleted | At `4dc4246` no device had to tell of any conflict on a moved record. One that does not follow the record cannot hear of a restore, so it could not meet both demands. The history must still tell |
| The driver records which of its edits a device says that it was showing, and its cursor while it withholds a record | The checker trusts the client for those. But it used to require no conflict at all between one device's edits, and it checks what the device shows |
| The second audit excuses a conflict with a restored device's own forgotten write, in two ways | Each needs the winner's own earlier write to have been lost. Until now it only counted such conflicts |
| The second audit lets a view have an edit of a killed launch or not, and parses times | It used to skip the whole view, and compared times as text |
| The first audit searches for a read's explanation from the device's verdicts | It tries the same range, and a read must still equal one exactly |
| The reference no longer requires a second conflict for a value that the winner's own plain write had already replaced | The conflict with that earlier write is still required, and the specification passes such a cell over |
| The reference knows joins, and keeps `with` when a value has come back to its base | It follows the specification's new text |
| The simulator's moves gain rivals, stale reads and a check of order; random histories gain two steps | The seeds and counts are the same. The same seeds now give other histories |
| The test of hostile messages collects garbage again if much was allocated meanwhile | Its limits and workload are the same. Memory that is held survives every collection |
| The fleet unpacks a run once for each distinct digest, keeps backlogs in a file, and makes its last checks side by side | A run whose bytes or place differ is checked again, and a test shows it |
| Tests of the deputy, a full node, brief connections and pending edits that follow a record were rewritten | Each behaviour changed by design, and the new test asserts as much of the new one |
| The fault suite's final reads wait until no node is deciding a push | Those reads assume that the logs have stopped growing. The wait is inside the old two minutes, and a push that never ends now fails the run |
| The containment benchmark times its bystanders from a process of their own | The schedule, the attacks and the limit are the same. Its figures cannot be compared with those from before |
| `FuzzInflate` is gone | So is the code that it tested. `FuzzDecode` has its share of inputs |

## The second reader's own changes

A third reader, who wrote none of them, checked these at `ed8de51`. One is a little weaker, and has not been mended.

| Change | Verdict | Why |
|---|---|---|
| `f43d4da`: the checker asks again whether a device shows a record in a space that it has left | As strict | We compared its conditions with those at `4dc4246`. Every such read that it skips was skipped then too |
| `f43d4da`: the probe of a write on top of a rejected edit has its first order again | As strict | The order and the last assertion are those of `4dc4246`, and it also asserts that the old copy is hidden. No device can write through two copies now, and a unit test has that case |
| `ccb9384`: the probe of joins adds `least`, where it recomputed `depth` | **A little weaker**, and since mended | The old step had to go, since the compiler refuses it. But the probe's devices write `depth` and never `least`, so it no longer writes over a value that is computed from children. To follow the `add` with `{remove: jobs.depth}, {rename: jobs.least, to: depth}` would bring that back. A copy of the probe with those steps passed with seeds 1, 2 and 3, and the probe now has them |
| `ccb9384`: the generator's `recompute` reads only its own field | As strict | The compiler refuses any other expression, and a script asserts that. `derive` still draws expressions over other fields and records. In 700 random histories the generator kept 954 of 1,085 such steps, where it had kept 997 of 1,135 |
| `b85b1ad`: the generator drops a step that the catalog refuses as merging with a formula | As strict | It drops only that one error, which has its own test, and any other still stops the run. In those histories it dropped 20 of 30,210 steps. The same seeds can now give other histories |

## The changes to law 9 since `343d60c`

Law 9, in `model/lens/laws_test.go`, says that a write which met nothing unseen is what it would be without its base. It gained its exceptions one at a time, most after a failure.
A reader who wrote none of them checked each, up to `8805572`. Four were weaker than they had to be, and were mended. The specification lists the exceptions that remain.

| Change | Verdict | Why, and what was done |
|---|---|---|
| `5888835`: a create of a live record is checked without its fills | As strict | The record leaves them out, so without their bases they would be other writes |
| `07dd423`: a write on top is compared by what it reads | Stricter | Such writes were not checked before |
| `b124771`, `06a3cdc`: a tracked write need only read back, and may have doubts | **Weaker** | The second commit checks the op's other fields again. But a tracked write on top was not checked at all. It must now read back too |
| `92beab1`, `78b0e6c`: an addition over finer units need only read back | **A little weaker** | Any newer slot counted as finer. The exception now needs a lens that rounds |
| `78b0e6c`, `0a3f5e5`: slots beyond a memory are not compared on top | As strict as it can be | A hash is no copy of an array. Real lenses are still compared for a write of the array, and every slot before the memory is |
| `e8401d0`: equal cells are told apart | Stricter | The law's own log had dropped two cells where the record drops one |
| `e8401d0`, `9c74c74`: nothing is compared if an absorbed sum has fractions or huge figures | **Weaker** | It skipped the whole op, and hid [a wrong sum and a lost clearing](bugs/addition-after-a-raced-sum.md). The sum must now be right to 10^-12, and the op's other fields exactly. A huge figure excuses only a hash, under an addition that was on top |
| `2ace2a3`, and part of `6de3dcd`: an addition is read with its cell kept apart from the one that it absorbed | **Weaker** | It checked cells that the record did not hold, to step round the same bug. It is removed |
| `6de3dcd`: an addition to a sum that its author could not read need not read back | Stands | The author saw a default in place of a figure. The difference is added to the true figure, as a sum must |
| `58d6b8c`: a reading may be one nearer to zero if the sum changes sign | Stands | 2.3 less 9 is -6.7. It now holds only for real lenses, since a hash keeps no remainder |

## The changes to the cluster's tests since `343d60c`

A reader who wrote none of them checked these.

| Change | Verdict | Why |
|---|---|---|
| `98a7f2a`: the simulator's `whole` fails while a member is halfway to its vote | As strict | It asks more of a cluster that has recovered. The fault that an ordeal no longer begins with was a second one, and another ordeal still has it |
| `f4c8e9f`: two tests on real nodes replace the simulator's test of two recoveries | Stricter | The old one merged the sets by hand, and the nodes' own code now does. Each fails without its part of the fix |
| `f4c8e9f`: the test of a replaced process gives the witness its stored state | As strict | A restarted node has that. It fails if the state is ignored, and a test on whole nodes checks that it is stored |
| `b11c5b9`: the test of a missing replica silences a voter, where it closed one | As strict | A closed one loses its vote, and may then be done without. A silent voter must still be waited for |
| `b11c5b9`: the scripted siblings in `fault_test.go` say how far they have applied | As strict | The scripts and the results that they expect are the same |
| `b11c5b9`: seeds from 4,000,000 on have three to five replicas and new faults | As strict | No test or target used a seed from there on |

These came with [the limit on what a follower is told](bugs/refusal-waits-for-a-voter-that-knows-nothing.md), which changes the messages and so every seed's random numbers. The verdict on them follows the table.

| Change | Why |
|---|---|
| `fork.txt` has the seed 34, where it had 19 | That story needs random terms with which the other history wins. Of the first 40 seeds, 3 gave those before, and 1 does now. It expects the same |
| In `learner_tail.txt`, the muted learner still lists itself as a voter | It cannot acknowledge its demotion, so it is not told of the commit. The story still catches the planted bug `learners-count` |
| The search for the planted bug `any-log-decrees` begins at seed 3000099 | A story caught it before, and no longer does. The seed given for `rejections-not-throttled` had already stopped catching that bug, and 500 seeds tried since did not catch it either |
| `refusal.txt` expects a refusal without a voter that has just died, and counts one more write | That is the fix. The expected failure that it replaces passed as it stood |

A second reader would not accept the first and the third of those, since a seed must not be changed until a test passes, and a planted bug was left uncaught. Two readers made the changes below. The second checked the first two rows, and a third reader the others.
That reader found them as strict. The old expectation let a replica refuse what it may have acknowledged, the case that must end in a refusal is still there, and each changed case fails with its part of the fix taken out. The setting up was only moved.

| Change | Why |
|---|---|
| `fork.txt` has the seed 19 again, and brings about what it had left to chance | It raises one history's term, and keeps the two voters apart for five seconds. It expects the same. `TestOneOfTwoHistoriesWinsWhateverTheirTerms` plays that with 40 seeds, and also the story as it was, in which either history may win but nothing else may happen |
| The planted bug `rejections-not-throttled` is caught by `TestALeaderAnswersManyRejectionsForOneReasonOnce`, and has no seed | It needs an order of messages that the simulator seldom comes to. The test gives a leader that order |
| In `fault_test.go`, a replica that may have applied a command waits although another has barred it, where it was expected to refuse | [That expectation was the bug](bugs/refusal-on-an-old-word.md). The script is the same, and a new one has another replica that has refused |
| There too, a replica that restarts with a bar reports `entryBarredBefore` until it stands by it | The same fix. It must still end by refusing the command |
| The test of a mover's budget has its setting up in a function | A second test shares it |

## The changes to the tests of the sink, the gateway and hostile input since `343d60c`

A reader who wrote none of these compared each with what it replaced.

| Change | Verdict | Why |
|---|---|---|
| `4f91b68`: PostgreSQL refuses a record because of an index that the owner has added | As strict | The assertions are the same. The old inputs must now be stored, and each has a test of that |
| `4f91b68`: the comparison of tables also reads views | Stricter | It still reads every table that it did |
| `3110d4f`: what is too large to read is one entity, where it was all of a collection's sources | As strict | The assertions are the same, and the old input must now be copied |
| `f797d9f`: the flood of pings turns pacing off | As strict | It sends the same pings, and expects the same bound. Pacing has a test of its own |
| `f797d9f`: the search of hostile sequences plays each seed at two sizes, and checks time | Stricter | The first size draws the same numbers as before, under the same limit on memory |
| `8620690`: the pacer's bare connections have a gateway | As strict | Only the logger is read from it |
| `8620690`: `bareSocket` holds early frames, and the probe of tickets fails on a silent close | Stricter | No frame is dropped, and what had hung now fails |
| `6bc7a0a`: the test of a move with too many marks | **Weaker**, and mended | It passed with a mark's id left uncounted. It now asks that the marks go ahead |

The reader made two changes. A large composite that is read with no time to spare must now [be answered](bugs/slow-composite-is-too-large.md), where 413 was expected.
And the test of an earlier layout runs the sink once, so that without its fix it fails, where it hung.
Another reader accepts both. The 413 was the bug, and the new test counts the records that it gets. The second asserts what it did. Each fails with its fix taken out.

## The changes to the tests of text, sets and the reference since `343d60c`

A reader who wrote none of them checked these.

| Change | Verdict | Why, and what was done |
|---|---|---|
| `a1ae799`: the reference excuses a lost write whose cell is `done` | **Weaker** than it should be, and mended | The rule is sound: the author has had to be told, or somebody who had seen the write has replaced it. With no excuse, the test of long chains fails, and with every write excused, a unit test does. But [a pending edit could set the mark](bugs/pending-edit-excuses-a-conflict.md) |
| `4c51312`: each op is on top or not by itself | As strict | It is what the server does. With the mark spread over a record's ops again, `TestEachOpIsOnTopOrNotByItself` fails |
| `06f95ee`: law 13 allows a conflict for a removal that saw the words in another order | Weaker, and it stands | That conflict is [the fix](bugs/moved-word-drops-not.md). The values are checked as before, and any other conflict still fails |
| `06f95ee`: three vectors and a corner case of moved words expect a conflict | As strict | Each still expects one exact value. In one, the moved word now stays |
| `c02ed9c`: the test of large clashes has 100 edits, and demands both sides | Stricter | It allows each edit the same 1,000 bytes, and one copy of the text in all |
| `c02ed9c`: a kept member comes last in one vector | As strict | The set has the same members, and the order is still exact |
| Law 9 leaves out shares | As strict | They are new, and change no value. The law still compares conflicts |
| Law 3 of the merging fields covers every removal | Stricter | It covered only a take-back in the very next edit |
| Law 4 allows a conflict for a take-back if any version respells the members | **Weaker**, and mended | It excused any loser. Each must now have added a member unseen, in another version, and one of the two versions must respell. That much is [the cost of a fix](bugs/late-undo-removes-addition.md) |
| The second audit allows the conflict over a moved word | Weaker, and it stands | We read it. It needs a removal by the winner, of a word that the loser has on the other side of another |

## The changes for moves, held edits and erasure since `343d60c`

A reader who wrote none of these checked them, by reading except where a row gives a run. One was weaker, and was mended.

| Change | Verdict | Why, and what was done |
|---|---|---|
| `6784eea`: the checker expects `partly_applied` when the logs show one part applied and another rejected | Stricter | It used to accept `applied`. It works this out from the logs, fails on a difference either way, and demands that the device keeps the edit. No hand-made history has such an edit, so nothing shows that this rule can fail |
| `6784eea`: such an edit stays among a read's pending edits after its verdict | As strict | It did so under its old verdict too |
| `6784eea`: the checker lets only text lose its base on top of a rejected edit | Stricter | Any write could before. None can now |
| `07dd423`, `5bbcf76`, `4c51312`: the checker is told which ops were made on top of a pending edit | As strict | The specification merges those otherwise. A read must still equal one value exactly, and `TestEachOpIsOnTopOrNotByItself` shows that the other is refused |
| `6784eea`: the test of scattered rejections in `races_test.go` writes text, where it wrote an address | As strict | Only text still lost its base. The counts and the numbers that it tries are the same. It now asserts that no base is lost |
| `4f7b021`: in `standing_test.go` the 1,025th forbidden writer gets a verdict | As strict | That is the fix. The old refusal is still asserted once the day's quota is spent, and the oldest writers keep their verdicts across a crash. It fails without the fix |
| `6bc7a0a`: the test of a move whose marks would not fit sends none ahead | **Weaker** | Its command then had no marks, and it passed with the check of the size taken out. It has them all again, and fails that way |
| `572c696`: the test of a late announcement uses the new size of a round | As strict | It still has more children than one round takes |
| `572c696`: the yard has a larger cache, and retries a held edit in its own version | As strict | No test of it is about the cache, and a leader uses that version |
| `351ddbb`, `572c696`: three expected failures became ordinary tests | Stricter | Each has the same story, asserts more, and fails without its fix |
| `4685eeb`: a test of chains follows a new signature | As strict | It passes an empty set, and asserts the same |

That reader also changed these. Another has checked them, as follows the table.

| Change | Why |
|---|---|
| The tests that a slow copy is given up, and the expected failure of a second copy, are gone | No copy is given up now. `transfer_test.go` shows that each goes on from a later state, and still that a copy ends while erasures go on |
| The cluster's toy can have its snapshot go on from a later one | It does so only in the test that asks for it |
| The script `drafts_erased` waits for the erasure to be logged | It raced with the leader, and passed only if it won |
| The tests of a skipped space and of an HTTP request's refusals assert more | The first passed without its fix |

They are as strict. Giving a copy up was only a way to be rid of erased values, and three of the new tests fail if a copy never goes on from a later state. The open case keeps an expected failure. The toy behaves as before unless its hook is set.
The script only gains a wait, without which it could miss its bug. The test of a skipped space only gains an assertion. The test of an HTTP request's refusals, in `client/client_test.go`, was found by a later reader. It keeps its two edits, adds two equal ones, and demands a conflict for each, which is stricter.

## The changes to the laws and the tests of sums since `8805572`

A reader who wrote none of them checked each. One exception was needless, and one change had lost a case.

| Change | Verdict | Why, and what was done |
|---|---|---|
| Law 9 excuses an overflow behind a hash, under a write on top | **Weaker**, and removed | It hid [a real bug](bugs/write-after-an-overflow-on-top.md), which is fixed |
| `94eeab0`, `37f979f`: law 9 allows the conflict of a rebased write | As strict | The first commit excused any such conflict that had no context, which was too wide. Since the second, it must be hidden when it is read |
| `72e2490`: law 9 lets the fill of a part keep its base | As strict | Only a create's set of the slot's own default may. It must still read as written |
| `72e2490`: the model passes over idle fills, and is compared for records that have them | As strict | It asks the code which fills are idle, but the reference decides that for itself, and stories pin down the result |
| `2e49419`: an addition over an older, finer int need only read back | As strict | That cell is the fix. The exception needs a lens that rounds, and other tests check the remainder exactly |
| `2e49419`: hashed lenses have no scale | As strict | A scale says that a lens only multiplies, which is false of a hash. Real lenses keep theirs |
| `c02ed9c`: law 9 leaves out shares, and laws 3 and 4 of the merging fields changed | We agree with the rows above | The old case of law 3 implies the new one. The bound on law 4 is now tighter than the one that we had written |
| `134da2e`: law 4 of intents no longer excuses an unreadable part | Stricter | An exception is gone |
| `2e49419`: a vector expects no conflict with a second clearing | Right, but it lost a case | That clearing changed nothing, and with no lens there is no conflict either. But no vector then showed that a backlog tells only once of a clearing, so we added one |
| The reference judges units by the catalog at the edit's place | As strict | The specification says so, and a story with an amendment checks it |
| The scripts of the commands choose ports that differ | As strict | No limit, timing or expectation changed |

## The changes to the tests of arrays since `343d60c`

A reader who wrote none of them checked these, by reading except where a run is named.

| Change | Verdict | Why, and what was done |
|---|---|---|
| `ee05129`, `b486c5d`: the reference allows a conflict for a doubt about which item is which | **Weaker** than it had to be, and mended | It ignored the lens's key, and so allowed a doubt where the key leaves none. It now goes by each lens's key. It still only allows a doubt and never requires one, allows any for a write with no base, and shares `threeway.Sure` with the code. Only the vectors and `items_test.go` hold a doubt to be shown |
| `94eeab0`: three tests expect a text on top of a rejected edit to keep its base | As strict | That is the fix. The SDK's test asks for the exact text, and for one conflict fewer |
| `94eeab0`: four checkers lose their excuse for such a text | Stricter | The log must now hold every base that the catalog can use |
| `94eeab0`, `37f979f`: law 9 allows the conflict of a write on top | As strict | It must be hidden. The first commit excused one with no context, and the second took that away |
| `94eeab0`: the reference follows section 8.9 | **A little weaker** | It shares `threeway.Changes` with the code, and only allows the conflict. The random test of rejected edits does not use that merge, and we saw it fail without the fix |
| `94eeab0`: the planted bug `bases-dropped` replaces `bases-void-for-ever` | As strict | The code that the old one changed is gone. The new one also drops bases, and must break the same promise. It needs no rejection, so it is easier to catch |
| `6679659`: the rig proposes a costly batch again as prepaid | As strict | A node does so. No test of a shard followed a moved item, and `items_test.go` now does |
| `ce3fe3c`: the SDK may take 115,000 bytes, where it had 110,000 | **Weaker** | It is a cost of the fixes, and no fault test |

That reader made two changes. The SDK may now take 116,000 bytes, since further fixes took it to 115,189. When a write empties a converted array, the laws' own log forgets the pruned cells of that array too, as it does an absorbed cell. A new check says that with real lenses this changes no view.
Another reader has read both. The limit is weaker, and it stands, as the later ones do. The change to the laws is a little weaker, and it stands: it follows the code in forgetting those cells, so with hashed lenses, or after a later amendment, no law would notice if one had still been needed.
That loss is the fix's purpose. It applies only to a write that clears a field and has in fact absorbed a cell.

## The changes since `343d60c`

A reader who wrote none of them checked the changes to the second audit's checker, the first audit's oracle and the history checker, up to `7dd1a92`. Two excused more than they had to, and were mended.
Each mend has a falsified recording in `lab/audit/second/probes/checker.test.js` that passed before.

| Change | Verdict | Why, and what was done |
|---|---|---|
| `7150403`: a missing file is excused only if its device was put back, and the file was never confirmed | Stricter, but **not enough** | Only the launch that added a file noted its confirmation. A file that another device has fetched now counts as confirmed too |
| `7150403`: restored devices' reads and rejected edits, absent tickets, quiet overwrites, trimmed feeds and stalls are checked | Stricter | Each condition implies the one that it replaced. The check of overwrites has found a bug, in which a write that a pending edit had covered was overwritten |
| `6447f4b`: a conflict over the notes is allowed if its winner removed a word that had moved | **Weaker** | The promise allows that conflict. But any edit by the winner's subject excused it, even a rejected one. It must now be the winning edit, wherever the log names that, and otherwise an applied one |
| `94eeab0`: the notes of a rough ticket are compared, and a logged write may no longer lack its base because of a rejection | Stricter | Both take an exception away |
| The oracle of the first audit rebases a write on top of a pending edit | As strict | It follows section 8.9 of the specification, and a read must still equal its one answer |
| `8620690`: the probe of tickets fails if a connection closes with no reason | Stricter | It used to wait for its timeout |

## The changes to the tests of devices since `343d60c`

A reader who wrote none of them checked these.

| Change | Verdict | Why, and what was done |
|---|---|---|
| `1352f60`, `db7251a`: two expected failures become ordinary tests | As strict | Each new test plays the same story, and fails without its fix |
| `d20d504`: the core may take 110,000 bytes, where it had 105,000 | Weaker, and it stands | The limit only keeps growth from going unnoticed, and the growth is that of fixes |
| `ac48527`: the stand-in for a quota always lets `discard` through | As strict | Chromium does too, and the test in real Chromium covers it |
| `e287c38`: one more edit fits in "a full storage gives up its indexes" | As strict | It takes the room of the edits that were kept for a restore. The next is still refused |
| `2fb54f3`: the test of a job that moves while an edit is saved watches every state | Stricter | It fails if the new copy is not hidden meanwhile |

The reader raised the numbers in the two tests of a store's format, which now open both older ones. The expected failure in Firefox is now an ordinary test. The core may take 118,000 bytes.
And the first audit, which demanded that an edit's `seen` be its device's cursor, now allows [one exception](bugs/covered-write-is-overwritten.md): the next write in the log is another's, the edit replaces it,
and a pending edit of the device to that field had missed it. All 116 lower cursors of a short run met that. A second reader has read the tests of the formats, which keep each old case and add one. The exception is checked below.

That reader changed one expectation of the checker of moves. An edit may now say that it has seen the log only up to
[a write that a pending edit had covered](bugs/covered-write-is-overwritten.md), and that write may have come along with a moved record. The checker took such an edit to have seen none of the record,
and in one run demanded a delete's conflict with a write that its author had seen. It now finds the covered write's place in the record's own log. A conflict with any earlier write is then a failure.

A second reader has checked those two changes.

- **The audit's exception (`sight.js`) is sound**, by reading. It asks for all that the rule says, and the upper bound on `seen` is as it was. It does not demand that `seen` be lowered, so the clients' own tests must show that.
- **The change to the checker of moves was right, but incomplete.** It did not ask whose arrival the position lay in. And it took an edit for one to a record on the screen if the record had been there at `seen`, though it had left since. Runs of seeds 7302 and 7411 failed for that.

That reader made these changes. A third reader's verdict is [below](#the-second-reading-of-the-checkers-of-moves-and-parts).

- A history records [the cursor that such an edit carries](bugs/covered-edit-reaches-a-namesake.md), and the checker of moves goes by it to say whether the device had the record. So an edit to a record that had left need not be shown,
  and one to a record that had arrived since `seen` now must be. See `TestAnEditThatMissedACoveredWriteIsBlindOnlyIfItsRecordHadLeft`. `TestAWriteThatReplacesACoveredOneFollowsItsOwnLaunchesButNoCopy` expects the cursor as well.
- Likewise, an edit to a withheld record claims less than its device's cursor. If another of its records had left by that cursor, the edit need not be shown on that one, as for any edit to a copy that lacks the record.
  A run of seed 7415 failed for that. That excuse has since been removed.
- An edit must follow only a record that its own space has held, or has passed on a create of that was applied. In a run of seed 7411, a device updated a child that only another crew's space had ever had. It was refused with a reason and kept, as it should be.
  See `TestAnEditNeedFollowOnlyARecordThatItsSpaceHasHad`.
- If the last write of a whole field stands, the reference demands a conflict with an earlier one, so that somebody answers for what was lost. It no longer does if the winner's own part held a later write's value, and that write must be told.
  Nor does the checker if the same value has in fact been reported as lost to an earlier edit. Listed conflicts tell such a write again, and still may. Chained ones do not. See `lab/history/reference/parts_test.go`.
A second version of that change was written independently. On a recorded run both cleared five of seven reports, and left the same two.

## The changes for corrected keys and moved items

A second reader has checked all five against their diffs, and accepts them. The old write of the first is indeed in a vector that expects a conflict, and the vector's new write still has a key that changes. The calls through `ItemEdit` expect what they did.
The two allowances of the reference are weaker, since it no longer objects if either conflict is shown needlessly, or names the wrong one of two losers. It requires no less than it did, and the vectors and `TestOnlyItsAuthorIsToldOfAnItemThatComesAlong` check those cases exactly.
The test that now uses a list is as strict for a list. For an array it relies on the clients' lowering the cursor, and this race is played only with the SDK, not with the Go client.

They come with [a corrected key](bugs/corrected-key-drops-hidden-fields.md) and [the bound on a relocation](bugs/relocation-holds-a-shard.md).

| Change | Why |
|---|---|
| The vector "a key leaves no doubt" replaces a whole photo, where it changed only the photo's key | It had expected the bug. Its old write is now in the vector "or if the array has been extracted", which expects a conflict |
| The reference allows a doubt for a write with no base behind a lens that has a key | Such a conflict is now stored, and judged when it is read |
| Three tests of relocation call it through `ItemEdit` | The functions have become its methods. No expectation has changed |
| `TestWhoeverRemovedAnItemIsToldIfAnEditOnTopBringsItBack` uses a list, where it used an array | For an array, no device now sends that edit. The same race is in `js/client/test/covered.test.ts`, on real devices. See [the bystander](bugs/carried-item-tells-a-bystander.md) |
| The reference allows the author of an item that comes along to be the loser, if the field has no rule | It still allows the last writer too, since it does not know which conflicts are chained. It never required that conflict |

`lab/bugs/world.js` can now start its node with auth or other settings, and send a request to another space or with a token. Its defaults are as before, and no test's expectation has changed.

## Four tests that failed on an overloaded machine

Each failed once, with a load of about 140 on 32 cores, because it took for granted who wins a race. Their causes were found by reading.

| Test | What it took for granted | Change |
|---|---|---|
| `TestOnlyCopyIsNeverDiscarded` | That a trim which the node has made in memory outlasts a loss of power. If it does not, the log is whole, and the node is right to run on | One more write syncs the trim before the crash |
| `TestAnErasedRecordLeavesNoValueInAnyFileOfAnyNode` | That the request reaches the record's earlier space before the leader does, which carries on with any open erasure. The answer lists only the spaces in which the request itself found something | It allows either list, and still searches every file at once. Each journey in `internal/shard/routing/erase_test.go` now checks the list exactly |
| `TestAnErasureThatNamesASkippedSpaceWaitsForTheEdit` | That the leader's carrier does not deliver the edit in the moment for which the test lets moves go on | The erasure may begin without waiting only if the photo has arrived |
| `TestLargeRecordsOfSeveralSpacesReachANewDevice` | That a node is never silent for three seconds, after which a device connects again | The device waits as long as the test does. It must still need only one connection |

A second reader accepts all four, as follows.

- `TestOnlyCopyIsNeverDiscarded` asserts what it did, and only its setup has changed. The reader did not reproduce the first failure, so its cause is still only reasoned.
- The test of an erased record expects less of the answer, which is right, since the API promises only the spaces in which the request found something. With the earlier space left out of the answer on purpose, the journeys fail. With that space not erased at all, this test times out.
- With the wait for the edit taken out, the test of a skipped space failed five times in five. It passed 20 times with it.
- The test of large records still counts connections, so it would see a node that drops one. It no longer shows that a node is never silent for three seconds while it prepares such a download, but nothing promises that.

## The changes for parts that hold a separator, and for entities

A second reader has checked these against the specification, and has taken out the code that each guards where that is said. The first five go with [this fix](bugs/whole-write-recuts-parts.md).

| Change | Verdict | Why |
|---|---|---|
| The vector "an overwritten part lives on in its neighbour" has other values | As strict, by reading | It relied on the wrong cut. It keeps four cells as before, and still reads an overwritten part's text in its neighbour. Its old start is a story of its own, which fails without the fix |
| The vector "a write does not continue a cell that a later one has read" writes `Ann/x` | As strict | It relied on the wrong cut too. With that condition taken out, it is the one vector that fails |
| Law 9 lets a write on top of a pending edit differ from a plain one beyond a split whose parts were odd, or beyond any split if the lens's functions are hashes | Weaker, and it stands | The write on top keeps such parts, and a plain one does not always. Without the exception, 400 histories fail with both kinds of lens. It excuses only those parts and what comes from them, and the stories of `recut.yaml` check their values |
| The reference and the oracle of the first audit recut and track a whole | Sound | They follow section 8.4, each in its own code. The reference's test fails if it does not recut. The oracle was only read |
| The SDK's core may take 121,000 bytes, where it had 118,000 | Weaker, and it stands | The fixes took it to 118,039, and the limit only keeps growth from going unnoticed |
| The model of the fold in `model/lens/model_test.go`, and the reference, remember the inputs of an untranslated value | Sound | They follow section 4.2. With that taken out of either, its test fails |
| The reference and the first audit's model drop a second delete of a list's item | Sound, but it was untested | They follow section 3.2. The reference's test asked for its verdict only on rejected edits, and so passed without this. See below |
| The reference shows a deleted entity that a later write refers to | Sound, but it was untested | The cookbook's story is compared only at its end, when the entity has been restored. See below. The reference does not count a record's arrival as such a write, so it would object to a right answer after a move |
| The SDK's player of scripts, `lens-scripts.ts`, gives a composite its records | As strict | It only follows a change of interface |
| The expected failure for [a write that took its base from an unshown edit](bugs/base-from-unshown-edit.md) became a test that waits for the download | As strict | The old one waited for the edit to stop showing, which was the bug. The new one demands the same 30. Meanwhile it expects the device's own 5, as [a later fix](bugs/restore-counts-twice.md) has it. It fails without its fix |

That reader made these changes. A third reader's verdict follows them.

- The reference's test now also demands that it would apply each edit that Go applies. The story "a deleted entity" ends while the entity is only implied. Each fails without the change to the reference that it covers.
- The case "the write clears it" of `TestAWriteToTheFirstRowShowsThoughAnotherHasBecomeTheFirst` expected [a bug](bugs/late-clearing-deletes-unseen-row.md). It now expects the unseen row to stay, with no value.
- The reference and the first audit's oracle track [a whole that fails its pattern](bugs/unmatched-parts-are-cut-afresh.md), and the reference judges [a field that an amendment asks for](bugs/amend-to-another-field-moves-record.md). They follow sections 8.4 and 4.5.

| Change | Verdict | Why |
|---|---|---|
| The reference's test of applied edits, and the story "a deleted entity" | Stricter, by reading | They only add demands |
| The case "the write clears it" | As strict, and right | It still demands the exact rows and one conflict. The old expectation was the loss of a row, against P4. It fails if the delete is put back |
| The reference tracks a whole that fails its pattern | Sound | It has the three conditions of section 8.4. With the change taken out, four stories fail |
| The reference judges a field that an amendment asks for | Sound | It follows section 4.5. With the change taken out, that story fails |
| The first audit's oracle | Sound, by reading | Its only pattern is the one for `accession`, whose first group is null exactly when the text does not match. It excuses no value, but only says which cut to expect |

The third reader made these changes. The expected failure for [an order that a deleted entity hid](bugs/deleted-entity-hides-later-orders.md) took either the order or a conflict, and the test that replaces it demands the order.
Three stories were added to `recut.yaml`, and four steps to one in `contests.yaml`.
A fourth reader finds them stricter. The new test lists the exact orders in six cases, and the two files of stories only gained lines.

## Held edits to a text, and long chains of additions

- `TestAHeldEditEndsWithThePiecesThatItsDeviceLastShowed` excused every word that was typed again. It now does so only if there is a conflict. The tests that propose held edits pass on their `Doubled`.
- The reference follows sections 3.3, 8.2 and 8.4 of the specification as they now stand: the pin of an update, the outcome with remainders, superseding, a cut of one's own addition, members that a lens respells, and an HTTP writer's cursor on a text or a set.

A second reader has compared these with the specification. The test of held edits is stricter than it was, and the reference's changes are sound. Past two unseen shares, the reference allows a conflict over respelled members with any of them and demands none, which is looser than the specification.
The new exception to law 9 is not sound: it excuses [a wrong answer](bugs/clamped-remainder-comes-back.md), which is now listed as open. No test of the laws relies on it.

## Repeated and respelled words, and untranslated sums

A second reader has compared these with their diffs and with the specification, by reading, and finds them as strict. The first only takes a condition off a demand. The reference's new clauses are those of section 8.2, in its own code,
and its conflicts are still compared both ways. It keeps a share for as long as step 4 says, and judges that share as it does any other. The last two change no history and no expectation.

| Change | Why |
|---|---|
| Law 9 and its test no longer excuse a write to an untranslated sum | This is stricter |
| The reference follows sections 8.2 and 8.4 as they now stand: respelled words, a second cut in a race, a held write that continues no other, an addition in fractions, and a stand-in that is replaced | They go with the fixes |
| The reference ends a share by what a cell holds, and not by what was written | It forbade a right conflict in seed 90 of the words, after a rejected removal. It now demands more |
| The SDK's random scripts have one more kind of history, `MixedWordsHistory` | The others are as they were |
| The tests that propose held edits pass on `Overtaken` in place of `Doubled` | The field has been replaced |

## Erasure of items

- `lab/bugs/moved-item-outlives-erasure.test.js` now passes `reserve`, since the erasure is otherwise refused. It asserts what it did, and is still expected to fail.
  A second reader agrees: the erasure is carried out, the assertion is the same, and a trial that cut the item out of the log made it pass.
- That reader also checked the options for tokens, spaces and settings in `lab/bugs/world.js`. Each default is what the file did before, and `knownBug` is unchanged. A writer's numbers are counted across spaces and subjects, so a story with two of either needs two writers, or it reports that it could not be set up.

Another reader has checked these, and accepts them:

- That lab test has a second case, with an old app's write, since the trial passed the first while it left values.
- `TestAnErasureSaysThatAnItemIsInAnotherRecordsHistory` expected 200 with `reserve`. It now expects the record to go, and 422 until the former holder has gone too.
- `TestAnExpiryChangesNothingThatACompositeShows` also has a union of children, and `TestWhatAnErasureOfFieldsNames` three more cases.

The old 200 was the bug, and the new expectation asks more: the record must be gone, and the answer must become 200 in the end. The test fails with the check taken out. The lab test's first case has the same steps and assertion.
The other two keep every old case and assertion, and each fails without its fix. That reader has added three cases to the last, and changed none.

## The promise check, on backups and restores

A second reader has checked the first two changes, and accepts them with the remarks that follow them.

- The main run failed with seed 8183, because a restored backup lacked a photo. Its author had deleted that photo, and the edit was between two spaces when the backup was taken. The old cluster then erased the record,
  and so rejected the edit. The restored cluster knew of no erasure, and rightly applied it, as its log shows. `lab/promises/check.mjs` now lets a backup show an edit that was rejected as `record_erased` after the backup began. It allows nothing else that it did not before.
- The checker in `lab/promises/restores` is new. It does not judge a record on a device while that has a pending edit which is later rejected, or a pending create in a partition. It lets a device's own pending or repeated update be ahead of its record,
  and accepts `record_missing` for an update whose author had yet to hear that its create was rejected. None of that excuses a value in the server's final state.

The first is right, and a little wider than its reason: the edit need not have been between two spaces. But it may only appear, is never demanded, and must have been made before the backup ended. A record that was erased
before the backup began is still caught, by P18. The reader judged the record of seed 8183 again: it passes, and all 21 tamperings are caught.

The second has more allowances than are listed. After the first restore it accepts any `record_missing`, but demands that a retry succeeds in the end. For a record that moves it demands neither that, nor that a device always shows its own edit.
In the final state, a removal or a change need not outlast an earlier edit that was sent again after it, since `resend()` makes a new edit. All of those are sound but the two for records that move, which only leave something unchecked.
A lost edit is caught whatever its record. The checker was too strict in one place, which the first change below mends.

A second reader has checked these three, and accepts them for the reasons that follow.

- With seed 8300, a device was read while an edit that was later rejected was still being saved. The checker of restores now counts such an edit as pending, as the view does.
- With seed 8301, the checker of restores took an item's state for one that nobody had written. Its author had passed the whole list back while a write to that state was pending, and the SDK then writes the state again, on purpose.
  A mark now lists the states of its author's own items that were passed, and the checker accepts those too. The workload's choices are the same.
- A replica now [asks once more before it refuses a command](bugs/refusal-on-one-round-of-words.md), so nine scripts in `fault_test.go` have one more round, which repeats another. Five of them expect no refusal, and would otherwise have passed with the check that they guard taken out. All expect the same.

The first excuses only what the same edit would be excused a moment later, and nothing on the server. The second accepts only a state that an applied edit had passed for that very item. The reader tampered with a record of seed 8301:
an invented state, another item's state, an item's older state and a wrong sum on a device were each still caught. The nine scripts are as strict. With the check of the stage, of the point of failure, or of every replica's answer taken out, a script failed each time.

Another reader has checked these two, and has mended the first.

- A restore can put [an addition after its removal](bugs/removal-overtakes-its-addition.md), and that is now a conflict. The checker of restores accepts such a member or word if a conflict of its record has it on the winning side and not on the losing one.
  It used to accept any that had been sent again, and now does so only if one device made both edits. A resent tag that was put back into a record, with no conflict, is caught.
- The expected failure for a doubled item now dismisses a conflict before its retry, and has another name, since the case without that [is fixed](bugs/retried-item-is-doubled.md).

The first was **a little weaker** for an addition that was not sent again. Any clash that the addition had won would have excused a removal that was lost afterwards. The loser must now have been made no earlier than the winner, as the removal was.
In a record of seed 8701, a tag that was put back is caught with an earlier loser, and excused with a later one. The second had the same steps and assertion, and one step more. It has since become an ordinary test.

## The change for restatements

The stockroom in `model/lens/relocate_test.go` applies [the ops that a server adds in another version's slot](bugs/amend-misses-a-moved-item.md) without validating them, as a shard does. It validates all other ops as before, and rejects [a move that would replace a namesake](bugs/move-replaces-a-namesake.md), as a shard does.
The reference gives converted items their former ids before it merges them, by the same function as the server. See [the doubled item](bugs/amend-doubles-item-without-a-key.md).

Somebody who wrote neither has read both. The stockroom is as strict as before for the ops that a version can write, and a needless rejection would fail the comparison with the expected parts.
The change to the reference is needed, but is weaker: it shares the server's guess, and so agreed with [a silent wrong one](bugs/late-change-goes-to-a-similar-item.md). A vector now states that case.
For that fix, the reference also counts a clash of the merge with the ids as they were. A second reader finds that stricter: it only adds a demand, and [a new test](#the-stories-of-items-and-the-reference) fails without it.

## The stand-in for a browser's quota

In `js/client/test/support/quota.ts`, a row that has been discarded is now missing at the next launch, as it is in a browser. Before, only its room was freed.
No test's expectation has changed. See [the bug](bugs/download-rewrites-a-full-queue.md) that needed it.
A second reader finds it stricter, by reading: a test can no longer pass on a row that a browser would have lost. A row that is written again comes back, as it should.

## The size of the SDK's core, again

The core may take 124,000 bytes, where it had 121,000. This is weaker. Further fixes, the last of which [withholds a moved record's new children](bugs/withheld-record-shows-children.md), took it to 121,081. A second reader lets it stand: it is no fault test, and only keeps growth from going unnoticed.

The core may now take 130,000 bytes. This is weaker too. The fixes for restores, namesakes and twin items took it to 124,637. A second reader lets it stand for the same reason. Only the number has changed, and the test measures what it did.
The same commit has the test of an entity's search count what a sweep reads, since the search no longer scans. It has the same limit, and still fails if it counts nothing.

## The second reading of the checkers of moves and parts

Somebody who did not write [the changes for covered writes and lost parts](bugs/covered-edit-reaches-a-namesake.md) has checked them, and planted failures. Three of them could hide one.

| Change | Verdict |
|---|---|
| `seenBy` goes by the cursor that an edit carries | Right, but nothing bounded that cursor, so a device could have excused itself with a later one. It is now held to the device's next read, as `seen` is |
| `wasAbsentFor` excused an edit to a withheld record | It covered for [a real bug](bugs/edit-to-withheld-record-reaches-a-namesake.md): that edit did not say which records it was for. It is removed. `TestAnEditToAWithheldRecordIsBlindOnlyIfItCarriesItsCursor` replaces its test, and plants both this failure and the one above |
| `hasHad` | Sound. A planted refusal is still caught for the record itself, and for a child whose create went through the edit's own space. The second is a new case in its test |
| `Once` and `wasToldEarlier` | A conflict in the record's history excused the loser's own device, even if that told of nothing. The device must now tell of one of the two, unless it does not follow the space of the first. `TestAValueThatNeedsTellingOnceIsToldOnItsAuthorsDevice` plants that |
| `paid` | Sound, by reading: it waives a demand only for a write that has just been given another. In 6,000 random histories of a postcode, 7,212 parts were replaced unseen, and the reference made no demand for 193 of them, with `paid` or without |
| The cursor in `client/queue_test.go` | Sound. It demands one more entry, and all that it did before |

Those 193 are an older gap in the reference. In the one that we read, a later write to one part had left the other part of a whole to be lost with a conflict allowed, but not demanded. The system reported a conflict in all 7,212.

The three changes in the table only add demands. [A later reader](#the-second-reading-of-supplants-washiddenfrom-and-three-tightenings) has checked them, and the two below. `TestRefusalsOfTheSameWorkInTwoRequestsHaveDifferentTimes` is no longer expected to fail, and has a second case.

Two more changes came from fault runs with `--moves`. Each relaxes a demand.

- Seed 8401: the reference demanded a conflict for a first name that a later write of the whole name had already replaced, although its author had seen it. That write was on top of a pending edit, and the reference took such a write to leave each part in place.
  It now counts as the part's last writer if it has changed the value (`supplants`). A part that it leaves alone must still be told. `TestAPartThatARebasedWriteHasReplacedIsNotLostAgain` has both cases.
- Seed 8403: an edit to a withheld record now carries its cursor, so the checker demanded that the old copy show it. It had excused that before, by the edit's `seen`, and does so again only for a copy that is older than the one edited (`wasHiddenFrom`).
  See `TestTheOldCopyNeedNotShowAnEditToTheWithheldOne`.

## A test whose node published a version by itself

"A pending write to an entity that a restore has lost still shows", in `js/client/test/operations.test.ts`, failed twice on a busy machine. It needs version 3 to stay unpublished, but saved that file in a folder
which its node watches. With a pause of three seconds it fails every time in the same way. The node now does not watch, and the test passes with that pause too. No expectation has changed.
A second reader agrees, by reading. The one flag is all that has changed.

## A bug in a change, and the player of scripts

A second reader finds both as strict. The first passed 30 times, and brought the node down with the guard taken out. It still asserts the same of the follower's connection. In the second, the only steps that change the state also drop what was worked out.

- `TestABugEndsOnlyTheConnectionThatMeetsIt/in_a_change` failed once under load. It plants its bug in the pacer, and took for granted that one edit's change goes there. It does not if the connection is still pulling, or is being written to.
  With a pause of 30 ms before each write, the test failed three times of three. Now another device makes edits until the follower's connection has ended. That passes with the pause, and fails if `follow.Changed` has no guard.
- `story.Player` works out an edit's conflicts once for all versions, and translates them from [a summary](bugs/formula-stops-summaries.md). Its scripts and their answers are the same.

## A covered write behind a rejected edit

One short run of the first audit, with seed 1, failed P15: an edit claimed to have seen the log to 66, when its device had reached 287. The device was right. A pending edit had covered write 67, and the next edit to that field, made while the first
was pending, had itself claimed only 66. That one was rejected, so the log did not show its claim, and the checker took its cursor for it. The checker now allows a rejected edit the claim that it would have allowed a logged one.
The same record then passes, and fails if the claim is changed to 65 or 67. It passes with 207, which stops at another write that the rejected edit had covered.

A second reader accepts it, and saw that record fail with the old checker and pass with the new. It is a little weaker than it could be only because the log lacks a rejected edit's claim. The way back must still end at a pending edit to the same field that had really missed the write,
each edit on the way must replace that write, and the upper bound on `seen` is as it was.

## A page's time limit

`TestAPageThatWasSlowToPrepareEndsWithinItsAskersWait` demanded that a page which had taken a minute to prepare go on for half its asker's wait. [That was the bug](bugs/page-forgets-its-preparation.md). It now demands that a page gets as long as it took to prepare
where there is time for that, and that it otherwise ends before the wait does. A second reader finds it as strict: it fails with the old limit, and also if a page gets no time for its preparation.

## The promise check, on children without their parent

`lab/promises/check.mjs` let a device show a child without its parent while that was withheld, moving or being erased. [The first is fixed](bugs/withheld-record-shows-children.md), so the allowance was taken out.
The run with seed 8510 then failed 13 times, each on an erased parent, which is [another bug](bugs/erased-record-leaves-children-on-show.md). The allowance now covers only a parent whose erasure has begun, and that the device has not synced since.
That is a part of what it covered before, so the check is stricter. The same record passes, and all 21 tamperings are caught.
A second reader agrees, by reading: the new condition is one of the four alternatives of the old, and the others are as they were.
That bug has since been fixed, and the allowance has gone. Seed 8510 passes without it.

## The second reading of `supplants`, `wasHiddenFrom` and three tightenings

Somebody who wrote none of these has read them, and changed each to see whether its test notices.

| Change | Verdict |
|---|---|
| `supplants` | Sound. It applies only if the author had seen the part's last write, the part still read so, and the write changed it. The new write then becomes the part's last writer. Its test fails without it, and also if it covers a part that was left alone |
| `wasHiddenFrom` | Sound, and a little wider than its reason: it also takes an edit that missed a covered write from before the arrival for one to a withheld record. It excuses only the showing of that edit on an older copy in another space. Its test fails without the condition on `seen`. No test guards the condition that the copy is older |
| The bound on a carried cursor | Sound, and only adds a demand. Its planted failure passes the checker without it |
| The removal of `wasAbsentFor` | Sound, and only adds a demand. Its planted failure passes the checker if the excuse is put back |
| `toldEarlier` | Sound. It excuses nobody whom `wasToldEarlier` did not. Its planted failure passes the checker without the new demand |

That reader changed two tests. The expected failure of [a diverted update](bugs/rejected-create-diverts-an-update.md) now must pass, and has four more cases.
The test of a form that is saved on a namesake now passes a copy of the record, with the same expectations, since a save with the SDK's own object [is now refused](bugs/form-fills-in-a-namesake.md), which another test demands.
Another reader finds both as strict. The first keeps its story as one case, and now checks the value too. The second has the same assertions, and its old input must now be refused.

## The reference, for items that two writers have added

`followBrought`, in `lab/history/reference/keyed.go`, came with [the fix for an item that is sent again](bugs/resent-item-is-doubled.md). Somebody who did not write it has compared it, clause by clause, with section 8 of the specification and with Go and TypeScript.
It agreed with all three, and shares no code with the merge but `expr.KeyID`. It also shared their mistake: it let [one writer's item go with another's](bugs/twin-item-goes-with-its-double.md) and demanded no conflict. It now demands one, and so does the new `twins` in `shares.go`.
A second reader agrees that both only add demands, but no test reached them: the reference's tests passed with the server's twins taken out. [One now does](#the-stories-of-items-and-the-reference).

## Three tests of namesakes

`lab/bugs/restore-forgets-a-rejected-create.test.js` stopped failing with [its fix](bugs/restore-forgets-a-rejected-create.md), and three tests beside the code replace it.
In `js/client/test/moves.test.ts`, the two expected failures for [a copied form](bugs/copied-form-reaches-a-namesake.md) and [a pending edit](bugs/pending-edit-shows-on-a-namesake-that-moved-in.md) now must pass, with more cases.
The test that a form which is saved on a namesake gives a conflict has the same expectations, but takes its copy from another device, since a copy that the device had handed out is now refused.
A second reader finds them as strict, by reading. The form's old expectation allowed a conflict, and the new one demands a refusal. The pending edit keeps its assertion, in two spaces, and must also show once its record is back.
The lab's story is now played in parts, for the server and for each client, and no longer from end to end.
A third reader agrees, and has run that story from end to end once more. It passes.

`lab/bugs/pending-change-leaves-an-older-copy.test.js` was replaced by "a pending change stays on a photo in the space where that was created". A second reader finds that it has the same steps and the same demand, and that it fails without the fix.
Both would have passed if the photo had vanished, so the new one now demands the corrected value.

`lab/bugs/edit-made-as-its-record-leaves.test.js` stopped failing with [its fix](bugs/edit-made-as-its-record-leaves.md). Its replacement in `js/client/test/restores.test.ts` has a scripted server, makes the same demand, and adds a namesake that comes by a download.
In "a job that moves while an edit to it is being saved is not shown without the edit", the scripted server now gives the moved job an origin, as a real one always does. Without one, its two copies were two records. Its demands are the same.
A second reader accepts both, by reading. The first has the same order of events and the same demand, and also looks while the edit is being saved, but no longer uses a real node. The second changes no assertion, and one record in two spaces must have one origin.

## Two searches that end at a bound

Two expected failures demanded that a search find something beyond its bound. They are replaced by tests which demand that the work is refused and kept there, and that nothing is changed:
`TestADeletedEntityStaysForAnUnseenOrderInALargeTable` by [`TestADeleteOfAnEntityIsRejectedIfItsOrdersAreTooManyToSearch`](bugs/unseen-order-in-a-large-table.md), and `TestTheSearchForAnItemsIDReachesEveryRecord` by
[`TestNoItemArrivesUnlessTheSearchForItsIDHasEnded`](bugs/search-for-item-ids-stops.md). The first still demands that the customer stays. The second no longer demands that the item is found.
A second reader accepts both, by reading. The second is weaker than the old wish, which no bounded search can meet, but it demands the refusal of both a move and a late edit where an id used to change in silence.

## The run of restores gains writers

The run now has two devices with the Go client, two HTTP writers, deletes of entities, and jobs that take the id of one that has moved. The choices of a seed are therefore not what they were.
The checker has these allowances. The first four apply only to the new requests.

- An edit of the Go client or over HTTP may be lost, since neither sends it again. It must have been made before a cluster was destroyed, not be known as applied when that restore's backup began, and not be pending after the restore.
- Those writers retry nothing, so their rejected edits may stay rejected. So may a retry by the SDK, if one of their lost edits had made its record, and no read shows that record at the end.
- An edit to a customer may be rejected as `record_deleted` if somebody had deleted that customer in that space. A deleted customer may be missing, unless it has an order that no deleter had seen.
- An HTTP writer has no copy to compare at the end. Its reads are judged only if their cursors are equal.
- With seed 8619, an older edit was sent again with `resend()` after a newer one, and put back an item's state that it had passed while that was pending. The checker already allowed that for the item which such an edit had changed.
  It now allows it for an item whose very state the edit had passed.

A second reader accepts all five, by reading. The first four excuse nothing of the SDK's but a retry whose record has been lost for good, and what follows from a delete. A loss is bounded by the times of the backup and the restore,
and a rejection still needs its ground. The fifth is weaker by one case, which has the same reason as the old: `resend()` makes a new edit, and that edit did write the state.

## The stories of namesakes

`playNamesakes` in `model/lens/relocate_test.go` counts an edit that the server itself has rejected as told. `TestAnEditOnTopOfRejectedMovesReachesItsOwnItemAndNoNamesake` requires that nobody is told, and so is stricter. The three histories of the expected failure beside it now pass, as ordinary tests, and so do the two cases of `lab/bugs/item-move-is-split-between-spaces.test.js`, which are now in `internal/shard/space/items_away_test.go`.
A second reader has read the changes in `model/lens`, and finds them as strict. The three histories must now give the exact parts, where a conflict used to excuse them.
Another has read the change to `playNamesakes`, and agrees. A rejection excuses a wrong result only in the new test of random histories, as any conflict does there.

## Two conflicts with one winning value

`TestTwoLossesOfOneEditInOneFieldAreKeptOnce` gave the Go client two conflicts that had one winning value and two lost ones, and demanded that it drop the first. [That was the bug](bugs/same-winner-hides-a-lost-value.md), so the test is gone,
and its neighbour now demands that both be kept. The pair that it stood for is no longer stored. "The server and a device list once a clash of such an edit" is unchanged, and shows that for the lenses of both languages.
A second reader accepts that, by reading. The old expectation dropped a lost value, and the neighbour keeps its two cases and gains this one.
Another reader agrees. The neighbour fails if the old rule is put back, and the test of a clash that is listed once still passes.

## The stories of items, and the reference

| Change | Why |
|---|---|
| The reference's conflicts are compared with the server's in the stories of `items.yaml` | This is a new test. At first it left out "an amendment doubles none", where the reference demanded a conflict that the server did not show |
| The reference has twins in a list and across slots, and keeps their shares through a write that does not merge | It follows [the fix](bugs/twin-item-of-another-version-goes.md), and demands those conflicts as it does any over a share |
| The reference allows the author of an item that comes along into a list to be the loser | It already did for an array. See [the bystander](bugs/carried-item-tells-a-bystander.md) |
| `TestWhoeverRemovedAnItemIsToldIfAnEditOnTopBringsItBack` uses an array that merges, where it used a list | For a list, no device now sends that edit. The same race is played on real devices, with both clients |
| The expected failures for a doubled item, for a doubt in a race, and for a bystander in a list are ordinary tests | Each has the same story. The first is played against a scripted server |
| `TestAnAdditionThatComesAfterItsRemovalIsAConflict` counts only the conflicts that the last writer has won, where it expects one | An earlier write's conflict must not pass for it |
| The checker of restores asks that a removal's loser is no earlier than its winner | It is the mend that is described above |

A second reader has compared these with their diffs, and agrees. Neither side was wrong about the story that was left out. The reference judges every edit by the story's last lenses, and the test asked the server before the amendment.
After it the server shows that conflict too, as section 8.8 of the specification demands. The test now compares at the end, plays the steps before each amendment as a story of their own, and leaves none out.
Another reader has checked that rewritten test, and accepts it. Edits with no amendment to come are compared at once, as before, and the others both before the amendment and after it. With the stored conflicts withheld it fails, in the story that was left out too.

## The wait for discarded edits

`relaunchedBeforeTheirDownload` in `js/client/test/storage/damage.test.ts` waited for a stored note that the records may be old. [That note is now the absence of a row](bugs/discarded-edits-are-hidden-until-a-sync.md), so it waits for the edits to have left the storage.
What its two tests demand is unchanged. A second reader agrees, by reading: only the condition of the wait has changed, and its limit is the same.
Another reader agrees. The new condition holds no later than the old, the note is still demanded through `details.storage` at the next launch, and the expected failure still fails at its own assertion, since its neighbour passes with the same setup.

## Respelled words, and the seed of the laws

The reference follows [the fix for a word that is cut again](bugs/respelled-word-cut-again.md): it gives no share to a foreign cell, and judges a take-back by the lens instead (`unaccounted` in `lab/history/reference/shares.go`).
It also allows, without demanding it, a conflict over [a word at risk](bugs/respelled-word-in-a-long-text.md) when the colleagues' texts exceed a write's allowance (`atRisk`).
`TestLaws` in `model/lens` drew new histories in every run, and now has a fixed seed in CI. `make test-long` still draws new ones.

A second reader has compared these with their diffs. The first trades conflicts that were demanded of every foreign share for those in which the lens shows a loss, so it demands fewer and also rules the others out.
The second is weaker, and it stands: it applies only where the texts exceed the allowance, and a word that was really taken must still be told.
The third is **weaker**. CI plays as many histories as before, but no new ones, and new ones have found several bugs. No failing history is hidden that we know of, since the one that is open has an expected failure. It stands only if `make test-long` is run as well.

## A stream that is broken off

With seed 8632 and faulty hardware, the main run reported that a stream of changes had skipped the last edits of a space. Its last request had brought 151 changes and ended after 7.7 s. The one before it had got 429 after 5 s.
A node that meets a delay after it has sent the status breaks the connection, and the recorder took that for a whole answer. The record does not say how this one ended, so that it was broken off is inferred.
The recorder now notes a broken connection, and asks again within the same 30 s. An answer that ends properly must still bring all the rest.
A second reader finds it as strict. The limit of 30 s and the checker are the same, so a stream that is broken off every time still fails for the edits that it lacks. Against a stand-in server, an answer that ended properly was not taken for a broken one, and one that was cut off was.
The server does break the connection for this purpose (`internal/edge/api/server.go`). That this is what happened with seed 8632 remains an inference.

`TestASecondMoveThatCannotBeFollowedIsRejected` in `internal/shard/space/items_test.go` had its large item in the part's first job. [That job's write is now left out](bugs/rule-refuses-an-emptied-write.md), so the edit fitted and was applied. The large item is now in the job to which the late move goes. The test demands the same verdict, and that job still must not get the part.
A second reader finds it as strict: it still fails if an edit that is too large to follow is let through.
The expected failures in `lab/bugs` for [a hidden edit](bugs/namesake-hides-a-pending-edit.md) and [a pending child](bugs/pending-child-shows-below-a-namesake.md) stopped failing, and one test in each client replaces them.

## An HTTP write to a namesake

With seed 8643, the run of restores reported an edit on a namesake. An HTTP writer had sent it with no cursor after the second job had taken the id, so nothing said that it was for the first. Those writers now always give a cursor for such a job. The checker is the same.

A second reader accepts that, although **the load is a little narrower**. The old run demanded what no server could know, and the random choices are drawn as before. But a cursor is now given for every job whose id a namesake may take, and for its children, even before one has.
So no write without a cursor meets a namesake, and nothing here checks that it goes to the record that has the id now. One write in five to the other jobs, including those that move, still has none.

## The test of a dry run

`TestADryRunCountsWhatBecomesOfRealValues` failed once, at a load of about 200 on 32 cores, having counted two of its three records. By reading, the sample had reached its limit of 300 ms, which the answer reports as incomplete.
The test now asks again, up to four times, if the answer says so. It demands the same of that answer, and that it is complete.
A second reader accepts that. A wrong answer that says it is complete still fails at once, and the test still fails if the limit is set to zero. It would now miss only a sample that is sometimes incomplete for no reason.
The test's last request, which tries an amendment, has the same limit and is not repeated.
`TestLaws` in `model/lens` drew new histories in every run, and was given a fixed seed in CI. A second reader has checked these three changes:

| Change | Finding |
|---|---|
| The fixed seed | **It was weaker, and is undone.** This test has found several real bugs just by failing now and then, and the same 60 histories would find no more. Indeed, about 2,700 new ones found [another](bugs/tracked-write-changes-a-merge.md), which is now fixed. A failure prints its seed, and its cause must be fixed |
| `unaccounted` | It demands a conflict where the lens says that a colleague's piece has gone, and no longer the needless ones. It adds one to the count of unseen writes, so a few writes pass the limit of two, beyond which the reference only allows conflicts. With the rule taken out of the product, 150 random histories still agree with the reference. Only `TestToTakeBackARespelledPieceIsAConflictOnlyIfAColleaguesGoes` was seen to fail |
| `atRisk` | It takes away no demand. It allows more than is said above: also any conflict of a take-back whose colleague's text exceeds the allowance. CI's random histories of words pass without it, since their texts are short |

The test of held edits after a move now compares the order of the words too, and Go and TypeScript are also compared on texts with very long words. Both are stricter.

## A late change and a similar item

`TestAnOldAppsLateChangeToARemovedItemSparesASimilarOne` is an expected failure whose story now ends with a conflict. That story is a vector in `spec/vectors/lenses/items.yaml`, and the test has one that still fails, in which an old app removes the item.
The reference takes such a write for mistaken, as the specification now does, so it demands a conflict that it used to forbid.
A second reader found it as strict. The reference follows the specification's two new sentences, and `TestTheReferenceAgreesOnTheConflictsOfTheStoriesOfItems` fails if either it or the Go code lacks the rule.
The expected failure has the same assertion, and still shows the change on the wrong item.

## A copy from a stream that is broken off

With seed 8652 and faulty hardware, the copy that the main run keeps from a space's changes lacked the last edits to four records of one space. Another request of the same reader for that space had got 429 just before.
This reader too took an answer that was broken off for a whole one, and now asks again, as `docs/reference/http.md` says to. The record does not say how the answer ended, so this cause is inferred. The copy is compared as before.
A second reader finds it as strict: the copy is compared after the first answer that ends properly, and a line that is skipped is still missed, since the cursor has passed it. The reader asks again without a limit, as it already did after 429 and 503, so a node that broke off every answer would hang the run, and would not pass it.

## A tracked cell that a contest has read

The reference now [keeps such a cell](bugs/reference-drops-a-cell-that-was-read.md), as the specification says. So it allows a second conflict with that cell, which it used to forbid, and it folds the record with that cell in place.
A second reader finds it as strict: it allows only that repeated conflict, and demands what it did. The new test fails without the change, but has no arrays. That reader also found that the specification gave the condition only for arrays, and it now gives it for texts too.

## A form from an earlier launch

Such a form is now [refused](bugs/copied-form-reaches-a-namesake.md) if the device has seen its record go. The test that it "tells its author what has been replaced" and the expected failure beside it now clear that note first, and have the same assertions. Both now really launch the app again.

A second reader agrees. To clear the note leaves the device as it was before the fix, so the two tests ask what they did, and the case with the note has a stricter test that fails without the fix.

## A long comparison of the lenses is played in rounds

`make test-long` could not pass: its 30,000 edits [take far longer than their one limit](bugs/long-comparison-cannot-end.md) of 600 s. They are now 20 rounds of 1,500, with the same histories. Each has the limit of 315 s that `make test` has for as many, and must meet the final assertions by itself.
The long run as a whole therefore has more time.
At a load of over 200 on 32 cores, some rounds then took longer than that by the clock. So the 315 s now count the test process's own time on the processor, in `make test` too, and the clock's limit is half an hour.
That is **weaker** in one way: if the Go tool stalls or is slow, the round fails only after that half hour.
A second reader found the rounds as strict: they have the same histories, and each must meet the final assertions. But the limit did not count the Go tool at all. It now counts the processor's time of both sides together, which is no less than the clock's time on an idle machine.
A round also fails if the tool is silent for 315 s. The first round then took 95 s, of which 19 s were in Go. The whole long run has not been repeated with this limit.

## The dry run's samples have no limit on time in their test

`TestADryRunCountsWhatBecomesOfRealValues` asked up to five times for its first sample, and its last could still reach the limit of 300 ms. It now sets that limit to an hour, and asks once for each. Its assertions are the same.
A second reader finds it as strict about the counts, and stricter in that it has one try. It no longer shows that the default limit is enough for three records, which it did only on a quiet machine.

## A line of large answers for each method

The outbox no longer has one count of the bytes of [answers that wait](bugs/verdicts-wait-behind-downloads.md). So the test that a post waits for one large answer now ends by asserting that no line is left, where it asserted that this count was 0. It expects the same order.
A second reader found that weaker: the test passed if a cancelled answer's bytes stayed in the count, which would in time make a busy line refuse every answer. It now also asserts that the line's count is 0, and fails in that case.

## The size of the core, after the fixes for retried words

The core may now take 131,000 bytes, which is weaker. The fixes for [retried words](bugs/retried-word-is-there-once.md), [covered writes below a delete](bugs/delete-hides-a-covered-child.md) and forms took it to 130,566.

## The reference knows of retries

An op may now say that it repeats a rejected one. The reference then takes its author's own cells for rivals, as section 7 of the specification does, and asks for [the conflict with a stray](bugs/retried-word-is-there-once.md).
It also asks for [the conflict of a take-back with a forgotten addition](bugs/word-cut-again-far-behind.md). It used to forbid both.

## Identities

A lost record now counts as made again only if [its create is the same](bugs/positions-cannot-tell-namesakes-apart.md). So "it is made again" and "its arrival is made again" in `TestAnEditFromBeforeARestoreReachesNoNamesake`, and
`TestAPendingEditToALostRecordDoesNotShowOnAnEarlierOneWithItsID`, give the second record the first one's identity. The old story of the first, with a new record, now demands a rejection.
The tests of both clients that an edit says which record it means read the identity from its new place, and those of erasures give the erase op its identities. The expected failure of an HTTP write to a lost record is now one story of a test in Go.
`TestACursorFromALostHistoryHidesNoConflict` wrote with a lost cursor to records that came after the loss, which [is now rejected](bugs/http-write-to-a-lost-record-reaches-a-namesake.md). It now writes to older records that others have changed since. The cursor is still first ahead of the log and then overtaken, and the same conflicts are demanded.
The SDK's core may take 132,000 bytes, where it had 131,000. This is weaker. Identities took it to 131,188.
The two expected failures of `lab/bugs/restore-mistakes-a-record.test.js` were deleted as fixed. Their tests are now "an edit says after a restore which record it means (lost, and left behind)" and the random stories of `identity_test.go`.

A second reader accepts these changes. The stories in which a record is made again now describe what a device really sends, and the old one is kept with the stricter demand that no other record is reached. The clients' tests ask for the same identity as before, and fail if none is named.
`TestACursorFromALostHistoryHidesNoConflict` is as strict: it fails if a lost cursor is believed, and also if only an overtaken one is. The three deleted reproductions pass unchanged. Their successors test the device and the server apart, so only the promise check now plays those stories from end to end.
Two of the changes had hidden a cost: a write that the old tests applied to a record which was made again is now rejected, if it was made by hand. That is the price of the fix, and its entry says so.

## Items that are retried or come along

`TestWhoeverRemovedAnItemIsToldIfAnEditOnTopBringsItBack` wrote an op by hand that claimed to have seen a covered removal, in an array that merges. [No client makes that op now](bugs/last-writer-is-named-as-the-loser.md).
It is replaced by tests of the same story on both real clients, which demand that the remover is told. The reference allows the author as the loser in any array, and the conflicts of a disputed write. It demands neither.
"a retry adds its item after all if a pending change that has kept none is rejected too" expected the rejected values, and now expects those of the addition.
The reproductions in `lab/bugs` of a second addition that is sent again, and of one that rests on a lost change, passed and have given way to tests beside the code.
These fixes take the SDK's core to 132,081 bytes, so the guard on its size is raised from 131,000 to 133,000.

A second reader finds the replacement as strict. It has the same story in more forms, demands exactly one conflict, and fails in six stories if the Go client does not mark the write. The retry test's new expectation is right: the old one kept values that had been rejected.
The reference was weaker than it had been, since it allowed two losers in more arrays. It now allows only the loser that section 8.9 names, and demands that conflict and those of section 8.10. It is also held to the vectors of both sections.
Its tests now fail if the server ignores the mark, names the last writer, or does not tell of an item that comes along.

## A restored space that has kept a change says so

In "a lost addition that is sent again before the download of a second restore is there once", the scripted download held the change but lacked its mark, which tells a device that the change is lost.
[That now matters](bugs/lost-change-proves-an-item.md), so the script sends the mark, as a server does. The assertion is the same.
A second reader finds it as strict. A server sends that mark with every download that holds the change, so the old script was of a case that does not arise. The test still fails if the device ignores its proof, and its other case is unchanged.

## Children of a record that is being erased

Two expected failures became tests of other things, since [their](bugs/erasure-purges-a-parent-before-its-child.md) [fixes](bugs/erasure-visits-an-earlier-space-twice.md) hide a child and do not remove it sooner.
`TestAnErasureLeavesNoChildWithoutItsParent` now counts the records that a version shows, and not those in the index. It also checks that none is left at the end.
`TestAnErasureLeavesNoChildInAnEarlierSpacesLogWithoutItsParent` looked at the log. In its place each client is given such a log, and must not show the child.
A second reader finds the first weaker than it had to be. The old test demanded that no child outlive its parent, which held for every reader of the log, and the new one looked only at the present state. That [hid a bug](bugs/redaction-purges-the-stand-in.md), and it now reads the redacted log too.
The second is as strict about what a device shows, though its log is written by hand. We checked by reading that the server writes such a log.

## The size of the core, after the fix for tombstones

The core may now take 135,000 bytes, which is weaker. With [that fix](bugs/tombstone-is-taken-for-a-namesake.md) it has 134,108.

## The laws follow a cell that is no longer informed

A cell [loses that flag](bugs/int-over-fractions-reads-short.md) when an earlier addition is absorbed past it. The laws' unpruned log and their device already drop the absorbed cell, and now also take over that change. They compare as before.

## The size of the core, after the fix for sums in fractions

The core may now take 134,000 bytes, which is weaker. [That fix](bugs/int-over-fractions-reads-short.md) took it to 133,218.

## Pending edits are shown by identity

The expected failure "an edit that is made while a rejection is being saved says that it rests on that create" asked for an entry that is [no longer needed](bugs/edit-made-as-its-create-is-rejected.md). Its replacement asks that the edit names the rejected create, and that it does not show on the other record.
Two tests sent a download whose records were meant to be the same as before, but had other identities: "such a sum starts from its children as the edit will find them", and that of a new job that is held steady. Those records now keep their identities, and the assertions are the same.
`TestAPendingEditToALostRecordDoesNotShowOnAnotherWithItsID` has both cases of the test that it replaces, and two more. The expected failures in `lab/bugs/restore-misplaces-a-pending-edit.test.js` have become tests beside the two clients.
The SDK's core may now take 134,000 bytes, which is weaker. These fixes took it to 133,251.

A second reader agrees. The replacement fails without the fix, in both orders. It no longer asks what the server is told in `follows`, and rests on the server's own tests of a name that it does not know. The two downloads are now what a real server would send, and the one with other identities is still tested, as a possible namesake.
The new tests beside the clients are mostly scripted, where the four that were removed had real restores. Those four were therefore run again on the fixed code, and none showed its bug.

## Shares under a device's pending edits

The reference now [keeps a record's shares](bugs/checker-forgets-shares-under-pending-edits.md) when it applies pending edits, as it does for logged ones. A read must still equal one of as many states as before, and some of those states have changed.
A second reader found it as strict. The layer now gives what the log would give for the same edits, and it allows no further state. The review is in that entry.

## A part whose whole was replaced by somebody who saw it

The reference [no longer requires a conflict](bugs/checker-wants-a-replaced-part-reported.md) with such a part when a later write meets it. It still allows one, and still requires the conflict with the write that replaced it.
A second reader finds the change right by P12 itself: each conflict that it drops is for a value which had already left the record, by a write whose author had seen it. The review is in that entry.

## An item that comes back twice

The expected failure `TestAnItemThatGainedASuffixComesBackOnce` passed, because the server rejected its last edit. It has [another story](bugs/namesakes-are-confused.md), which shows the bug, and asks the same of it. A second reader played the story step by step, and finds the test as strict as it was. No edit is rejected, the part gains its suffix, and it ends in job b twice, with two conflicts.
Three parts is the right number, since this story removes no other. With unique ids there are three, because the last edit is rejected. So a rejection would still satisfy the test, as it did the old one, and whoever sees it pass should check why.

`TestAnAmendmentLeavesAChangeOnItsItemAmongThoseThatDifferOnlyInAConvertedField` is no longer an expected failure. It used to swap in a second catalog, and now makes a real amendment, since [its fix](bugs/amend-sends-a-change-to-another-item.md) reads the former lens. Without the fix it fails in that form too.
The reference is now given a catalog's former lenses, and calls `threeway.Amend` as the product does, so it does not check that function. The random races against a right lens do. The SDK's core may now take 137,000 bytes, which is weaker. That fix took it to 136,084. A second reader finds:

| Change | Finding |
|---|---|
| The test of the pipes makes a real amendment | As strict. It has the same story and demands the same pipes, and it fails if `threeway.Amend` does nothing. No server ever swaps in an unrelated catalog |
| The core may take 137,000 bytes | **Weaker, and it stands.** It is the cost of a fix for a wrong answer, and the test is otherwise the same |
| The reference calls `threeway.Amend` | **Weaker, and it stands.** Neither the reference nor TypeScript, which follows the same code, checks that function independently. The random races against a right lens do: they fail if it does nothing, or drops either kind of doubt. But they excuse any result that has a conflict, so they pass if it doubts every change that it amends or never gives other ids, and they [missed a bug](bugs/amend-misses-an-item-that-came-back.md) |

Half of the histories of `lenstest.PipesHistory` now have [two lenses](bugs/two-amendments-send-a-change-to-another-item.md), which changes what each seed does, and the last amendment comes one edit sooner. The reference plays 60 of them where it had played 30. TypeScript plays as many as before, so fewer with one lens.

## Devices make namesakes in the run of restores

Only the office had given a moved job's id to another, and it never sends a create again. Devices now do so too, which [found a bug](bugs/restore-merges-two-namesakes.md). This changes what each seed does, unless the run has `--skip own`.
The checker lets the create of such a job be rejected as `id_taken` after a restore, since the id can then hold only one of the two. It judges the earlier kinds of edit as before.
The expected failures of that bug in `lab/bugs` that now pass have given way to tests beside the code.
Of the bug's two expected failures, the one in which both creates had been applied now passes, and has given way to a test beside the code.

## The overload's downloads speak protocol 6

The promise check's main run still greeted the server with protocol 5, so its downloads were refused, and seed 9038 failed P13 for want of one. Only that number has changed.

## A second reading of the changes for retried words and for sums in fractions

| Change | Finding |
|---|---|
| Law 9 lets the fractions in which an int is held differ by a rounding error after a write on top | **Weaker, and it stands.** The difference was at most 2 * 10^-14 of the figure, in 2 of 7,825 new histories, and [the fix that causes it](bugs/int-over-fractions-reads-short.md) loses fewer whole units than there were without it. But only the specification had changed, so those histories still failed the test. See below |
| The laws follow a cell that is no longer informed | As strict. They take over only the `Merge` of a cell that was informed, and from the same call that tells them which cell was absorbed. Every view is compared as before |
| The reference knows of retries | It allows more, but only for an op that repeats a rejected one or a take-back behind a forgotten addition, and it then demands the conflict and its lost value. It shares `threeway.OtherText` with the product, so only the vectors and TypeScript check that function. The checker of fault runs marks no op as a retry, and so allows none of a retry's conflicts |
| The core may take 131,000 and then 134,000 bytes | **Weaker, and it stands.** It is the cost of fixes for wrong answers, and the test is otherwise the same |

`TestLaws` failed in none of 9,000 new histories on that code, and in none of 7,000 after the later fixes to sums. CI plays 60. None of the latter ended with an informed cell, so it is very unlikely to draw [the bug that is still open](bugs/int-on-top-reads-one-off.md).

## The test of law 9 allows what the specification does

If the plain write leaves an informed cell, a slot of the type `number` that it moves may differ after the write on top, by 10^-12 of its value before or after. This is weaker. Every int must still be equal. Its second reading is below.
The reference also demands [the conflict of a retry whose words adjoin later ones](bugs/retried-word-beside-a-later-one.md), for which it shares `threeway.Adjoins` with the product.

## The size of the core, after the fixes for cents and for adjoining words

The core may now take 135,000 bytes, which is weaker. [These](bugs/addition-in-cents-loses-one.md) [fixes](bugs/retried-word-beside-a-later-one.md) took it to about 134,300.

## The reference knows who changed each item

It allows a conflict with the author of an unseen change to the item that a write changes, and demands it if the write merged at once and the record has had under 16 such writes.
It no longer demands one with a writer who has not changed a field that the write changes, if the write meets somebody else's change or is on top of a pending edit. That is weaker, and is what [the fix](bugs/loser-of-an-item-is-not-told.md) is for. Its second reading follows.

"The server and a device list once a clash of such an edit" had a writer who changed only an item that Ana had not, so she is no longer named. That writer now also reorders the items, and the test expects just what it did.

The checkers match a conflict by its `record`, where it has one, since [its `id` may now be an item's](bugs/conflict-names-a-hidden-collection.md). That is the value which they matched before. These two fixes take the SDK's core up by about 2,000 bytes, and its limit with it, which is weaker.

## The replay allows the conflict of a correction

A shard now [disputes a write that takes back some of a rejected addition](bugs/corrected-sum-goes-negative.md). A history does not say which edits an op was on top of. So the replay allows that conflict, and does not require it, for a write on top whose author has had
an earlier addition to the same sum rejected, in the other direction. A first form looked only in the replayed log, which for a moved record lacks rejected edits, and so failed the fault run with the seed 9880. The same history passes this form. The rule is slightly weaker. Values are checked as before.

A second reader accepts it, with one repair. The seeds 9881 and 9882 had failed too. In the reports of all three, the conflicts that are shown are in moved records, and are of the kind that the specification now demands, which the replay could not find there. So the checker was wrong. Only the history of 9880 is known to have been checked again.
The allowance also excused a write that its own author had disputed, whose conflict was required before. It is required again, and a fault run with moves and the seed 9940 passed with that.
It is still not as strict as before. After one rejected addition, any later write on top by that author in the other direction may have this conflict, even if the rejection had long been heard. And a server that never disputes a correction passes, so only `corrections_test.go` and `corrections.test.ts` guard that.

The allowance has since been removed, and the replay is as strict as it was before it. [Only a rule now makes that dispute](bugs/addition-is-taken-for-an-undo.md), and the fault runs have no rules.
The tests of corrections have changed with the behaviour. Their mistyped figure is now one that a rule refuses, and an undo is a conflict where it used to cancel the rejected write. The three expected failures have become tests beside the code, the two for corrections with such a rule.
**The story with no rule is no longer demanded**, which is weaker, since the check of clashes demands the opposite of the same calls. It is [an expected failure](bugs/correction-counts-as-a-difference.md).

A second reader accepts this. Nothing of the allowance is left, and the recorded history of a server that still had the first fix (seed 10410) passes the earlier replay and breaks P12 in this one.
Four of the tests of corrections fail if a shard disputes nothing. No fault run has rules, so only those tests and `corrections.test.ts` guard the dispute. The replay would have to learn of it before a fault run could have rules.

## The size guard is 139,000 bytes

The fix for [a new child that went from an old copy of its parent](bugs/forwarded-edit-leaves-a-stale-copy.md) took the SDK's core to 138,001 bytes. The guard in `js/client/test/package.test.ts` was raised from 138,000.

## The size guard after the fixes to conflicts over items

The core may now take 141,000 bytes, which is weaker. [Keeping a side item by item](bugs/keep-removes-a-colleagues-item.md) and [following a moved item](bugs/pending-change-doubles-a-moved-item.md) took it, with other fixes, to 140,472.
A second reader measured about 140,700 bytes after later fixes, and found that only the limit has changed. It is the next 1,000 above the size, and is accepted as a cost of those fixes. The target of 60,000 is still missed.
It may now take 142,000, since [a check of a moved item's content](bugs/keep-changes-an-item-with-the-same-id.md) and other fixes took it to 141,040.

## A second reading of the changes for namesakes, sums and the lenses' comparison

| Change | Finding |
|---|---|
| The run of restores lets a device's own job be rejected as `id_taken` | **Weaker than it had to be, and tightened.** It allowed that for any such job after the first restore, even if no second job had its id. It now also demands that the second create had been made by then |
| The overload's downloads speak protocol 6 | As strict. That is the number in the server and the SDK, and a wrong one fails the run |
| Law 9 allows 10^-12 | **Weaker, and it stands.** It applies only to a slot of the type `number` that an informed cell of this very write moves. With no tolerance `TestLawsOnSums` fails. The specification lets the fractions move by 2^-40, or 0.91 * 10^-12, so a smaller one would fail correct code |
| The reference's `inFractions` and `Adjoins` | They follow the specification, and each demands one answer. With either turned off, the reference's tests fail. `Adjoins` is the product's own function, so only a vector and TypeScript check it |
| The reference's `finerSum` ends at a cleared sum | It follows the specification, and allows no further answer. But no test needs it: without it the reference's tests of sums pass, and so do 500 new histories. Only a law on arbitrary lenses guards the product's rule |
| The lenses' comparison counts both processors, and limits silence | Stricter than the form before it, by reading. It fails if the tool reports no time. Against the first form it is still **weaker** in one way: a round that waits without using a processor, but is never silent for 315 s, has half an hour |
| Expected failures were removed from `lab/bugs/restore-merges-two-namesakes.test.js` | Right. All four removed stories were run again with real devices, and none showed its bug. The one that stays still does. Their successors write ops by hand, so only the run of restores plays them from end to end |
| The core may take 135,000 bytes | **Weaker, and it stands.** Only the number changed, by the least step that holds the fixes. It has since been raised again, which this reading does not cover |

## A second reading of the changes for the authors of items

| Change | Finding |
|---|---|
| The reference allows an item's author as the loser, and does not demand a bystander | **It was weaker than it had to be, and is now stricter.** See below |
| The writer in "the server and a device list once a clash of such an edit" also reorders the items | As strict. Its first write took nothing from Ana, so the specification now rightly names her in no conflict. The new one names her, and the test still expects exactly one listing on each side |
| The checkers match a conflict by its `record` | As strict. It is set to the former `id` before that is changed. They do not check the new `id`, which only `composed-conflicts.test.ts` does |
| The core may take 138,000 bytes | **Weaker, and it stands.** It is the cost of two fixes, and the test is otherwise the same |

The reference demanded an author's conflict only if both writes were of one version, the write had merged at once and had one rival, and the record had had under 16 such writes. It now demands it across versions, for a contested write, with other rivals,
and until 32 notes are alive at once. It excuses a bystander only if no unseen change is unknown or of the whole item, and, for a write on top of a pending one, only if its base differs from the lost value.
In 150 races of the new `TestTheReferenceAgreesOnTheAuthorsOfItems` it demanded about three times as many conflicts. A server that names no author of another version failed 31 of 60 races, and none with the reference as it was.

A fault run with moves and seed 9930 passed. One without moves and with seed 9931 had no wrong conflict, but [failed for another reason](bugs/edit-is-hidden-after-its-create-is-rejected.md).
It still only allows the author's conflict, where the specification demands it, if two rivals could hold the note, if the write overwrites over eight cells, or if one of the changes is of a whole item or behind a lens that converts the items.

## The checker lets a server take rejected changes out of a write

The fault suite requires an edit to be logged as it was written. Since [the fix for a rejected change that came with its item](bugs/rejected-change-comes-with-its-item.md), a server rewrites some writes, and the run with seed 9890 failed on one.
`loggedAsWritten` in `lab/history/check_replay.go` now also accepts a write on top whose value and base are exactly what section 8.9 gives for a chain of earlier rejected writes, by the same device to the same record and slot.
It does not require the rewriting, and does not check that the record lacked the piece. `TestOnlyARejectedChangeMayBeTakenOutOfAWrite` shows what it still refuses. A first version looked only in the space that had the record, and failed twice with seed 9892. The recorded histories of both runs pass.

## Two expected failures about namesakes are replaced by passing tests

`lab/bugs/restore-merges-two-namesakes.test.js` was deleted with [its fix](bugs/restore-merges-two-namesakes.md). A second reader ran it unchanged, and two earlier forms of it. None of the six stories shows the bug, so the change is accepted.
The tests that replace it check the server and each client apart. None joins a real device to a real node, as it did.

`TestAnEditToALostRecordStaysOffAnEarlierOneWhoseCreateWasNotAcknowledged` was replaced by `TestASuccessorStaysApartFromAnEarlierRecordWhoseCreateWasNotAcknowledged`, whose edit has the flag that [the fix](bugs/unacknowledged-create-takes-a-namesakes-edits.md) has clients set.
The old test, run unchanged, still fails. It has to, since its ops are also those of an ordinary race, whose edit must be applied. So the new test is not of the same input, and the fix holds only for edits that carry the flag.
A second reader accepts it: it demands the rejection's code in both orders, each client has a test that it sets the flag, and the old test's story passes with real devices. What remains is [a known issue](bugs/successor-of-a-forgotten-record.md).

## A second reading of rewritten writes, namesakes, authors and pipes

| Change | Finding |
|---|---|
| The checker lets a server take rejected changes out of a write | **It could excuse a lost change, and has been tightened.** See below |
| The run of restores allows `id_taken` for a device's own job only after the second create | Stricter, by reading. It adds one condition, which is false if there is no second create. It still lets either create be the rejected one, and does not ask whether the restore undid the first job's move |
| The reference demands the conflict of an item's author in more cases | Stricter on the whole, and 400 races pass. By reading, it is **weaker** in three corners. It no longer demands that conflict if the write meets over eight cells, or if the loser is only the `with` of the rival. And it allows one between two writers who both reorder the items |
| Half of `PipesHistory` has two lenses | As strict for the reference, which still plays about 30 histories with one lens, and passes. **Weaker** for TypeScript, which plays half as many of those. The forced amendment is now asked for before each of the last three edits, which amends both lenses |

A rewritten write keeps its own change, since the checker works out both its value and its base. What can go is an earlier change to that piece. The checker looked only at rejected writes. So if a quantity of 7 was rejected, and the device then
set it to 7 in an applied edit, a server could have put the old quantity back in a later write, unnoticed. A rejected change to another member with the same value would have served too.
Now the search stops at a form that an applied write of that device gave to the piece, and a member must have the same name. `TestOnlyARejectedChangeMayBeTakenOutOfAWrite` has the first case, and the recorded histories of seeds 9890 and 9892 still pass.

The checker still does not ask whether the record lacked the piece, or whether the author had heard of the rejection. So it would miss a server that takes out a rejected value which somebody else has since written, or has applied again.
`TestAnItemComesAlongWithoutTheRejectedChangesToIt` does not have that case either.

## An edit on a rejected create now shows at once

"an edit on a rejected create is pending until it shows on a colleague's job" in `js/client/test/restores.test.ts` expected the edit to be hidden, which was [a bug](bugs/edit-is-hidden-after-its-create-is-rejected.md).
The colleague's job in that test has now taken the id of one that left, so the edit is still hidden, and the assertions are unchanged.
A second reader accepts it. The test is there for an edit that stays pending while it is hidden, and it still fails if `isAhead` forgets rejected creates. But nothing played its first story to the end any longer, so
"an edit on a rejected create shows on a colleague's job before and after its verdict" now does.

## A second reading of the tightened checker and the size guard

| Change | Finding |
|---|---|
| `loggedAsWritten` stops at a form that an applied write gave | **Stricter, and it stands.** It takes the same rejected writes as before, apart from the edit itself, and adds only conditions that end or narrow the search. It refuses a quantity that was typed again, and allows one that was applied only before the rejection. But it stops only at a change to a piece that the base had. Trials showed that it still excuses the loss of a form that an applied write gave by adding the item, or by a write with no base. The server [makes the first of those mistakes](bugs/applied-change-is-taken-for-a-rejected-one.md) |
| The core may take 142,000 bytes | **Weaker, and it stands.** Only the limit has changed. The core measures 141,040 bytes, so this is the next 1,000, and it is the cost of a fix for a wrong answer |

## A held edit in doubt is a conflict, and not a rejection

Three tests in `internal/shard/space/overtaken_test.go` demanded that a held edit be kept as `too_large` if its record had moved and its words were in doubt. That [broke P3](bugs/small-held-edit-is-too-large.md).
They have the same cases, and now demand that it be applied and be a conflict. The first also demands the right text in every case. The two random tests beside them allowed a rejection, and no longer do.

## Three allowances are taken back

| Check | Before | Now |
|---|---|---|
| `loggedAsWritten` | It excused the loss of a form that an applied write had given by adding the item, by having no base, or by being a colleague's. It also let a rejected change be taken out of an item that was merely alike, or that the record still had | The record must lack the piece. The checker replays the applied edits that the author had read or made, at any version, and the piece must not have that form there. An applied addition or a write with no base also ends the search. `carried_test.go` has each case |
| The reference and `threeway.Amend` | The reference called it, so a bug in it agreed with itself | `reference/amended.go` states that part of section 8.8 itself, and the histories of pipes now compare conflicts as well as views. Its author had read the product's function, so the two may share a misreading, but no code. Five planted bugs each fail it: always in doubt, never in doubt in either way, no other ids, and a value that is not repaired |
| Law 9 and fractions | They could differ by 10^-12 for any reason, if an informed cell moved them | They must also be exactly what the plain write gives once that cell gives way to its twin on top, which must add exactly as much and must not be informed. So the flag is the only excuse |

The promise needs what is left of both allowances. P3 says that a rejected edit has no effect, so a server has to take such a change out of an item that comes along, and cannot log that write as it was made.
P6 says that an author reads what it wrote. So an informed cell that joins an earlier addition keeps its value, and its base gives way: in seed 978200957 of `TestLawsOnSums` it goes from 1,499 to 9. A cell on top cannot do that, since its base may hold a rejected
addition, and it goes from 10 to -1,480. Both take away 1,490, but twelfths of those figures round differently, to 6.21200267469078 and 6.212002674690893. Every int reads the same.

Six fault runs with moves, with the seeds 10010 to 10015, passed the tightened replay, and three of their writes had been rewritten. 1,500 new histories of pipes passed the new reference. In 30,000 new histories of sums, no fraction failed law 9.
Three of them failed it in an int, as they would have before: two by [a known bug](bugs/int-on-top-reads-one-off.md), and one by [a new one](bugs/amended-units-hide-an-addition.md). CI plays fixed seeds of both kinds.

## HTTP writers give a cursor for a device's own job

`make promises-restores-3 SEED=10005` failed D49, with an HTTP edit on a namesake. The check was wrong. An edit with no cursor is for whichever record has the id, so the writers are meant to give one for every job that moves. But they knew those by the prefix `mobile-`,
and the jobs that devices make have `mobile_`. The seed's random numbers show that this edit was among the fifth that have no cursor. The writers now give one for both kinds. They draw the same numbers, and the checker judges every edit as before.

A second reader accepts it as a mistake of the check, although it does change what the writers send. The HTTP guide ties a write to the record that was read only by its cursor, so no server could have told which of the two jobs was meant.
The rule that such edits give a cursor (`cef63d01`) is older than the `mobile_` jobs (`fa059649`), which it overlooked. 
But the change went too far. Its prefix also covered `mobile0` to `mobile2`, which move and have no namesake, so no edit without a cursor followed a move any longer. The writers now make those edits again.

## A second reading of three tightened checks

| Commit | Is it sound? | Can it make CI fail now and then? |
|---|---|---|
| `76f2b1de`, the reference's own "Former lenses" | Stricter. It agreed with the product on 700 new histories of pipes | The histories of pipes have fixed seeds |
| `76f2b1de`, law 9 | Stricter. It adds a condition to an allowance for fractions | The three failures in 30,000 were of ints, which it does not touch, and were in `TestLawsOnSums`, whose seeds are fixed. `TestLaws` draws 60 new histories in each run. It passed 6,000, none of which needed the allowance |
| `74f2a89c`, `loggedAsWritten` | Stricter. It also refuses [a bug that is still open](bugs/colleagues-change-is-taken-for-a-rejected-one.md), as it should | `TestShortRun` is not deterministic, so it could meet that bug, but hardly will. Six long runs had three rewritten writes in all, and the bug also takes two devices that draw the same text for one piece, which about one pair in 700 does |
| `e3cd104b` | Stricter. The pipes now compare conflicts too, and it adds a test and expected failures | The pipes have fixed seeds, and the new tests draw nothing at random |

## The replay knows of a rejection in another space

`fleet faults --moves` failed P1 with the seeds 11150 and 11207, each time for a correction that was logged with the base of a rejected write. The check was wrong. That write had been forwarded and then refused, and no verdict on it was in the history,
so the replay took it for an applied one. It now goes by the log of the record's family. Both recorded histories pass, and nothing else is allowed.
`TestACorrectionMayTakeTheBaseOfAWriteThatAnotherSpaceHasRefused` fails without the change, and still refuses that base after a write that was applied.

## A second reading of the grounds for rejection

[The table](../docs/promises.md#why-an-edit-can-be-rejected) was widened to match the code. These are the grounds that it has gained since `343d60c`.

| Ground | Finding |
|---|---|
| `invalid`, for an HTTP edit that mixes the items of a moved record with others | [A bug](bugs/http-edit-to-moved-items-is-invalid.md) |
| `record_missing`, for a record that a restore may have lost | Right if it was lost. Otherwise a bug, [for HTTP](bugs/lost-cursor-rejects-a-bystanders-edit.md) and [for devices](bugs/restore-point-is-missing-or-ambiguous.md) |
| `record_missing`, for a parent in another space | Right, since a record cannot be in another space than its parent. But the same code [rejects the removal of an item](bugs/removal-of-an-item-in-another-space-is-rejected.md), which is a bug |
| `id_taken`, for a record that a partition or a filter hides, that a restore has brought back, or with `onlyNew` | Right. The create would change a record that its author did not mean, against P4. The needless cases after two restores [are known](bugs/restore-point-is-missing-or-ambiguous.md) |
| `id_taken`, for an item that cannot be told from another | Right. It takes two items with one id that are equally like what the author saw, or a move on top of a rejected one. A guess could change the wrong item in silence |
| `too_large`, to follow items | [A known bug](bugs/ordinary-move-meets-the-bound.md) |
| `too_large`, to search for references or for the id of an item | [A bug](bugs/small-edit-is-too-large-for-a-search.md) |
| `partly_applied` | It rejects nothing that has no other ground, and says what `applied` used to hide. It is still less than P3 first promised, since the other parts have an effect |

The code has two more, which the table rightly lacks. A held edit is kept as `too_large` if its device has since changed [too much of the record](../docs/reference/rules.md#when-a-rule-cannot-judge), but its verdict stays `rule_undecided`. And a forwarded edit is rejected
if its moves have made it grow past 3 MiB, which was not tried.

## The tests of a split edit and of half an edit

`lab/bugs/restore-splits-a-late-edit.test.js` was an expected failure whose bug no longer showed. It was removed, and [the fix](bugs/restore-splits-a-late-edit.md) has a randomised test in its place.
"a new photo stays on an old copy of its job, when both have come home and left again" now also changes the job in that edit, and asks for both. It still fails with its fix undone.

A second reader agrees with both. The removed story could never fail a run, and passes when it is put back. The new test fails in 11 of its 60 tours with the fix undone, and asks for the same verdict and for one entry in the log.
It has no real device, so only the run of restores now sends such an edit from the SDK. The photo's test keeps every earlier assertion; that change was read, and its fix was not undone again.

## A correction may be logged with the base of a rejected write

`IsWithoutRejected` in `lab/history/reference/carried.go` now allows one more difference between an edit and the log, which section 8.9 permits. A write on top with no pieces may have the base of a rejected write of its author that had led to its own base. Its value must be unchanged, and the record must still hold that base.
The replay then works out the record and its conflicts from the logged base. `TestACorrectionMayOnlyTakeTheBaseOfARejectedWrite` shows what it refuses.
The expected failure for [a corrected part](bugs/corrected-edit-conflicts-with-a-bystander.md) passes, and has become a test beside the code. Its file now has the case that is still open.

## A merge after a clearing has no leading space

The vector "clearing keeps what the other added" in `spec/vectors/lenses/merging.yaml` expected " Urgent", with [a stray space](bugs/retried-text-gains-a-space.md) that neither side had at the start of its text. It now expects "Urgent", exactly.

## The core may take 143,000 bytes

The limit in `js/client/test/package.test.ts` was 142,000. The core measures 142,143 bytes with [the rule for spaces in a merge](bugs/retried-text-gains-a-space.md), so this is the next 1,000.

## The size guard after the fixes to `keep`

The SDK's core may now take 144,000 bytes, since [the fixes to `keep`](bugs/keep-removes-an-item-with-no-key.md) took it past 143,000. Only the limit has changed.
The expected failures in `lab/bugs` that those fixes closed are now ordinary tests in `js/client/test/items.test.ts`.

## An author who has lost a value need not be told again

The reference demanded that the author of an item's value be told of every write that missed it, even once another had replaced that value and she had been told of that. Such a conflict [showed her somebody else's value as her own](bugs/third-writer-misquotes-the-first.md).
It was first changed to allow that conflict, and to demand only the first. A second reader found that too weak. It passed with the fix undone, and it excused the second conflict even where section 7.1 still gives one, as after a change of order.

It now states that section's conditions for replacing a change. If they hold, the change leaves its note, and a later write that meets them too must not name its author for it. If they do not, the conflict is demanded as it always was.
Either answer is allowed only past limits that the reference does not model, which are 8 cells, 16 changes and 32 notes, and in rare cases such as an edit that writes the array twice.
With the fix undone, 7 of the first 100 races of `TestTheReferenceAgreesOnTheAuthorsOfItems` now fail, three of them among those that CI plays. If notes end without those conditions, 6 fail, where 5 did.
It does not notice a note that ends for an equal value while another field clashes. The second reader wrote this version, which has had no reader of its own.

It agreed with the product on 1,500 such races, and on some 2,000 new histories of items and pipes but one. That one fails at `4ff934d9` too. A write removes an item from an array that an unseen edit had written and then cleared, and the reference demands a conflict which the product hides.
It is `ItemsHistory` of 20 edits, from the generator with the seeds 514 and 11203. The reference is right, and [the bug is in the product](bugs/twin-is-taken-for-a-restatement.md).

## The core may take 145,000 bytes

The fixes for [an array that is written afresh](bugs/rewritten-array-names-the-mover.md) and for [a third writer](bugs/third-writer-misquotes-the-first.md) took the SDK's core to 144,140 bytes.
Its size guard is raised to the next 1,000, and only the limit has changed. A second reader accepts it: the guard measures the same bundle in the same way, and both entries give it as a cost.

## Two tests that changed with the fix for items that come back

| Change | Second reader |
|---|---|
| `TestAnAmendmentFailsUnlessItHasRepairedEveryMovedItem` expects "moved or brought back to", where it expected "moved to" | As strict. The message has changed, and the command must still fail and name the record and its space |
| The expected failure `TestAnAmendmentRepairsAnItemThatALateChangeBroughtBack` is now `TestAnAmendmentRepairsAnItemThatCameBackToAnEmptiedArray` | Stricter. It has the same story, which [is still a bug](bugs/amend-misses-an-item-whose-cell-has-gone.md), and now demands the note. The passing test that has its old name has a second pipe, so it is an easier story, and the README lists what is left |
| The expected failure for an array that is written afresh now has Bo at version 1 | As strict. Its old story, with Bo at version 2, is an ordinary test under the old name |

## Values that an HTTP writer only sends back

[Such a value is no longer logged](bugs/value-that-is-sent-back-is-written.md). So the replay lets an HTTP edit's log lack a set that equals its base. It also allows that of a set with no base, if a lens touches its slot, and the
reference showed that value at some time between the making of the edit and its place in the log. `TestTheLogMayLackOnlyWhatWasSentBack` shows that it allows no other.

`TestAnHTTPWritersAdditionsAtTwoVersionsBothCount` counted the conflicts that are stored. It now counts those that are shown, as its neighbours do, since [the two additions meet as two writers' would](bugs/one-http-writer-two-forms.md).
`TestTheReferenceAgreesWithTheFold` and the tests of parts in `lab/history/reference` give their bases after `Resolve`, and so play the same ops as before.

A second reader found one gap. The replay let the log lack a value that undid an earlier edit of the same request, since the record showed that value when the request was made. It now goes only by what has shown since the writer's own last update of that slot.
The rest is as strict as before: a conflict that is stored but merges is shown to nobody.

## When an edit of a replaced device landed

The second audit [misjudged that by the entry's `time`](bugs/audit-misdates-a-delayed-edit.md). It now uses the latest time so far in that log. So one more kind of edit may be out of order: one that the restored copy never had,
that got no verdict, and that the log shows to have landed after the restore. It must be in a conflict, as the others of its kind must.

**Second reading.** The product was right. Edit 607 reached a node at 55.584 s, the device was put back at 56.577 s to a copy from before it, and that copy's edit 638 was logged first. The copy could not wait for an edit that it had never had.
The log has 607 once. Each value of 638 that it overwrote is in a conflict, as is a colleague's, and so is its own stamp, which edit 643 replaced unseen. Of the recording's 816 forgotten edits, the new rule excuses this one alone.
The latest time in a log is a true lower bound, since the nodes of this audit share one clock. The checker still fails the recording if we take away that conflict (P12), give edit 607 a verdict (P5), take away the restore (P3), or swap two edits of the restored copy (P5).

It was less strict in one way. It left an excused edit out of the check of order altogether, so two held edits of the replaced device could have changed places unnoticed. That was already so for those received after the restore.
The edits that one restore makes a device forget must now be in order among themselves. The recording passes that, and fails it if we swap 605 or 604 with 606. A case in `lab/audit/second/probes/checker.test.js` guards it.
Another reader agrees that this is only stricter: each comparison that was made before is still made. An edit belongs to the first restore that forgets it, so the edits of two copies are not compared. That reader ran the new case, which passes.

## Three gaps in the first audit's model

Each could fail a correct run of `make test-audit`. Each mend has a test in `lab/audit/probes/checker.test.js`, and none excuses [the bug](bugs/pending-whole-is-cut-otherwise.md) that led to them.

| Change | Why | How strict |
|---|---|---|
| A write is on top if any write of its op replaces a pending one | Section 8.9 goes by the op, and the model went by the field. A real node confirms it | As strict. A read must still equal one answer |
| A delete may stop short of a write to one of the record's items | A short run with seed 11101 failed P15. The device had a pending delete of that item, so it was right [not to claim to have seen the write](bugs/covered-write-is-overwritten.md) | It needs a pending edit of that same item, which replaces the write and was made before it arrived |
| An edit that the log lacks may have stopped short of a covered write | A short run with seed 11100 failed five reads. The edits were lost with a replaced storage, so no log said what they had claimed, and the model took their cursors | A read has one more explanation, which it must equal exactly. The run passes with it |

A short run with seed 11103 also failed, because to take away every base changed none of the few reads on which tamperings are tried. A tampering that those do not show is now tried on the whole recording, where it must be caught.

## Two items with one id

Three tests in `internal/edge/api/items_test.go` gave two records an item with one id, by creating it twice. [The second create now moves the item](bugs/create-of-a-live-id-is-no-update.md), so they send it with `onlyNew`. They reach the same state, and ask for the same things. A second reader agrees.

## Values that a Go device only sends back

The devices of the fault suite make the same calls as before, but the client now [leaves out a value that it shows already](bugs/go-writes-unchanged-values.md) if that comes among other fields or stands for more than its version shows.
The history has the op without that value. In return, `lab/faults/leftout.go` fails the run if a value is left out, or made a fill, although the device showed another both before and after the call.
It cannot judge an edit during which a change arrives or the app dies, or an op whose record is a hidden item or has an earlier op in the same edit.

A second reader found it less strict than before in two ways. It excused any value of a job that the device did not show, although the client leaves out none of those. It now fails the run for that.
And it accepts that any value on show is left out, although one that comes alone or repeats a pending write must stay. `TestAValueThatIsOnlySentBackIsNotWritten` now checks both of those.

Another reader agrees that both changes are only stricter. An update of a withheld record keeps all of its values, so that is no false alarm. The two new cases fail if the client leaves out a lone value, or one that repeats a pending write.

## A second reading of the changes for texts and corrections

The reader wrote none of these.

| Change | Verdict | Why |
|---|---|---|
| The tests in `overtaken_test.go` expect a conflict in place of a rejection | Stricter | They had excused any edit that was kept. Each must now be applied, and be right or a conflict. The test of a late edit promised a conflict in its name and asked for none. There is none, rightly, so it now has another name and asks for that |
| `IsWithoutRejected` allows the base of a rejected write | Sound | The value must be the same, the base must be reached through rejected writes alone, and the record must hold it. It does not check that the slot is a part, but a base that the record holds hides no conflict of any other slot |
| The vector that expects "Urgent" | As strict | It still asks for one exact text |
| The size guard at 143,000 and at 144,000 | Weaker, and it stands | Each commit changes only the number, by the least step, for a fix to a bug |

## A correction may be logged with no base

`IsWithoutRejected` also allows a write on top to [lose its base](bugs/correction-overwrites-the-same-value.md), if a rejected write of its author had given that base and the record holds it all the same. The replay then expects the conflicts of a write with no base.
`TestACorrectionMayOnlyTakeTheBaseOfARejectedWrite` shows what it refuses.

## The limit on the SDK after three more fixes to items

The core may now take 146,000 bytes, since [the fixes to `keep` under three versions](bugs/keep-removes-a-converted-item.md) took it to 145,074. Only the limit has changed.

A second reader measured the same size. The check is weaker by the least step, for a fix to a bug, and it stands.
That reader also compared the reference's `replacesItem` with section 8.2, and with Go and TypeScript. It says the same, and allows no second answer. But no test of the reference reached it: they all passed with the rule taken out of Go.
`TestTheReferenceAgreesOnBacklogsThatAddAndRemoveItems` now fails then.

## The first audit knows of values that are sent back

Its model [wrote every value of an HTTP update](bugs/audit-expects-a-value-that-was-sent-back.md), and so failed correct runs. It now leaves out one that the log lacks, but only on the grounds that section 8.7 gives, which it tests against its own model.
Each read must still equal one answer. The new test refuses a value that had gone before the edit was made, one that hid nothing, one that its own writer had replaced, and one that an update set by itself.
A second reader compared it with section 8.7, and found no ground that the section lacks. The test fails if the check of the grounds, the rule about the writer's own writes, or that about a single value is taken out.

## The first audit knows of two more writes on top of a rejected one

[Both failed correct runs](bugs/audit-misjudges-a-write-on-a-rejected-one.md). A write to `notes` now has another expected value if it is rebased, and a read must still equal one answer. A part may be logged with another base, or none,
only after a rejected write of its device that led to its own, and only if the model holds the value that section 8.9 asks for.
A second reader read the code, but not against section 8.9. Each read still has one answer, and the tests fail without the check of the record's value, or if JSON is rebased after a missed write. They pass without the condition that a rejected write came before, so nothing guards that.

## Second readings of the reference, the replay and the first audit's model

The reader wrote none of these.

| Change | Verdict | Why |
|---|---|---|
| The reference ends a note where section 7.1 does (`32b8ad12`) | Stricter | Its conditions are those of the specification, and where it is unsure it allows what it allowed before. It agreed with the product on 100 new races, from the seed 11500, and 10 of those fail with the fix undone. It does not model the allowance, so with large arrays it could refuse a conflict that is due, but it excuses none for that |
| `pastWrites` goes by the family's log (`6578e1fc`) | Sound | A write counts as rejected only if it was forwarded and that log has not applied it. Spaces with moves are replayed only by family, so no applied write is taken for a rejected one. The base must still be one that the record holds |
| The writers of restores give a cursor only for `mobile-` and `mobile_` (`09a3e37f`) | Stricter | Only those jobs can have a namesake. Edits with no cursor reach `mobile0` to `mobile2` again, and the same random numbers are drawn |
| A write is on top if any write of its op replaces a pending one | As strict | Section 8.9 asks whether the op follows an edit that was shown. The model still gives one answer |
| A delete may stop short of a write to one of the record's items | Sound | It needs the device's own pending edit of that item, which meets the write and had not seen it. To claim less can only add a conflict |
| An edit that the log lacks may have stopped short of a covered write | Slightly weaker, and needed | It applies only where no log gives the cursor, and by the rule that a logged edit must meet. The read must equal that one further answer |
| A tampering is tried on the whole recording too | As strict | Each must still be caught under its own promise. That shows something only if the recording has no such violation, which the run also requires |
| `IsWithoutRejected` allows a correction with no base | Sound | The value must be the same, the last write of that base must have been rejected, and the record must hold it. A write with no base has no fewer conflicts. It allows the loss of the base and does not demand it, so only the test in `internal/shard/space` guards the fix |

## A correction is judged by the lenses of its time

The replay [used the last catalog](bugs/checker-judges-a-correction-by-later-lenses.md) to find what a slot had held when a correction was logged. It now uses the catalog of that revision. It still allows one base, and the new test shows that it refuses the one which it had accepted.

A second reader finds it as strict. Section 8.9 asks what the slot has when the server logs the write, and the server cannot know of a later lens. The slot is still read through one catalog, and the rejected write that led to the base is still required.
The revision is the log's own, which is checked never to go back. With the old line, the new test refuses the right base and accepts the wrong one.

The product was right in that run. Edit 232 changed `east` from null and was rejected, and edit 690 corrected it at revision 7. The record's `point` was then "51381, 99568". The lens of that time took `east` from " 99568", which is no numeral, so the slot still had null.
Only the lens of revision 9 reads it as 51381. The author's cursor was also past that write of `point`, so the new base hid no write from anybody.

## Two late fixes were undone

A reviewer found that each hid a write in silence. So the tests of [a delete above a deleted child](bugs/delete-above-a-deleted-child-conflicts.md) and of
[a create below a returned parent](bugs/create-below-a-returned-parent-conflicts-with-its-author.md) are expected failures again, and the stories that broke the fixes are ordinary tests.
The second test has lost a case that gave a parent's identity, as no client does. The reviewer's story takes its place.

## The judge of ordinary use follows what happens out of sight

In release 0.1 a deleted job took no writes. In the second core it takes writes and keeps, and the judge could not see those. It was wrong in 13 of the 15 errors of seed 202, in all 10 of seed 303, in 8 of the 28 that seed 404 had after the first four rules, in 1 of the 17 that seed 505 had after the next three, in 3 of the 4 of seed 606, and in 1 of the 16 of seed 707.
Each rule below has a test in [`hidden.test.ts`](../lab/checks/ordinary/hidden.test.ts), with a right history and the same one with an error planted. No limit, workload or seed changed.

| The judge was wrong when | The rule now | What it still catches |
|---|---|---|
| Ana kept her side while the job or item was deleted, so the screens before and after could not show what she meant | The keep is judged at the first screen that has the job or item again. It may undo only an action of the conflict's other side, in the conflict's field, and only for the kept side's own value, an item on which that side had worked unawares, or its plain list | A keep that also loses a note, that gives a third value, or that was of the delete alone. An undelete that brings back a removed item on which nobody had worked |
| A delete hid Ana's value and was undone before she synced, and somebody who knew of the value had replaced it or removed its item | That loss ends when the job or item is back, as it already did if the value itself came back | A replacement by somebody who had not seen the value, and a delete that stands |
| Ana's value lost while it was out of sight. She was shown the conflict and dismissed it, and the judge missed the value only later | She has been told if, since the value was last on show, she was shown an overwrite that she lost and that held this very value, or a plain list with her addition or without what she removed | A conflict that holds another value or list, or none |
| One conflict was an `overwrite` at the version with the array, and a `delete` after an upgrade. Its ground was then too old | A conflict with the same job, field, sides and times is held against the same ground. It is still counted again if it has none | A conflict between another pair of edits |
| Ana's removal had lost, and she was told. The job's delete made it look done, and its return made it a new loss | A removal is out of sight while its job is deleted. A keep in that job is then judged as in the first row, also if the kept side is a retry, or the removal was a whole copy | The same history in which she was never told |
| Ana's keep put her value back, and Cy replaced it from a screen that had shown that value all along | Cy knew of it if the last write that he had been sent has the kept value | Cy's write from a screen that showed the other side's value |
| A restore lost Ana's action and she was told, but a delete hid the job until later | The allowance for a restore lasts until a screen can judge the action, also if that is a removal | The same history in which she was never told |

We suspected that the judge did not allow for a conflict which somebody else had settled before its loser synced. It did, but for the undone delete above.

On one recorded run of release 0.1 (seed 12, 2,512 saves), the judge finds 68 silent losses where it found 69. The one is a status that a keep had put back, and that its replacer had on show. The other counts are the same: 1 change on the wrong item, 8 doubles, 15 untold losers, 4 failed keeps, 39 needless conflicts and 3 needless rejections.

One gap is older than this change. If a delete comes between a loss and its `keep`, the judge does not demand that the keep bring the work back. It only checks that the keep does no harm.

A second reader, who wrote neither the judge nor this change, read its code and accepted it. Each new allowance needs a `keep` or a conflict that names the same user, field and value.

## The random test of moves and restores allows half of an edit after a torn restore

[That test](returning-edits.md) failed in one game of 48, where shards came from different backups and an edit was kept on one of its records and lost on the other. Its checker now lets each op of a two-op edit
count once or not at all, if it was made before such a restore. Every third game has no torn restore, and stays exact.

A second reader judged this **weaker than before**. It excuses a real bug, which is among [the known issues](../docs/known-issues.md) with an expected failure of its own, and it would also excuse the loss of both ops.
That bug has since been [fixed](half-lost-moves.md#half-of-an-edit), and the allowance is gone.
