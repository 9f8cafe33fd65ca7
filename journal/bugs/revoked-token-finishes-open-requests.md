# A revoked token could finish a request that it had opened

**How it showed.** A body that was sent 7 s after the revocation still moved or erased a record.

**Cause.** The token was checked before the body was read, and a body may take two minutes.

**Fix.** It is checked again once the body has arrived.

**Test.** `TestARevokedTokenCannotFinishARequestThatItHadOpened` in `internal/edge/api/revoke_test.go`.

**Cost.** None.

**Review.** The test fails without the second check, and the original case passes. A token that expired was not stopped, and the bodies of a restore
were not checked at all: see [file-outlives-its-token](file-outlives-its-token.md).
