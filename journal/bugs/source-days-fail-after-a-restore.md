# After a restore, a returning edit is refused or held in some long days with the PostgreSQL source

**Who found it.** An independent test's simulated day of a utility's work, which a model played again after fixing the source.

**How it showed.** Of 22 seeds, 14 passed. Four failures led to fixes: 921 and 925 then passed, and 902 and 916 were not run again. In 901, 911, 912 and 917, the cluster refused or held a device's returning edit after a restore. An earlier test, with `QUIET=1`, had seen a job in another space (701), acknowledged edits that were `forbidden` (702), and edits that stayed held (703).

**The cause** is not traced. Seed 917, with `QUIET=1`, repeats. The source repeats a dispatcher's move, and the move back, before she returns. So her move is rejected, and a technician's edits stay held.

**It is open.** No fix has been tried for it, and it has no script in `lab/open`.

**Later runs.** Of seeds 5001 to 5020, 17 passed, and 5002, 5014 and 5017 failed in this way. In each, the scopes' guard refused or held a technician's returning handover of a job, since "it changes who reads a record that this user cannot read". Her colleague's later edits of that job then failed the rule for own jobs. Why she could not read the record is not traced.
