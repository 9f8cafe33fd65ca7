# A restore lost the edits of a user who had changed crew, and nobody was told

**Found by** an independent test of the operator's tools, by a model. Release 0.4 has it too.

**How it showed.** Ana's hours were acknowledged after a backup, and her next token lacked that space. After the restore they were gone, and nothing listed them. A sign-out with `remove` did the same, in the Go client too.

**Cause.** Only `leave` kept a stub of the history that it dropped, and only one for all of a tablet's users. A stub can be sent only with its own user's token.

**Fix.** Wherever a space's history goes, or outgrows its 4 MiB, each user keeps a stub of their last edit. In the SDK that is now part of `forget`, and `leave` has no code of its own.

**What the first attempt missed.** The tester's script passed, but the stub came back as `forbidden`, which waits for access. Once Ana had the space again, her tablet retried it as an empty edit, and listed nothing.
Both clients now list a forbidden stub as `lost`. The server could have said so itself, but a node of 0.4 would decide otherwise, and it would list under another code what anybody without access sends.

**Tests.** `js/client/test/dropped-history.test.ts`, and the tests of stubs in `client/turns_test.go`. Two Go tests had asked that no edit outlast a sign-out. They now ask for exactly one stub for each user, with no values.

**Cost.** The time of one edit and the id of its record stay on the device after a sign-out, for each space.

**Review.** An independent test by a model restored backups that had all of a former member's edits, and none was listed as lost. The last edit had been retried, had followed a moved job, was at a retired version or was on an erased job. One that was really lost was listed, also with `--set-aside` and after a second restore.
The SDK of 0.4 opens a store that has stubs, and syncs. It lists a forbidden stub as `forbidden`, and drops it once access returns, so it tells no more than it did.
The test mended [the count of unsent work](a-stub-counts-as-unsent-work.md), and a sentence in the reference: a space does not list an edit from somebody who may not write to it.
Of the two changed Go tests, one took any edit with a stub's code for a stub, and now also asks that it has no writes. The other searched for her value in rows that have it in base64, so it would have passed with both edits whole. It now decodes them, and first shows that it finds the value. The Go client keeps a denied user's own applied edits whole, as it did, and asks whether they are erased.
