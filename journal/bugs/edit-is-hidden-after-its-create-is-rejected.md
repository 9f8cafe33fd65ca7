# A pending edit is hidden on a colleague's record, if its author's create of that record is rejected

**How it showed.** `fleet faults --nodes 3 --faults 12 --rate 600 --runs 1 --seed 9931` failed P2 and P6 in two reads of one Go device. It had created a job in an edit that was later rejected as `record_missing`, and had then changed the job's title.
A colleague created a job with that id. The device showed that job without its own pending title, both before and after the rejection. The server gave the job that title, so nothing was lost. The SDK also hides it after the rejection.

**Cause.** The change names the identity of its author's create. That create never reached the colleague's job, so the device takes the job for a namesake, although the server does not. This is read from the run and the code, and was not traced step by step.

**Fix.** When the log refuses a create, or a verdict rejects it, both clients note its identity on the later edits that name it. Those then show on the record that has the id, and their new children show below it.
They stay hidden if the create was rejected as `id_taken`, or after a restore, since the server then goes by identity. They also stay hidden on a record that has moved in or has taken the id of another, since the device cannot tell whether the server will give them to that one.
We first tried this without the note, for every create that is no longer pending. That put the edits to an applied create on a namesake in the existing tests.
Seed 9931 then failed P2 and P6 again, in one read: the device had no such record yet, and hid the change on one that it then created anew. So the change is now also kept for a record that is missing, as one that names no record is. That seed then passed.

**Test.** "a change shows on a colleague's job, if the author's create of it is rejected" in `js/client/test/restores.test.ts`, and `TestAPendingEditShowsOnAColleaguesRecordIfItsOwnCreateIsRejected` in `client/namesake_test.go`.

**Cost.** A queued edit has an optional note, which older code ignores. A rejected create costs a search of the queue.

**Review.** The SDK's tests fail without the note. In 1,200 random stories of colleagues' creates, departures, downloads, and the refusal and the verdict in either order, the change and the child showed on the first record that had come, unless that was a successor which a download had brought. They showed on no later one. The Go client was only read.
