# An upload or a download went on after its token had expired

**How it showed.** A request that began a second before the expiry could send or fetch a whole file, however slowly. So could an export, a backup or a
restore.

**Cause.** The check between the steps of a long request looked only for a revocation.

**Fix.** It also looks at the expiry, and every long body is checked as it arrives.

**Test.** `TestAFileStopsWhenItsTokenExpires` in `internal/edge/api/revoke_test.go`.

**Cost.** A caller must go on with a new token: an upload from its offset, and a download with `Range`.

**Review.** The upload and the download both finish, and the test fails, if the expiry is not checked. Nothing else was tried.
