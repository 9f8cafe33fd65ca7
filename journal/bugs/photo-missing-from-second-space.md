# A photo never reached a second space

**How it showed.** A reference was copied to another space, `uploaded()` resolved, and that space answered 404. Either the file
had not arrived yet, or it had gone to a space that the device does not follow.

**Cause.** An upload that found its file nowhere was dropped as if it were done, and the device looked only in followed spaces.

**Fix.** Such an upload fails with `not_arrived` and is tried again, unless its edit only repeats a reference that the record had.
The device remembers where it has sent files outside its own spaces.

**Test.** "a reference that is copied before its file has arrived…" and "a photo reaches a second space though the first is not
followed" in `js/client/test/files.test.ts`.

**Cost.** Format: a new bucket in the store. `uploaded()` now rejects for a reference to a file that exists nowhere, until the app
discards it.

**Review.** Each half of the fix was taken out in turn: the failure with `not_arrived`, and the memory of where a file was sent. The test of each
half fails.
