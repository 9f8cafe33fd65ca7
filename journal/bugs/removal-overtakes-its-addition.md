# After a restore, a removal is lost if its addition is sent again later

**How it showed.** One run of restores, with seed 8302, ended with a tag and a word that a colleague had removed. Its record was not kept, and a second run with that seed passed, so the cause of that run is not proved.
This case gives the same result. Bo's addition is applied, but is still in his queue when a restore loses it. Ana has seen it, and her removal is pending. Hers reaches the restored cluster first, and his device then sends the addition again by itself.

**Cause.** A removal names no addition, and leaves no trace if it finds nothing. An addition that is sent again with `resend()` comes back in the same way, but that is a new edit which the app has asked for.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/removal-overtakes-its-addition.test.js`, which is expected to fail.

**Cost.** None.
