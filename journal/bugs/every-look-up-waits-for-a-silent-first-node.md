# Every look-up waits for a silent first node

**Who found it.** The author of [the fix for a silent zone](device-waits-behind-a-silent-zone.md) named this remainder. An independent test of that fix, by a model, showed it in the SDK. It was not played on release 0.4.

**How it showed.** While the first node in the app's list was silent, each `lookUp` waited 10 s. The script is `lab/open/core/every-look-up-waits-for-a-silent-first-node.mjs`.

**The cause** was read in the code. `lookUp`, in `js/client/src/sync/look-up.ts`, always begins with the first URL. The fix's author says that the Go client does the same, but that has no script.

**It is open.** The proposal is to begin with the node to which the device is connected. Nobody has tried it.
