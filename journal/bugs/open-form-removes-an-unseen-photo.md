# A sync behind an open form let it remove a colleague's photo in silence

**Found by** an independent test of merging.

**How it showed.** Cy's version had no photos. Bo added one to an item, and Cy's device synced while her form was open. She removed the item, and nobody was told. Without the sync, it was a conflict.
The check of ordinary use had met the same with `SEED=80012 SAVES=20000 NODES=5`. In one run of each, release 0.2 still had that loss, and 7 needless conflicts. The fixed code, with other fixes of the same day, had no loss and 9.

**Cause.** The sync changed nothing that her version shows, so the SDK kept the same object, and the save claimed the present cursor.

**Fix.** A document remembers how far the device had read before such a change, and a form's save sends that cursor. A copy takes the oldest of the equal documents that precede the one which it matches. To give the app a new object instead was considered and not built: that would render lists again for changes which they cannot show, and would not help a copy.

**Test.** [open-forms.test.js](../../lab/bugs/open-forms.test.js).

**Cost.** A form that was in fact opened after such a sync has the conflict too, if the app had read the record before. Its user could not see the value in either case. A form that is open across a restore still claims the newer cursor.
