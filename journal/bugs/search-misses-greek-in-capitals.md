# A search over HTTP missed Greek words in another case

**Found by** an independent test of the HTTP API.

**How it showed.** "οδος" did not find "ΟΔΟΣ".

**Cause.** Lower case has two sigmas, and both sides were only put in lower case.

**Fix.** Both are case-folded.

**Test.** `TestASearchFoldsCase` in `internal/edge/api`, which failed without the fix.

**Cost.** None.
