# After a write and its undo, the last write had no effect and the conflict named the wrong winner

**How it showed.** Offline, Ana changed a city from Leeds to York and back. Bo had made it Hull. The record ended with Hull, while Bo was told that he had lost.

**Cause.** A backlog's writes to one field were joined into one cell, with the first base and the last value. That cell changed nothing, so the fold put Hull back.

**Fix.** Two writes are joined only if the second plainly takes nothing back: it types on, replaces one word again, or restores no item or member. Nor are they joined across the publishing of a split, which would likewise bring back the side that had lost. Never to join them would be exact, but a checklist of 400 items that is ticked offline would then keep 400 copies of itself.

**Test.** The stories "a backlog that takes back a change" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** A backlog that corrects several places of one split field, over an unseen write, keeps a cell for each correction until somebody writes the field who has seen them all.

**Review.** Undos were tried inside one word, in a number, in an enum and in a set. The first three were [still missed](undo-inside-a-word.md), a member that was put back [was lost](member-put-back-is-lost.md), and the fix had [caused a loss](undo-through-a-lens-removes-addition.md) in a set that only the new version has. All are fixed.
