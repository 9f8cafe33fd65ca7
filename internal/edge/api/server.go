// Package api is the HTTP API, for back offices, for languages with no SDK and for operators.
// openapi.yaml describes it, and docs/reference/http.md explains it.
//
// Any node answers. The package holds no data: it turns a request into a submission or a read,
// which package routing takes to a replica. So it has three kinds of answer, and never confuses them:
//
//   - a verdict, on an edit. Whatever is wrong inside one edit is that edit's verdict, under its
//     number, so that the edits behind it go on;
//   - a 4xx problem, when the request as a whole is wrong or not allowed;
//   - a delay, 429 or 503, after which the same request is safe to send again.
//
// Every endpoint is a line of [Server.routes], which says who may call it. Beside them are only the
// files of the web console, which hold no data.
package api

import (
	"context"
	_ "embed"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/console"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/edge/pieces"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/edge/trail"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/services/erasure"
	"github.com/shapeshift-sync/shapeshift/internal/services/lasting"
	"github.com/shapeshift-sync/shapeshift/internal/services/repair"
	"github.com/shapeshift-sync/shapeshift/internal/shard/feed"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

//go:embed openapi.yaml
var openAPI []byte

// Options are the settings of the API that an operator chooses.
type Options struct {
	// IdleBeat, unless it is 0, is how often a quiet stream of changes shows that it is alive.
	IdleBeat time.Duration
	// Origins are the web origins that may call the API; * stands for any text. The default is any
	// origin, since a page gains nothing without a token. With no auth, it is pages on loopback.
	Origins []string
	// Names, if there are any, are the only host names by which the node may be called, besides localhost.
	// It may always be called by an IP address.
	Names []string
	// RequestsPerSecond is what one subject may ask of one node. The default is [DefaultRequestsPerSecond].
	RequestsPerSecond int
	// Wait is how long a request waits for a shard. The default is [DefaultWait].
	Wait time.Duration
	// SweepWithin is how long a dry run may read one shard's records for one answer. The default is 300 ms.
	SweepWithin time.Duration
	// MayBeUnasked says that the node would found a cluster on an empty directory without being asked to.
	MayBeUnasked bool
}

// Config is what a server is made from.
type Config struct {
	Options
	Cluster     *cluster.Node
	Shards      *routing.Client
	Leader      *lead.Leader
	Hub         *feed.Hub
	Files       *files.Service
	Eraser      *erasure.Eraser
	Verifier    auth.Verifier
	Budget      *budget.Node
	Trail       *trail.Trail
	Revocations *revocation.List
	Lasting     *lasting.Keeper
	// FlushSightings has the nodes store what they have lately seen of devices.
	FlushSightings func(context.Context)
	Repairs        *repair.Sweeper
	// TempDir is for temporary files. A container may have nowhere to write but its data directory.
	TempDir string
	// Ready returns nil once the node should be sent traffic.
	Ready func() error
	// Due names the background work that the node has yet to do.
	Due     func(context.Context) ([]string, error)
	Logger  *slog.Logger
	Metrics *prometheus.Registry
}

// A Server serves the API.
type Server struct {
	Config
	handler  http.Handler
	limits   *limits
	pieces   *pieces.Receiver
	verdicts *prometheus.CounterVec

	draining chan struct{}
	drain    sync.Once
}

// New returns a server.
func New(config Config) *Server {
	if config.Wait == 0 {
		config.Wait = DefaultWait
	}
	s := &Server{Config: config, limits: newLimits(config.RequestsPerSecond), draining: make(chan struct{})}
	s.pieces = pieces.New(config.Cluster, config.Logger)
	s.verdicts = promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "shapeshift_http_edits_total", Help: "Verdicts sent to HTTP writers, repeats included.",
	}, []string{"status"})
	s.verdicts.WithLabelValues(model.Applied) // a counter that starts at zero has a rate from its first count
	s.verdicts.WithLabelValues(model.Rejected)
	durations := promauto.With(config.Metrics).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "shapeshift_http_request_seconds",
		Help:    "How long HTTP requests took, by route and status.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
	}, []string{"route", "code"})

	mux := http.NewServeMux()
	for _, route := range s.routes() {
		timed := durations.MustCurryWith(prometheus.Labels{"route": route.path})
		mux.Handle(route.path, promhttp.InstrumentHandlerDuration(timed, s.serve(route)))
	}
	console.Mount(mux)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		writeProblem(w, model.NoRoute.With("see /v1/openapi.yaml for the endpoints"))
	})
	s.handler = s.crossOrigin(mux)
	return s
}

// The router takes an escaped slash, alone in its segment, for the end of a path, and a browser resolves "." and ".."
// however they are escaped. But all three are good ids, so they may follow idShield, which is not UTF-8 and so begins no id.
const idShield = "\xff"

var loneSlash = regexp.MustCompile(`^(/v1/spaces/[^/]+/records/[^/]+/)%2[fF](/|$)`)

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if loneSlash.MatchString(r.URL.RawPath) {
		r = r.Clone(r.Context())
		r.URL.RawPath = loneSlash.ReplaceAllString(r.URL.RawPath, "${1}"+url.PathEscape(idShield+"/")+"${2}")
		r.URL.Path, _ = url.PathUnescape(r.URL.RawPath) // the server has checked its escapes
	}
	s.handler.ServeHTTP(w, r)
}

// Drain ends every stream, so that its reader resumes at another node.
func (s *Server) Drain() { s.drain.Do(func() { close(s.draining) }) }

// A route is one endpoint. Its handler returns a [*model.Problem], or any other error for a delay.
type route struct {
	method, path string
	access       access
	handle       func(*call) error
}

func (s *Server) routes() []route {
	const get, post = http.MethodGet, http.MethodPost
	return []route{
		{get, "/healthz", anyone, s.health},
		{get, "/readyz", anyone, s.readiness},
		{get, "/v1/openapi.yaml", anyone, s.openAPI},
		{get, "/metrics", scraper, s.metrics()},
		{get, "/debug/pprof/{profile}", operator, s.profile},
		{get, "/debug/due", operator, s.formed(s.due)},

		{get, "/v1/catalog", signedIn, s.formed(s.catalog)},
		{post, "/v1/changes", signedIn, s.opened(s.events)},
		// Access to the space is judged by the shard, which first looks for an earlier verdict.
		{post, "/v1/spaces/{space}/edits", signedIn, s.opened(s.edits)},
		{get, "/v1/spaces/{space}/records/{collection}", reader, s.opened(s.records)},
		{get, "/v1/spaces/{space}/records/{collection}/{id}", holder, s.opened(s.record)},
		{get, "/v1/spaces/{space}/records/{collection}/{id}/history", reader, s.opened(s.history)},
		{post, "/v1/spaces/{space}/records/{collection}/{id}/move", reader, s.opened(s.move)},
		{post, "/v1/spaces/{space}/records/{collection}/{id}/erase", operator, s.formed(s.erase)},
		{post, "/v1/spaces/{space}/known/{collection}", reader, s.opened(s.known)},
		{post, "/v1/spaces/{space}/imported/{collection}", reader, s.opened(s.imported)},
		{get, "/v1/spaces/{space}/changes", reader, s.opened(s.changes)},
		{get, "/v1/spaces/{space}/conflicts", reader, s.opened(s.conflicts)},
		{get, "/v1/spaces/{space}/rejections", reader, s.opened(s.rejections)},
		{get, "/v1/spaces/{space}/untranslated", reader, s.opened(s.untranslated)},
		{get, "/v1/spaces/{space}/log", reader, s.opened(s.log)},
		{get, "/v1/spaces/{space}/files/{hash}", holder, s.opened(s.file)},
		{post, "/v1/spaces/{space}/files/{hash}/upload", reader, s.opened(s.uploadFile)},

		{post, "/v1/admin/catalog/check", checker, s.formed(s.check)},
		{post, "/v1/admin/catalog/publish", operator, s.latestTry(s.publish)},
		{post, "/v1/admin/catalog/amend", operator, s.latestTry(s.amend)},
		{post, "/v1/admin/catalog/rollback", operator, s.latestTry(s.rollback)},
		{post, "/v1/admin/catalog/retire", operator, s.latestTry(s.retire)},
		{post, "/v1/admin/catalog/erase", operator, s.latestTry(s.eraseField)},
		{get, "/v1/admin/erasures", operator, s.formed(s.erasures)},
		{post, "/v1/admin/erasures/file", operator, s.formed(s.fileAgain)},
		{get, "/v1/admin/catalog/impact", operator, s.formed(s.impact)},
		{get, "/v1/admin/catalog/unrepaired", operator, s.formed(s.unrepaired)},
		{get, "/v1/admin/catalog/review", operator, s.formed(s.review)},
		{get, "/v1/admin/catalog/devices", operator, s.formed(s.devices)},
		{get, "/v1/admin/rules", operator, s.formed(s.rules)},
		{post, "/v1/admin/rules/try", operator, s.formed(s.tryRules)},
		{post, "/v1/admin/rules/publish", operator, s.latestTry(s.publishRules)},
		{get, "/v1/admin/devices", operator, s.formed(s.census)},
		{get, "/v1/admin/devices/of", operator, s.formed(s.devicesOf)},
		{post, "/v1/admin/devices/forget", operator, s.formed(s.forgetDevices)},
		{get, "/v1/admin/live", operator, s.formed(s.live)},
		{get, "/v1/admin/spaces", operator, s.formed(s.spaces)},
		{post, "/v1/admin/spaces/{space}/quarantine", operator, s.formed(s.quarantine)},
		{post, "/v1/admin/spaces/{space}/why/{collection}/{id}", operator, s.opened(s.why)},
		{post, "/v1/admin/spaces/{space}/revert-plan", operator, s.opened(s.planRevert)},
		{post, "/v1/admin/spaces/{space}/rejections/{position}/apply", operator, s.formed(s.reapply)},
		{post, "/v1/admin/feed", operator, s.opened(s.feed)},
		{get, "/v1/admin/export", operator, s.opened(s.export)},
		{get, "/v1/admin/backup", operator, s.formed(s.backupInfo)},
		{get, "/v1/admin/backup/{shard}", operator, s.opened(s.backupShard)},
		{post, "/v1/admin/moves/hold", operator, s.formed(s.holdMoves)},
		{get, "/v1/admin/restore/lists", operator, s.restoreLists},
		{post, "/v1/admin/restore/begin", operator, s.formed(s.beginRestore)},
		{post, "/v1/admin/restore/part", operator, s.formed(s.restorePart)},
		{post, "/v1/admin/restore/finish", operator, s.formed(s.finishRestore)},
		{get, "/v1/admin/backup/files/{hash}", operator, s.backupFile},
		{post, "/v1/admin/restore/files/{hash}", operator, s.restoreFile},
		{post, "/v1/admin/files/adopt", operator, s.formed(s.adoptFiles)},
		{post, "/v1/admin/tokens/revoke", operator, s.latestTry(s.revoke)},
		{get, "/v1/admin/cluster", operator, s.formed(s.clusterStatus)},
		{post, "/v1/admin/cluster/add", operator, s.latestTry(s.addNodes)},
		{post, "/v1/admin/cluster/remove", operator, s.latestTry(s.removeNodes)},
		{post, "/v1/admin/cluster/abandon", operator, s.formed(s.abandonNodes)},
		{post, "/v1/admin/cluster/recover", operator, s.formed(s.recoverCluster)},
		{post, "/v1/admin/cluster/split", operator, s.latestTry(s.splitShard)},
		{post, "/v1/admin/cluster/destroyed", operator, s.formed(s.declareDestroyed)},
	}
}

func (s *Server) serve(route route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		c := &call{w: w, r: r, ctx: r.Context(), query: r.URL.Query()}
		err := s.run(route, c)
		if err == nil {
			c.markEnd()
			return
		}
		problem, ok := errors.AsType[*model.Problem](err)
		if !ok {
			s.Logger.Debug("a request was not answered", "route", route.path, "error", err)
			problem = unavailable(err)
		}
		if c.streaming {
			// The status has gone. Breaking the connection is the only way left to say "incomplete".
			panic(http.ErrAbortHandler)
		}
		writeProblem(w, problem)
	}
}

func (s *Server) run(route route, c *call) (err error) {
	if method := c.r.Method; method != route.method && (method != http.MethodHead || route.method != http.MethodGet) {
		c.w.Header().Set("Allow", route.method)
		return model.WrongMethod.With("use %s", route.method)
	}
	if route.access == anyone {
		return route.handle(c)
	}
	leave, err := s.admit(route.access, c)
	if err != nil {
		return err
	}
	defer leave()
	c.w.Header().Set(wire.ClusterHeader, strconv.FormatUint(s.Shards.Translator().Catalog().Cluster(), 10))
	if err := c.checkQuery(route.path); err != nil {
		return err
	}
	return route.handle(c)
}

// admit gives a call its grant and its account, or returns why it may not go ahead.
func (s *Server) admit(access access, c *call) (leave func(), err error) {
	c.grant, err = s.authorize(access, c)
	if s.audit(access, c, err); err != nil {
		return nil, err
	}
	release, err := s.limits.admit(c.grant)
	if err != nil {
		return nil, err
	}
	c.tab.Account = s.Budget.Open(c.grant.Payer())
	return func() {
		c.tab.Settle()
		c.tab.Account.Close()
		release()
	}, nil
}

// formed holds back a handler that needs the cluster until this node has found it.
func (s *Server) formed(handle func(*call) error) func(*call) error {
	return func(c *call) error {
		ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
		defer cancel()
		select {
		case <-s.Cluster.Formed():
			return handle(c)
		case <-ctx.Done():
			return model.Unavailable.With("this node has not found its cluster yet")
		}
	}
}

// opened also holds a handler back during a restore or an unsafe recovery, which has yet to repeat the latest erasures when its shards open.
func (s *Server) opened(handle func(*call) error) func(*call) error {
	return s.formed(func(c *call) error {
		ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
		defer cancel()
		if err := s.Shards.CheckOpen(ctx); err != nil {
			return err
		}
		return handle(c)
	})
}

// unavailable returns the delay that stands for an error.
func unavailable(err error) *model.Problem {
	if isOverBudget(err) || errors.Is(err, routing.ErrSpent) {
		return model.RateLimited.With("%v", err)
	} else if space.Is(err, space.ErrQuarantined) {
		return model.Quarantined.With("%v", err)
	}
	why := err.Error()
	if errors.Is(err, context.DeadlineExceeded) {
		why = "no quorum answered in time"
	}
	return model.Unavailable.With("%s; the request may or may not have taken effect, and is safe to send again", why)
}
