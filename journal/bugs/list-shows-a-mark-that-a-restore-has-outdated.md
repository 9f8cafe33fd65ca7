# After a restore, an edit is listed as `reapplied` although its job lacks it

This is open. A model found it while it fixed [the request that trusted the same mark](reapply-trusts-a-mark-that-a-restore-has-outdated.md). [Its script](../../lab/open/operators/list-says-reapplied-although-a-restore-has-lost-the-change.mjs) shows it.

**How it shows.** An admin applies a rejected edit to a moved job while a backup runs. After the restore the job can lack the change, while the list of rejections has the mark. To apply it again mends the job.

**The cause.** The list is a read of one space, and only the job's seat knows whether it has the edit.

**Why it is open.** Nothing was built. To hide every mark that is in doubt would hide nearly all true ones too. The list could ask the seats for each such mark, but a page would then need other shards.
