package admin

import (
	"context"
	"fmt"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// HistoryPart is [Client.History], in a space that the record may have left.
func (c *Client) HistoryPart(ctx context.Context, space, collection, id string, version uint32, after uint64) (model.History, error) {
	path := spacePath(space, "records", collection, id, "history")
	return Get[model.History](ctx, c, fmt.Sprintf("%s?version=%d&after=%d&departed=true", path, version, after))
}
