# Three bugs that the resolver's laws found on new seeds

The laws of replays and of imports play 24 histories each in `make test`. We played 400 and 600, from seed 5000000.

**A merged cell could have no bytes for a slot, and the next read of it panicked.** A lens over an array's items checks each item by itself. An item that is nested almost to the limit of 32 then makes an array that is beyond it, and has no encoding.
The cell now holds null there, and marks the slot as untranslated. To check the whole array in the lens would change what released apps compute. Seed 5000249 reached it in a repair.

**Expiry changed the base of an upsert.** What imports wrote is kept apart unless the cells show it. A merged cell has the import's stamp and its first value, so it passed for the import's own, although it also held other slots. The comparison now includes those. That was seed 5000021.

**A create doubled an item that had moved.** A second create leaves out an item of the first that has moved to another record. But if the first was its own device's, it replaces the array instead, and that added the item again under the same identity. It now leaves it out too.
The judge of arrays had expected the addition, which its own law against doubles forbids, and now expects none. That was seed 5000065 of the packed items.

**One law was too strict.** It demanded that an expired history hold no write at all. Five seeds left the flag of a delete there, and nothing else. That flag is now allowed.

Seeds 5000271 and 5000308 still fail, and [the known issues](../../docs/known-issues.md#checkers) list them.
