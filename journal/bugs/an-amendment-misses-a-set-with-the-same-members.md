# A removal takes the wrong member if a wrong lens showed a set's own members

**Who found it.** An independent test of the later fixes to merging, by a model. Release 0.4 has it too.

**How it showed.** A wrong lens negated a set that had 5 and -5. Ana removed the member that was really 5. After the amendment -5 was gone instead, with no conflict. That breaks P10. The script is `lab/open/merging/an-amendment-misses-a-set-whose-wrong-view-has-the-same-members.mjs`.

**The cause.** Her base has only members that the set really has. So `isFamiliar` in `model/resolve/corrected.go` takes it for a right base, and the write is not [corrected](../correcting-a-misled-write.md). No fix has tested that reading.

**It is open.** No attempt at a fix is recorded. One would need the revision that the device had. Another test noted a related lead: `isFamiliar` ignores order, so a text whose lens only reorders or drops words is never corrected.
