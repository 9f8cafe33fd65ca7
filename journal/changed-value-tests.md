# Tests of values and conflicts whose expectations changed

[Figures that were true, and losers who are told](telling-losers.md) has the decisions.

| Test | Old | New | Reason |
|---|---|---|---|
| `model/pending`, a difference after a download | The typed 5 | The 35 that was on show, until the copy has reached the verdict | A figure in doubt stays |
| `model/pending`, an edit that is sent again | The typed 5 | The 8 that was on show | The same |
| `moves`, a pending figure after an amendment | The typed 11 | The -79 that it showed before the move, and that the server gives with a conflict | The same |
| The judge in `model/resolve/court_test.go` | A keep ranked at its conflict, for other late ops too | It ranks for them where it was applied | A keep must not undo another in silence |
| The judge in `model/resolve/values_test.go` | A retry added back a member that its author had since removed | It does not | The check of ordinary use counts that as a silent loss |
| The judge of ordinary use | A loser need not be told if the winner had kept his side | She must, unless she writes over HTTP | It is stricter |
| `package`, the size of the core | At most 104,000 bytes | At most 110,000 | The fixes added code. The bound only guards against accidents, and that of release 0.1 was 146,000 |

## Stories of reused ids and restores

These were retold in `figures.test.ts` and `model/pending`: an edit that the old records hold is not shown twice, an addition before the download counts alone,
a refused edit shows again after a restore, and a pending edit stays off another record with its id and outlives its erasure. `untold.test.ts` again keeps a side of a conflict whose job has left.

The other dropped tests were sorted by their titles alone. Most need a second record under a used id, or assert fields of the first protocol. These may still apply, and have not been retold:
a restore whose queue does not fit a second time, pending children of a parent that a restore has lost, and pending writes to a lost entity.

## A second reading

A model that wrote neither the core nor these changes compared each row with the differences in the tests.

They are sound. A device that shows -79 shows what the server will store, and the conflict then offers the typed 11. The judges are stricter.
The last row is out of date: the bound on the core's size has since been raised from 104,000 to 110,000 bytes.

Pending work on a lost parent and a lost entity is now retold in [`lost-history.test.ts`](../js/client/test/lost-history.test.ts). It is kept, and counts once when they return. A restore whose queue does not fit a second time is still not retold.
