# The notice of a typed total stays after the next total has closed its conflict

**Who found it.** The check of promises with seed 15579, once in 5,642 edits, when a model ran it. It reported "a device's write conflicts with its own".

**How it shows.** A user types two totals into a sum, over a colleague's that she has not seen. The record has moved to a space that she does not follow. She then lists two conflicts, although the server has only the later. The sum is right.
To keep the lost side of the earlier one is `applied`, but changes nothing, and the later one stays listed. See [the script](../../lab/open/core/notice-of-a-total-stays-after-the-next-total-closes-it.mjs).

**The cause.** That both sides are one edit is no fault: [the server](../../spec/server.md) gives a doubted total a conflict with itself. Her next total takes that over, and closes it.
If the two are decided apart, each sends her a notice. But the closing is logged only in the space that has the record. `tellLosers`, in `internal/shard/decide/notices.go`, sends word only of conflicts that are open, so nothing ends the first notice. If she follows the new space, or both totals are decided together, she lists one.

The judge gives a notice the values of the server's conflict between the same edits. It found none, so it could match the notice to no race, and was right to complain. We left it as it is.

**How sure that is.** The run's data were not kept. Its one line fits the script in each respect: only a device had the conflict, that device follows two crews of four, the job was one that moves, and both values were missing. [The replay](../../lab/open/replays/write-to-a-sum-conflicts-with-itself.mjs) plays that run again.
The script also fails with the server of a61c5d203. On release 0.4 it cannot be played, since she is never told of the open conflict.
[A later run](../last-check-of-release-05.md#a-closed-conflict-stays-listed), `make promises-hardware SEED=505121`, failed in the same way and kept its data, which show this cause.

**Why it is open.** A fix must carry the end of a conflict to the space that got its notice. That is a new message between spaces, which needs a gate, and there was no time to test one.
