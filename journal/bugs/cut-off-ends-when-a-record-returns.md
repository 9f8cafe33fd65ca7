# A cut-off ended when its record returned to a space

**Who found it.** An independent test of the core and its promises, by a model. Release 0.4 has it too.

**How it showed.** A job went from a contractor to the office, on to a crew with `cutOff`, and back to the office. The contractor had been `forbidden`, and could now write again. If it was the move back that had `cutOff`, he was never cut off.

**The cause.** A cut-off is a flag on the pointer that a move leaves. A return to a space replaces that space's pointer, and takes the pointers of the whole loop off the way from any earlier space.

**The fix.** A space keeps the position of a cut-off when it replaces the pointer. And the space that has the record names, from the seat's past, those that the pointers have skipped, which the carrier then asks. A cut-off counts if it is later than the move out of the writer's own space.

**The option that lost** was to carry the last cut-off with the seat. It needs no further question, but a cut-off that is asked for after its move would have had to chase the seat.

**What it costs.** A late edit to a record that has made a loop asks each space of the loop, and waits if one is down, unless its token may write where the record is.

**What is left.** A seat remembers 32 moves. A cut-off is missed if it is older than those and is known only to a skipped space. So is one whose pointer a node of 0.4 has replaced.

**The test** is `TestACutOutlastsAReturnToASpace`.

**Review.** A model moved jobs at random among five spaces, and checked 324 late edits against the rule. All were right, and so they were through two restores. Beside nodes of 0.4 no honest edit was refused, and 7 of the 44 that should have been were applied, as the page admits. A quarantine of a skipped space held up nothing.
