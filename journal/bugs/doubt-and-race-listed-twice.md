# The server lists a write twice if it is both in doubt and in a race

**How it showed.** An old app corrected a part's serial number, while a new app changed that part unseen. The server listed two conflicts between those edits, and each device one. A review of [corrected keys](corrected-key-drops-hidden-fields.md) found it. No value is lost.

**Cause.** Such a write stores an overwrite and a doubt, since either may turn out to be hidden. The SDK takes them for one.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/doubt-and-race-listed-twice.test.js`, which is expected to fail.

**Cost.** None.
