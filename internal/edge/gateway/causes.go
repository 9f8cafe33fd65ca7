package gateway

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These are the reasons for which a connection is closed. None is a verdict, so the device keeps its queue.

var tokenExpired = &wire.Close{Cause: wire.NeedsAuth, Reason: "the token has expired"}

func restored(epoch uint64) *wire.Close {
	return &wire.Close{Cause: wire.Restored, Reason: "the cluster may lack edits that this device has seen", Epoch: epoch}
}

func held(format string, args ...any) *wire.Close {
	return &wire.Close{Cause: wire.Held, Reason: fmt.Sprintf(format, args...), Wait: jitter(heldWait)}
}

func differentCluster(format string, args ...any) *wire.Close {
	return &wire.Close{Cause: wire.DifferentCluster, Reason: fmt.Sprintf(format, args...), Wait: jitter(heldWait)}
}

func upgradeRequired(format string, args ...any) *wire.Close {
	return &wire.Close{Cause: wire.UpgradeRequired, Reason: fmt.Sprintf(format, args...)}
}

func malformed(format string, args ...any) *wire.Close {
	return &wire.Close{Cause: wire.Malformed, Reason: fmt.Sprintf(format, args...), Wait: jitter(busyWait)}
}

func busy(reason string) *wire.Close {
	return &wire.Close{Cause: wire.Busy, Reason: reason, Wait: jitter(busyWait)}
}

// elsewhere names no wait, so the device backs off by itself: briefly if another node can serve it, and for longer if none can.
func elsewhere(reason string) *wire.Close { return &wire.Close{Cause: wire.Busy, Reason: reason} }

// jitter returns from a half to one and a half times d, in milliseconds, so that devices that are
// told to wait together do not come back together.
func jitter(d time.Duration) uint64 { return uint64((d/2 + rand.N(d)).Milliseconds()) }
