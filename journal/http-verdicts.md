# Where a bad request ends and a bad edit begins

All of this was reasoned, and then pinned by tests. Nothing here was measured.

## The problem

An offline writer sends its queue again and again until each edit has a verdict. If one bad edit makes the whole
request a 400, nothing behind it is ever decided. The usual way to write a JSON handler does exactly that: it
decodes the body into a struct, and fails on the first wrong type. Go's decoder has a worse habit too. It turns
half of a surrogate pair, or a byte that is not UTF-8, into U+FFFD without a word, and so would store text that
nobody wrote.

## The choice

The body is read in two steps. The first takes only what gives an edit its identity: the writer, the number and
the version. A fault there is a 4xx, since there is no number to put a verdict under. The second reads each
edit's `ops` alone, and any fault is that edit's verdict. Its bytes are checked for broken text before they are
decoded.

Three cases needed a decision.

- **An unpublished version** is a 4xx, although it sits on one edit. A verdict never changes, and that edit is
  good as soon as its version is published.
- **No write access** is a verdict, not a 403. The edit may have been applied before access was lost, and only
  the shard knows. A 403 would hide that first verdict.
- **Too large** is a verdict up to a request of 64 MiB. Past that the body is not read, so its numbers are unknown.

## Telling a repeat from another edit

| Compare | Fault |
|---|---|
| The request's bytes | A retry from another process, or after an upgrade, orders its keys differently and would get 409 |
| The encoded edit | An edit that cannot be encoded has none, so all bad edits would look alike |
| A hash of the decoded ops, written out again with sorted keys | Chosen |

The hash covers the edit's own version but not the caller's, so an app that upgrades and sends the edit again is
recognised. It leaves out `seen`. It is 64 bits and not cryptographic, because a writer that forges a collision
deceives only itself. Ops that cannot be decoded without loss are hashed as they came.
