# A full Go client stopped sending once its feed had taken the reserve

**How it showed.** A device had 1,500 pending edits and only its reserve free, and colleagues had written more than fitted. It sent 844 of them, and no more. With no room at all it could not even be opened.

**Cause.** The download used up the reserve, so no further verdict could be saved, and the client sent nothing past an unsaved verdict. `Open` and each Welcome also wrote what was stored already, and a new entry of the catalog that did not fit failed every later commit.

**Fix.** With no room, the verdict of an applied edit stays in memory, since the edit shows the same either way. `Open` and a Welcome write only what has changed. An entry of the catalog that does not fit holds up only the feeds.
A change that does not fit now lets the pushes finish, as a step of a download did.

**Test.** `TestABacklogGetsThroughAlthoughTheFeedHasTakenAllTheRoom` in `client/storage_test.go`.

**Cost.** After a relaunch those edits are pending again, and get the same verdicts. A rejection must still be saved before later edits are sent.

**Review.** The test fails without the fix. In 120 seeded runs of 450 edits against a real node, the storage refused 30, 60 or 100% of all commits, of those with edits, or of those with anything else, and the device was relaunched at random moments.
Its last write was always on show. In the end it agreed with a colleague, and had each rejection once.
