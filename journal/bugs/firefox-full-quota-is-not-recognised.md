# In Firefox, a full quota was not recognised

**How it showed.** A commit that the quota refused failed with `AbortError`. The SDK makes room only after a `QuotaExceededError`.

**Cause.** Firefox fails the request, where Chromium fails the commit. The adapter looked at the transaction's error before that was set.

**Fix.** It gives the error of the request that failed.

**Test.** "in Firefox, a commit that is stale or over the quota leaves nothing" in `js/client/test/engines/engines.test.ts`, which
`make test-browsers` runs.

**Cost.** None.

**Review.** In Firefox, with and without the worker, the first refusal is recognised. [The write after it was not](firefox-refuses-the-write-after-a-full-quota.md), which is fixed.
