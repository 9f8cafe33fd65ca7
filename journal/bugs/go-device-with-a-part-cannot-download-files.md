# A Go app with a part of a space cannot download its files

**Who found it.** The author of [the fix to a part's files](part-fetches-any-file-by-its-hash.md) named the limit, and an independent test of that fix, by a model, showed it. Release 0.4 has it too.

**How it showed.** A user's token had a part of a space, and her own job had a drawing. Her Go app could not open it. Kotlin and Swift use the same client. With the whole space it works.

**Cause.** The Go client fetches files over HTTP, where every token with a part got 403.

**Fix.** That route now makes the same check as the socket for files, so such a token gets no file there that it could not get already.

**Test.** `TestADeviceWithAPartOpensTheFilesOfItsOwnJobsAlone` in `client`. `TestEveryEndpointAgainstEveryToken` now expects 404 in place of 403 for a part's request for a file, and still checks that no byte of it is given.

**Cost.** None for other tokens.

**Review.** An independent test, by a model, asked three nodes for files in 17 places with a part's token, before and after restarts. The hidden field's file and the colleague's were refused, also with `Range` and `If-None-Match`, and the rest were served. The new test fails both without the route and without its check. A mixed cluster was not played.
