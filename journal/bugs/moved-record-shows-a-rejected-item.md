# A record that had moved showed a rejected item

**How it showed.** In `fleet faults --moves` with seeds 7302 and 7411, a device showed an array otherwise than the server would make it. Ana adds a tag, and a second on top of that. The job moves, and her first edit is rejected.
Her tablet went on showing both tags, so an edit that she made then rested on a value that the record would never hold.

**Cause.** A write on top of a pending edit is rebased only if it has missed nothing, and in another space it seemed to have missed every write. It named the stored writes that it had seen only if a lens had a say.
And the Go client did not renumber the edits that it follows, as the server does.

**Fix.** In both clients, an edit also names the stored writes that it has seen if they do not hold its base. The Go client renumbers.

**Test.** `TestARejectedItemLeavesThePendingEditsThatAreShownInAnotherSpace` in `client/moving_view_test.go`, which needs both changes, and "a rejected item leaves a pending edit that is shown in another space" in `js/client/test/moves.test.ts`.

**Cost.** A queued edit that is on top of another takes some 35 bytes more on the device for each such write. Nothing more is sent.

**Review.** The Go test fails without the renumbering. We also made the edits on top in the other order of spaces, and only in the new space, and the tags were right. We tried only the Go client.
