package routing

import (
	"context"

	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
)

// News asks a space's leader, which has the index of its scopes, for which devices the log after a position has something.
func (c *Client) News(ctx context.Context, name string, after uint64) (news query.News, err error) {
	err = c.atHome(ctx, name, func(shard uint32) error {
		encoded, err := c.node.Download(ctx, shard, query.NewsQuery(name, after), true)
		if err == nil {
			news, err = query.DecodeNews(encoded)
		}
		return err
	})
	return news, err
}

// MayFetch asks that leader whether a token with a part may read a record that names a file.
func (c *Client) MayFetch(ctx context.Context, q *query.FileQuestion) (answer query.FileAnswer, err error) {
	err = c.atHome(ctx, q.Space, func(shard uint32) error {
		encoded, err := c.node.Download(ctx, shard, q.Query(), true)
		if err == nil {
			answer = query.DecodeFileAnswer(encoded)
		}
		return err
	})
	return answer, err
}
