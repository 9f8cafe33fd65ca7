# On expo-sqlite, records vanished while a space was left

**Found by** an independent test of the SDK, by a model.

**How it showed.** An app that scrolled while it left another space, or while an erasure arrived, lost up to 300 jobs from view until its next download, and was
told of damage that did not exist.

**Cause.** Reads are synchronous and share the connection with a transaction whose statements are awaited one by one. A read between the drop of a table and its
refilling found no row, which counts as damage. A commit also deleted rows before it raised the revision by which a read tells why a row has gone.

**Fix.** Where reads share the connection, the drop and the refilling are one synchronous step. A commit raises the revision first, so a read that meets it
fails openly and works a moment later. A failure that says that SQLite is locked, interrupted or out of memory is no longer taken for damage.

**Test.** "a read between any two statements of expo-sqlite finds its rows" in `js/client/test/storage/on-disk.test.ts`.

**Cost.** After an erasure, expo-sqlite holds the app's thread while the table of small rows is copied once. That has not been measured on a phone.
