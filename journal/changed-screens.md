# Changed tests of the screens and of `dev`

The console, the example app and `dev`'s drafts first ran on the second core at [the switch](the-switch.md).

## What was wrong

**A rebuild for a changed draft counted every recent edit twice.** `dev` makes the log's edits again over HTTP, and devices take the new cluster for a restored one. They now resend their edits by themselves,
and those have other keys than the copies. A sum of 111 became 222. The rebuild now sets the devices' edits aside, as release 0.1 did. It also dropped a `keep("lost")`, which is no longer a write, and now repeats what that wrote.
No test had a device during a rebuild. `js/client/test/drafts.test.ts` does, and failed in both ways before the fix.

**The console's Keep wrote the value again,** which no longer closes a conflict. It now settles by the conflict's key, which removed most of its code.

## Expectations

| Test | Before | Now | Why |
|---|---|---|---|
| Console: one press keeps either side | A program's edit to a deleted record was a conflict, with a button to apply it | The same button, among the rejections | Such an edit is only rejected, since its caller is told |
| Console: a conflict offers only what is left | A settled conflict stayed in the list, with no button | It is gone. A press after another operator has kept the other side gives an error, and changes nothing | `keep` settles it for everybody |
| Console: a union's conflict | No button, since it could have written to another record with that id | The button writes to the right record, and leaves the other | A key names its record |
| Console: keeping the winner after a later write | It replaced the later write | The later write stays | Settling a stale conflict never undoes later work |
| Console: keeping a side after a restore | The edit named the epoch in its cursor | It names the conflict, and has no cursor | A key survives a restore |
| App: rejections and conflicts are shown | A change to a deleted record was a rejection and a conflict | It is only a conflict, which survives a reload | It is applied out of sight |
| App: a rejected edit is retried | A delete caused the rejection | A rule does, and the rejection survives a reload | The same |
| App: a card offers nothing that a colleague has settled | The card stayed, with Dismiss | It goes. A `keep` after a third write opens a new conflict | `keep` settles it for everybody |
| App: settling for the side that stands | An expected failure | It passes | The same |
| `drafts_erased` | It waited for an `erase` op in the log | It waits until the log lacks the value | The erasure of a field is only in the catalog |

The React tests are no longer type-checked, since the SDK's test support, which they import, has no types.

## A second reading

A model that wrote neither the core nor these changes compared each row with the differences in the tests. It did not run the browsers.

Every row follows from the design, and no other expectation has changed. Where a conflict or a rejection has gone from a screen, the test finds the same work in the other list, also after a reload.
The two tests of a stale `keep` are stricter than before, since they demand that later work stays.
