package census

import (
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The key is one byte of a hash, so whoever makes up names can fill only 256 rows of a home.
var strangerRows = space.NewKind('f', "unverified devices") // slot -> the last Sighting that fell in it

// recordUnverified notes a token that failed its check. It leaves alone all that a good token has said of the device.
func recordUnverified(tx *lead.Tx, s Sighting) {
	var known Sighting
	if !tx.Decode(sightingRows, s.key(), known.read) {
		tx.Put(strangerRows, string([]byte{byte(xxh3.HashString(s.key()))}), wire.Freeze(s.append(nil)))
		return
	}
	if known.Refusal = s.Refusal; !s.Claimed.Time.IsZero() {
		known.Claimed = s.Claimed
	}
	Adopt(tx, known)
}

// Strangers ranges over the latest devices that were refused before they had ever shown a good token for their subject.
func Strangers(r *space.Reader) iter.Seq[Sighting] { return scan(r, strangerRows, "") }
