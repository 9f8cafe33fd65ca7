# An unfinished download showed a withheld conflict to the last user

**Found by** an independent test of scopes, by a model.

**How it showed.** A supervisor's download was cut off. Ana signed in again, and her conflict had the hidden price. A colleague's could also take her conflict away.

**Cause.** The SDK staged a download's records, but opened and dropped conflicts as each page came.

**Fix.** A download for somebody who may not read the copy on show works on its own copy of the conflicts, which is installed or dropped with it. The Go client stages whole frames, and never had this.

**Test.** `js/client/test/turns.test.ts`.

**Cost.** Nothing.

**Review.** A model that had not written the fix had three users take turns at one tablet of the SDK, two with parts and one with the whole, over a link that was cut in mid-download, with photos, conflicts, sign-outs and relaunches.
In five runs of 90 steps, two of them on a store that release 0.4 had begun, nobody saw another's job or a hidden price, every photo and edit arrived as its author's, and each user was told of her own conflicts.
