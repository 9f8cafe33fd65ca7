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

**What remains.** A brief connection gets no such step, since the next must be able to continue the same bytes. Nor does a token that holds only a part of the space. The step has one page, and with three spaces it can stop at a departure before the arrival that is needed.
In each case the feed owes another round before it is called level, so the device is not `synced` while it lacks the job.

**The tests** are in [the gateway](../../internal/edge/gateway/download_moves_test.go), and [with the SDK](../../lab/bugs/downloads-of-moving-records.test.js).
