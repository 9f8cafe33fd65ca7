# The example app and the console

Each bug was first seen in Chromium, by the test that now guards it. [Typed text](../typed-text.md) has the design for N10 and N11.

| | Bug | Closed | How | Test |
|---|---|---|---|---|
| N10 | Typed text is lost when a colleague deletes or reassigns the inspection | Told and kept | The text is listed as not saved, outlasts a reload, and can be saved after a restore. Sign-out removes it, as does the erasure of its record or field | [drafts](../../examples/test/drafts.test.ts) |
| N11 | Typed text is lost on a reload | Fixed | A draft is stored at each keystroke, and saved at the next launch. The Expo example stores its form too, which no test runs | The same |
| N12 | The console says "Kept" while the record holds another value | Fixed | The console compares the winner with the record, and names the later value before the press and after it. Both clients and HTTP give that value as `current` | [chains](../../lab/bugs/conflict-follows-its-record.test.js), [settling](../../js/console/test/settling.test.ts), [shapes](../../js/console/test/shapes.test.ts) |
| N13 | Work in a deleted record reads "It sees nothing of this" | Fixed | A history's event has `hidden`, its translation as if the record were live | [history](../../js/console/test/history.test.ts) |
| N13 | An edit that an admin applied again names only its author | Fixed | It says that an admin applied it, and where it had been rejected. Only the node's log has the admin's name | The same |
| N13 | After Restore the top card still says deleted | Fixed | The card is read again after each action on the page | The same |
| N13 | A moved record's edits are called trimmed | Fixed | Each former space's part is shown, and a write is called trimmed only if the server says that the log is | The same |

## Who was wrong in N12

Three writers leave two conflicts: 101 under 102, and 102 under 103. Over HTTP, with the third writer having seen neither of the others:

| Keep | The record then holds | The conflicts then |
|---|---|---|
| 101 in the first | 103 | 102 under 103, and a new one, 101 under 103 |
| 102 in the first | 103 | 102 under 103 |
| 102 in the second | 102 | 101 under 102 |
| 103 in the second | 103 | 101 under 102 |

The server follows [its specification](../../spec/server.md): to keep a winner writes nothing. To write 102 there would undo work that the keeper may never have seen. No value is lost in any row, so the fault was the console's word.

The SDKs send the same settlement. In the first conflict their `set`, and that of HTTP, is 101 or 102, and neither keep gives that. So the conflict also has `current`, which is 103.

## A second reading

**The chain of conflicts** had been left with a weaker promise in the guides. There were two ways to close it:

| Option | Verdict |
|---|---|
| Put 103 in both sides' `set` | No. An app that prints "Bo's `won.set` replaced your `lost.set`" would credit Bo with Cy's value, and Ana's 101 would be nowhere in her version's units. For a text that merges, only the leader can work out what a keep gives |
| Add `current`, only while the fields differ from `won.set` | Chosen. To keep the winner writes nothing, so this is exact for that side. Old programs get what they got |

It is tested for a field, an item, a row and a row that has gone, in the SDK and over HTTP, and for a field in Go. If the field is changed and then changed back, there is no `current`, yet a keep of the lost side still gives way. That opens a new conflict, so the keeper is told.
Nodes pass answers as JSON and ignore members that they do not know, so neither `current` nor `hidden` needs a gate. Both are missing from an answer that a node of 0.3 has handled. The console therefore still compares for itself.

**Drafts,** in Chromium. [Typed text](../typed-text.md) has the rules.

| Story | What came | Now |
|---|---|---|
| A draft outlives its save, and a colleague rewords its words | The words were added again | It is listed |
| The same, with a delete, a restore and "Save it now" between | The words were added again | It stays listed |
| `localStorage` is full | An uncaught error at each key. By the code, text that could not be saved was then lost | A warning, and the text is saved or listed |
| The draft's field is erased | The text stayed, by the code. The test was not run without the change | Only a notice stays |
| A second tab watches 20 saves and 20 withdrawals | Nothing wrong | The same |
| A draft of one part of an object is listed | By the code, it kept the other parts too | It keeps only its own |

**`hidden`** leaked nothing: [its test](../../lab/bugs/hidden-work-in-a-history.test.js) erases a field and a field of items, reads at the retired version, and reads one row of two. It was missing from the OpenAPI document.

**Changed tests.** Those in shapes.test.ts and app.test.ts are as strict as before. The draft that outlives its save has its first story back. The test of a page that has gone now comes back offline, since a tablet that has already heard of the colleague's value lists the draft instead.

**With a node of 0.3,** played with this console on that release, every history failed with "there is no parameter departed". That can happen behind a load balancer during an upgrade. The console now sends it only for a record with former spaces. Such a node still gives no `hidden` and no former spaces, so those rows read as they did in 0.3.

**`make test-native`** bundles the Expo example for both platforms, and the conformance program passes on Hermes. On a busy machine it first timed out, and once counted 1,015 of 1,502 pending edits. It had connected before it counted, so it now counts first. The limits are unchanged.
