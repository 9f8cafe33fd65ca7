# Changed expectations: lost children of erased records

| Test | Old | New | Reason |
|---|---|---|---|
| "a lost child outlives the repeat of an erasure that had spared it", in `js/client/test/erased-children.test.ts` | It was expected to fail. It repeated the erasure with `erase record`, and looked for one value | It passes. It repeats the erasure with `erase again`, expects the whole record and no rejection, and tries two orders of return | `erase record` orders a new erasure, which says nothing of the children in a lost history. Only the list does. The tests before it cover `erase record`, where everybody is told |
