# After a restore, a verdict waits for the feed although the download has shown its edit

**How it showed.** In the review of [an earlier fix](absorbed-edit-is-acknowledged-before-it-shows.md), with a scripted server. The restored cluster applied an edit, and then sent a download from just before it.
The edit was on show, but stayed pending with no verdict until the feed had brought it. If the link breaks there, that lasts until the device is online again.

**Cause.** The SDK looked at a verdict again only when its edit's row changed, and such a download leaves that as it was. The Go client looks after every change.

**Fix.** The SDK also looks when the records from before a restore are replaced.

**Test.** "such an edit has its verdict once it shows, although the feed has yet to bring it" in `js/client/test/restores.test.ts`.

**Cost.** None.

**Review.** With one, two and three edits of the record, each had one verdict, and only once it showed. The verdict of a later edit could come before that of the first.
If the download lacked the record, or had a namesake in its place, the edit stayed pending, as it should. Nothing else was found.
