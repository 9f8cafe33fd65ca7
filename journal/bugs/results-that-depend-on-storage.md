# Two conflicts that depended on how things were stored

`TestShortcutsGiveTheResultsOfTheFullSteps` failed on seeds 2026 and 4038, with the shortcuts on or off. In both the test's model was right and the server was wrong. Neither lost a value.

**A later version changed the past (seed 2026).** A field merged as text until a migration made it a reference that cascades, and such a field has no merge setting. `MergeRuleAsOf` asked whether any version ties records by the slot, including versions after the time in question.
So a record whose claims were derived again from its history had claims on whole values, where one that stayed in memory had claims on words. The next overwrite then showed a different lost side in its conflicts. We first suspected the retry that met the difference, which had no part in it.
A slot now knows the first version that ties by it.

**A receipt was read past its end (seed 4038).** Edits that are rejected together for one reason share a receipt. An op says which of another writer's edits it had on show, but the server counted every edit in a receipt that began among those.
A text could then be put in doubt for resting on a rejected edit that it did not claim to rest on, and only if the rejected edits had come in one push. The receipt is now cut at the last edit on show.

Each has a test of its own, since a seed's history changes with the generator.
With both fixes, about 560 seeds from 2000, 4000 and 6000 on show no difference.
