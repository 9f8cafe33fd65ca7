# The audit expected a value that was only sent back to be written

**How it showed.** `make test-audit` failed about one run in fifteen. In one, a tablet had set `handling` to "crate", and then an office on version 2 set `fragile` to true, with no base. The tablet read "crate", and the audit wanted "gloves".
In another, an office read the year "c. 1850", where the audit wanted null.

**Cause.** The check was wrong. Version 2 showed "crate" as fragile already, so the server [left that value out](value-that-is-sent-back-is-written.md), as section 8.7 of the specification and the HTTP guide say.
The audit's model was older than that rule. Its offices never choose the value that they have read, so it took another write that landed in between.

**Fix.** The audit records which fields each logged edit has, and replays an HTTP update without those that the log lacks. For each, it demands a moment between the making of the edit and its place in the log, after any earlier write to it by that writer,
at which the record showed that value, and to write it would have changed another fact. Otherwise the run fails P1. Both recordings pass, once they are given the fields from the logs on their disks.

**Test.** "an HTTP writer's value may be left out only if it was sent back" in `lab/audit/probes/checker.test.js`. A short run also takes the fields out of its own log, and fails unless that is caught.

**Cost.** None to the product. The audit cannot check a recording from before this change, which lacks the fields.
