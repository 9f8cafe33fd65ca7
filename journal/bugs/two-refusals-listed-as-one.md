# A deleter was told of only one of an HTTP request's edits that its delete turned away

**How it showed.** The fault run with seed 7301 failed P12. An office's request had two edits to a deleted job, and the deleter's device listed only the second.

**Cause.** [A device lists one copy of a conflict](moved-conflict-listed-again.md), and names an HTTP writer's edit by its time and its lost value. The edits of one request have one time, and a refusal has no lost value.

**Fix.** The name of such a conflict includes its work, but for the positions of items, which a move changes.

**Test.** `TestADeleterIsToldOfEachEditOfAnHTTPRequestThatItTurnsAway` in `client/client_test.go`, and "a delete that turns away two edits of one HTTP request is listed with each" in `js/client/test/consistency.test.ts`.

**Cost.** None.

**Review.** Without the fix in Go, the test fails. Edits that write the very same were still listed once. [That is fixed](twin-refusals-listed-as-one.md).
