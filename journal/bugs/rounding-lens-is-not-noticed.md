# An addition lost its remainder behind a lens that rounds to fives

**How it showed.** Version 2 showed a sum as `n / 5 * 5`. Of 29 it saw 25, and when it added 5 the old app read 30. The same happened with a ratio close to 1, and with a lens that rounds only between two figures. A lens that was flat between two figures was taken to change only the units, so additions behind it were kept as one cell.

**Cause.** The compiler took a lens to round only if the opposite direction skipped a number next to one of 13 fixed figures. It also took those figures for proof that a lens only multiplies.

**Fix.** A lens also rounds if it gives two figures one result, other than by clamping, or if the opposite direction takes any two figures further apart. It is tried around its own constants too. Only an expression with no comparison, table or other function can have a scale.

**Test.** The stories "a sum behind a lens that rounds in an unusual way" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** The compiler tries a lens on up to 192 figures. A version that is published already keeps its `units` until it is amended.

**Review.** With the new test for rounding taken out, two stories fail. A second reader tried lenses that subtract a remainder, round up, round only above 5,000, divide by a billion, clamp at either end, or give only 0 and 1. Each kept the remainder of a lone addition, and all but the last were also tried in a race, with the same result.
