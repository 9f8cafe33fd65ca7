# A moved job shows in neither space while its new one is quarantined

**Who found it.** It was a known issue of release 0.4, for which a model wrote a script.

**How it shows.** The old space's feed takes the job away, and the new one's cannot bring it. The device stays `syncing`, and does not say for which space: `lab/open/admitted/moved-job-shows-nowhere-while-its-new-space-is-quarantined.mjs`.

**Cause.** A feed waits at a departure only for a space that can be read. To wait for a quarantined one would stop the healthy space too.

**It is open,** and no fix was built. The clients would have to keep a record that its space has dropped, and to hear of its erasure, [which was weighed before](job-moves-between-two-downloads.md). To name the space in `details` would pass the script, but show no job.
