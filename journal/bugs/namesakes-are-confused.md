# An edit can reach the wrong one of two moved items that have one id

**How it showed.** Jobs a and b each had a part `p`. After four or five offline moves and changes of those two, 5 of 20,000 random histories ended wrongly, with no conflict. A change had gone to the other part, a move had been dropped, or a part had been doubled.

**Cause.** A departure names an item by its id, and a move gives that a suffix only while its author sees a namesake. There are three ways to go wrong.

- Two devices make the same move, and only one adds the suffix. The server keeps the first id, and the second device's next edit names the namesake.
- Both items leave one record in turn, under the same id. The second departure supersedes the first.
- A relocated change gives its item an id that another has in the same write, where only a rejected edit had put that one. The array is then stored whole.

**Fix.** None yet. [Three other causes](move-after-two-rejected-moves.md) have been fixed, and no fix for these has been tried. The first two need a departure to say which of two namesakes it is of. Items whose ids are unique in their space are not affected.

**Test.** `TestAnEditReachesItsOwnItemHoweverNamesakesHaveMoved` in `model/lens/known_test.go` has one history of each kind, and is expected to fail.

**Cost.** None.
