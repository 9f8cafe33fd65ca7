# A form's second save doubled the item that it had added

**Found by** an independent test of merging.

**How it showed.** Ana's form added an item with no id and saved. Bo reworded it. Ana added a remark and saved again, as the guide says to, and the list had two items.

**Cause.** The saved values lacked a default, so they matched no remembered document. And an item with no id was matched only while it was unchanged.

**Fix.** The SDK also remembers the values as the form gave them. Entries that a form saved with no id are matched as an array's items are, unless that takes a guess.

**Test.** [open-forms.test.js](../../lab/bugs/open-forms.test.js).

**Cost.** One more copy of each saved form in memory. After a relaunch the SDK remembers neither.
