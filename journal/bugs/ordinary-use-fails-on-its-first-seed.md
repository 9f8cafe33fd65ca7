# The check of ordinary use fails on its first seed

**Who found it.** A model that ran `make ordinary SAVES=2500 NODES=1` before and after the fixes to lists. An independent test of those fixes, by another model, traced one run.

**How it shows.** Three runs had 8, 5 and 6 needless conflicts, where two are allowed. The last also had one silent loss. The seed fixes the workload's choices, but not its timing.

**Causes.** These are the seven findings of the last run. We wrote each script from a trace. It shows the same symptom on one node with no fault, and on release 0.4 too.

| Findings | What happened | Script in `lab/open/native` |
|---|---|---|
| 2 | A whole copy, saved by id, took back a colleague's reordering that its author had seen. It looks just like a stale copy, and [the reference](../../docs/reference/sdk.md) says that this is a conflict. The judge excuses that only for removals | `fresh-copy-conflicts-with-an-order-that-it-had-seen.mjs` |
| 1 | A Go app deleted a job just after a launch, with a copy of the record as `Base`, which is what the check's device gives. Such a copy has no date, so `dateDelete` claims to have seen no colleague's work on the job's children | `go-delete-from-a-copy-conflicts-with-older-children.mjs` |
| 1, the loss | Ana ticked a step in a form with no date, and then removed it. Bo had ticked it meanwhile. It seems that her pending tick left the removal no cursor for the array, and [the base alone then speaks](../../spec/arrays.md). It had her tick, which equals his, so he was not told | `removal-after-an-equal-tick-tells-nobody.mjs` |
| 3 | Each followed the restore, and we did not repeat them. One was a true collision of a retried edit that had been rejected again. One had been shown before the restore, which undid its `keep`. One was over an item that had both moved and been removed. The judge may be wrong in all three | None but the check |

**Why it is open.** The first two conflicts are the price of [not losing a stale form's victims in silence](fresh-whole-copy-has-a-needless-conflict.md), and no value is lost. To excuse them would loosen the judge. The loss takes only a value that its remover had written and seen herself. We changed neither the judge nor its limit.
