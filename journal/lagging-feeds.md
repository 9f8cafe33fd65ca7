# What shows while feeds lag

## An applied edit lingers

**The problem.** A job moves twice, and a device changes its photo. The verdict comes from a third space, and the device has no copy by then, so it dropped the edit and hid older copies of the photo. A lagging feed then brought the job without that photo.

| Option | Why it lost or won |
|---|---|
| Hide the parent too | The verdict does not say whether the photo still had that parent, so a job could be hidden for good |
| Hide a whole arrival while one of its records is outdated | It does not cover a new child with two parents. Not built |
| **Keep the edit until every feed has been level since its verdict** | Any older copy shows with the edit on top. It costs one barrier after such a verdict |

Only the last was built. We first meant to leave a lingering edit on show, but a create would then have stood in for a record that had left. So it shows only while a copy needs it.

We wrote a law for each client: the job shows at most once, with all of the device's edits, and no photo shows without it. The old SDK broke it in 1 of 600 stories, and the old Go client in 27 of 1,000. The new ones broke it in none. The SDK's law rarely reaches the bug, so it has direct tests too.

**What remained,** until [a later fix](known-bugs/devices.md#how-they-were-closed). A barrier covers only spaces that have feeds. If the job passed through a space that the device keeps but follows only later, the verdict still hides the photo alone while that space catches up. A full storage does not let edits linger either. We weighed two more fixes, and built neither. An edit could linger until every kept space has been level, but a space that is never followed again would keep it in the queue for good. Such a space could be downloaded afresh, but that costs a whole download for each late edit that follows a job.

## Keeping a departed copy was withdrawn

**The problem.** A job shows in neither space if its departure comes before its arrival. The gateway prevents that, except on brief connections and while the new space is down.

We had each drop name the position of its arrival, and both clients kept the frozen copy until the other feed had passed that. Commit b3ae266a has the SDK's half. The job had shown in neither space in 70 of 600 stories of the SDK's law and about 200 of 1,000 of Go's, and now did in none.

The first run of the promise check (seed 1, three nodes) then failed. A device kept a job in its old space, whose log went on. One read of that space showed an author's later edit, while the kept job lacked her earlier one, which had been applied in the new space. **A read of a space must be one moment of its log, and a kept copy is not.** Our laws had no second record, so they could not see it. The change traded one wrong read for another, and we removed it. It also did nothing for downloads, which do not say where a record went.

## Holding the old feed

The alternative is to hold the old space's whole feed at the departure until the arrival has come. Every read is then one moment of a log. The gateway already did that on ordinary connections, so it serves both clients and the released SDKs, and a device needs no new state.

**It cannot close the gap while the new space stays down.** The device cannot learn whether the job has been edited there. So it has three choices for the old space, and each breaks something:

| Choice | What it breaks |
|---|---|
| Go on with the log, and keep the job | A read may have an author's later edit without her earlier one (P5) |
| Stop at the departure | One space's outage or quarantine freezes another space, perhaps for days |
| Go on, and drop the job | The job shows in neither space, although each space is a true moment of its log |

To show the kept job in the new space is the first choice again, for that space. The gateway makes the second choice for 10 s and then the third, and makes the third at once for a quarantine. The device does not say which job it lacks.

We read this argument again, and it holds. A read of the old space is either from before the departure or from after it, and then has the job or lacks it, so there is no fourth choice. Only the new space could say which values to show. That case is now among [the limits](../docs/reference/limits.md#what-a-device-cannot-know-or-keep). The gap in a download was not inherent.

**The device is not `synced` meanwhile.** One that connects during the outage never was, since the new space's feed does not catch up. One that was already level there stayed `synced`, and was sent the departure after 10 s. The gateway now closes its connection instead, and the next one is of the first kind. A new frame would have saved the reconnection, but the released SDKs could not read it.

**On brief connections it now waits too.** It did not, because each connection's wait begins anew, so it might never end (P13). Two things that outlast a connection now end it:

- The node remembers for how long its pulls of a shard have brought nothing. After 10 s, brief connections stop waiting for that shard.
- A feed is not waited for if the device had read it to 2 s after the departure. Otherwise a space that is busier than the link would stop the other for good. A wrong clock costs only the old gap, or a longer wait. The margin was a minute at first, but that is a minute of the busy space's log, which a slow link takes far longer to read. With a space about twice as busy as the link, the old space still waited when we stopped after 89 connections. With 2 s it waited for 79, and with 0.3, which does not wait, for 6.

Over connections that broke after 800 bytes, the job had shown in neither space on both clients. It now stays on show there, and on the SDKs of 0.2 and 0.3. A device with one space, or whose spaces have had no move, is sent the same frames as before. Each pull takes one more lock, which was not measured. A brief connection now gets a segment with a departure unpacked, as others do.

**What remains.** [Downloads were dealt with later](known-bugs/devices.md#how-they-were-closed). A shard that answers, but more slowly than a device's connections last, holds that device's old space until it is quicker.
