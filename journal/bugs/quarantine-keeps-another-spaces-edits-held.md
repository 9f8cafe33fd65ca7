# A quarantine keeps another space's edits held

**Found by** an independent test of the core.

**How it showed.** A broken rule held two edits. The first one's job moved, and its new space was quarantined. The rule was mended, and the second edit stayed held.

**Cause.** The leader always began with a space's first due edit, and gave up at an error.

**Fix.** It passes over an edit that meets a quarantine. After any other failure, such as a shard that is down, its next try begins behind that edit.

**Test.** `lab/bugs/moves-and-repeats.test.js` has the quarantine. The other failure has no test.

**Cost.** Held edits may then be released out of order. Each is still merged in its turn.
