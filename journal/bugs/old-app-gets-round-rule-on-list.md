# An old app gets round a rule on an embedded list

**How it showed.** Version 2 embedded `readings` in `jobs`, and a rule refused every delete of `jobs.readings`. Version 1's delete was refused. Its update that cleared the reading's `job`, or named a job that does not exist, was applied, and the reading left the list. Another rule refused any create or update of a job that changes `readings`. Version 1 created a reading first and its job second, and the job then had the reading. A record that leaves a filter is judged as a delete, as it should be.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/old-app-gets-round-rule-on-list.test.js`, which is expected to fail.

**Cost.** None.
