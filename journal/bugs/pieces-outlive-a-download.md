# Pieces of a page stayed in the store after the download

**How it showed.** A large page began to come in pieces, and then came whole. The pieces stayed, out of reach of any later erasure.

**Cause.** Only their last piece, or giving the download up, removed them.

**Fix.** So does installing it. The Go client already drops every staged step then.

**Test.** "a download leaves no piece of a page that was then sent whole" in `js/client/test/sync.test.ts`.

**Cost.** None.

**Review.** If installing does not clear the pieces, the test finds one.
