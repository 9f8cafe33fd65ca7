# A device showed a wrong sum while its edit followed a record to another space

**How it showed.** `fleet faults --moves` failed P2 and P6 now and then. A tablet set a sum to 11, an amendment changed the lens under its base, and the job moved. Until the verdict came, the tablet read −79. The server then applied 11.

**Cause.** A move renumbers a record's cells. The device could not tell which of them the edit's author had seen, so it showed the edit as having seen none. The write merged on the device, and replaced on the server.

**Fix.** An edit that writes through a lens stores the names of the writes that it replaces: their launch, number and time, which no move changes. The device finds those in the moved record. That works through any number of moves, and after a download.

**Test.** `TestAPendingEditShowsInItsNewSpaceAsItWillBeApplied` in `client/move_test.go`, and "a pending edit shows as it will be applied" in `js/client/test/moves.test.ts`.

**Cost.** An update decodes its stored record once more. A queued edit has an optional field, `saw`, which is never sent. One that was queued by an earlier build shows as before.

**Review.** If either client ignores the names, its test reads -79 for 11.
