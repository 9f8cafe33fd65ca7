# A token that was dated in the future escaped the limit of 90 days

**How it showed.** A token whose `iat` and `exp` were both ten years ahead was accepted.

**Cause.** Its lifetime was counted from `iat`.

**Fix.** It is counted from a minute after the present, if that is earlier.

**Test.** The case "cluster allows" in `internal/edge/auth/auth_test.go`.

**Cost.** None.

**Review.** The test fails if the lifetime is counted from `iat`. Nothing else was tried.
