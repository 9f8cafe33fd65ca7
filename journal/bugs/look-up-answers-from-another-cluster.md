# A look-up answered from a different cluster

**Found by** an independent test of earlier leads, by a model.

**How it showed.** The app's URL came to name another cluster with the same schema and key. `lookUp` returned that one's record.

**Cause.** Nothing in an HTTP request or answer named the cluster.

**Fix.** Every answer to an admitted caller has `Shapeshift-Cluster`, and both clients take one with another id for no answer. A parameter or a request header would be refused by a node of 0.4, or by its CORS policy.

**Test.** `TestALookUpTakesNoAnswerFromAnotherCluster` in `client`, `TestAnAnswerNamesItsCluster` in `internal/edge/api`, and `js/client/test/turns.test.ts`.

**Cost.** Nothing.
