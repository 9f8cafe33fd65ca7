package compat

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/lab/faults/overlay"
)

// laterField is Go source for a tagged field that this release does not know.
const laterField = `"\x63\x05later"...`

func replace(file, old, new string) []overlay.Change {
	return []overlay.Change{{File: file, Old: old, New: new}}
}

// lengthen appends laterField to the bytes of an expression.
func lengthen(file, bytes string) []overlay.Change {
	return replace(file, bytes, "append("+bytes+", "+laterField+")")
}

// lengthenMethod appends laterField to the bytes that a method returns.
func lengthenMethod(file, receiver, name string) []overlay.Change {
	head := func(name string) string { return "func (" + receiver + ") " + name + "() []byte {" }
	return replace(file, head(name), head(name)+" return append("+receiver[:1]+".shorter(), "+laterField+") }\n"+head("shorter"))
}

// nextRelease changes this release in each of the ways that spec/compatibility.md allows.
var nextRelease = slices.Concat(
	// A merge rule: where two people add words in one place, the later one's come first.
	replace("model/threeway/text.go", "return t.merge(false)", "return t.merge(true)"),

	// Frames: a new kind, new last fields, new details and a capability. A Change is also an entry of the log.
	replace("internal/edge/gateway/hello.go", "\tc.welcome(grant)\n", "\tc.welcome(grant)\n\tc.enqueue(\"\\x78\\x05later\")\n"),
	lengthen("model/wire/change.go", "AppendString(f.Results.Append(f.Edits.Append(b)), f.Via)"),
	lengthen("model/wire/server.go", "appendPacked(b, f.Entry)"),
	lengthen("model/wire/verdicts.go", "appendFields(b, verdictEarlier, v.Earlier, AppendCursor)"),
	lengthen("model/wire/record.go", "appendTextField(b, recordHome, record.Home)"),
	lengthen("model/wire/result.go", "appendTextField(b, effectSpace, e.Space)"),
	replace("model/wire/result.go", "e.Opened, AppendConflict", `e.Opened, func(c *lens.Conflict, b []byte) []byte {
		longer := *c
		longer.Extra = "\x63\x05later"
		return AppendConflict(&longer, b)
	}`),
	replace("model/wire/frame.go", "OurCapabilities Capabilities = ", "OurCapabilities Capabilities = 1<<40 | "),

	// A command, and a call between nodes with its answer.
	lengthenMethod("internal/shard/command/transaction.go", "t *Transaction", "Encode"),
	lengthenMethod("internal/shard/decide/request.go", "q *Request", "Encode"),
	lengthenMethod("internal/shard/decide/request.go", "a *Reply", "encode"),

	// A stored row: a writer's receipts repeat its next number. The row is unreadable if an older leader has left that stale.
	replace("internal/shard/decide/receipts.go", "appendSpans(wire.AppendCursor(&rs.expired, b), rs.recent)",
		"wire.AppendString(append(appendSpans(wire.AppendCursor(&rs.expired, b), rs.recent), 99), space.Number(rs.next))"),
	replace("internal/shard/decide/receipts.go", "rs.expired, rs.recent = wire.ReadCursor(&r), readSpans(room, &r)\n",
		"rs.expired, rs.recent = wire.ReadCursor(&r), readSpans(room, &r)\nif r.More() && (r.Uint() != 99 || r.Text() != space.Number(rs.next)) { r.Fail() }\n"),

	// What neither an older node nor an older SDK could ignore: strings.quote, in a new level of the expression language.
	replace("model/expr/functions.go", "\t\"lowerAscii\":", "\t\"quote\": unary(func(s string) string { return `\"` + s + `\"` }),\n\t\"lowerAscii\":"),
	replace("model/expr/cel/calls.go", "lowerAscii upperAscii", "lowerAscii upperAscii strings.quote"),
	replace("model/expr/node.go", "const Level = ", "const Level = 1 + "),
	replace("model/expr/node.go", "level = Level + 1\n\t\t}", "level = Level + 1\n\t\t} else if n.Op == \"quote\" { level = max(level, Level) }"),
	replace("internal/replication/peer/handshake.go", "Newest: 22}", "Newest: 23}"),
	replace("internal/replication/cluster/gates.go", "19},\n}", "19},\n{\"level 2 of the expression language\", 23},\n}"),
)

// buildNext returns the binary of the next release.
func buildNext(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "shapeshift")
	if printed, err := overlay.Go(t.Context(), nextRelease, "build", "-o", binary, "./cmd/shapeshift"); err != nil {
		t.Fatalf("nextRelease must be fitted to the source: %v\n%s", err, printed)
	}
	return binary
}
