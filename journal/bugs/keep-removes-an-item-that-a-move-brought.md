# To keep a bystander's change removes an item that a move has brought

**How it showed.** While [another violation](old-app-overwrites-what-its-move-brought.md) was reduced. Offline, Ana gives a saw from job b to job a, and then changes its state. Bo has changed that state, and also that of a drill in job a, and syncs first.
He rightly gets a conflict over the saw. He gets a second one over job a, although his change to the drill stands. `keep("lost")` on that one removes the saw, which is then in neither job.

**Cause.** Her move arrives with Bo's state, so her next write to job a clashes with her own cell. The clash is blamed on the only write to that job which she had not seen, which is the one to the drill.
That write is from before the move, so its array lacks the saw, and `keep` takes this for a removal.

**Fix.** None yet.

**Test.** The second test in `lab/bugs/change-after-a-move-overwrites.test.js` is expected to fail.

**Cost.** None.
