# A form that is open across a restore removes a colleague's photo in silence

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** After a restore, Bo added a photo that Ana's version cannot show. She synced, and removed its item through a form from before the restore. Nobody had a conflict.

**Cause.** By reasoning, the save claims the newer cursor.

**Fix.** An object [keeps the date at which it was first given out](../dating-a-form.md), across a restore too. The Go client forgets its views at a restore, so such a form is undated there.

**Test.** [dating-forms.test.js](../../lab/bugs/dating-forms.test.js).

**Cost.** See [the design](../dating-a-form.md#what-it-costs).
