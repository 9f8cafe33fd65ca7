# `erase record` failed in a test on an overloaded machine

**How it showed.** The command failed once in `TestErasingAgainTakesNoChildThatTheListLacks`, which did not keep its output.

**The likely cause.** Load alone did not bring it back in 60 runs, ten at a time on two cores. To stop the node just as the command began did: in 1 of 4 runs with a stop of 12 s, and 4 of 6 with 33 s.
The node answers that no quorum answered in time, and that the request is safe to send again. A command tries again for only 5 s, which have passed by then. That is as designed, and no other failure was seen.

**The fix.** The test repeats a command that says so, and keeps the output of any other failure. It passed all 10 runs with those stops.
