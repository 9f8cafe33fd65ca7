# A sum kept the figure of a wrong formula after the amendment

**Found by** an independent test of migrations and rollbacks.

**How it showed.** Minutes started from `hours * 6`, and people added 15 to jobs of two hours. After the formula was amended to `hours * 60`, those read 27 and not 135. The command listed no record.

**Cause.** An increment stored its base as the formula's value, and only amended lenses led to a repair.

**Fix.** An amendment now repairs each figure whose formula, or any input of it, has changed. The repair evaluates the formula over the record as it was at the increment. It cannot know what other records held, so if the formula reads those, `migrate amend` lists the record, as it does once the increment has left the history. A figure, a text or a set that somebody saved over a wrong value stays as saved, and `migrate review` lists it.

**Test.** The story "An increment starts from what the formula gives when it arrives" in `spec/vectors/lenses/sums.yaml`. `lab/bugs/sums-and-formulas.test.js` checks the list.

**Cost.** More records are repaired after such an amendment.
