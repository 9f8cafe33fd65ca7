# A conflict over a text was missing if the upgrade from 0.1 fell between its edits

**Found by** the twin stories of the upgrade, with `SEED=2 STORIES=20`.

**How it showed.** Cy replaced a word before the upgrade, and the edit in which Bo had replaced it arrived afterwards. The text had both replacements, and Cy was not told. Without the upgrade he was.

**Cause.** Words count as a replacement only if their author had cut the old one. Release 0.1 noted what each person had added, and not which words they had cut.

**Fix.** If a write was made on a copy from release 0.1 and nobody is known to have cut the word, any unseen words in its place are rivals.

**Test.** [adopt_test.go](../../model/resolve/adopt_test.go), and those twin stories.

**Cost.** Across the upgrade, somebody who only added words where a third person had cut one is told too.
