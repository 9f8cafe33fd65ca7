# After a write and its undo, the last write had no effect and the conflict named the wrong winner

**How it showed.** Offline, Ana changed a city from Leeds to York and back. Bo had made it Hull. The record ended with Hull, while Bo was told that he had lost.

**Cause.** A backlog's writes to one field were joined into one cell, with the first base and the last value. That cell changed nothing, so the fold put Hull back.

**Fix.** Two writes are joined only if the second plainly takes nothing back: it types on, replaces one word again, or restores no item or member. Nor are they joined across the publishing of a split, which would likewise bring back the side that had lost. Never to join them would be exact, but a checklist of 400 items that is ticked offline would then keep 400 copies of itself. Applying an edit runs no lens, so one case is still joined: a single word that a lens cuts into three parts or more, all of which change, and of which only an inner one is changed back. So is a number that a convert takes apart.

**Test.** The stories "a backlog that takes back a change" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** A backlog that corrects several places of one split field, over an unseen write, keeps a cell for each correction until somebody writes the field who has seen them all.
