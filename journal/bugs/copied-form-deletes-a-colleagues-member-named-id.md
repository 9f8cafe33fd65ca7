# A form's copy deleted a colleague's member named `id`

**Found by** an independent test of the clients.

**How it showed.** The office filled in `id` in a JSON value, a map or an array's item. Ana's form, which went on from its saved values, saved only its notes. The member was gone, with no conflict. A null in JSON went likewise.

**Cause.** A copy was compared with the record without types, and could lack `id` or a null at any depth. So the present record was taken for the one that she had been shown.

**Fix.** The comparison follows the types. Only a list's entry, or an item of a keyed array, may lack its id. Only in an object does null count as absent. The Go client compares exactly, and did not have the bug.

**Test.** [forms-that-save-again.test.js](../../lab/bugs/forms-that-save-again.test.js).

**Cost.** None.
