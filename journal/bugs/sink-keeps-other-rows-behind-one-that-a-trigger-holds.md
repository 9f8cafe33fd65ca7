# One row that a trigger would not delete kept other rows in the sink

**Who found it.** An independent test of the clients and connectors, by a model. Release 0.4 has it too.

**How it showed.** A trigger held one job's row for legal reasons. Another job was erased, and its row stayed for good, with its values.

**The cause.** The sink sifted a change's records by halves, but tried its removals only all together. A copy of a space removes by range, so one held row spoiled every later copy.

**The fix.** Removals are sifted by the same function. For a range, the sink first lists the rows that it would remove. Each held row is noted under its own id, which the range already spares, and the message names it. Only a trigger for the whole statement still holds all removals back.

**The test** is `TestARowThatATriggerKeepsKeepsNoOther`.

**Review.** A model read the change and ran the sink's tests, and found no fault in it. A trigger that refuses every removal now costs about two trials for each row.
