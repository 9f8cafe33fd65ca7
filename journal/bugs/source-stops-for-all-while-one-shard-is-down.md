# All of the source's changes wait while one shard is down

**Who found it.** [The independent tests of the source](../independent-tests-of-the-source.md), by models.

**How it shows.** Two of five nodes are killed, so one crew's shard has no quorum. Once the database changes a row of that crew, no other crew gets any change until the shard is back. Nothing is lost. The script is `lab/open/admitted/source-stops-for-all-while-one-shard-is-down.mjs`.

**The cause.** A batch counts as sent only once every space has answered, and a failure ends the whole attempt.

**Why it is open.** No code was tried. A space in quarantine is passed over already, and an unavailable one could be treated alike. But quarantine answers at once, and says that nothing was decided. A shard with no quorum answers only after a timeout, and may have decided the edit.
So the probe would have to leave the main loop, and so would write-back's reads, comparisons and the check for a restore at each start. The rows that wait behind a quarantine are also sent one by one, which would break up transactions at every change of leader.
