# An app of release 0.2 cannot retry an edit that is too much work

**Who found it.** It is R50 of [the known bugs of earlier releases](../known-bugs/earlier-releases.md).

**How it shows.** An offline edit changes a merged text 40 times, and that text has meanwhile grown to a megabyte. The edit is rejected as `too_large`, and so is its retry. See [the script](../../lab/open/oldest/app-of-02-cannot-retry-an-edit-that-is-too-much-work.mjs).

**The cause.** Today's SDK retries such an edit's ops one by one, and that of 0.2 does not.

**Why it is open.** That SDK has shipped. The edit is kept, and an upgraded app retries it.
