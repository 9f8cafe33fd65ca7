package files

import (
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Mentions are the hashes in some values. One is true if it is in a reference. A bare hash may name a file too, since a lens can
// make a reference of it.
type Mentions map[string]bool

// Add adds the hashes in some encoded values, and keeps none of their memory.
func (m Mentions) Add(encoded string) Mentions {
	schema.EachLoneHash(encoded, func(hash string) {
		if _, ok := m[hash]; !ok {
			m[strings.Clone(hash)] = false
		}
	})
	for _, hash := range schema.HashesOfRefs(encoded) {
		m[strings.Clone(hash)] = true
	}
	return m
}

// AddLost adds the hashes that some encoded values had, and no longer have.
func (m Mentions) AddLost(before, after string) {
	had := Mentions{}.Add(before)
	if len(had) == 0 {
		return
	}
	left := Mentions{}.Add(after)
	for hash, isRef := range had {
		if _, isLeft := left[hash]; !isLeft {
			m[hash] = m[hash] || isRef
		}
	}
}

type catalogHashes struct {
	catalog *schema.Catalog
	hashes  Mentions
}

var lastCatalog atomic.Pointer[catalogHashes]

// InCatalog returns the hashes that a catalog's defaults and lenses could give any record. Nothing may change the result.
func InCatalog(catalog *schema.Catalog) Mentions {
	if last := lastCatalog.Load(); last != nil && last.catalog == catalog {
		return last.hashes
	}
	encoded, _ := json.Marshal(catalog.Entries()) // they were stored so
	hashes := Mentions{}.Add(wire.Freeze(encoded))
	for hash := range hashes {
		hashes[hash] = false // most spaces do not have it
	}
	lastCatalog.Store(&catalogHashes{catalog, hashes})
	return hashes
}

func now() uint64 { return uint64(max(time.Now().UnixMilli(), 1)) }

// Expect lets a space have the files that something from another space mentions. The mover is "" if it has no daily quota.
func Expect(tx *lead.Tx, from, mover string, mentions Mentions) {
	for hash, isRef := range mentions {
		f := Read(tx.View, hash)
		if f.Erased && !isRef {
			continue
		} else if f.Generation == 0 {
			f.Begin(now())
			f.IsGuess, f.Mover = true, mover
		} else if slices.Contains(f.Sources, from) && !f.IsGuess {
			continue
		}
		if f.IsGuess = f.IsGuess && !isRef; !slices.Contains(f.Sources, from) {
			f.Sources = append(f.Sources, from)
		}
		Put(tx, f)
	}
}

// AddLent adds the hashes of the files that a space has lent.
func (m Mentions) AddLent(v *space.View) Mentions {
	for f := range After(v, "") {
		if f.IsLent {
			m[strings.Clone(f.Hash)] = true
		}
	}
	return m
}

// HasRoom reports whether a space could expect some files and stay within a quota. Their sizes are not known yet, so each counts as the least.
func HasRoom(v *space.View, mentions Mentions, quota uint64) bool {
	var more uint64
	for hash, isRef := range mentions {
		if isRef && Read(v, hash).Generation == 0 {
			more += overhead
		}
	}
	return more == 0 || quota == 0 || ReadTotals(v).Bytes+more <= quota
}

// Lend marks the files that an edit refers to, as it leaves to follow its record. Its device will upload them here.
func Lend(tx *lead.Tx, body string) {
	for _, hash := range schema.HashesOfRefs(body) {
		if f := Read(tx.View, hash); !f.IsLent || f.Erased {
			f.Begin(now())
			f.IsLent = true
			Put(tx, f)
		}
	}
}

// LendCopied marks those of some files that the space has, as a move copies a record which names them and stays.
func LendCopied(tx *lead.Tx, mentions Mentions) {
	for hash := range mentions {
		if f := Read(tx.View, hash); f.Generation != 0 && !f.IsLent {
			f.IsLent = true
			Put(tx, f)
		}
	}
}
