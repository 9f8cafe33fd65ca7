package schema

import (
	"maps"
)

// A Bundle is what an app carries so that it works before it has ever connected: its version, and
// every version that this one needs, oldest first.
type Bundle struct {
	Version  uint32     `json:"version"`
	Versions []*Version `json:"versions"`
}

// WithBundle returns c with the bundled versions that it lacks. Where the fingerprints agree, c's
// lenses win. Where they differ, the app must still be able to read its own data, so the bundle
// wins, and c's versions from that number up are left out.
//
// The result is for reading records. Apply further entries to c, and add the bundle again.
func (c *Catalog) WithBundle(b Bundle) *Catalog {
	next := c.clone()
	for _, v := range b.Versions {
		if known := next.Version(v.Number); known != nil && known.Fingerprint != v.Fingerprint {
			maps.DeleteFunc(next.versions, func(n uint32, _ standing) bool { return n >= v.Number })
		}
		if next.Version(v.Number) == nil {
			next.versions[v.Number] = standing{Version: v}
		}
	}
	return next
}
