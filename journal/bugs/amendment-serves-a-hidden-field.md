# An amendment served a field that had been hidden

**Who found it.** An independent test of scopes, by a model. Release 0.4 has it too.

**How it showed.** A total started from a hidden price, and so was hidden too. The office stored 917 in it. Its formula was then amended to read only the hours, and technicians were sent the 917, with no new rules and no warning.

**Cause.** The hidden slots were worked out from the present formulas alone, although cells outlive a formula.

**Fix.** They are the union of what the rules hide under the present formulas, and under those before each amendment since the rules were published. That also covers the inputs of a hidden formula, and a hiding that is left from earlier rules.
Rules that differ end it, since they can name the field. The same rules do not, or a restore's confirmation of its scopes would serve the field.

**Test.** Four cases of `TestWhatHasBeenHiddenStaysHidden` in `model/rules`.

**Cost.** Compiling the scopes repeats that closure once for each such amendment. To show the field, an operator must publish a changed file.

**Review.** A model that had not written this played it on a real node. The stored total stayed hidden after the amendment, after the same rules were sent again, and under a new version with a formula that reads it. Rules of that version, which left it out, served it, as the guide says.
