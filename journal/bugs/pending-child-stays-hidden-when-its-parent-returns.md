# After a restore, a Go device shows a job without its own pending child

**Found by** `make promises-restores-5`, in two runs of eight.

**How it showed.** One pending edit changed a job and added a child. A restore lost the job, and a colleague's device sent it again. For about a second the job showed with the change, and without the child.

**Cause.** A pending child whose parent is missing shows nowhere. The client looked for its place again when a record moved in or out, but not when one was created.

**Fix.** It also does so at a create, if any pending record shows nowhere.

**Test.** `client/lost_parent_test.go`.

**Cost.** While such a record is pending, each create in the feed has the queue laid again.
