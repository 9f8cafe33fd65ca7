# Keeping a side of a conflict changed or deleted another record

**How it showed.** Ana had a conflict over a job. The job moved away, and a new one took its id. `keep("lost")` overwrote the new job's title, and nobody was told. For a conflict with a delete, `keep("won")` deleted the new job.

**Cause.** The SDK wrote to whichever record had the id, in the conflict's space or among the arrivals of another.

**Fix.** It takes a record for the conflict's only if it is in the conflict's space and is older than the conflict, or if it has one of the conflict's writes.
Otherwise the edit goes to the conflict's space and is as old as the conflict, so the server gives it to the record that had the id then. The Go client has no such call.

**Test.** "keeping a side reaches the job that has left …" and "keeping a delete spares another job …" in `js/client/test/moves.test.ts`. The first also fails if the edit claims the device's cursor.

**Cost.** If the record has moved and all of the conflict's writes have been replaced since, whoever wrote last is told of a conflict, although the user may have seen that write.

**Review.** We kept a side offline, before the move, after a move there and back, with the namesake in a third space, over a pending namesake of the device's own, and brought a record back past a deleted namesake.
The server changed the right record each time. But the device [showed the pending edit on the namesake](pending-edit-shows-on-a-namesake.md), which is fixed. The trip there and back had the needless conflict that is named above.
