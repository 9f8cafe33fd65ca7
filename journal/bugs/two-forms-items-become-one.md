# Two forms' items became one

**Found by** independent tests of the known issues and of earlier leads, by models.

**How it showed.** Two forms on one device each added an item with no id. If the items were equal, or one had all the fields of the other, the record got one,
and nobody was told.

**Cause.** The second save was taken for the first form's going on.

**Fix.** An item that has more than the first is another item, unless the same form is known to have saved both. Any other repeat is made once and listed as
`maybe_repeated`. See [the one memory of saves](../one-memory-of-saves.md).

**Test.** The stories "two forms on ... add" in `lab/bugs/equal-forms.test.js`, and the rule `added` of the law of saves.

**Cost.** A form that adds an item, and keeps saving from a copy of its first values or from an object that two reads have returned, has an edit listed for each
save.
