# A merge takes away the space that indents a line

**How it showed.** In the review of [the fix to stray spaces](retried-text-gains-a-space.md). Ana added the line " - x" after a line that Bo had removed, or next to one that he had added. It was merged as "- x". Rarely, a line lost an indentation of two spaces.

**Cause.** That fix drops a single space that a seam leaves at the start of a line. It did not ask whether the space had been at the start of a line already.

**Fix.** A space stays if only spaces come before its place on its line of the base. It then parts no two words, so no cut can have left it behind. Section 8.5 has the rule, for Go and TypeScript.

**Test.** `TestAMergeKeepsTheSpacesThatASideHasWritten` in `model/threeway/text_test.go`, and a vector in `spec/vectors/lenses/merging.yaml`. None of the review's 400,000 merges now loses an indentation.

**Cost.** None. It is part of device protocol 7.

**Review.** We merged 100,000 random texts of indented lines in Go, with the fix and without it. The results differed in 434. In 339 of those every line now starts as it does on some side, and in none has that ceased to be so.
The shortest of the other 95 have an indentation of two spaces that becomes one, where it had become none.
