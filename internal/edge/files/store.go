package files

import "github.com/shapeshift-sync/shapeshift/internal/edge/filestore"

// These are those of package filestore.
type (
	Store = filestore.Store
	Dir   = filestore.Dir
)

// MaxFileBytes is the largest file that a node can allow.
const MaxFileBytes = filestore.MaxFileBytes

// These are those of package filestore.
var (
	ErrFull      = filestore.ErrFull
	ErrWrongHash = filestore.ErrWrongHash
	OpenStore    = filestore.OpenStore
	NewChecker   = filestore.NewChecker
)
