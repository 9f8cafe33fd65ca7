# The SDK could not move a record whose id is `.` or `..`

**How it showed.** `move(".", space)` was refused with "use GET". The console built the path of such a record in the same way.

**Cause.** `fetch` resolves those two segments of a path, even if they are escaped. The Go client's library leaves escaped ones alone.

**Fix.** The server ignores the byte `%FF` in front of them, as it already did internally for the id `/`. No id can begin with that byte,
so an older server refuses the request. The SDK and the console send it.

**Test.** "a job whose id is … can move" in `js/client/test/moves.test.ts`.

**Cost.** A second spelling of two ids in the HTTP API.

**Review.** A second reader moved records with fourteen ids from the SDK, among them `...`, `/`, `//`, `./.`, `a/..`, `%2E` and `%FF.`. All arrived.
