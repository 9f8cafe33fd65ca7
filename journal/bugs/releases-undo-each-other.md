# Releases of a large stage undid each other

**Found** by an independent test of earlier leads, by a model. It was new in release 0.4.

**How it showed.** On links of 50 Mbit/s, a staged push whose results took 6 MB stopped its space for 8 to 45 s, while the nodes sent each other up to 556 MB.

**Cause.** The sender, the poll of overdue stages and a waiting round each proposed the release in parts. A replica keeps the parts of one attempt, so each overwrote the others', failed, and began again.

**Fix.** A shard's releases that need parts take turns at its leader, and each checks in its turn that the space is still staged. The lock is not held while an arbiter is asked, since a sender that knows the fate must not wait for a lost shard.

**Test.** `TestRivalReleasesOfALargeStageSendItOnce` in `internal/shard/lead`.

**Cost.** None for a stage of under 4 MiB.
