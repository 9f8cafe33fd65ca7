# The fault suite blamed a space for supplying a record's home

**Found by** a model, which ran `fleet faults --moves` to study [late edits between distant zones](late-edits-across-distant-zones-crawl.md).

**How it showed.** All three runs failed P3, with 33 to 187 edits that were "applied and should have been rejected as `record_missing`". Each was an update by a device that had read nothing of its space yet, to a record that had moved there.

**Cause.** The judge was out of date. Such a device cannot know the record's home, and since "Supply the home of a record that a device names but lacks" the space says it. The judge still took no home to mean the edit's own space.

**Fix.** The judge works out that home from its own replay, by the rule that it has for programs, and only for an op with no cursor whose record the edit does not create. All other checks then run on that op. So the logged op must have exactly that home, and a rejection of it as missing is now a violation. An edit of several records may be rejected as `parted` if such a record was not yet in its space when it set out, as a program's may. One of three longer runs needed that, and it has no test of its own.

**Test.** `TestOnlyADeviceWithNoCopyMayLeaveAHomeUnsaid` in `lab/history`. The seed that had failed passes, and so do the next two. Two of the three longer runs pass, and the third has [another failure](item-of-an-edit-with-no-copy-outlasts-its-authors-next.md).

**Cost.** None. The product has not changed.

**Review.** A second model read both changes, and ran no faults. The judge no longer asks whether the device meant a record of its own whose create was rejected as `id_taken`, so it would pass such an op on the namesake. It also passes a needless `parted` for an edit of several families that followed a record by its id alone. Both need a device with no copy, and the second has no test.
