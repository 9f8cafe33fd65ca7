# A device that could write nothing stopped sending, if it had ever had an edit applied

**How it showed.** Twenty-four devices each had 400 pending edits, and a storage that refused every write. A few had sent nothing after 30 seconds. With 10,000 edits, one sent 5,120 and no more. Nothing was lost, but the edits stayed on the device.

**Cause.** A device keeps its applied edits in case of a restore, and a full one sheds them. It could delete them from the disk, but not record that, so every later transaction tried again and failed. That included those for frames which a starved connection only skips, so the connection ended.
Since [the fix that starts a connection frugal after a starved one](download-rewrites-a-full-queue.md), each later connection ended at its Welcome.

**Fix.** A starved connection does not try to shed them.

**Test.** "they also do if it holds an applied edit" in `js/client/test/storage/damage.test.ts`.

**Cost.** None.

**Review.** We looked for other writes that such a device must make before it sends. [A renewed token and a first Welcome](full-device-cannot-connect.md) each stopped it, and are fixed.
