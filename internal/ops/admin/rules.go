package admin

import (
	"context"
	"fmt"
	"net/url"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// Rules returns the rules in force, and counts the edits that they hold.
func (c *Client) Rules(ctx context.Context) (model.Rules, error) {
	return Get[model.Rules](ctx, c, "/v1/admin/rules")
}

// PublishRules replaces the rules with those in a file.
func (c *Client) PublishRules(ctx context.Context, file model.File) (model.Evolved, error) {
	return Post[model.Evolved](asOneCommand(ctx), c, "/v1/admin/rules/publish", model.PublishRules{File: file})
}

// TryRules says what a rules file would have made of recent edits, and changes nothing.
func (c *Client) TryRules(ctx context.Context, request model.TryRules) (model.Trial, error) {
	return Post[model.Trial](ctx, c, "/v1/admin/rules/try", request)
}

// Why says why a token with some claims has or lacks a record, which a version names.
func (c *Client) Why(ctx context.Context, space, collection, id string, version uint32, request model.AskWhy) (model.Why, error) {
	path := fmt.Sprintf("/v1/admin/spaces/%s/why/%s/%s?version=%d", url.PathEscape(space), url.PathEscape(collection), url.PathEscape(id), version)
	return Post[model.Why](ctx, c, path, request)
}
