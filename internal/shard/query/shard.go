package query

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Holding is what a shard says of itself.
type Holding struct {
	Applied  uint64
	Bounds   space.Bounds
	Epochs   []uint64
	Imported bool // it has taken in a backup, or its part of another shard
}

// Holds reads that.
var Holds = Read[struct{}, Holding]{Name: "holds", Concerns: NoSpace[struct{}], Run: func(r *space.Reader, _ struct{}) (Holding, error) {
	f := r.Facts()
	return Holding{r.Applied(), f.Bounds, f.Epochs, f.Backup != ""}, nil
}}

// A ShardCatalog is the end of a shard's catalog.
type ShardCatalog struct {
	Revision uint64
	Entries  []schema.Entry
}

// CatalogAfter reads the entries of a shard's catalog after a revision.
var CatalogAfter = Read[uint64, ShardCatalog]{
	Name: "catalog entries",
	Only: func(uint64) string { return space.Own },
	Run: func(r *space.Reader, after uint64) (ShardCatalog, error) {
		catalog := r.Translator().Catalog()
		return ShardCatalog{catalog.Revision(), catalog.Entries()[min(after, catalog.Revision()):]}, nil
	},
}
