# Any writer could make somebody else's held edit do nothing

**How it showed.** Mallory wrote a field's present value, which no rule minds, under the ticket of a supervisor's held edit. That edit was later logged as applied, with no ops.

**Cause.** A mark said only that some write to the field had been made under the ticket, and any writer can name any ticket.

**Fix.** A mark is a cryptographic digest of the value and the base. It stops only a repeat of the very write that has been applied, which the rules have then judged.

**Test.** `TestAForgedTicketStopsNoOtherWrite` in `internal/shard/space/again_test.go`.

**Cost.** Older marks match no retry.

**Review.** The test fails if the value is left out of the mark. Nothing else was tried.
