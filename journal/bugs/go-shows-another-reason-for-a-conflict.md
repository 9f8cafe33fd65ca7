# A Go device and the server showed one conflict with different sides

**How it showed.** In random histories, with seed 10853. An old app's write to an array both raced with a new app's and was in doubt about an item. A Go device listed that conflict with another `set` on each side than the server and the SDK did, about half the time.

**Cause.** The log has such a conflict twice, once for each reason, and only one is shown. The server and the SDK show the first. The Go client stored them under their checksums, and showed the one whose checksum sorted first.

**Fix.** It numbers the overwrites between two writes in the order in which they come, as the SDK does.

**Test.** `TestOfARaceAndADoubtADeviceShowsTheFirstAsTheServerDoes` in `client/forms_test.go`.

**Cost.** None. Conflicts that are stored already keep their keys, and one that is stored under both is listed once.

**Review.** The test fails with the fix undone. In its 24 records, the other new app also lists the server's sides, and a relaunch changes nothing. Each dismissal takes away exactly one conflict, and the hidden one does not appear then or after a relaunch. More than ten overwrites between two writes were not tried.
