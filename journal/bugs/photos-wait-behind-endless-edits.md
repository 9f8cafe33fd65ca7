# A device that never stopped editing uploaded no photos

**How it showed.** In an audit under faults, some photos answered 404 although their edits had been acknowledged.

**Cause.** A file waited until no backlog was being sent, and there always was one.

**Fix.** It waits only for the edits that the device had when it was first online with that file.

**Test.** "a photo does not wait for the edits that are made after its own" in `js/client/test/files.test.ts`.

**Cost.** A backlog may share the link with photos from before it.

**Review.** If a photo waits for every later edit, the test fails.
