# A rule on values was skipped when a child changed parents

**Found by** an independent test of tokens, rules and erasure.

**How it showed.** Under `valid: hours <= parent.most`, a visit of 50 hours was given to a job whose limit was 1.

**Cause.** The rule's fields were only those of the record that it reads, so an op that wrote nothing but the link concerned no rule.

**Fix.** A write to the link is judged, and the child is [created below its new parent](rule-is-dodged-by-moving-an-item.md), which tests the rule. A change to the parent itself still does not test its children.

**Test.** `TestOneChangeGetsOneVerdictInEveryVersionAndSpelling` in [spellings_test.go](../../model/story/storytest/rulecases/spellings_test.go), and a story in [the vectors](../../spec/vectors/rules.yaml), which both languages play.

**Cost.** The leader reads the child and both parents for such an op.
