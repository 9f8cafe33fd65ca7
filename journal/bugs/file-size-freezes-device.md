# A file reference with a false size froze a device that tried to show it

**How it showed.** After one attempt to fetch a file that claimed 10^14 bytes, the app froze at every launch.

**Cause.** To remove the copy, the device deleted one part for each MiB of the stated size.

**Fix.** It deletes the parts that have come, and the two that could follow them.

**Test.** "a download whose size was a lie is removed by what has come of it" in `js/client/test/files.test.ts`.

**Cost.** None.

**Review.** The test fails if the stated size is believed. A real photo's hash with the sizes 0, 1, one byte off either way, 2^53 - 1 and 400 digits gave an error
each time. The true reference could then still be fetched.
