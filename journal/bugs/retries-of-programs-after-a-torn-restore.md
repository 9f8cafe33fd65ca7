# Three faults in a program's retries after a torn restore

**Open.** An independent test of [the fix for a retry's gap](retry-gets-a-gap-and-counts-twice.md), by a model, found these in the last minutes of a round. Each needs a moved record, and a backup whose shards were copied at different moments. The causes are by reading.

**An edit counts twice.** A moved job has kept edits 1 and 2, and their own space has lost both numbers. The program never had the answer to 2, and sends it again. It gets a gap, and sends that edit as 1. The seat's receipt for 1 is of another edit, so it is applied again.
Release 0.4 took it for a repeat of 1, which was right by accident, since it [dropped new edits so too](new-edit-under-a-lost-number-counts-as-a-repeat.md). A program is safe if it fills the gap with edits that change nothing, and keeps its number.
A fix could look for the edit's mark among the seat's later receipts, but would take an equal new edit for a repeat. See `lab/open/operators/retried-edit-counts-twice-if-only-its-moved-job-has-kept-it.mjs`.

**A retry is rejected as `overtaken`.** The job has lost edit 1, and the program's own space has kept 2. The unanswered request has no `former`, so the job's space takes 1 for an edit that its writer has gone past. The program is told. Release 0.4 does the same. See `lab/open/operators/retried-request-is-rejected-as-overtaken-after-a-restore.mjs`.

**A gap names the wrong number.** A request begins with a retry, and its next edit waits for a move. The rest of the run then gets the gap. But `carrier.take` keeps the greatest `Next` of the run, so the answer names the number that was just sent, and its text blames the retry. The following request gets the right gap, and no edit was lost or doubled. Release 0.4 gives no gap there at all. See `lab/open/operators/gap-in-the-middle-of-a-request-names-the-number-that-was-sent.mjs`.
