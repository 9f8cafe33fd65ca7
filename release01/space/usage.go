package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A Usage counts the applied edits that one version wrote to a space.
type Usage struct {
	Version uint32
	Edits   uint64
}

func (u *Usage) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, u.Version), u.Edits)
}

func (u *Usage) read(r *wire.Reader) { u.Version, u.Edits = r.Uint32(), r.Uint() }

// countEdits adds the applied edits of a change to usage, which it may change in place.
func countEdits(usage []Usage, change *wire.Change, applied uint64) []Usage {
	if change.IsPurge() || change.IsMove() {
		return usage
	}
	i := slices.IndexFunc(usage, func(u Usage) bool { return u.Version == change.Version })
	if i < 0 {
		i, usage = len(usage), append(usage, Usage{Version: change.Version})
	}
	usage[i].Edits += applied
	return usage
}

// isApplied reports whether a body from a space's log is that of an edit which was applied there.
func isApplied(body string) bool { return !wire.Rejected(body) && !wire.Forwarded(body) }

// Usage counts every edit ever applied to the space, by version. Sealing keeps the counts in the
// header, so this reads only the loose entries, and trimming the log loses nothing.
func (v *View) Usage() []Usage {
	usage := slices.Clone(v.usage)
	for change := range v.Log(v.sealed) {
		var applied uint64
		for _, body := range change.Edits.All {
			if isApplied(body) {
				applied++
			}
		}
		usage = countEdits(usage, change, applied)
	}
	return usage
}
