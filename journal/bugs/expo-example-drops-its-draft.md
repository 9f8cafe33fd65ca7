# The Expo example dropped its stored draft once the record had gone

**Who found it.** A model, by reading, while it mended [typed text](../typed-text.md) in the Fernhollow app.

**How it showed.** If a colleague deleted or moved an inspection whose form was open, the text stayed only on the screen. It was lost if the system then ended the app.

**Cause.** A record that has gone may have been erased, and the device does not say which. The example assumed the worst.

**Fix.** The draft stays stored. Once the device is synced, the app asks the server, follows any moves, and drops the stored draft only if the inspection has been erased.

**Test.** [expo-example.test.ts](../../js/client/test/expo-example.test.ts) puts that question to a real node. The screen is type-checked, but no test runs it, so we have not seen the old behaviour fail a test.

**Cost.** A request whenever the device has synced with such a form open. An erased inspection's draft stays stored until then.
