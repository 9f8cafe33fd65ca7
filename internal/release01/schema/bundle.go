package schema

import (
	"maps"
	"slices"
)

// A Bundle is what an app carries so that it works before it has ever connected: its version, and
// every version that this one needs, oldest first.
type Bundle struct {
	Version  uint32     `json:"version"`
	Versions []*Version `json:"versions"`
}

// Bundle returns the bundle for an app at version n. It is empty if n is not published.
func (c *Catalog) Bundle(n uint32) Bundle {
	b := Bundle{Version: n}
	needed := map[uint32]bool{n: true}
	for _, v := range slices.Backward(c.Versions()) {
		if needed[v.Number] {
			b.Versions = append(b.Versions, v)
			for _, source := range v.needs() {
				needed[source] = true
			}
		}
	}
	slices.Reverse(b.Versions)
	return b
}

// needs returns the versions without which v cannot be read. It adds to v's sources, which are hashed into
// fingerprints and so cannot change, the version of every slot that a formula reads or has a create write.
func (v *Version) needs() []uint32 {
	numbers := v.sources()
	for _, f := range v.Formulas {
		for _, in := range f.Inputs {
			numbers = append(numbers, in.Slot.Version(), in.Via.Version(), in.Key.Version())
		}
		for _, set := range slices.Concat(f.Then, f.Else) {
			numbers = append(numbers, set.Slot.Version())
		}
	}
	return numbers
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
