# The judge of sums blamed the server for two right figures

**How they showed.** Two short fault runs failed P1. In one, seven changes added up to -1837.6, and the sum read 12.37. In the other, one edit created a record twice, with 46,209 and then 46,218, and the judge wanted their total.

**The first cause.** A figure that was typed over a wrong lens stands as typed, with a conflict, if its difference would take the sum below zero. [The specification](../../spec/server.md#7-doubts) says so, and the judge had never been told.
It showed only when a run amended its lens early. The judge now allows that figure, but only after an amendment of the field's own lens, over a base that the sum did not hold. In a step it also demands the conflict. After a repair it does not.

**The second cause.** The judge took the second create for one that had seen nothing of its record, since a rejected delete lay under it. The server asks that only of a record which existed before the edit.

**A wrong guess.** We first let any second write of a slot in one edit count as having seen the first. That made three right merges of texts and sets fail. Narrowed to sums it passed both histories, but a story showed it wrong: if a colleague has made the record, the server adds both figures, with conflicts.

**The tests** are in [`sums_test.go`](../../lab/judge/sums_test.go). Each has a spoiled record that must still be found.
