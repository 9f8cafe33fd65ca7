# An export hung when its node froze

**Found by** an independent test of the back office.

**How it showed.** Two minutes after a SIGSTOP of the node, it had neither ended nor said anything.

**Cause.** Nothing limited how long the stream might be silent.

**Fix.** A plain limit would have cut off a page that is only slow. So a node that is asked to sends a space every 2 s, and the command fails after 15 s with no byte.

**Test.** [`TestAnExportOutwaitsASlowNodeButNotAFrozenOne`](../../internal/ops/admin/export_test.go).

**Cost.** A node of 0.2 sends no spaces, so an export from one still has no limit.
