# An addition to a sum is taken for the undo of a rejected one

**How it showed.** `make promises-clashes-3 SEED=9950` failed with one D43 and ten P12. In episode 227 a tablet took 11 from a sum in an edit that was rejected, and then added 11. The sum ended as 65, and not 76, with no conflict.
The P12s are conflicts over sums that had lost nothing. In the three that were read, a device had made an addition on top of a rejected one that went the other way.

**Cause.** The first [fix for corrections](corrected-sum-goes-negative.md) guessed from amounts. It left out a write that exactly reversed a rejected one, and disputed any other that went against it.
Neither a device nor a server can know whether an app meant a figure or a difference, since every client adds by writing a figure.

**Fix.** That fix is undone, with all its marks. No write to a sum is left out or changed, so every difference counts once. A write on top is disputed only if the rules refuse the figure that it was made from,
and it goes from that towards what the record holds. That needs no memory of the rejection.

**Test.** `TestAnAdditionCountsThoughItReversesOneThatWasRejectedForAnotherReason` and the random backlogs in `internal/shard/space/corrections_test.go`, and `js/client/test/corrections.test.ts`.
The replay of fault runs no longer allows a conflict for a correction.

**Cost.** [A correction of a figure that no rule refuses](correction-counts-as-a-difference.md) is silent again. The protocol between nodes and the data directory's format have changed.

**Review.** The marks and the replay's allowance are gone, and no path is left that changes or leaves out a write to a sum as a correction. Additions and subtractions among allowed figures, in other units than the rule's and beside a colleague's, each counted once with no conflict.
[The review of the fix for corrections](corrected-sum-goes-negative.md) has the other stories.
