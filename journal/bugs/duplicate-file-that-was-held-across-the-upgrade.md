# Colleagues were refused a file whose edit was held across the upgrade

**Who found it.** A model that reviewed [the proofs of files](../kept-references.md). No release has it.

**How it showed.** Under release 0.4, Ana attached a manual that the space had already, so she sent no bytes. A broken rule held her edit until after the upgrade. It was then applied, and her colleague with a part was refused the manual.

**The cause.** Her reference was doubted when it was applied. Her upload had ended under a release that notes no proofs, so nothing would end that doubt.

**The fix.** An edit that has been held since before the upgrade is not doubted. It is treated as it would have been without the hold. That gives nothing away, since under release 0.4 its author could fetch any file of the space.

**The test** is `TestAnEditThatWasHeldBeforeTheUpgradeNeedsNoProofOfItsFiles`.

**What it costs.** One read when a held edit names a file that its author has not proved.

**What is left.** By reading, a restore can lose the proof of a duplicate. If the device no longer has the bytes when its edit returns, the doubt stays. To believe every returning edit would let a changed app name any file in a cluster that has ever been restored.

[A script](../../lab/open/admitted/duplicate-file-is-refused-to-colleagues-after-a-restore.mjs) has since shown that on a real node. The colleague gets 404, although the author's upload ends with no error.
