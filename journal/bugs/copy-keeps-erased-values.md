# A slow copy of a shard keeps erased values past the hour

**Now stated as a limit.** See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** By reading, and then in a test. A node that sends a shard keeps its store's tables as they were when the copy began, for all of its shards. The receiver has the values too, and so may the leader's log. [A backup did the same](backup-keeps-erased-values.md).

**Cause.** A copy was of one moment, and may take any time. At its slowest pace of 16 MiB/s it takes an hour for 56 GiB, but a slow link has no such bound.

**Fix.** None yet if erasures alone keep rewriting a shard as fast as it can be sent, or if two of its states take half an hour to compare. Otherwise, a copy that has outlasted an erasure by a quarter of `--erase-within` goes on from a later state. The sender compares the two states,
sends the rows that differ among those that it has sent, and lets go of the older. The receiver merges them into its files, and the leader drops the entries from before the later state.

The old values stay while the changes are sent, and a copy sends as much again that is new before it moves on once more. So they would outlast the hour if the changes of one pass took over about a quarter of an hour to send. [A pass may hurry](copy-keeps-an-erased-field.md) to prevent that, which is meant for a burst of changes. After eight, a copy keeps the values.
Without that rule no copy of such a shard ends while erasures go on (`TestAShardIsCopiedThoughErasuresGoOn` fails), and any writer can cause one with a late edit. To give such copies up was tried too, and failed the same test.
A shard that is never repaired loses acknowledged edits at a later failure, which is worse. To let every pass hurry was tried last, and failed it too.

In that test no way of copying could do both. All of the shard's values are erased and replaced in less time than the link takes to carry them once. A receiver may hold only what was sent in the last hour, and that is never the whole shard.
So such a shard must keep erased values, or stay unrepaired, or take fewer edits (P14). It now does the last. Once four passes have hurried, the copy is paced.
The sender counts the bytes that its replica writes. Whenever they pass a quarter of what the pass has sent, it asks the leader to hold edits back for a second, so a hold ends with its sender. A paced pass ends after a quarter of an hour even if nothing is erased.
In a test whose writers change rows 16 times as fast as the link carries them, the copy had kept erased values for six hours. It now keeps them for 40 minutes, and ends.

Erasures are not held back, since one that has begun elsewhere must reach this shard within its hour. So the bug is left where four more passes must hurry though edits wait, as when an admin erases one field after another. The same may happen if small edits lead to far larger folds later.
Where the log is much smaller than the rows that it changes, a receiver could instead apply it to the spaces that it has so far. But one command can decide edits to several spaces.

**Test.** What is left is a limit of the link, by the argument above, and [the guide states it](../../docs/reference/limits.md#erasures-during-a-copy-of-a-shard). What is fixed is shown by `TestACopyOfAShardWhoseEditsOutpaceItKeepsNoErasedValues` and the others in `internal/shard/store/transfer_test.go`, and by
`TestALeaderHoldsBackTheCommandsThatOutpaceACopy` and
`TestACopyGoesOnFromALaterStateAndTheLeaderLetsGoOfWhatIsOlder` in `internal/replication/cluster/stalls_test.go`.

**Cost.** The peers' protocol changes. A copy of over 15 minutes reads again what it has sent, and may send up to about three times as much.
While a copy is paced, its shard takes edits only as fast as a quarter of that one link allows. [Erasures use up the same allowance](erasures-starve-edits-during-a-copy.md), so a verdict may wait for several passes, at worst until the copy ends. An HTTP write may time out, which costs availability (P14). Devices keep their edits meanwhile.

**Review.** This was before the pacing, which has not been run on real nodes. The first mend gave up one copy, and let the next keep the values. It was replaced by the design above. On three nodes with `--erase-within 6s`, a shard of 600 MB was copied while edits and erasures went on. The copy went on from five later states and ended, and the scrub then compared 24 of its spaces with no mismatch.
A later reader replaced the sender's state in the middle of a copy, and split the shard during one. The first copy was begun again, and the second ended as the sender's last state. Both are now tests. A copy still kept [an erased field](copy-keeps-an-erased-field.md), and [values that had left its node](copy-keeps-values-that-have-left.md).

The pacing was then run on three real nodes, built with a copy of 1 MiB/s and a short log, and with `--erase-within 4s`. Six writers made 80 edits of 32 KB a second, and a record was erased about every 0.6 s. The copy was paced after about 10 passes, and ended after 77, in 105 s.
Erasures took at most 0.6 s throughout, and all 360 records ended as last written. But the edits fell to about one a second. None was decided for up to 17 s, which is 17 times the quarter of an hour at that scale, and the slowest took 35 s. The cost above had claimed one pass, and is corrected.
In a second run the receiver was frozen during the pacing. Edits were back at their full rate after 6 s. So the pacing ends with its copy, but nothing shorter bounds it: a receiver that crawls slows a shard whose other replicas are healthy.
