# A figure that was typed over the default of a sum lost that default

**Found by** an independent test of migrations.

**How it showed.** A sum was null, and a later version gave it the default 5. A lone user saw 5, typed 41, and read 36. An increment of 2 gave 2.

**Cause.** The difference was added to the form that gives every other exactly. That was the older form, which is null and counts as 0.

**Fix.** `merging` in `model/resolve/field/changes.go` passes over a form that is null while the writer's own shows a figure.

**Test.** The story "A sum that is null shows a figure in another version" in `spec/vectors/lenses/sums.yaml`.

**Cost.** None was measured.
