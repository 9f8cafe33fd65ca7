# The audit misjudged two kinds of write on top of a rejected one

**How it showed.** Two short runs of the audit failed, of about fifty. In one, six reads had `notes` with the items of two writes, where the audit wanted only the later. In the other, an edit to `serial` "is logged without its bases".
Each time a tablet had made the edit on top of one that was then rejected, because its work had been deleted.

**Cause.** The check was wrong, by section 8.9 of the specification. A write of JSON on top of a rejected edit makes only its own change, and the model did that only for fields that have a lens.
And the correction of a rejected part may be logged with the base of the rejected write, or [with none](correction-overwrites-the-same-value.md), while the model knew only the device's own base.

**Fix.** The model rebases `notes` if its writer had missed no write to it. Its merge is written from the specification, and agreed with the SDK's on 3,120 combinations of values.
The audit also records the logged bases. It takes another base for a part only if rejected writes of that device had led to its own, and fails P15 unless the record held the value that the rule asks for.
Both recordings pass, once they are given the bases from the logs on their disks.

The model still does not know that a server may take rejected changes out of a member of `notes`. That takes three writes in a row to one member by one device, and no run has met it.

**Test.** "JSON on top of a rejected edit makes only its own change, unless it has missed a write" and "the correction of a rejected part may have another base only if the record holds that", in `lab/audit/probes/checker.test.js`.

**Cost.** None to the product.
