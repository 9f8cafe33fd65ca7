# `files.add` cut a Uint16Array down to bytes

**Found by** an independent test of the clients, as a lead.

**How it showed.** The file had one byte for each number, and nobody was told.

**Cause.** Any typed array was taken for a Uint8Array. The types forbid that, but plain JavaScript can pass one.

**Fix.** It is refused as `invalid`.

**Test.** `js/client/test/files.test.ts` has the case, and fails without the fix.

**Cost.** None.
