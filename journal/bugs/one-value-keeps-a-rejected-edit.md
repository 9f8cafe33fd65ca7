# A text or a number kept what a rejected edit had put in it, with no conflict

**Found by** a review of the limits that the documents admitted.

**How it showed.** Ana changed "open" to "open approved", which was rejected, and then to "open approved today". The record kept "approved". After a rejected swap of "Lee Ada" to "Ada Lee", her correction to "Ida Lee" changed the wrong part.

**Cause.** One value stood as it was written, whatever its base. The swap looked just like a base that was read through a lens which had swapped the parts, and the resolver did not ask whether there had been a rejection.

**Fix.** The leader keeps rejected edits. The resolver now asks whether the author had one to that field on show, when no unseen write explains a base, and puts the answer in the op's note, so that a repair decides alike. The swapped text then stays whole. A value that keeps something of the rejected one has a conflict, which offers the value as it was. The fields of items follow the same rule.

We did not merge the words instead. "Pump A", a rejected "Valve B" and then "Valve C" would give "Pump C", which nobody wrote. Nor is every such write doubted, since most are corrections of the very value that was rejected.

The first form of this fix asked only whether the author had any unread rejection, and took no account of why. In two of six fault runs it gave a needless conflict to a base that had been read through a wrong lens. An independent test got one for each correction of a phone number or a depth that a rule had refused. Now the rejected edit must have written the field. If a rule refused it, only a value that takes nothing of it back is doubted, and none in a field that was empty.

**Test.** [rejected.yaml](../../spec/vectors/lenses/rejected.yaml), [refused_test.go](../../model/resolve/refused_test.go) and [on_rejected_test.go](../../internal/shard/decide/on_rejected_test.go).

**Cost.** A number that only rises, such as a time in milliseconds, has a conflict if it is saved on top of a rejected edit that had changed it too. Only a rejection in the space that decides the write counts.

The doubt about a number [has since been taken back](racing-withdrawals-are-a-conflict.md).
