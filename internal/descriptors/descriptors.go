// Package descriptors shares out the process's limit on open files.
//
// A node that cannot open its next log or table must stop, whereas a device that loses its connection only tries again.
// So the disk and the peers keep a share that connections never get. With a limit of 20,000 they keep 1,500, of which
// 1,000 are for tables, and the listener has 18,500. Devices get 18,192 of those. The rest are for the HTTP API,
// and for telling further devices to go elsewhere.
//
// That share is an estimate: a read keeps its table open, and each download has a file or a connection to the bucket.
// If the process runs out all the same, [Retry] closes connections until the disk has what it needs.
package descriptors

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// minKept is what the disk and the peers get, unless that is over half of all.
	minKept = 1500
	// maxTables bounds the tables that stay open while nothing reads them.
	maxTables = 1000

	// retryPause is the least time between two rounds of closing connections, however many callers are short.
	retryPause = 20 * time.Millisecond
	// maxRetries is enough to close every connection. A shortage that lasts longer is a leak, which a restart cures.
	maxRetries = 1500
)

func limit() int {
	const plenty = 1 << 24
	limit := syscall.Rlimit{Cur: plenty}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only on a bad argument
	return int(min(limit.Cur, plenty))
}

func kept() int { return min(limit()/2, max(minKept, limit()/16)) }

// Tables returns how many tables the store may keep open.
func Tables() int { return min(kept()*2/3, maxTables) }

// Connections returns how many connections a listener of this process can afford.
func Connections() int { return limit() - kept() }

// Sockets returns how many of those may be WebSockets that stay open.
func Sockets() int {
	all := Connections()
	return all - min(all/4, max(64, all/60))
}

var (
	shedders sync.Map // of *func()
	shedding = rate.Sometimes{Interval: retryPause}
)

// OnShortage has shed called whenever the process runs out, until stop is called. It should close some descriptors.
func OnShortage(shed func()) (stop func()) {
	shedders.Store(&shed, nil)
	return func() { shedders.Delete(&shed) }
}

// Retry calls open. While that fails for want of a descriptor, it has some closed, and calls it again.
func Retry[T any](open func() (T, error)) (T, error) {
	for retries := 0; ; retries++ {
		opened, err := open()
		if retries == maxRetries || !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return opened, err
		}
		shedding.Do(func() {
			for shed := range shedders.Range {
				(*shed.(*func()))()
			}
		})
		time.Sleep(retryPause)
	}
}
