# A Go app with a part of a space cannot download its files

**Who found it.** The author of [the fix to a part's files](part-fetches-any-file-by-its-hash.md) named the limit, and an independent test of that fix, by a model, showed it. Release 0.4 has it too.

**How it showed.** A user's token had a part of a space, and her own job had a drawing. Her Go app could not open it. Kotlin and Swift use the same client. With the whole space it works. The script is `lab/open/native/go-device-with-a-part-cannot-open-its-own-jobs-file.mjs`.

**The cause** was read in the code. The Go client fetches files over HTTP, where every token with a part gets 403. `Server.file`, in `internal/edge/api/files.go`, does not use the check of a part's files.

**It is open.** A small fix is designed. Make the GET of a file a `holder` route in `internal/edge/api/server.go`, and have `Server.file` call `openFor` (`internal/edge/files/part.go`). It was not made, because it widens access, changes the matrix of `TestEveryEndpointAgainstEveryToken`, and would have had no independent test.
