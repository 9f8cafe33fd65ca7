# A restored Go form's change to a sum conflicts with itself

**Who found it.** An independent test of the clients and connectors, by a model.

**How it showed.** A Go or Kotlin form is restored after a relaunch, and a colleague has added 1 to its sum. Its save merges to 56, but opens a conflict whose sides are both that edit. To keep the lost side gives 55, which drops the colleague's addition. See `lab/open/native/restored-go-form-conflicts-with-itself-over-a-sum.mjs`.

**The cause** has been read in the code, and not proved by a fix. `sawOnlyBase` in `model/lower/record.go` leaves the write with no cursor, so `isDoubtful` in `model/resolve/field/sum.go` doubts it. The model that rewrote the clients' saves also concluded that the resolver opens the conflict, for a write to a sum with `Except{slot, NoCursor}`.

**It is open.** The rewrite of saves did not end it, and no fix has been designed.
