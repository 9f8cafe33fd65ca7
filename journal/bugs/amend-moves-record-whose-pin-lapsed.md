# An amendment moved a new repair to the jobs, because it had since been given a part

**How it showed.** The condition was `kind == "repiar" || size(parts.price) > 5`. An app created a repair with no kind, and somebody added one part. Once the spelling was amended, the record was among the jobs. A review of [the pin for such conditions](amend-moves-record-with-wider-condition.md) found it.

**Cause.** The pin lapses as soon as the condition has anything else to go by. The condition then judged the kind that the create had written to meet its misspelt form.

**Fix.** If a create pinned a condition, what it wrote to meet that is judged as what the condition now asks for. Without an amendment the two are the same.

**Test.** The story "nor does it once the record has a part, which did not decide its side" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** The record still shows the misspelt kind. Nodes and devices must upgrade together.

**Review.** The story fails without the fix. An amendment that asks for another field [still moved the record](amend-to-another-field-moves-record.md), and no longer does.
