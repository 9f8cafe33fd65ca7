# An import revived a deleted record once that had expired

**Found by** a review of the admitted issues of release 0.4, by a model.

**How it showed.** A nightly file kept the row for longer than the retention, and made the record again.

**Cause.** Expiry freed the id.

**Fix.** Expiry keeps the id bound if an import has written the record, and somebody else than an import or a revert has deleted it.

**Test.** `TestTheIDOfAnImportedRecordStaysTakenOnceItHasExpired` in internal/services/expiry.

**Cost.** One small row for each such record, for good.
