# The example app and the console

Each bug was first seen in Chromium, by the test that now guards it. [Typed text](../typed-text.md) has the design for N10 and N11.

| | Bug | Closed | How | Test |
|---|---|---|---|---|
| N10 | Typed text is lost when a colleague deletes or reassigns the inspection | Told and kept | The text is listed as not saved, outlasts a reload, and can be saved after a restore. Sign-out and the record's erasure remove it | [drafts](../../examples/test/drafts.test.ts) |
| N11 | Typed text is lost on a reload | Fixed | A draft is stored at each keystroke, and saved at the next launch. The Expo example stores its form too, which no test runs | The same |
| N12 | The console says "Kept" while the record holds another value | Fixed in the console. A part is open for the SDKs and HTTP | The console compares the winner with the record, and names the later value before the press and after it | [settling](../../js/console/test/settling.test.ts), [shapes](../../js/console/test/shapes.test.ts) |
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

The SDKs send the same settlement, and report only that it is applied. **But in the first conflict their `set`, and that of HTTP, is 101 or 102, and neither keep gives that.** This was played over HTTP, and read in the code of both clients. An app can tell by comparing `won.set` with the record, as the example does and the guides now say. A mark on the conflict itself would close it, and needs both clients, the vectors and the lab's judges. That is not done.
