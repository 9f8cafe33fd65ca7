# A tablet keeps erased values after a launch of the SDK of release 0.3

**Who found it.** The finder is not recorded here. The story below is that of its script.

**How it showed.** An app is killed just as it hears of an erasure. It is put back to release 0.3, which refuses the newer store, and is then updated again. After a sync, its file still holds the erased values. The control leaves out the launch of 0.3. The script is `lab/open/leads/refused-launch-of-the-old-sdk-keeps-erased-values-for-good.mjs`.

**The cause** was not traced further during the fixes to access, so this page names no function. The two designs below concern the store's marks and its [padded rows](../erasing-without-vacuum.md).

**It is open.** No fix has been tried. One design keeps the marks under names that release 0.3 ignores, which needs a new format of the store. The other sweeps the padded rows that no chunk names.
