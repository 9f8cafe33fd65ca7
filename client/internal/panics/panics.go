// Package panics lets a library that holds the client survive a panic in one of the client's own goroutines.
// In a Go program nobody sets a handler, and a panic ends the process as usual.
package panics

import "sync/atomic"

var handler atomic.Pointer[func(cause any)]

// Handle sets the function that is told of every caught panic. It runs on the goroutine that panicked.
func Handle(handle func(cause any)) { handler.Store(&handle) }

// Catch is deferred first by each goroutine and timer of the client.
// After a panic it never returns, so that nobody who waits for the goroutine takes its work for done.
func Catch() {
	if handle := handler.Load(); handle != nil {
		if cause := recover(); cause != nil {
			(*handle)(cause)
			select {}
		}
	}
}
