# The quarantine of one space kept another's erased photos

**Found by** an independent test of the core.

**How it showed.** A job had come with its photo from a space that was now quarantined. After its erasure the healthy space went on serving that photo, and also that of a job which was erased later and had never moved.

**Cause.** A space first told the sources of all its condemned files, since an erased row no longer lists them, and gave up at the first failure.

**Fix.** It erases its own copies all the same, and keeps an order for each source that it could not tell.

**Test.** `TestAQuarantinedSourceKeepsNoFileInAnotherSpace` in [former_test.go](../../internal/edge/files/former_test.go).

**Cost.** None. Erasures in the healthy space still get 503 until the source has been told.
