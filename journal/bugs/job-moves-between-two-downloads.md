# A job that moved between the ends of two downloads showed in neither space

**How it showed.** It had only been reasoned. A test then stalled the old space's download, let the new one's end, moved the job, and let the first go on. Neither download had the job, and the device was told that it was level in both.

**The cause.** The last steps of downloads are installed together, but are read at different moments.

| Option | |
|---|---|
| Read the earlier download's end again | A job that moves the other way then falls into the same gap |
| Send the earlier last step, then its log, then the later last step | It was built first, and passed the gateway's test. But the clients install only consecutive last steps together, so a job that had long ago moved the other way would have left the screen |
| **Give the earlier download one more step, with a page of its log** | Chosen. Released clients already read such steps |

**The fix.** Once every feed is level or waiting, each download that ended before another reads its log once more. It keeps that up to the first departure whose arrival no waiting download has, which the changes' times tell.
A feed that sends the log, and has yet to get level, now makes a round that begins after the download's end, as one that is level already did. Only a device that replaces a copy while it follows several spaces pays for either.

**A second fix.** That step had one page, and with three spaces it stopped at a departure that stood before the arrival that was needed. A sequel now reads to the head of its log. If a departure stands before an arrival, its destination is asked to read again, and a reading that was only asked for asks for none.
All sequels are then cut together, until none has a departure whose arrival is cut or unread. Each ends at its last move, so a download whose log has none gets no sequel, and cannot be restarted by a drop within one.

We played four spaces that downloaded again and again, while 12 jobs moved among them about 28 times a second and each pull was delayed by up to 400 ms. Some job was missing for a moment in 10 of 10 rounds before, and in 0 of 9 after. With no delay, neither had a gap in 130 rounds. Every round ended with the right records.

| Not built | |
|---|---|
| Cut every log at the time of the last download | It needs no second reading, but two shards' clocks would then decide whether a job shows |
| Send a sequel's pages as they come, with no limit | A device that drops within a sequel downloads the space again, so a long one could keep a slow device from ever finishing |
| Have the clients keep a job that a download has dropped | They would need to tell it from a namesake when it arrives, and the SDK's core has no room |

**What remains.** A brief connection gets no sequel, since the next must be able to continue the same bytes. Nor does a token that holds only a part of the space. A sequel stops once its connection holds 8 MiB, or if the shard would rather send pages than its log.
A feed of the log that waits at a departure for a downloading space cannot bring the arrivals behind that. Only a client that installed a download and a log together could show both jobs.
In each case a feed owes another round before it is called level, so the device is not `synced` while it lacks the job.

Two scripts show what remains, `lab/open/admitted/moving-job-shows-in-neither-space-after-brief-downloads.mjs` and `lab/open/admitted/moving-job-shows-in-neither-space-on-a-scoped-tablet.mjs`.

**The tests** are in [the gateway](../../internal/edge/gateway/download_moves_test.go), and [with the SDK](../../lab/bugs/downloads-of-moving-records.test.js).
