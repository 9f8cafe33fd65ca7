package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/edge/gateway"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const (
	defaultPeerPort = 7500
	defaultData     = "shapeshift-data"
	// foundOnLoopback is the default of --found.
	foundOnLoopback = "auto"
)

// settings are the flags of serve. Each error that they cause names the flag, and the fix.
type settings struct {
	indexedIDs int64
	node       node.Config
	auth       auth.Config

	listen, publicBase, seeds, migrations, pidFile string
	maxLifetime, stopDelay                         time.Duration
	found                                          string
	noAuth, peerInsecure, tlsProxy, allowLoss      bool
	tlsCert, tlsKey                                string
	peerCA, peerCert, peerKey                      string
	fileStore                                      string
	logLevel, logFormat                            string

	peers, devices *auth.Credentials // nil for plain traffic
}

// nodeConfig checks the settings and reads the files that they name. It changes nothing on disk.
func (s *settings) nodeConfig(logs io.Writer) (_ node.Config, err error) {
	config := &s.node
	if config.Cluster.Logger, err = s.logger(logs); err != nil {
		return *config, err
	}
	if config.Verifier, err = s.verifier(); err != nil {
		return *config, err
	}
	err = cmp.Or(s.checkNumbers(), s.checkSteer(), s.checkData(), s.checkOrigins(), s.checkPeers(), s.checkFound(), s.checkReplicas(), s.checkPublicURL())
	if err != nil {
		return *config, err
	}
	if config.Cluster.TLS, err = s.peerTLS(); err != nil {
		return *config, err
	}
	if config.Files.Store, err = s.files(); err != nil {
		return *config, err
	}
	config.Collectors = []prometheus.Collector{s.expiryGauge()}
	config.RefusesLoss = !s.allowLoss
	if s.migrations != "" {
		if config.Migrations, err = migration.Load(s.migrations); err != nil {
			return *config, fmt.Errorf("--migrations: %w", err)
		}
	}
	s.warn(config.Cluster.Logger)
	return *config, nil
}

// files returns nil for a cluster that has been given no store. A directory of each node's own would not do.
func (s *settings) files() (filestore.Store, error) {
	if size := s.node.Files.FileBytes; size < 0 || size > filestore.MaxFileBytes {
		return nil, fmt.Errorf("--quota-file must be from 0 to %d", int64(filestore.MaxFileBytes))
	} else if s.fileStore == "" && s.seeds != "" {
		return nil, nil
	} else if first := s.missingFilesRoot(); first != "" {
		return nil, fmt.Errorf("--files: there is no directory %q here: give a full path or, for a bucket, begin it with https://", first)
	}
	s.node.Files.InDataDirectory = s.fileStore == ""
	store, err := filestore.OpenStore(cmp.Or(s.fileStore, filepath.Join(s.node.Cluster.Dir, "files")))
	if err != nil {
		return nil, fmt.Errorf("--files: %w", err)
	}
	return store, nil
}

// missingFilesRoot returns the first of several parts of a relative --files, if that is no directory. It may be a ~ that no shell
// has expanded, or a bucket's host, and to create it would put the files where nobody looks after them.
func (s *settings) missingFilesRoot() string {
	first, _, hasMore := strings.Cut(filepath.Clean(s.fileStore), "/")
	ofData, _, _ := strings.Cut(filepath.Clean(s.node.Cluster.Dir), "/")
	if _, err := os.Stat(first); err == nil || !hasMore || first == ofData || strings.Contains(s.fileStore, "://") {
		return ""
	}
	return first
}

func (s *settings) logger(out io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(s.logLevel)) != nil {
		return nil, fmt.Errorf("--log-level: %q is not one of debug, info, warn and error", s.logLevel)
	}
	switch options := (&slog.HandlerOptions{Level: level}); s.logFormat {
	case "text":
		return slog.New(slog.NewTextHandler(out, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(out, options)), nil
	}
	return nil, fmt.Errorf("--log-format: %q is neither text nor json", s.logFormat)
}

func (s *settings) verifier() (auth.Verifier, error) {
	switch key, jwks := s.auth.KeyFile != "", s.auth.JWKSURL != ""; {
	case s.noAuth && s.auth != (auth.Config{}):
		return nil, errors.New("--no-auth contradicts the --auth settings: give one or the other")
	case s.noAuth:
		return auth.Open{}, nil
	case key && jwks:
		return nil, errors.New("--auth-key and --auth-jwks are alternatives: give one")
	case !key && !jwks:
		return nil, errors.New("no auth is configured. Give --auth-jwks URL, or --auth-key FILE " +
			"(`shapeshift token keygen` makes one), or --no-auth to let anyone do anything")
	}
	s.auth.MaxLifetime = s.maxLifetime
	verifier, err := auth.NewVerifier(s.auth)
	if errors.Is(err, auth.ErrUnbounded) {
		return nil, fmt.Errorf("--auth-jwks needs --auth-issuer and --auth-audience, which are the iss and aud of your access tokens: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", cmp.Or(when(s.auth.KeyFile != "", "--auth-key"), "--auth-jwks"), err)
	}
	return verifier, nil
}

func (s *settings) checkSteer() error {
	if s.node.Steer == gateway.SteerDirect {
		return nil
	}
	all, err := strconv.ParseBool(string(s.node.Steer))
	if err != nil {
		return fmt.Errorf("--steer: %q is not one of auto, true and false", s.node.Steer)
	}
	s.node.Steer = gateway.Steer(strconv.FormatBool(all))
	return nil
}

func (s *settings) checkNumbers() error {
	if s.node.EraseWithin < time.Second {
		return errors.New("--erase-within must be at least 1s")
	}
	if s.node.Retention < time.Second {
		return errors.New("--retention must be at least 1s")
	}
	for _, setting := range []struct {
		flag         string
		value, least int64
	}{
		{"--shards", int64(s.node.Cluster.Shards), 0},
		{"--replicas", int64(s.node.Cluster.Replicas), 0},
		{"--dead-after", int64(s.node.Cluster.DeadAfter), 0},
		{"--fan-out", int64(s.node.FanOut), 0},
		{"--max-connections", int64(s.node.MaxConnections), 1},
		{"--http-rate", int64(s.node.API.RequestsPerSecond), 1},
		{"--http-wait", int64(s.node.API.Wait), 1},
		{"--auth-max-lifetime", int64(s.maxLifetime), 0},
		{"--log-bytes", s.node.LogBytes, 1},
		{"--history-bytes", s.node.HistoryBytes, 1},
		{"--cache-bytes", s.node.CacheBytes, 1},
		{"--scope-bytes", s.node.ScopeBytes, 1},
		{"--indexed-ids", s.indexedIDs, 1},
	} {
		if setting.value < setting.least {
			return fmt.Errorf("%s must be positive: leave it out for the default", setting.flag)
		}
	}
	switch c := &s.node.Cluster; {
	case c.Shards > cluster.MaxShards:
		return fmt.Errorf("--shards: a cluster has at most %d; leave it out for the default", cluster.MaxShards)
	case s.node.MemoryBytes < budget.MinBytes:
		return fmt.Errorf("--memory-bytes: the largest request would never fit; give at least %d", budget.MinBytes)
	case c.DeadAfter != 0 && c.DeadAfter < time.Second:
		return errors.New("--dead-after: live nodes would be taken for dead; give a second or more")
	}
	return nil
}

// checkData makes sure that the data directory can be written, or else made.
func (s *settings) checkData() error {
	const writable = 0x2 // W_OK
	dir, info, err := statNearest(s.node.Cluster.Dir)
	if err == nil && !info.IsDir() {
		err = syscall.ENOTDIR
	}
	if err = cmp.Or(err, syscall.Access(dir, writable)); err != nil {
		return fmt.Errorf("--data: %s: %w; give a directory that this user may write to", dir, err)
	}
	return nil
}

func (s *settings) checkOrigins() error {
	for _, origin := range s.node.API.Origins {
		if _, host, found := strings.Cut(origin, "://"); origin != "*" && (!found || strings.Contains(host, "/")) {
			return fmt.Errorf("--cors-origins: %q is not an origin such as https://office.example.com", origin)
		}
	}
	return nil
}

// checkPeers also completes the addresses. A node with no seeds opens no peer port.
func (s *settings) checkPeers() error {
	c := &s.node.Cluster
	if s.seeds == "" {
		if c.Listen = ""; c.Advertise != "" {
			return errors.New("--advertise is for a node of a cluster: give --seeds too, or leave it out")
		}
		return nil
	}
	for seed := range strings.SplitSeq(s.seeds, ",") {
		if seed = strings.TrimSpace(seed); !isDialable(seed) {
			return fmt.Errorf("--seeds: %q is not a peer address such as node1:%d", seed, defaultPeerPort)
		} else if slices.Contains(c.Seeds, seed) {
			return fmt.Errorf("--seeds: %s is there twice; name each founding node once", seed)
		}
		c.Seeds = append(c.Seeds, seed)
	}
	if _, _, err := net.SplitHostPort(c.Listen); err != nil {
		return fmt.Errorf("--peer-listen: %q is not an address such as :%d", c.Listen, defaultPeerPort)
	}
	if c.Advertise = cmp.Or(c.Advertise, c.Listen); !isDialable(c.Advertise) {
		return fmt.Errorf("--advertise: other nodes cannot dial %q; "+
			"give this node's host and peer port, as --seeds would", c.Advertise)
	}
	return nil
}

// checkFound needs the addresses that checkPeers completes.
func (s *settings) checkFound() error {
	c := &s.node.Cluster
	if s.found == foundOnLoopback {
		c.NeverFound, s.node.API.MayBeUnasked = !s.isTrial(), s.isLocal()
		return nil
	}
	found, err := strconv.ParseBool(s.found)
	if err != nil {
		return fmt.Errorf("--found: %q is not one of auto, true and false", s.found)
	}
	c.NeverFound = !found
	return nil
}

// isTrial reports whether nothing suggests that anybody relies on the node. One on loopback may be behind a proxy. So if it checks
// tokens, its data directory must not look like a volume that is not mounted, or has been replaced.
func (s *settings) isTrial() bool {
	return s.isLocal() && (s.noAuth || !mayBeVolume(s.node.Cluster.Dir))
}

// isLocal reports whether all of the node's addresses are on loopback.
func (s *settings) isLocal() bool {
	c := &s.node.Cluster
	public, err := url.Parse(cmp.Or(s.publicBase, "http://localhost"))
	return isLoopback(s.listen) && (s.seeds == "" || isLoopback(c.Listen)) && err == nil && isLoopback(net.JoinHostPort(public.Hostname(), "80"))
}

// mayBeVolume reports whether somebody has made dir, or an empty directory above it.
func mayBeVolume(dir string) bool {
	nearest, _, _ := statNearest(dir)
	entries, _ := os.ReadDir(nearest)
	return nearest == dir || !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" })
}

// statNearest describes path, or else the nearest directory above it that exists.
func statNearest(path string) (string, fs.FileInfo, error) {
	info, err := os.Stat(path)
	for ; errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path); info, err = os.Stat(path) {
		path = filepath.Dir(path)
	}
	return path, info, err
}

// checkReplicas passes over a node that joins or has joined, which takes the number from its cluster.
func (s *settings) checkReplicas() error {
	c := &s.node.Cluster
	joins, founders := len(c.Seeds) > 0 && !slices.Contains(c.Seeds, c.Advertise), max(len(c.Seeds), 1)
	if c.Replicas > founders && !joins && !cluster.HasJoined(c.Dir) {
		return fmt.Errorf("--replicas: %d copies do not fit on %d founding nodes; ask for fewer, or give more --seeds",
			c.Replicas, founders)
	}
	return nil
}

func isDialable(address string) bool {
	host, port, err := net.SplitHostPort(address)
	number, _ := strconv.ParseUint(port, 10, 16)
	return err == nil && host != "" && !net.ParseIP(host).IsUnspecified() && number != 0
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func (s *settings) checkPublicURL() error {
	if s.publicBase == "" {
		return nil
	}
	return checkURL("--public-url", s.publicBase)
}

// publicURL returns where clients reach the node, given where it listens.
func (s *settings) publicURL(listening *net.TCPAddr) string {
	host := listening.IP.String()
	if listening.IP.IsUnspecified() {
		advertised, _, _ := net.SplitHostPort(s.node.Cluster.Advertise)
		hostname, _ := os.Hostname()
		host = cmp.Or(advertised, hostname, "localhost")
	}
	derived := "http" + when(s.tlsCert != "", "s") + "://" + net.JoinHostPort(host, strconv.Itoa(listening.Port))
	return cmp.Or(strings.TrimSuffix(s.publicBase, "/"), derived)
}

// names returns the host names of a node that only loopback protects. Any other node gets none, and
// so answers to all: it cannot know what its network and its proxies call it.
func (s *settings) names(listening *net.TCPAddr) []string {
	if !s.noAuth || !listening.IP.IsLoopback() {
		return nil
	}
	host, _, _ := net.SplitHostPort(s.listen)
	if public, err := url.Parse(s.publicBase); err == nil {
		return []string{host, public.Hostname()}
	}
	return []string{host}
}

// warn speaks of settings that are safe only on a network that nobody else can reach.
func (s *settings) warn(logger *slog.Logger) {
	if s.noAuth && !isLoopback(s.listen) {
		logger.Warn("--no-auth: anyone who can reach this address can read and change everything", "listen", s.listen)
	}
	if !s.node.Cluster.NeverFound && !isLoopback(s.listen) {
		logger.Warn("--found: if the data directory is ever empty, a new cluster begins. Leave it out after the first start")
	}
	if u, err := url.Parse(s.auth.JWKSURL); err == nil && u.Scheme == "http" &&
		!isLoopback(net.JoinHostPort(u.Hostname(), "80")) {
		logger.Warn("--auth-jwks is not https: anyone on the way to it can make tokens", "url", s.auth.JWKSURL)
	}
	if c := &s.node.Cluster; len(c.Seeds) > 0 && c.TLS == nil && !isLoopback(c.Listen) {
		logger.Warn("--peer-insecure: anyone who can reach this address can act as a node", "peer_listen", c.Listen)
	}
}
