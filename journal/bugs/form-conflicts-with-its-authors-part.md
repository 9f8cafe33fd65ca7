# An old app's form conflicts with a part that its own author wrote

**How it showed.** In the promise check's main run, with seed 8601 on five nodes, the server listed a conflict between two edits of one device. The first wrote a postcode. The second, after a relaunch at a version with one field
for the address, was a form that showed that postcode and changed it. A colleague had written the city before the first edit, and wrote it again while the form was open. No value was lost.

**Cause.** A form takes back writes until the field reads as it was shown. The colleague's second write had pruned the first, so it never did, and every write counted as unseen. A colleague's postcode would have clashed in the same way.

**Fix.** A write to one part counts as seen if the form showed that part as it wrote it. The Go client has no forms.

**Test.** "a form does not conflict with a part that it showed …" in `js/client/test/forms.test.ts`.

**Cost.** None.

**Review.** A second reader tried six more stories on real devices. A colleague who changed or cleared the postcode while the form was open still had one conflict, whatever she did to the city before or after.
There was none if she changed only the other parts, or changed the postcode and put it back.
