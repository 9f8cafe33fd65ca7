# A browser that is over its quota can be launched again without its acknowledged edits

**Who found it.** It was a known issue of release 0.4, for which a model wrote a script in an independent test.

**How it showed.** After the launch, the device lacks edits that the server had acknowledged, until it has synced. `lab/open/admitted/full-browser-relaunches-without-its-acknowledged-edits.mjs` failed in one of two runs. In the other, its edits were still pending, so one pass proves nothing.

**The cause** has not been proved by a fix. The design below places it in the calls of `Store.discard`, in the SDK's `sync/connection.ts` and `sync/relay.ts`.

**It is open,** and no fix has been tried. The design is to make those calls depend on `navigator.storage.estimate()`. The hard part is to know the size that the records will take.
A later reading found a price too. Edits that are not discarded keep the storage over its quota, so no new edit can be saved. Today the device can go on saving, and `details.storage` says that records may be missing.
