# An SDK form deleted a nested entry that its values kept

**Who found it.** An independent test of the clients and connectors, by a model. Release 0.4 has it too.

**How it showed.** A form removed a step, added its check to another step, and put the first step back without that check. The check was deleted from the other step.

**Cause.** A step that comes back is compared with what it had when it was taken out, and whatever it lacked was deleted, wherever that was.

**Fix.** It leaves an entry that this device has since put below another parent.

**Test.** [put-back.test.ts](../../js/client/test/put-back.test.ts).

**Cost.** About 60 bytes of the SDK.
