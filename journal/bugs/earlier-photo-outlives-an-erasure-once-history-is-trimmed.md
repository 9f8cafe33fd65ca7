# A job's earlier photo outlived its erasure once its history had been trimmed

**Found by** an independent test of the core.

**How it showed.** A job's photo was replaced, and the job was then saved until its history passed the bound on its size. After its erasure the first photo was still served.

**Cause.** An erasure finds such files by notes, which only expiry made. A history that was trimmed for its size, or for that of its space, left none.

**Fix.** Whatever drops a part of a history notes its files, in the transaction that installs the shorter one.

**Test.** `TestAnErasureFindsTheFilesOfATrimmedHistory` in [former_test.go](../../internal/edge/files/former_test.go).

**Cost.** In a space with files, dropping histories reads each for hashes once more. That was not measured.
