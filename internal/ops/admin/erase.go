package admin

import (
	"context"
	"fmt"
	"net/url"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// EraseRecord erases a record, with all below it, in every space that it has been in.
func (c *Client) EraseRecord(ctx context.Context, space, collection, id string, version uint32, how model.Erase) (model.ErasedRecord, error) {
	path := fmt.Sprintf("%s?version=%d", spacePath(space, "records", collection, id, "erase"), version)
	return Post[model.ErasedRecord](ctx, c, path, how)
}

// EraseField erases a field in every space.
func (c *Client) EraseField(ctx context.Context, field model.EraseField) (model.Evolved, error) {
	return Post[model.Evolved](asOneCommand(ctx), c, "/v1/admin/catalog/erase", field)
}

// Erasures reads a page of the cluster's erasures. after is "" or the Next of the page before.
func (c *Client) Erasures(ctx context.Context, after string) (model.Erasures, error) {
	return Get[model.Erasures](ctx, c, "/v1/admin/erasures?after="+url.QueryEscape(after))
}

// ErasuresAndFiles is [Client.Erasures], with the files that those took or kept.
func (c *Client) ErasuresAndFiles(ctx context.Context, after string) (model.Erasures, error) {
	return Get[model.Erasures](ctx, c, "/v1/admin/erasures?files=true&after="+url.QueryEscape(after))
}

// FileAgain takes one step by which the erasures of a list are repeated for a file.
func (c *Client) FileAgain(ctx context.Context, again model.FileAgain) error {
	_, err := Post[struct{}](ctx, c, "/v1/admin/erasures/file", again)
	return err
}
