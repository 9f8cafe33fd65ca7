# In Firefox, the write after a full quota failed with another error

**How it showed.** After one `QuotaExceededError`, the next write failed with `InvalidStateError`, even if it fitted. That is the very write with which the SDK tries again once it has made room, and it did not take that error for a full storage.

**Cause.** Firefox turns the next transaction into a "cleanup", which can only delete.

**Fix.** The adapter lets that one go by, and begins another.

**Test.** "in Firefox, a commit that is stale or over the quota leaves nothing" in `js/client/test/engines/engines.test.ts` now goes on writing after the refusal.

**Cost.** None.

**Review.** `make test-browsers` passes, with workers and without. By reading, the transaction that is let go has no requests, so it can neither write nor delete, and the next carries the guards on the revision as usual. No new case was tried.
