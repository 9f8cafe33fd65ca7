# To add something and take it back removed a colleague's unseen addition, in silence

**How it showed.** Ana added the hazard "gas". Bo, offline, tapped it on and then off. It was gone, and she was not told. Words under `merge: text` went the same way.

**Cause.** The first merge took the two additions for one. The second then took that one for Bo's alone.

**Fix.** A merged cell notes the words or members that both sides added. A write that removes one, before its author has seen the writes that the cell includes, is a conflict, and `keep("lost")` brings it back.

**Test.** The stories "two people make the same addition" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** A merge of two racing writes also counts their words or members. A cell that was merged at once may have a base.

**Review.** In 3,000 random histories of sets and texts, through lenses and rollbacks, an addition that was at once taken back never removed a colleague's in silence. It still can if somebody else's write comes between the two, and either has seen both additions or goes through a lens.
