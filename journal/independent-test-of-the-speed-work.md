# An independent test of the speed work

A model that had written none of it read the server's changes since 78c9a10f, and tried them on real nodes for twenty minutes, on six cores that CI partly shared.

## The find

[The download of a part lacked children](bugs/download-of-a-part-lacks-children.md) after two changes of leader. That was a regression, and is mended. Nobody else has tested the fix. No find is left open.

## What held

An earlier tester's load and checker ran six times, on three to five nodes. Each run publishes, amends, rolls back, erases and moves while nodes fail. In all there were 46,383 edits, 117 faults and 1.7 million checks.
Two runs failed one check, which still expects protocol 20 after an upgrade, and got 22. A seventh is not counted, since the tester's copy of the build lacked a module and its SDK devices never began.

| Change | What was tried |
|---|---|
| Stages and routes | One run had splits, slow links and 90 queued moves, and another had low and full disks. By reading, a frozen arbiter's unwritten "no" is final, since nothing thaws a shard within an epoch. A remembered route gives only pointers that were read during the search |
| Tails that outlast a catalog | All six runs. Ten worlds of random stories, seven with changes of the catalog, ended as their twins did, whose node was restarted. By reading, a fold borrows no head from another catalog, and an erasure still drops the tail |
| Repairs by the ledger | Three runs of 120 records, which were written under a wrong lens and then moved, revived or left beside ballast, through two amendments, a rollback and kills. All 720 figures were right. Settlements and restores from a backup were not played |
| Upkeep and trimming | One run had `--log-bytes` at 4 MB. The watch, the passing folds and the allowance were only read |
| Deputies and the balancer | Two rolling upgrades from 0.4, each with one step back. The balancer was not shown to move anything in them |
| Writes resolved ahead | Four long backlogs gave the same end as single pushes, also with three kills |
| Queued pages, and reads that yield | They served those runs. Nothing forced a read past the kernel's cache |

The stories' own judge complained in three worlds. Played again without twins, those have the same complaints on 0.4, or more. They were not traced.

## Second readings

- **As strict:** the test of pages under a new index, which now also compares the record; the test of a silent zone in each client; and the new packages in the list of layers.
- **Narrower:** `node.silence` now tests only the question that is asked beside 0.4. The new question has a test for a shard that cannot commit, which is not the same as one that is silent.
- **Tightened again:** the storm's bound of 80 moves had gone from each run to their median. Each run meets it (51 to 74, the same in eight repeats), so it is on each once more.
- **Looser, and the new rule needs that.** The busiest node ends at 1.23, 1.30 and 1.30 times the mean, where 1.25 was the bound. An overload of unequal nodes moves one leader, where none was allowed, so that test now has equal nodes. The storm no longer checks how soon a shard moves again. None of these can pass a wrong answer, but they can pass leaders that move to and fro.
- **Sound by reading:** the hand-over between goroutines in `marks/forecast.go`, and the reuse of a round in `cluster/queued.go`.
- **Not judged:** the fleet's own changes, the link's pump and the SDK's size guard.

## Leads

- A brake is first come, first served. In a long line the first may have nearly used up its deadline, so a space whose folds fail might gain nothing. That needs a tail of over 64 MB. Its author also notes that braked pushes keep their places in the gateway's lane.
- A part's resume token has gained a number with no gate. While releases are mixed, a download begins again whenever its shard's leader changes from one to the other.
- No run was steered into the moment at which a split freezes an arbiter, or along a route of hundreds of moves.
