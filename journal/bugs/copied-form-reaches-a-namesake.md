# A form that showed a copy of a record is saved on its namesake

**How it showed.** As in [the bug of which this is the rest](form-fills-in-a-namesake.md), but the app passed a copy of the job. The save changed the second job, and nobody was told.

**Cause.** A copy has only the record's values, and those can be the same as its namesake's. And a device is not told whether a record that arrives is the one that left.

**Fix.** In part. Devices now know [a record's identity](pending-edit-shows-on-a-namesake-that-moved-in.md), so the SDK's own object is refused on any namesake: one that has moved in, one that has the same values, and one on a device that has been through a restore, even while the form was open.
The SDK also notes when the record of a document that it has handed out goes. A copy with that id, which is how a composite's form is saved too, is then accepted only if each of its fields has a value that the present record has shown.

That note is in memory. For a form that outlives a relaunch, the SDK stores a hash and the identity of each of the last 1,000 records to have gone, whether the log or a download took them.
A copy with such an id is refused if it has a value that the present record cannot have had, because nobody has written that field since the record was created.

Two cases remain. A copy whose values the namesake has too, or may have had, cannot be told from a copy of the namesake by any means, short of putting the identity among the values that an app sees.
And a device has no note if it was not following the space, or has seen 1,000 records go since. To refuse every copy with a value that its record has never had would refuse an ordinary form that trims or formats what it shows.

**Test.** The tests that begin "a form that showed", and "a form is not saved on a namesake with the same values", in `js/client/test/moves.test.ts`. Those that begin "a form from an earlier launch" are there and in `js/client/test/restores.test.ts`.
"A form changes no namesake in silence once the device has forgotten the departure" is expected to fail.

**Cost.** Memory for an identity of each record that was read and has gone, and for up to 64 documents of its namesake. A form that passes an altered copy of such a namesake is refused. The store has up to 1,000 more small rows, and the end of a download reads the start of each record that it replaces.

**Review.** The tests of a form from an earlier launch fail with the stored notes undone. Random stories on a real node saved about 40 forms, half of them copies, on records that several devices had created or had deleted and brought back, and none was refused. Nor was a form or a copy that was open across `adoptCluster()`.
The SDK's own object was wrongly refused on [a record with many aliases](crowded-record-hides-a-pending-edit.md), and on [one that had been made again](edit-to-a-remade-record-is-hidden.md). Both are fixed.
