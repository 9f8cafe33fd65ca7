// Package field resolves one write to one field: the slots that lenses connect. It serves records and the items of arrays alike.
//
// Ana changes "12 Elm, Dover" to "14 Elm, Dover", and has not seen Cleo's change of the city to Hull. [Graph.Resolve] then takes these steps:
//
//   - It cuts the write into changes, by comparing its base with its value: here, only the street (changes.go).
//   - If the op has arrived late, it drops the changes that would undo later work (late.go).
//   - It makes the other changes in the present state, which gives "14 Elm, Hull" (put.go, sum.go).
//   - It finds the smallest cell that gives that result (resolve.go).
//   - It reports each claim that the write has ended unseen, and adds the write's own claims (claims.go, pieces.go).
//
// A claim is a change that still stands, with the op that made it. A [Book] holds a field's claims.
// spec/server.md states the rules.
package field
