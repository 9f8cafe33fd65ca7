# A rejected removal took effect through a later addition

**Found by** an independent test of the fixes to forms.

**How it showed.** Ana removed a bolt in an edit that was refused, and then added one with the same text. The first bolt went, with no conflict. If a colleague had removed it too, they got a conflict about no field.

**Cause.** [My own fix](item-put-back-after-a-relaunch-loses-its-photo.md) put the removed item in the base of the addition, which so removed it again.

**Fix.** The addition only names the item, and only if both are in one array. The server then looks at nothing but the hidden values of a removed item.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js) and [hidden_values_test.go](../../client/hidden_values_test.go).

**Cost.** None.
