package admin

import (
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// Ready returns nil if the node is ready, and otherwise why not.
func (c *Client) Ready(ctx context.Context) error {
	_, err := Get[any](ctx, c, "/readyz")
	return err
}

// Metrics returns the node's metrics, in Prometheus's text format.
func (c *Client) Metrics(ctx context.Context) (string, error) {
	response, err := c.Do(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

// Catalog returns the cluster's catalog.
func (c *Client) Catalog(ctx context.Context) (model.Catalog, error) {
	return Get[model.Catalog](ctx, c, "/v1/catalog")
}

// Publish publishes those of the files that are not published yet.
// Hundreds of versions can take longer than the client or a proxy waits for an answer, so it asks again for as long as the catalog grows.
func (c *Client) Publish(ctx context.Context, files ...model.File) (model.Evolved, error) {
	command := asOneCommand(ctx)
	for entries := 0; ; {
		evolved, err := Post[model.Evolved](command, c, "/v1/admin/catalog/publish", model.Publish{Files: files, AllowLoss: c.AllowLoss})
		if late, ok := errors.AsType[net.Error](err); !(ok && late.Timeout()) && !isFromProxy(err, http.StatusGatewayTimeout) {
			return evolved, err
		}
		catalog, unread := c.Catalog(ctx)
		if unread != nil || len(catalog.Entries) == entries {
			return evolved, err
		}
		entries = len(catalog.Entries)
	}
}

// Amend replaces the lens functions of the file's version.
func (c *Client) Amend(ctx context.Context, file model.File) (model.Evolved, error) {
	return Post[model.Evolved](asOneCommand(ctx), c, "/v1/admin/catalog/amend", model.Amend{File: file, AllowLoss: c.AllowLoss, Force: c.Force})
}

// Rollback withdraws a version and its descendants. amend may be nil.
func (c *Client) Rollback(ctx context.Context, version uint32, amend *model.File) (model.Evolved, error) {
	request := model.Rollback{Version: version, Amend: amend, AllowLoss: c.AllowLoss, Force: c.Force}
	return Post[model.Evolved](asOneCommand(ctx), c, "/v1/admin/catalog/rollback", request)
}

// Retire refuses apps at a version from now on.
func (c *Client) Retire(ctx context.Context, version uint32) (model.Evolved, error) {
	return Post[model.Evolved](asOneCommand(ctx), c, "/v1/admin/catalog/retire", model.Retire{Version: version})
}

// Spaces ranges over every space of the cluster. An error ends it.
func (c *Client) Spaces(ctx context.Context) iter.Seq2[model.Space, error] {
	return func(yield func(model.Space, error) bool) {
		for after := new(string); after != nil; {
			page, err := Get[model.Spaces](ctx, c, "/v1/admin/spaces?after="+url.QueryEscape(*after))
			if err != nil {
				yield(model.Space{}, err)
				return
			}
			for _, space := range page.Spaces {
				if !yield(space, nil) {
					return
				}
			}
			after = page.Next
		}
	}
}

// Cluster returns the nodes, and the placement of every shard.
func (c *Client) Cluster(ctx context.Context) (cluster.Status, error) {
	return Get[cluster.Status](ctx, c, "/v1/admin/cluster")
}

// AddNodes takes back nodes that were removed, by their peer addresses.
func (c *Client) AddNodes(ctx context.Context, addresses ...string) error {
	return c.changeMembers(ctx, "add", addresses)
}

// RemoveNodes starts moving the replicas of nodes elsewhere.
func (c *Client) RemoveNodes(ctx context.Context, addresses ...string) error {
	return c.changeMembers(ctx, "remove", addresses)
}

// AbandonNodes declares nodes gone for good, which may lose acknowledged edits.
func (c *Client) AbandonNodes(ctx context.Context, addresses ...string) error {
	return c.Abandon(ctx, model.Abandon{Members: model.Members{Addresses: addresses}})
}

// Abandon is [Client.AbandonNodes] with its options.
func (c *Client) Abandon(ctx context.Context, in model.Abandon) error {
	_, err := Post[model.Abandon](ctx, c, "/v1/admin/cluster/abandon", in)
	return err
}

// Recover says how the last unsafe recovery stands. The shards that are lacking begin again empty, if without names all of them.
func (c *Client) Recover(ctx context.Context, without ...uint32) (model.Recovery, error) {
	return Post[model.Recovery](ctx, c, "/v1/admin/cluster/recover", model.Recover{Without: without})
}

// DeclareDestroyed says that the disks of nodes that are down are gone, so that the others need not wait for them.
func (c *Client) DeclareDestroyed(ctx context.Context, addresses ...string) error {
	return c.changeMembers(ctx, "destroyed", addresses)
}

// SplitShard begins to split a shard in two.
func (c *Client) SplitShard(ctx context.Context, shard uint32) error {
	_, err := Post[model.Split](asOneCommand(ctx), c, "/v1/admin/cluster/split", model.Split{Shard: shard})
	return err
}

func (c *Client) changeMembers(ctx context.Context, verb string, addresses []string) error {
	_, err := Post[model.Members](asOneCommand(ctx), c, "/v1/admin/cluster/"+verb, model.Members{Addresses: addresses})
	return err
}

// Revoke takes back every token that has been issued to a subject so far.
func (c *Client) Revoke(ctx context.Context, subject string) (model.Revocation, error) {
	return Post[model.Revocation](asOneCommand(ctx), c, "/v1/admin/tokens/revoke", model.Revocation{Subject: subject})
}
