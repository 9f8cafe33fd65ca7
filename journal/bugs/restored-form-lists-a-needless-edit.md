# A restored form lists a needless edit, and a retry of such an edit has a needless conflict

**Who found it.** The finder is not recorded. It was among the known issues of release 0.4, and a model wrote its scripts later.

**How it shows.** In [one script](../../lab/open/admitted/restored-form-lists-a-needless-edit-over-a-colleagues-change.mjs), Ana's app stores a form. Bo adds to the job's sum, and her app is upgraded, which hides its notes of her saves. The restored form changes the sum for the first time, and has an edit listed, or fails.
In [another](../../lab/open/admitted/retry-of-a-maybe-repeated-edit-opens-a-needless-conflict.mjs), two forms each take 5 from a sum. The second save is listed as `maybe_repeated`, and Ana retries it, as the guide says. The sum is right, but a conflict opens although nobody else has written.

**The cause.** Without its notes, a device cannot tell a form's first save from a repeat. [It lists what may be either](../equal-forms.md), so that nothing is dropped untold. The retry's conflict is not traced.

**Why it is open.** The user is told and the work is kept. No attempt at either case is recorded.
