# A held edit stayed held after its rule had been mended

**Who found it.** A run of CI, in seed 3 of `lab/upgrade/seeds.test.mjs`. A review by a model traced it, and an independent test of that lead, by a model, showed it on real nodes with one slow link.

**How it showed.** A broken rule holds 48 edits under release 0.3, and their jobs move to other shards. The cluster is upgraded, and the rule is mended while one link is slow. Between 2 and 10 of the edits were never applied, and nothing said that they would not be tried again.

**The cause.** Shards hear of new rules at different moments. The space that keeps an edit had heard, and released it. The job's shard had not, and judged it by the old rules. The keeper then noted it as tried at its own revision, so it was not due until the catalog changed again.

**The fix.** A release carries the catalog's revision at which it began. A shard that is behind that says so, as it does for an unknown version, and is sent the catalog. The keeper notes that revision in place of its own.

| Option | |
|---|---|
| Send the catalog to a shard before each release | Tried first. It mends the story, but a second mend during the try is still missed, since the keeper notes its own revision |
| Return the judge's revision with the verdict | Not built. A verdict is also what devices are sent, and the edit would be tried in vain each second until the shard had heard |
| **Carry the revision with the release** | Chosen. Both cases follow from one number |

It is a later field of the request, which a node of release 0.4 skips. So the bug can still occur while such a node takes part. An edit that it has stranded is released at the next change to the catalog, or when an admin applies it.

**The tests** are the last two in [`held_test.go`](../../internal/shard/routing/held_test.go). The fix costs three bytes for each release.

The finder's script upgrades its nodes from 0.3 one at a time, which 0.5 refuses. It was played with all three stopped first, and nothing else changed.
