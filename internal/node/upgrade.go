package node

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// finishUpgrade closes begun once the cluster has formed, and has whatever data of release 0.1 the node began with.
func (n *Node) finishUpgrade(ctx context.Context, begun chan<- struct{}) {
	select {
	case <-n.Cluster.Formed():
	case <-ctx.Done():
		return
	}
	if n.upgrading != nil {
		if err := n.upgrading.Join(ctx, n.Cluster, n.Shards); ctx.Err() != nil {
			return
		} else if err != nil {
			n.fail(err)
			return
		}
	}
	close(begun)
}

// closedWhileUpgrading has callers wait until the cluster has its old data. Until then it looks empty, and knows of no revoked token.
func (n *Node) closedWhileUpgrading(next http.Handler) http.Handler {
	if n.upgrading == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := n.upgrading.Ready()
		if err == nil || !strings.HasPrefix(r.URL.Path, "/v1/") {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(model.Unavailable.With("%v", err)) // the caller may have gone
	})
}
