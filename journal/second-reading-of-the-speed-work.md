# A second reading of the speed work

This is a second reading, by a model that wrote none of it, of some changes since 78c9a10f. It began by assuming that each was wrong.
It found no wrong answer in the product. Two checkers are looser than they were, and three things that are right lack a test.
No cluster was run, so this is no independent test of the real system.

## A queued page that reuses a read round

`internal/replication/cluster/queued.go` is right, by reading alone. A round's time is taken before its read is submitted, and a read never
joins a question that has already been sent. So the round's index covers all that was acknowledged before the page was asked for.
A round is stored only once the state has applied that index.

| What might have gone wrong | Why it does not |
|---|---|
| The leader changes, or the replica is cut off, after the round | What a new leader acknowledges later overlaps the page's request. The state holds only committed entries |
| The state is refilled, reopened or discarded | Each raises the generation or condemns the state, and `Applier.Query` checks both after it has read |
| A split gives the shard more spaces | The map must be the very one under which the round began |
| A device's second page is older than its first | Each fetch takes a new time, after the last has returned |
| A slow read stores its old round over a newer one | Fewer pages can use it, and that is all |
| The clock steps | Both times are monotonic, and of one process |
| A later read inherits the context | Only `Download` heeds it. Learning the catalog uses `Query`, and meetings and leases are calls |
| The page claims to be whole as of now | `AsOf` is the time of its last change |

Its test covers a follower that is cut off. **No test covers the check of the map or of the generation on this path.**
A page may now lack what was acknowledged while it stood in the queue, which linearizability allows.

## The hand-over in forecasts

`internal/shard/decide/marks/forecast.go` is right.

- A link is set before its step is asked for, and `mayEncode` before the closing step. The channel and `owed` order both.
- `endForecast` takes one step too many, but only after `isEnded`, so that step closes the forecast. Steps that are still queued then do nothing.
- No wake-up is lost. The waiter stores `awaited` and then looks, the helper stores its result and then looks at `awaited`, and `wake` holds one token.
- Helpers never block, and the last lot is handed over before any result is awaited.

`TestResolvingAheadGivesTheResultsOfTheFullSteps` (24 seeds) and `TestRoundsThatAreDecidedAheadGiveTheResultsOfTheFullSteps` (3 seeds) passed once under the race detector, on six shared cores.

## Marks that outlast a catalog

`marks/recompile.go` and `keepFor` are right. The log is read without the catalog, and of what is kept, only the field under which a step is filed depends on it.
That is mapped anew if fields have stayed or merged. If one has split, everything is dropped. Heads, summaries, edges and indexed tables always are, so suspicion after an amendment is derived again.
A deputy's stowed tail is restored before any record is read. `keepFor` keeps a memo only if the catalog alone has changed, and never keeps the row cache.

`TestShortcutsGiveTheResultsOfTheFullSteps` changes catalogs under kept marks, and compares with records that were never stored. It passed, as did the tests of a deputy's marks and of a kept tail.

- **In those tests `keepsFieldsOf` never returned false,** by their coverage. So they do not test the refusal.
- `keepOnlyTail` keeps the count of births, and reading a record again counts its birth again. A fold may then take a crew for an import and drop its marks. That costs only time.

## Changed tests, bounds and judges

**The simulation of leaders is looser.** The model was rewritten with the planner, so its figures are not strictly comparable with the old. These are the new planner's on the new model, with seeds 0 to 2.

| Assertion | Was | Is | Measured | What now passes |
|---|---|---|---|---|
| Moves in an overload | None, on uneven machines | None, on equal ones | 3, 1 and 2 on uneven ones | Any number of moves on uneven machines. The old assertion would fail |
| The busiest node over the mean | 1.25 | 1.3 | 1.234, 1.295 and 1.297 | The regression that [the design admits](one-rule-for-leaders.md). The old bound would fail |
| A shard moves twice in a storm | Not within a minute | Not asserted | | A shard that goes to and fro within the total. Another test bounds that for one dear shard |
| Moves 30 s after a machine slows | 0 | 2, in a heavier storm | 0 | Two needless moves. The slack is not needed |
| Moves in a storm, with 8% steal | 80 in each run | The same | 51 to 74 | Nothing more |
| Moves with 18% steal | No test | A median of 240 | 137 to 221 | Any number in two runs of six |

None of these can hide a wrong answer, but the first two bounds were fitted to the new planner, and are not as strict as those that they replace.

**The link's pump is right on average, by reading, and looser for one packet.** It takes 1 ms off the way up and 1.5 ms off the way down, which is what its ticks add on average.
So a round trip can be up to 2.5 ms short, which is 6% of a link of 40 ms. Order and the rate are kept. The correction has not been measured on a quiet machine.
A difference of under 2.5 ms between a figure from before the pump and one from after it shows nothing.

**The fleet's wait for repairs is right.** The checks after it are the same, repairs now count in the bill, and a sweep that stalls fails the run.
A shard with no leader counts as repaired, and so does a node that lacks the metric. The wait then ends as early as it used to.

**The SDK's size guard** rose from 133,900 to 134,200 bytes, so 300 more pass. Its target of 90,000 is still missed.

**`imports_test.go` is right.** `internal/offcore` imports nothing of the project's, and is in the lowest layer above `release01`.
`model/schema/codegen` may now import `model/lens`, and in return nothing at or below its new layer may import it.

**`deploy_test.go` is right.** `systemd-analyze syscall-filter` lists `pread64` in `@basic-io`, which is part of `@system-service`.
