# An item that one save cut and the next pasted lost its photo in silence

**This fix has been replaced.** [Every removal of a hidden value is now a conflict](../removals-of-hidden-values.md), which also covers the cases that are called impossible or left out below.

**Found by** a review of the fixes to forms.

**How it showed.** Ana's version shows no photos. One save took Seal out of `due`, and the next put it in `done`. Nobody was told that Bo's photo had gone. The same happened between two sections or two jobs, to a list's entry that came back without its id, and to an item that came back after a week or 64 ops.

**Cause.** Only an earlier removal from the very same array was looked for, and only in the end of the device's history.

**Fix.** An edit now notes which of the items that it removes have hidden values. A later addition of the same texts doubts that removal, however old it is, which is a conflict whose lost side brings the item back. The server looks for a doubted item at any depth. To doubt every removal from an array with a lens was rejected by reasoning: the extra write could have a rule refuse an ordinary save.

One case cannot be fixed. `update(id, { due: [], done: [{ text: "Vent" }] })` may drag a copy of Seal and wholly reword it, or may remove Seal and add another check. The calls, the objects and the earlier state are the same, so no device or server can tell. To report it would make a conflict of every removal beside an addition. The removal is one that the user made and saw.

A cut that is followed by a paste in another record stayed open. An extra op on the first record was tried, and an independent test showed that record's rule, or its move, refusing the user's whole edit. An edit of its own was not tried. The same goes for [a list's entry that is pasted in another field](save-is-refused-for-a-locked-field-that-it-never-touched.md).

Not covered, by reasoning: a map's member that one save removes and the next adds under another key, and programs over HTTP.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js), and the Go client's [hidden_values_test.go](../../client/hidden_values_test.go).

**Cost.** A new item with the texts of one that the device has removed from that record with hidden values is a conflict, once. Such an edit can have one more op. A removal from an array with a lens reads that record's field three more times, which was not measured. A leader of release 0.2 ignores the guess.
