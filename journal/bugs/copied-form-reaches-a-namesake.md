# A form that showed a copy of a record is saved on its namesake

**How it showed.** As in [the bug of which this is the rest](form-fills-in-a-namesake.md), but the app passed a copy of the job. The save changed the second job, and nobody was told.

**Cause.** A copy has only the record's values, and those can be the same as its namesake's. And a device is not told whether a record that arrives is the one that left.

**Fix.** None yet. We wrote the check for the SDK's own objects, and it cannot know a copy. It also passes over a namesake that has moved in, a composite, an object whose values the namesake has too, and a device that has been through a restore,
after which the same record may have been created again. A whole fix needs a record's identity on devices, and among the values that an app sees.

**Test.** "a form that showed a copy of a job changes no namesake in silence" in `js/client/test/moves.test.ts`, which is expected to fail.

**Cost.** None.
