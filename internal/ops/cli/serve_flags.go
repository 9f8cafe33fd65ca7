package cli

import (
	"fmt"

	"github.com/spf13/pflag"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/edge/gateway"
	"github.com/shapeshift-sync/shapeshift/internal/services/expiry"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
)

// bind declares the flags of serve, in the order in which its help lists them.
func (s *settings) bind(f *pflag.FlagSet) {
	f.SortFlags = false
	f.StringVar(&s.node.Cluster.Dir, "data", defaultData, "the data `directory`")
	f.StringVar(&s.fileStore, "files", "",
		"where files are kept: the `URL` of an S3 bucket, or a directory that every node shares (default DATA/files, on a single node)")
	f.StringVar(&s.listen, "listen", fmt.Sprintf(":%d", defaultPort), "the `address` for devices and the HTTP API")
	f.StringVar(&s.publicBase, "public-url", "", "the `URL` at which clients reach this very node (default from --listen)")
	f.StringVar(&s.migrations, "migrations", "", "a `directory` of migrations to publish before the node is ready")
	f.BoolVar(&s.allowLoss, "allow-loss", false, "publish those even if the check takes a lens for a mistake")
	s.bindAccess(f)
	s.bindCluster(f)
	s.bindLimits(f)
	f.StringVar(&s.logLevel, "log-level", "info", "debug, info, warn or error")
	f.StringVar(&s.logFormat, "log-format", "text", "text or json")
	// It is off by default, since it only slows a stop unless a load balancer polls /readyz. See journal/surroundings.md.
	f.DurationVar(&s.stopDelay, "stop-delay", 0, "how long to go on serving after SIGTERM, while /readyz fails, so that a load balancer can drop the node")
	f.StringVar(&s.pidFile, "pid-file", "", "write the process's id to this `file`")
	f.VisitAll(func(flag *pflag.Flag) { bindEnvironment(f, flag.Name) })
}

func (s *settings) bindAccess(f *pflag.FlagSet) {
	f.StringVar(&s.auth.KeyFile, "auth-key", "", "trust tokens signed by a key in this `file` (PEM, JWK or JWK set)")
	f.StringVar(&s.auth.JWKSURL, "auth-jwks", "", "trust tokens signed by a key at this `URL`; it needs the next two flags")
	f.StringVar(&s.auth.Issuer, "auth-issuer", "", "the iss that tokens must have")
	f.StringVar(&s.auth.Audience, "auth-audience", "", "the aud that tokens must have (default none, or "+auth.DefaultAudience+")")
	f.DurationVar(&s.maxLifetime, "auth-max-lifetime", auth.DefaultMaxLifetime, "refuse tokens that last longer than this; 0 is no limit")
	f.BoolVar(&s.noAuth, "no-auth", false, "let anyone who can connect do anything")
	f.StringSliceVar(&s.node.API.Origins, "cors-origins", nil,
		"web `origins` that may call the HTTP API (default any; with --no-auth, loopback)")
	f.StringVar(&s.tlsCert, "tls-cert", "", "serve https with the certificate in this `file`, which may be renewed in place")
	f.StringVar(&s.tlsKey, "tls-key", "", "the `file` of its key")
	f.BoolVar(&s.tlsProxy, "tls-proxy", false, "serve plain http beyond loopback, because a proxy in front of this node provides TLS")
}

func (s *settings) bindCluster(f *pflag.FlagSet) {
	c := &s.node.Cluster
	f.StringVar(&s.seeds, "seeds", "", "the founding nodes' peer `addresses`, with commas between; the same on every node")
	f.StringVar(&c.Name, "cluster", "", "the cluster's `name`; an empty node joins only nodes that have the same")
	f.StringVar(&s.found, "found", foundOnLoopback,
		"let empty data directories begin a new cluster without \"shapeshift cluster found\": true, false, or auto for a trial on loopback")
	f.Lookup("found").NoOptDefVal = "true"
	f.StringVar(&c.Listen, "peer-listen", fmt.Sprintf(":%d", defaultPeerPort),
		"the `address` for other nodes; unused without --seeds")
	f.StringVar(&c.Advertise, "advertise", "",
		"the `address` that other nodes dial, which names this node (default --peer-listen)")
	f.StringVar(&c.Zone, "zone", "", "this node's failure domain; a shard's copies are spread over zones")
	f.IntVar(&c.Shards, "shards", 0, "how many shards a new cluster has (default 4 a founder, up to a power of two, and at least 8)")
	f.IntVar(&c.Replicas, "replicas", 0, "how many copies of each shard a new cluster keeps (default 3, or one a node)")
	f.DurationVar(&c.DeadAfter, "dead-after", 0,
		"how long a node may be silent before its replicas are rebuilt elsewhere (default 30s, or up to 5m while the others are short of CPU)")
	f.StringVar(&s.peerCA, "peer-ca", "", "the `file` of the cluster's authority, for mutual TLS between nodes")
	f.StringVar(&s.peerCert, "peer-cert", "", "the `file` of this node's certificate")
	f.StringVar(&s.peerKey, "peer-key", "", "the `file` of its key; all three may be renewed in place")
	f.BoolVar(&s.peerInsecure, "peer-insecure", false, "run without those, although whoever reaches the peer port can then do anything")
}

func (s *settings) bindLimits(f *pflag.FlagSet) {
	f.IntVar(&s.node.FanOut, "fan-out", 0,
		"writes a second that bring devices changes, beyond which changes wait a second or two to share one (default 2500 a core)")
	f.StringVar((*string)(&s.node.Steer), "steer", string(gateway.SteerDirect),
		"send devices to the node that leads their home space: true, false, or auto for those that came to this node's --public-url")
	f.Lookup("steer").NoOptDefVal = string(gateway.SteerAll)
	f.IntVar(&s.node.MaxConnections, "max-connections", gateway.DefaultMaxConnections,
		"how many devices this node takes, if its limit on open files allows")
	f.IntVar(&s.node.API.RequestsPerSecond, "http-rate", api.DefaultRequestsPerSecond,
		"HTTP requests a second that one subject may send this node")
	f.DurationVar(&s.node.API.Wait, "http-wait", api.DefaultWait,
		"how long an HTTP request waits for a shard before it gets 503")
	f.IntVar(&s.node.MemoryBytes, "memory-bytes", budget.DefaultBytes,
		"the memory that all requests in progress may hold; one subject gets a quarter at most")
	quotas, defaults := &s.node.Quotas, quota.Default
	f.Uint64Var(&quotas.Record, "quota-record", defaults.Record, "the `bytes` of one record with its lists; 0 is no limit, for any quota")
	f.Uint64Var(&quotas.Space, "quota-space", defaults.Space, "the `bytes` of one space")
	f.Uint64Var(&quotas.Subject, "quota-subject", defaults.Subject, "the `bytes` that one subject may write to one shard in a day")
	f.Uint64Var(&quotas.Rejected, "quota-rejected", defaults.Rejected, "the `bytes` of rejected edits that a space keeps for one subject")
	uploads, usual := &s.node.Files, files.DefaultOptions
	f.Int64Var(&uploads.FileBytes, "quota-file", usual.FileBytes, "the `bytes` of one file, at most 5 GiB")
	f.Uint64Var(&uploads.Quotas.Space, "quota-space-files", usual.Quotas.Space, "the `bytes` of one space's files")
	f.Uint64Var(&uploads.Quotas.Subject, "quota-subject-files", usual.Quotas.Subject,
		"the `bytes` of files that one subject may upload to one shard in a day")
	f.Int64Var(&s.node.LogBytes, "log-bytes", upkeep.DefaultLogBytes, "how much of each space's log is kept")
	f.Int64Var(&s.node.HistoryBytes, "history-bytes", upkeep.DefaultHistoryBytes,
		"how much of the disk all those logs may take; past that, the longest are cut")
	f.DurationVar(&s.node.EraseWithin, "erase-within", store.DefaultEraseWithin,
		"how soon erased values leave the disk; a node that is away for over a quarter of this may be refilled by a copy")
	f.DurationVar(&s.node.Retention, "retention", expiry.DefaultRetention,
		"how long deleted records, records' histories, rejected edits and unused files are kept")
	f.Int64Var(&s.node.CacheBytes, "cache-bytes", store.DefaultCacheBytes, "the size of the cache of disk blocks")
	f.Int64Var(&s.node.ScopeBytes, "scope-bytes", scope.DefaultBytes, "the most memory for the indexes from which parts of spaces are served")
	f.Int64Var(&s.indexedIDs, "indexed-ids", defaultIndexedIDs(),
		"bounds what leaders remember of their spaces, in units of 60 bytes; the default would fill a quarter of this machine's memory")
}
