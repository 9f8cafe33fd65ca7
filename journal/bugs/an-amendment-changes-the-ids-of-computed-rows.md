# An amendment changes the ids of computed rows, so a stored id names no row

**Who found it.** An independent test of the later fixes to merging, by a model. Release 0.4 has it too.

**How it showed.** A `convert` made rows of a map with the wrong divisor. Ana filed a sample that referred to one of them. The amendment gave every row another id, so the sample referred to nothing, and nobody was told. That happens even with `key`, and breaks P10. The script is `lab/open/merging/a-reference-to-a-computed-row-dangles-after-an-amendment.mjs`.

**The cause.** A computed item's id is a hash of its content, which the amendment changes. The script shows the change of ids. The test did not name the function.

**It is open.** No attempt at a fix is recorded. The finder proposed either to derive the id from the key, or to list the affected records at the amendment.
