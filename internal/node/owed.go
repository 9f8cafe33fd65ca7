package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

// owedFile is in the data directory while the node has [routing.OwedNotes].
const owedFile = "owed-notes.json"

// openOwed gives a client the notes that the node had saved, and returns the worker that saves them from then on.
func openOwed(shards *routing.Client, dir string, logger *slog.Logger) func(context.Context) {
	path := filepath.Join(dir, owedFile)
	var saved routing.OwedNotes
	if err := revocation.ReadCopy(path, &saved); err == nil {
		shards.Owe(saved)
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the node has lost its notes of some downloads, so work on them may be refused and kept", "error", err)
	}
	return func(ctx context.Context) {
		shards.SaveOwed(ctx, func(all routing.OwedNotes) error {
			if len(all.Notes) == 0 {
				return os.RemoveAll(path)
			}
			return revocation.WriteCopy(path, all)
		})
	}
}
