# The source does not know that a later version has made a field a sum

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The source wrote at version 1, and version 2 said `merge: sum`. A new column then doubled the figures, an edit that an admin applied counted twice, and write-back took a sum back after a restore.

**The cause.** The cluster merges a field by the rule of the newest version that has it. The source read the rule of its own version.

**The fix.** The source asks the same function as the cluster, `Translator.MergeRule`, and asks again whenever the catalog changes. See `noteMerges` in `internal/ops/source/short_sums.go`.

**The test** is `TestAFieldThatALaterVersionHasMadeASumIsOne`.

**The cost.** A source that writes nothing back now reads the catalog each second too. For up to that second after a publication it goes by the former rule.
