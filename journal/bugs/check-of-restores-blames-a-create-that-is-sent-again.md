# The check of restores blamed the SDK's own create when a restore made it pending again

**Who found it.** The check of restores with seed 71004, once, when a model ran it. In ten reads, on two versions, one device held "an edit that nobody made".

**The cause.** Each save of that check has a mark. If a retry changes a customer that a restore has lost, the SDK first queues a create of it, which has none. The check excused that only while the retry was next in `pending`.
But the next restore makes the create pending again, and a retry that was rejected is sent without being listed there. So the create stands alone, as it should.

A story on a real node showed this. A device deletes a customer, and a restore makes that `record_missing`. It retries, and the delete is `record_in_use`, since an order has come. After another restore, `pending` has only the create. The check's workload has each of those steps.

**What it was not.** We suspected the stubs that the SDK leaves of a dropped history. It makes those only for a space that it no longer keeps, or beyond 4 MiB of history. These devices follow their spaces throughout, and make a few hundred small edits.

**The fix.** A device of the check records the key of each create that it has seen just ahead of its retry, and excuses those keys alone, in later launches too. Any other edit with no mark still fails, and so does such a create if it is rejected or set aside. In that story the old rule blames the create, and the new one does not.

**What is not known.** The failed run's data were not kept, and its message did not say what the edit was. So this cause fits, but is not proved. Four more runs with that seed, which recorded every edit with no mark, had none at all. The message now prints the edit. [The replay](../../lab/open/replays/device-holds-an-edit-that-nobody-made.mjs) stays.
