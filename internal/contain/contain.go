// Package contain keeps a bug that one request meets from stopping the node.
package contain

import (
	"log/slog"
	"runtime"
	"runtime/debug"
)

// Run returns the error of f. A mistake in f, such as a nil pointer, is logged and becomes that error. Any other panic was
// meant to stop the node, and does. What f shares with others must be unlocked and released by deferred calls.
func Run(logger *slog.Logger, f func() error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case runtime.Error:
			logger.Error("a panic was contained", "panic", cause, "stack", string(debug.Stack()))
			err = cause
		default:
			panic(cause)
		}
	}()
	return f()
}
