# An independent check of release 0.4

Do the promises hold after the last fixes, on seeds that nobody has tried? A model that wrote none of the product ran the checks once each, and changed no limit, seed or workload.

**Not all of them.** Two runs failed, each on what a device showed for a while of a job that was moving. No run found an edit that was lost, doubled or decided out of order, or a wrong final state.

The commit was `cbbff8e6`, "Keep a shard that has just moved where it is, while many nodes have steal". A later change to the placement of leaders was not in it.
Eight runs at a time shared 32 cores for 12 minutes, at a load average of up to 77. So their latencies prove little.

## The runs

Faults are those of nodes. The devices of most runs were also killed, cut off or put back: 1,018 times in the fault suite alone.

| Run | Seed | Edits | Faults | Seconds | Result |
|---|---|---|---|---|---|
| `fleet faults --nodes 3 --rate 3000` | 76101 | 136,143 | 25 | 208 | Passed |
| With `--spans --splits --rate 1000` | 76102 | 82,344 | 25 | 221 | Passed, with [a stall of 22 s](#smaller-findings) |
| With `--reverts --rate 600` | 76103 | 17,953 | 12 | 39 | Passed |
| With `--moves --rate 600` | 76104 | 30,570 | 33 | 186 | Passed |
| With `--spans --rate 1000`, and five long faults of 30 s | 76105 | 111,361 | 5 | 238 | Passed |
| With `--zones 3 --nodes 6 --rate 600` | 76106 | 43,216 | 20 | 82 | Passed |
| The promise check on 3 nodes, with its overload | 76201 | 5,021 | 8 | 260 | **Failed:** P5, in one of 7,098 reads |
| On faulty hardware | 76202 | 6,218 | 12 | 180 | Passed |
| On 5 nodes | 76203 | 4,794 | 8 | 180 | Passed |
| Clashes on 3 nodes | 76204 | 2,027 | 8 | 133 | Passed |
| Its 29 stories and 15 drills | | | | 59, 214 | Passed |
| Ordinary use, through the upgrade from 0.3 of nodes and clients | 76301 | 6,004 | 61 | 181 | Passed. 103 devices took the new client with edits pending |
| Ordinary use, `--harsh`, with the SDK, Go and Kotlin | 76302 | 6,004 | 58 | 172 | Passed |
| The rolling upgrade under the fleet | | 29,870 | | 82 | Passed |
| The SDK of 0.3 with a scope | | | | 3 | Passed |
| The PostgreSQL source, `-harsh` | 76303 to 76306 | | | 61 | Passed |
| Continuous backups and webhooks | | | | 13 | Passed |
| Scopes, `--harsh`: 40 histories | 76401 to 76404 | | 36 | 257 | Passed |
| The short law of scopes, with the test of P22 | | | | 49 | Passed |
| A record's life, `--harsh` | 76405 | 1,161 | 35 | 183 | Passed |
| Restores on 5 nodes | 76406 | 3,099 | 12 | 148 | Passed |
| Restores on 3 nodes, with Kotlin | 76407 | 4,733 | 12 | 183 | Passed |
| The first audit, `--nodes 3 --steer` | 76408 | 43,028 | 17 | 212 | Passed |
| The second audit, `--erase` | 76409 | 9,165 | 15 | 302 | **Failed:** P6, in 12 of 12,341 reads |
| `small-storm.yaml`, with a node killed | | 576,050 | 1 | 44 | No violation and no rejection. The p99 was 528 ms |
| `hot-crew-merging.yaml`, with all its checks | | 225,000 | 0 | 68 | No violation and no rejection. The p99 was 10.5 s on eight shared cores, against a target of 3 s |
| The scripts of [the bugs of 0.3](known-bugs/README.md) | | | | 67 | All 43 are gone |

That is 1,343,761 edits and 403 faults, without the runs that do not count theirs. Six runs also showed their judges 129 spoiled records, and each was caught.

Not run: B9 to B11 (`make promises-events promises-outage`), handovers in a storm, the audits' probes and the simulator.

## A new child shows apart from its moved job

In seed 76409, a device saved one edit that changed a ticket and gave it a step. Between reading the ticket and saving, it waited to store a photo, and its next read had the ticket in another space.
For 33 s, until the verdict, that copy had the edit's other changes but not the step. Two steps that had been queued earlier did show. The edit was applied once. The audit files this under P2, but the edit was the reader's own, so it breaks P6 and D51.

We guessed that the device had heard of the move before the save, and [a test](../lab/bugs/moving-view.test.js) with no fault shows just that. The SDK lays the update on the job's new copy, and leaves the child in the old space, with no parent.
Release 0.3 does the same. The Go client was not tried, and nothing was fixed.

## A later edit shows without an earlier one

In seed 76201, one push had a late edit that gave job `c1` a photo, and then an edit to job `p0`. Both were made in space A, and `c1` was moving from A to B just then.

| Time, s | A's log | B's log |
|---|---|---|
| 44.988 | | 405: `c1` arrives |
| 45.010 | 404: the later edit, to `p0` | 408: the earlier edit, to `c1` |
| 45.060 | 405: `c1` leaves | |

So at position 404, A still has `c1` without the earlier edit, and has `p0` with the later one. A device that follows both spaces and was catching up showed exactly that, and was right at its next read of the job, 0.9 s later.
That fits a feed of A that waits just before the departure, until B's has brought the arrival. We did not confirm the device's cursors.

The two edits took effect together, so one could argue that P5, which speaks of decisions, held. But [we have counted such a read against P5 before](lagging-feeds.md#holding-the-old-feed), so the checker is right.
A stale itinerary was our first guess, since `c1` had been in B a second earlier. But a visit names the record's stay, and is refused in another. How the edit found `c1` in B before it had left A is not traced, and there is no test.

## Smaller findings

- **A stall.** With `--spans --splits`, a writer that gives each try a second had no verdict for 22 s around slow links, 19.6 s of that after their repair, and for 12 s around a partition. The suite fails at 30 s. That run starved no node on purpose, but shared eight cores with another. It passed, so it kept no logs.
- **Three needless conflicts** in 12,008 saves of ordinary use, all over the items of an array. That is 2.5 in 10,000, against a limit of 10.
- **One needless rejection,** in season 76301.2. A Go device listed an edit with "a save from this Base has changed the record". The judge could match it to no save, and found no work lost. It is not traced.

## Containment

`make bench-contain` ran once, last, on 24 cores of a machine that was otherwise nearly idle, and passed. With no attack, the other group's ack p99 was 11 ms. Of the 19 attacks, the worst were `moves` at 221 ms, `packed` at 194, `unread` at 170 and `followers` at 150, against a limit of 250.
The rest were under 90 ms. Under the promise check's overload it was 142 ms. The national fleet, under which P17 once broke, was not run.

## The upgrade of crews in CI

`make test-upgrade-crews` failed the first time that CI reached it, with seed 1 and 10,048 saves. It had no silent loss or double, 7 needless conflicts, and this:

    losers who were not told: season 1.2, crew 4, job1.steps
      #0 dispatcher (http v1, saw step 0): add k13 to job1; add k14 to job1; add k15 to job1
      #5 di-4 (go v1 json-form, saw step 1): tick k13
      ...
      #20 ana-4 (sdk v2 spread, saw step 9): puts k14<k13
      ...
      step 11: ana-4 sends #20
      #22 di-4 (go v1 json-form, saw step 1): puts k14<k13
      a node is upgraded, and 2 are not
      a node is upgraded, and 1 are not
      step 14: di-4 sends #5, #9, #22; #9 is rejected as rule_refused
      #39 di-4 (go v1 form, saw step 17): add k151 to job1; puts k14<k151 k151<k13
      publish of version 4
      a node is upgraded, and 0 are not
      the permit of job1 changes
      step 21: di-4 sends #39
      di-4 retries #9
      #58 cy-4 (sdk v1 draft, saw step 18): reword k13 = k175
      #66 di-4 (go v1 copy, saw step 21): add k182 to job1; puts k182<k14

It resembles the cases in which a user's own retry reverses the neighbours of an addition, where the judge is wrong. [That has since been shown](bugs/judge-blames-a-retry-that-undoes-a-twin-reordering.md). Two earlier runs of about 6,000 saves had passed.
