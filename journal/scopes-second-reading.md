# A second reading of scopes

## The problem

[The law of scopes](law-of-scopes.md) had passed thousands of histories, but its users are honest clients. Somebody who had written none of the feature then read it as a user with a part who wants more.
She has a valid token, and can send any frame. Each idea became a test that was run before its fix, and most are in [`intruder_test.go`](../internal/shard/scope/intruder_test.go).

## What she got

| How | What she got | The cause |
|---|---|---|
| Move an item that has left her job, and keep the lost side of the stray | The item, out of another's job, with its new values | The guard took the op's record for the item's source |
| Move an item that was removed from another's job | Its removed values | The guard looked only at moves that add a cell |
| Put a reading below another's job, add to a computed figure of its remark, and take the remark back | The job's figure | The guard looked for one record that is relabelled twice |
| Add to a computed figure, with a guess as the base | Whether the guess was right | A right guess stands as it was written, and so has no effect to judge |
| Write a guess, and settle its conflict in the same edit | The same, for any field, hidden ones too, with no write applied | The resolver's rejection came before the guards and the rules |
| Give a job away, wait, and take it back | All that others had since written in it and below it | "Made the last change" never ended |
| Relabel a crew's job, leave the crew, and take the job | The job | The same |
| Create a record or an orphan, let the office fill it in, and then take it | What the office wrote | Only the creator and the link counted |
| Keep the winner of the office's conflict over a price | The conflict was closed unseen | It writes no cell |
| Delete another's job, or clear its array, with an old cursor | The ids of its children and items. A derived id is a hash of the item | Notices kept them |
| Write to a child of a deleted job as a program | The job's id | The reason named it |
| Push during an upgrade from 0.3 | An edit that no guard judged | The gate covered the rules, and not the tokens |

## The changes

**Judge what the resolver reads.** Four of these come from one mistake: the guards inferred from an edit's effects what had flowed between records. The resolver now tells a `Witness` whenever an item leaves a record or a formula is evaluated, and each has one place in its code.
To evaluate formulas over only the records that she can read was the other option. It refuses nothing, but her addition of 1 to a budget of 7 would give 1.
To refuse every evaluation would refuse plain writes after a relaunch, so for those the base stands for the formula, as it does in the usual case.

**Guards come before other rejections.** A verdict is a channel, and any later op can turn an earlier one's result into a reason.

**A handover can be undone only while that shows nothing new.**

| Option | Why not |
|---|---|
| No exception | Offline, she gives a job to Bo and corrects that to Cleo. The second edit would be refused |
| A time limit | Each use of the exception would renew it, and a day is enough for Bo to write a secret |
| No cell by anybody else since | She appends a word to Bo's merged text. The merged cell has her stamp, and his is pruned. The test has this case |
| **Only her ops in the histories since, and her present token could read the record before** | Chosen. Histories are read only when a guard is about to refuse, and the exception ends with the retention at the latest |

**A token with a part waits for the upgrade** at the verifier, which devices, HTTP and files share. To delay only pushes would have left files open.

## What held

- Every HTTP endpoint but the look-up refuses such a token, which covers histories, conflicts, rejections, search and feeds. A test already tries each.
- On three nodes, about 2,800 look-ups of seven collections at eight versions showed no hidden value and no other user's record. The versions extract entities, items and a part from hidden fields, partition the jobs, and compute an open asset's field from a closed job. They were asked before and after a rollback of the rules' own version.
- A repair reads no other record, so it copies nothing. Forecasts resolve one field of one record, so they need no witness.
- A part's download gets no sequel from the whole log. That had no test, and the new one fails without its guard.
- A queued move needs the whole of both spaces, and late edits stay guarded in the space that they follow a record to. Pinned answers go by the claims.
- A wrong guess: a write of a job's assignee that changes nothing seemed to be a test of its value. It was refused either way. The guard now counts such a write all the same.

## Queued moves and forms

**A form that was saved twice after its record had left added to a sum twice,** in both clients: 10 to 15, saved twice, gave 20. We found it by playing nine ways to save a form, with the record staying, leaving first, or leaving in between, and comparing the results.
The Go client skipped its check for repeats when the record was missing, and also added a new item twice. The SDK's stand-in has no authors, so her own 15 looked like a colleague's. The SDK also dropped, in silence, the removal of an entry that the form's last save had added.

**A queued move could be rejected although its record had moved,** if a rule refused its fields after somebody's change on the way. Once its own move has succeeded, the edit is no longer judged by `allow` rules or quotas, which it passed in its trial.
Two cases remain, and the reason then says that the record has moved: a `valid` rule that the change has made fail, and a carrier that dies in between.
For the second we tried on paper to ask the old space whether the move had happened. But the device chooses the move's key, so any later edit could claim it and escape the rules. The whole cure is to apply the fields in the transaction in which the record arrives.

The seven tests that [queued moves](queued-moves.md) changed were read too. Each change follows from the new behaviour, and none is looser.

## Former holders

A busy space's log is trimmed at 16 MiB, so the time of a handover usually comes from its author's clock. The leader now replaces a time that is over a minute ahead, while any rule has former holders.
A handover that was made offline, or by a slow clock, still starts the limit early. That refuses work, which is kept, and never allows any. The space's milestones are three days apart, which is too coarse to help, and an exact answer needs the server's time in histories.

## A third reading, of these fixes

**Any writer could escape every `allow` rule and quota.** The carrier told the leader that "the edit with this writer and number has moved its record", and said so for the rest of the push. But a device chooses its numbers, and they count by space.
So a push could have a harmless move, even to the space that the record was in, and then any edit with the same number. That worked in another space, and in the same one once the first verdict had left with its record. The guards of scopes still held.
The carrier now also names the edit by a SHA-256 of its space, version and bytes. To forget the move at the next verdict would not have done, since one request can carry both edits.

The exception for handovers held against an item or a child that moves in, a child that is deleted, a history flooded with her own ops, and a create over another's record that claims a place in a lost history. We found nothing in the cap on times.

Two faults stay, since their cures are not small. The limit of a former holder could be made exact by giving every handover the server's time, but histories and conflicts would then lose the time at which its author made it.
A queued move and its fields can be made one only in the transaction in which the record arrives.

## What is left

- She may write to any record, so a conflict tells her that her value was not the present one. That leaves a trace, and a rule can forbid the write.
- A notice has the slots of a conflict, and a digest of how many words differ. A stray on her own record names the record to which its item went.
- A restore brought back the backup's scopes, which has [since been closed](scopes-after-a-restore.md).
- A file is fetched by its hash.
