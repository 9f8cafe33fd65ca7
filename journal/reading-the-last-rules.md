# A second reading of the last changes to rules about data

The last changes before release 0.4 touched arrays, the PostgreSQL source, scopes and queued moves. We had written none of them, and tried to make each lose, double or leak something.
One doubled an addition, and is fixed. Nothing was reverted.

## Arrays

Random histories do not reach these two rules, so we played every order of a few steps, on the old and the new resolver.

| Rule | The stories | Old | New |
|---|---|---|---|
| [A kept stray meets a waiting removal](bugs/kept-stray-undoes-a-waiting-removal.md) | 830 orders of up to six syncs and keeps after a restore, by the item's adder, two who changed it and two who removed it | In 86 the item is back and the first remover has no conflict | None. The item is never there twice |
| [A write keeps its rank](tracing-four-seeds.md#more-seeds) | 1,578 stories in which three people stray, and write where the item is, before it returns. In 652 the last step is such a write, which should stand | It is replaced in 102 | It stands in all |

**The second rule has a price.** Its author keeps two claims on one value, so if somebody later replaces that value unseen, she gets two conflicts for the one loss. That happened in 130 stories, and in none was a loser told less. We left that, since it hides nothing.

**The guard for logs of release 0.3 had no test.** Of twelve sequels that we tried with and without it, only one differed: a colleague's late change met none of the keeper's claims.
That story is now [a test](../model/resolve/array/landing_test.go). It imitates the old log by taking an entry from a story without the removal.

## The PostgreSQL source

**A sum that began empty was doubled.** When a rule refuses a [deferred part](bugs/source-miscounts-parts-that-wait.md) for good, a sum starts from its present figure less the parts' differences. A part that had filled an empty sum had no difference, so the whole figure was sent as the office's.
The office wrote 1 and a device added 2, and after a restore the job had 5. Nobody was told. An empty sum now counts as zero, and the test has such a story, which failed before.

We expected the same of a create that is given up, since it sends the row's whole figure. In the one order that we played the total was right, and the device listed its edit as rejected. To retry that edit should add it again, which we did not try.

We only read the planning ahead, and found nothing. Every write of a shadow goes through the commit that outdates an early plan, the numbers of edits change only with a batch, and a row's events are applied out of order only if none came before.

## Scopes and moves

We read these and ran their tests, and found nothing.

- A token with a part reads records by following a space or by looking one up, and both check whether the scopes are revoked. A cluster has one command that publishes rules, and it notes the cutoff even if it is only repeated.
- `hasNewRules` ignores only rules that equal the last. Rules that are changed and changed back count as new, which refuses more.
- An edit that escapes the rules after its move must have the same writer, number, space, version and bytes as the one that passed them.

## Changed tests

We judged these by reading, and planted no new bugs.

| Test | Is it as strict? |
|---|---|
| The judge of values | It is slightly looser. Whether a write was cut is read from the server's own result, and then excuses one conflict that had been required. Values are still checked, and its planted bugs are caught |
| The judge of arrays | It is stricter about a returning removal. No random history is known to reach its rule for a kept stray |
| Lagging feeds | It is stricter. The same seeds are played with and without packing. Tests' clients no longer pack by their timer |
| A follower's copy | Yes. It reads again only if the log has moved, and never because the two differ |
| Erasing again | Yes. It repeats only a command that says that this is safe, and asserts the same |
| The law of scopes | Yes. It publishes the rules after a restore, and a new story covers the time before that |
| The check of restores | Yes. The two loops that now skip a missing record used to crash on one. The record is reported earlier unless an edit deleted it, and `tamper.mjs` has that case |

## The small fixes that followed

Somebody who had written none of them read ten later fixes, and ran their tests. One had a fault that matters.

**A node that recovered while another was full led nothing afterwards.** "Keep a shard that has just moved where it is" put the relief of full nodes first. A node's share is given back only in the step that clears its mark, so it was skipped.
Later balancing does not make up for that, since one empty node of 12 leaves the others only 9% over the mean. We played it on the planner, with 12 nodes and 96 shards. It has not run on real nodes.

| While another node is full | What the recovered node leads, of its 8 |
|---|---|
| Relief comes first | None, and one after 50 rounds of balancing by traffic |
| All leaders are evened out, as before that commit | 7, but 11 more shards move between the other nodes |
| Shards move only to the recovered node, which we chose | At least 7, and no other moves |

The rest is from reading.

| Fix | What we found |
|---|---|
| The pin on a shard that has moved | It keeps no shard on a node that is dead, leaving or has a sick disk. If a quarter of the nodes are slow, it may keep one on a node with steal for a minute. It does not change what a new node gets |
| The cap on a taker, the urgent share, standbys after an erasure, a file that is cut short, the indexer's turns | Nothing |
| Sending a device on once | Nothing. It is once a minute at each node |
| An empty sum | If the part that is given up only set an empty sum to 0, no difference is left to send. The record may then stay empty while the row has 0 |
| `checkRules` | The example app looks only at an objection's message, and a record that has gone has none. Its buttons stay enabled for that moment |
| The advice in a hold's reason | Clients read only the reason's beginning. An edit that is not kept for want of room still gets the advice to retry |
| The replaced test of compaction | The old one required the behaviour that was removed. The new one fails on the old code with a full disk. It checks only the bodies' lengths, and does not open the store again |
