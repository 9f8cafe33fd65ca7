# A revert after a restore left a bad title, and called it harmless

**Found by** an independent test of the operator's tools.

**How it showed.** A bad app overwrote Ana's title, and reconnected first after a restore. The revert listed the title as `changed` and `harmless`, although nobody had written it since, and gave a wrong former value.

**Cause.** [The revert took the order of return for the order of writing](revert-after-a-restore.md).

**Fix.** The title's writes are replayed in their first order, so hers comes back.

**Test.** "the value that the script replaced comes back" in `lab/bugs/revert-after-a-restore.test.js`.
