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

**What remains,** by reasoning. A barrier covers only spaces that have feeds. If the job passed through a space that the device keeps but follows only later, the verdict still hides the photo alone while that space catches up. A full storage does not let edits linger either.

## Keeping a departed copy was withdrawn

**The problem.** A job shows in neither space if its departure comes before its arrival. The gateway prevents that, except on brief connections and while the new space is down.

We had each drop name the position of its arrival, and both clients kept the frozen copy until the other feed had passed that. Commit b3ae266a has the SDK's half. The job had shown in neither space in 70 of 600 stories of the SDK's law and about 200 of 1,000 of Go's, and now did in none.

The first run of the promise check (seed 1, three nodes) then failed. A device kept a job in its old space, whose log went on. One read of that space showed an author's later edit, while the kept job lacked her earlier one, which had been applied in the new space. **A read of a space must be one moment of its log, and a kept copy is not.** Our laws had no second record, so they could not see it. The change traded one wrong read for another, and we removed it. It also did nothing for downloads, which do not say where a record went.

What should work is to hold the old space's whole feed at the departure until the arrival has come. That leaves the old space stale for as long as the new one is down, and needs care on brief connections. It was not built.
