# Changed expectations: lost children of erased records

| Test | Old | New | Reason |
|---|---|---|---|
| "a lost child outlives the repeat of an erasure that had spared it", in `js/client/test/erased-children.test.ts` | It was expected to fail. It repeated the erasure with `erase record`, and looked for one value | It passes. It repeats the erasure with `erase again`, expects the whole record and no rejection, and tries two orders of return | `erase record` orders a new erasure, which says nothing of the children in a lost history. Only the list does. The tests before it cover `erase record`, where everybody is told |

## A namesake in the parent's place

`TestALateEditAttachesNothingToARecordOfTheNewSpace` expected `forbidden` for two edits, and now expects `record_missing`. Both are still rejected and kept.
The lifecycle check met this when a restore had lost a job, and another with its id had moved in. It rightly found no ground for `forbidden`, since the author had access. The check is unchanged.

## Second reading

A model that wrote neither change accepts both. The first test expects more than it did. In the failed run the parent really was missing: the backup lacked it, and its returning create was rejected as `id_taken`.

## An erased record in another space

`TestACreateBelowAnErasedParentErasesNoRecordThatHasMovedAway` expected `parted` for an edit that names an erased record, and now expects `record_erased`, which comes first in [the specification's table](../spec/verdicts.md).
The deciding space [did not know of the erasure](erasing-by-address.md#what-the-tests-found) before. The living record must still be whole. Nobody else has checked this change.
