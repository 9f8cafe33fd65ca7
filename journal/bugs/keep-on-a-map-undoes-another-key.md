# To keep a side of a map undid a colleague's change to another key

**Found by** an independent test of the limits that the documents admitted.

**How it showed.** Bo added the key `seals`, and Ana changed `bolts` from 1 to 9. Bo kept his side, and `bolts` was 1 again.

**Cause.** The lost side was the loser's whole map.

**Fix.** The lost side now has the winner's changes to the keys that the loser left alone (`withOtherKeys` in `model/resolve/field/resolve.go`). A map is still one value, so the race is still a conflict.

**Test.** The story "The lost side of a map has the winner's changes to other keys" in `spec/vectors/lenses/disputes.yaml`.

**Cost.** One merge of the maps for each such conflict.
