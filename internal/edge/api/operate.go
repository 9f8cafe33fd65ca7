package api

import (
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/services/pulse"
)

// health says only that the process runs. A restart does not cure a node that is not ready.
func (s *Server) health(c *call) error { return c.reply(map[string]string{"status": "alive"}) }

func (s *Server) readiness(c *call) error {
	if err := s.Ready(); err != nil {
		return model.Unavailable.With("%v", err)
	}
	return c.reply(map[string]string{"status": "ready"})
}

func (s *Server) openAPI(c *call) error {
	writeBody(c.w, http.StatusOK, "application/yaml", openAPI)
	return nil
}

func (s *Server) metrics() func(*call) error {
	handler := promhttp.HandlerFor(s.Metrics, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})
	return func(c *call) error {
		handler.ServeHTTP(c.w, c.r)
		return nil
	}
}

func (s *Server) profile(c *call) error {
	switch name := c.r.PathValue("profile"); name {
	case "profile":
		pprof.Profile(c.w, c.r)
	case "trace":
		pprof.Trace(c.w, c.r)
	case "allocs", "block", "goroutine", "heap", "mutex", "threadcreate":
		pprof.Handler(name).ServeHTTP(c.w, c.r)
	default:
		return model.NoRoute.With("there is no profile %.40q", name)
	}
	return nil
}

func (s *Server) clusterStatus(c *call) error {
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	status, err := s.Cluster.Status(ctx)
	if err != nil {
		return err
	}
	return c.reply(status)
}

func (s *Server) addNodes(c *call) error { return s.changeMembers(c, atLeastOne(s.Cluster.AddNodes)) }

func (s *Server) removeNodes(c *call) error {
	return s.changeMembers(c, atLeastOne(s.Cluster.RemoveNodes))
}

func (s *Server) abandonNodes(c *call) error {
	var in model.Abandon
	if err := c.decode(&in); err != nil {
		return err
	}
	return s.changeCluster(c, in, func(ctx context.Context) error { return s.Lasting.Abandon(ctx, c.grant, in) })
}

func (s *Server) due(c *call) error {
	due, err := s.Due(c.ctx)
	if err != nil {
		return err
	}
	return c.reply(due)
}

func (s *Server) recoverCluster(c *call) error {
	var in model.Recover
	if err := c.decode(&in); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, operatorWaits*s.Wait)
	defer cancel()
	recovery, err := s.Lasting.Recover(ctx, c.grant, in)
	if err != nil {
		return clusterProblem(err)
	}
	return c.reply(recovery)
}

func (s *Server) declareDestroyed(c *call) error { return s.changeMembers(c, s.Cluster.Destroyed) }

func (s *Server) splitShard(c *call) error {
	in := model.Split{Shard: math.MaxUint32} // which there never is
	if err := c.decode(&in); err != nil {
		return err
	}
	return s.changeCluster(c, in, func(ctx context.Context) error { return s.Shards.Split(ctx, in.Shard) })
}

func atLeastOne(change func(context.Context, ...string) error) func(context.Context, []string) error {
	return func(ctx context.Context, addresses []string) error {
		if len(addresses) == 0 {
			return model.BadRequest.With("addresses is missing")
		}
		return change(ctx, addresses...)
	}
}

func (s *Server) changeMembers(c *call, change func(context.Context, []string) error) error {
	var in model.Members
	if err := c.decode(&in); err != nil {
		return err
	}
	return s.changeCluster(c, in, func(ctx context.Context) error { return change(ctx, in.Addresses) })
}

func (s *Server) changeCluster(c *call, in any, change func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(c.ctx, operatorWaits*s.Wait)
	defer cancel()
	err := change(ctx)
	s.Logger.Info("an operator asked to change the cluster",
		"request", c.r.URL.Path, "body", in, "by", c.grant.Subject, "error", err)
	if err != nil {
		return clusterProblem(err)
	}
	return c.reply(in)
}

func clusterProblem(err error) error {
	if errors.Is(err, cluster.ErrRefused) {
		return model.Refused.With("%s", strings.TrimPrefix(err.Error(), cluster.ErrRefused.Error()+": "))
	}
	return err
}

func (s *Server) live(c *call) error { return c.reply(pulse.Take(c.ctx, s.Cluster, s.Metrics)) }
