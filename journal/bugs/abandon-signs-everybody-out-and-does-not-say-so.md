# `cluster abandon` signed everybody out, and did not say so

**Found by** an independent test of the fixes.

**How it showed.** On a cluster with no file store, the command revoked every token but the operator's, and printed only "Accepted".

**Cause.** [The fix that revokes them](abandon-without-a-file-store-undoes-a-revocation.md) changed only the command's help.

**Fix.** The command now says so when it succeeds, unless it has `--keep-tokens`. It gives the condition, since the server's answer does not say whether that held. A repeat of the command still revokes them again.

**Test.** `internal/ops/cli/testdata/abandon.txtar`.

**Cost.** None.
