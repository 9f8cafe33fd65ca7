# A rule's verdicts gave away a hidden price

**Found by** a test of the admitted limits, by a model.

**How it showed.** With `valid: discount <= price`, 17 edits gave a technician the exact price.

**Cause.** Rules read hidden fields for every writer.

**Fix.** No system can both enforce that rule on her and keep the price. So a rule that compares a hidden value with something that the writer chooses cannot read it for her, and her edit is held unless the rest of the test decides. `rules publish` refuses such a rule if it does not read the token, since it could then judge none of her edits. [The design](../hidden-stays-hidden.md) has the options.

**Test.** `TestNoRuleLetsHerSearchForAHiddenValue` in `internal/shard/scope`.

**Cost.** Stored rules of that kind hold such edits until they are mended. A token that any rule could be probed by does not get the judge's quick steps.
