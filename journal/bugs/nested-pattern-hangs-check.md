# A migration of 1 KB kept a node's core busy without end

**How it showed.** A check of 40 calls of `regex.replace`, each in the pattern of the last, was never answered, and went on after
its caller had hung up.

**Cause.** The compiler lowered each pattern argument twice, so the work doubled at each level.

**Fix.** It uses the argument that it has lowered already. No other argument is lowered twice.

**Test.** The case with 40 nested patterns in `TestMistakesAreExplained`, in `model/expr/cel/compile_test.go`. It never ends
without the fix.

**Cost.** None.

**Review.** Six kinds of call were nested 28 deep, in each argument of `regex.replace` among them. Each check ended within 60 ms.
