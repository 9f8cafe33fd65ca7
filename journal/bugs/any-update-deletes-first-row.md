# Changing a job's title deleted its first visit

**How it showed.** Version 2 showed one field of a job's first visit, with `unwrap`. If that field was null, a draft update or a save of the whole record deleted the visit, with its other fields, and nobody was told.

**Cause.** The writers took the null that they had shown for a wish to remove the item.

**Fix.** Writing null does nothing if the item already shows as null, in the SDK, in the Go client and over HTTP.

**Test.** "a first item whose one field is null survives a change to another field" in `js/client/test/arrays.test.ts`, and `TestSendingBackANullFirstItemKeepsIt` in `model/lens/lower_test.go`.

**Cost.** None.

**Review.** A stale whole record was saved and created again over an unseen change to the first item, from a device and over HTTP with a base. Both items stayed. The Go test fails without the fix.
