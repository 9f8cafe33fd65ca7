# A copied reference never counted as uploaded once its job had left her

**Found by** an independent test of the fix to [the files of a part](part-fetches-any-file-by-its-hash.md), by a model.

**How it showed.** Offline, Ana made a follow-up job for Bo with the drawing of her own job, which she had never opened. Meanwhile her job was given to Cy. The edit was applied, and the space had the drawing,
but her tablet listed a failed upload for ever, and `uploaded()` rejected. Release 0.4 listed none.

**Cause.** A device that lacks a file's bytes asked whether the space had it by trying to fetch it. Since the fix, a file that her part does not name looks as if it had not arrived.

**Fix.** If that is the answer, and the device holds a part of the space, it asks again by starting an upload. That says "stored" to anybody who may write, and sends no bytes either way.

To have the server admit a fetch of no bytes would have mended the apps of 0.4 too. But a download looks for its space by the same request, and would then choose one that refuses it over one that does not.

**Test.** [part-files.test.ts](../../js/client/test/part-files.test.ts).

**Cost.** One more request for each try of such an upload. If the space does lack the file, that request counts towards the quotas as any begun upload does. An app with the SDK of 0.4 still lists the failed upload, until it calls `discard`.

**Replaced.** An upload no longer says "stored" to a part that may not fetch the file. The device now [says what it had](kept-reference-fetches-its-file.md) when it asks, which mends the apps of 0.4 too.
