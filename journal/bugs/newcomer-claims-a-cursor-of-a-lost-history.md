# After a restore, a newcomer's changed app can fetch the files of her crew's former jobs

**This is still open.** [The script](../../lab/open/scopes/newcomer-fetches-a-file-of-her-crews-former-job-after-a-restore.mjs) shows it.

**Who found it.** A model that reviewed [the proofs of files](../kept-references.md). In release 0.4 a part could fetch any file.

**How it shows.** A cluster is restored. Later a job with a contract leaves the red crew, and Cy then joins that. She has the contract's reference from elsewhere. Her app claims a cursor from before the restore, and gets the file.

**The cause.** A restore loses the leases that were given after its backup. So for a cursor of the lost history her present token stands for all time. By reading, the guard of tenure takes her edits to such jobs for the same reason.

**Why it is open.** Take an honest story: Cy joins after the backup, downloads the job, and copies the reference offline. The cluster is restored, the office repeats the job and its reassignment, and Cy returns. The server then holds just what it holds in the script, and gets the same request. It must serve both or neither, and we chose not to strand honest work.

These were considered, and no code was tried:

- To refuse an epoch that the cluster never had would pass the script and mend nothing, since every device is told the real ones.
- To believe her only if her first contact after the restore had a cursor would refuse a user with two tablets, and a changed app can lie then too.
- The window could be narrowed to the tenures that lasted until the backup, or began within a retention of the restore. That is the design to try. It needs each space to store the position at which each epoch ended, which none does yet.
