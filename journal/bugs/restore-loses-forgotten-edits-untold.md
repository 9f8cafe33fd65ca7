# A restore loses the edits that their device has forgotten, and nobody is told

**Found by** a reading of the documents' limits.

**How it showed.** A device wrote 6 MB after a backup. After the restore its first jobs were missing, and neither the device nor the server listed anything.

**Cause.** A device keeps only its last 4 MiB of applied edits, and kept no trace of the others.

**Fix.** It keeps a stub of the last edit that it forgets, with no values, and sends that with the rest. If the restored cluster has no receipt for it, it is rejected as `lost`, so the app and the admin both see whose work is missing, and up to when. The server could have looked for gaps in a writer's numbers instead, but edits that have followed a move leave gaps too.

The edits themselves cannot come back, and nor can HTTP edits and moves. A cluster that is restored from a backup is the same whether or not an HTTP edit came after that, if no device heard of it. Its caller is told by `410 restored` and `409 gap`, the command tells the operator, and a continuous backup narrows the loss to about a minute. Values that some device still has in its copy could be salvaged in principle, but only by letting it write under other people's names. That was not built.

**Test.** `lab/bugs/returning-edits.test.js`, for both clients.

**Cost.** One small row for each space, and a new code of rejection.
