# The PostgreSQL source has needless conflicts with a device after a restore

**Who found it.** The finder is not recorded. It was among the known issues of release 0.4, and a model wrote its script later.

**How it shows.** The ERP and Ana write a job's status in turn, each having seen the other's. After a restore the source returns before Ana, and conflicts open where there had been none. The last value stands. See [the script](../../lab/open/admitted/source-conflicts-needlessly-with-a-device-after-a-restore.mjs).

**The cause** is known only as far as that: the source returns first.

**Why it is open.** Nothing is lost, and no attempt at a fix is recorded.
