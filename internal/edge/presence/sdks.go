package presence

import (
	"context"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// maxSDKs is how many names of SDKs one home tells apart, since a name is the device's own word.
const maxSDKs = 32

// An SDKQuestion asks for the devices that cannot run a level of the expression language.
type SDKQuestion struct {
	Level   int
	Since   time.Time // devices that were last seen before this do not count
	Retired []uint32  // nor do those on these versions
}

var sdksBelow = query.Read[SDKQuestion, map[string]int]{Name: "sdks", Run: func(r *space.Reader, q SDKQuestion) (map[string]int, error) {
	devices := map[string]int{}
	for s := range latest(r, place{}) {
		// Only release 0.1 gives no name, and it is refused whatever the catalog needs.
		if s.SDK == "" || int(s.Level) >= q.Level || s.Time.Before(q.Since) || slices.Contains(q.Retired, s.Version) {
			continue
		}
		if devices[s.SDK] == 0 && len(devices) >= maxSDKs {
			s.SDK = "(others)"
		}
		devices[s.SDK]++
	}
	return devices, nil
}}

// SDKsBelow counts the devices that a question asks for, by the name of their SDK.
func SDKsBelow(ctx context.Context, c *routing.Client, q SDKQuestion) (map[string]int, error) {
	parts, err := askEachHome(ctx, c, sdksBelow, q)
	if err != nil {
		return nil, err
	}
	devices := map[string]int{}
	for _, part := range parts {
		for sdk, count := range part {
			devices[sdk] += count
		}
	}
	return devices, nil
}
