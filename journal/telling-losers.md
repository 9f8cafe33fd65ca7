# Figures that were true, and losers who are told

## A pending sum after a move or a download

**The problem.** One device in the promise check read 18, 23, 8 and 44. A copy that comes whole may hold an op that has no verdict, so the device fell back to the typed figure. A retry always did.
Only the last option below was built, so the sizes are estimates.

| Option | Why it lost or won |
|---|---|
| Each record lists the writers whose additions it holds | It is exact. But it takes about 10 bytes for each launch that has added to the sum, every device downloads that, and a busy counter has thousands. Retries need exact keys as well |
| Store whether an edit was ever sent | It needs a commit before each push, which a full storage cannot make, and it leaves the edits that were sent |
| Install no copy until the verdicts have come | A blocked queue would stall the feed, and another user's edits cannot be asked about |
| Show the copy's figure alone | The user's addition vanishes, and she may enter it again |
| **Keep the figure that was on show** | It changes no byte of the protocol, and lags only until the verdict |

We expected one rule, and needed three. A rejected op must leave the figures of later ones. And a later op can come in the log before an earlier one's verdict, which proves that the copy holds both.

The needless conflicts of stale forms had two causes. An erasure forgot every view, and views were remembered by space, so a move lost them too.

## Notices

**The problem.** A conflict lives on its record. So a loser who was offline never saw it if the winner kept his side, or the job moved away.

| Option | Why it lost or won |
|---|---|
| Only the loser can close a conflict | It does nothing for moves, and an office could no longer settle one |
| A device keeps the conflicts that it sees close or leave | A download skips those entries, and the rule would be frozen in every SDK |
| The device asks about its past edits | It costs a question for each departed record at every sync |
| **The log has a notice, which the space also keeps for downloads** | The server decides who is told, so it can add causes after the protocol is frozen |

A notice has no values. So erasure need not search for it, and it is made only of what its own space had. A device that reads the log takes the values from its copy of the conflict.

**This is not complete.** A conflict that opens after the move is in another space, and nothing yet carries a notice back. Devices need no change for that. The stricter check of ordinary use also found 4 untold losers in 20,096 saves. Three were programs, since HTTP lists no notices. [Both have since been fixed](which-copy-shows.md#notices-that-go-back).

## Smaller rules

- **A keep had the rank of its conflict for ever,** so two keeps of one field did not count as later than each other. It now gives way by that rank, and others give way to it by its own position.
- **A retried note conflicted with any later note of its author.** The doubt exists only if she typed on top of the rejected words, which her later base shows.
- **A figure was doubted whenever its cursor was from before a restore.** A sum's tally now has each addition's former places. If a colleague's addition that she had seen has not returned yet, nobody can know that it will, so that is still a conflict.
- **A retry brought back a member that its author had since removed.** It no longer does.
- **A text that differed by over 512 words was not lined up at all.** It is now lined up by the words that both texts have. If even those differ by 512, the merge is still a conflict.
- **A failing token function opened the last user's data.** To refuse always would lock a technician out of her own tablet in a tunnel. So a device that has had several users opens as nobody's, and any other as before.

## A browser over its quota

Over its quota, a browser commits only transactions that write nothing. So applied edits cannot be exchanged for their records in one step, and the app can be closed between the two.
To keep the edits would keep the device full for ever. The server has them, and the next launch says what it lacks, so this is [a limit](../docs/reference/limits.md#what-a-device-cannot-know-or-keep).
