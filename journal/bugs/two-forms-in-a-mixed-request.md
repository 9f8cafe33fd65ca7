# Two forms in one request of two versions overwrite each other with no conflict

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** One HTTP writer sends two saves with the same base in one request, and gives them different versions. Both set the title. The second wins, and there is no conflict. Each still makes only its own change to an array or a split.
It is the same if an earlier edit of the request has created the record, or is invalid. Two requests are right.

**Cause.** The later edit is taken to be on top of the earlier, since that may be rejected. [The node rules that out](one-http-writer-two-forms.md) by comparing the bases with what the request has written, and only a lens can do so across versions.

**Fix.** None yet. The comparison was built for one version. To take the mark away whenever it cannot be made would let [a rejected change come along](http-batch-carries-rejected-change.md), which is worse.

**Test.** `TestTwoFormsOfTwoVersionsInOneRequestConflict` in `internal/edge/api/known_test.go`, which is expected to fail.

**Cost.** None.
