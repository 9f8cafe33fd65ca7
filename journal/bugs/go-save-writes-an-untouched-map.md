# A Go save undid a change to a map that it had never touched

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** A form changed only the title. Its edit also wrote a whole map of objects, and undid a colleague's work there, with a conflict.

**Cause.** The generated types spell a member's absent field as null, and only an array's items were compared with that in mind.

**Fix.** A form's value is no change if it equals what was shown by the rule of its type.

**Test.** `TestNullForAnAbsentFieldOfAMapsMemberIsNoChange` in `client/save_test.go`.

**Cost.** None.
