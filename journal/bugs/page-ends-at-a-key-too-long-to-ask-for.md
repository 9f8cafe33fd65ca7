# One long value made the rest of a collection unreadable over HTTP

**How it showed.** An entity's key of 600 KB ended a page. The request for the next page got 431.

**Cause.** `next` was the last id of the page, and the id of an entity is a value of any length.

**Fix.** After a long id, `next` is a short key between it and the following one. If there is none, the page goes on.

**Test.** `TestEveryPageOfACollectionWithLongIDsCanBeAskedFor` in `internal/edge/api/follower_test.go`.

**Cost.** A page can pass its `limit` where long ids begin alike.

**Review.** The test gets 431 if a page may end at any key. It still passes now that such a collection is [read in
parts](large-composite-cannot-be-read.md).
