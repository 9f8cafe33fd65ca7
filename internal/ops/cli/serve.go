package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/descriptors"
	"github.com/shapeshift-sync/shapeshift/internal/edge/socket"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	headerTimeout  = 10 * time.Second // for a request's header to arrive
	idleTimeout    = 2 * time.Minute  // for a kept connection's next request
	maxHeaderBytes = 64 << 10

	handOverTimeout = 3 * time.Second // for other nodes to take the lead of this one's shards
	finishTimeout   = 3 * time.Second // for the requests in progress, after that
	closeTimeout    = 15 * time.Second
	logFlushTimeout = 3 * time.Second

	readyPoll = 100 * time.Millisecond
	// waitingNotice is how often a node that is not ready says why.
	waitingNotice = 10 * time.Second
)

// A Node is what `serve` needs of a running [node.Node].
type Node interface {
	http.Handler
	io.Closer
	Ready() error
	Failed() <-chan error
	Drain(context.Context) error
}

// StartNode starts the node that the flags of `serve` describe.
type StartNode func(node.Config) (Node, error)

func newServeCommand(start StartNode) *cobra.Command {
	var s settings
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: `Run one node until SIGTERM, on which it hands over its shards and sends its devices elsewhere.

A node must be told whose tokens to trust. Beyond loopback it also needs --tls-cert or --tls-proxy.
For a cluster, give every node the same
--seeds. Unless it is a trial on loopback, a new cluster also needs "shapeshift cluster found", once.
Each flag can also be a variable: --peer-listen is SHAPESHIFT_PEER_LISTEN.`,
		Example: `  shapeshift serve --auth-key shapeshift.key.pub --tls-cert public.crt --tls-key public.key
  shapeshift serve --auth-jwks https://id.example.com/jwks.json --auth-issuer https://id.example.com \
      --auth-audience shapeshift --tls-proxy --data /var/lib/shapeshift \
      --advertise n1:7500 --seeds n1:7500,n2:7500,n3:7500 \
      --peer-ca ca.crt --peer-cert n1.crt --peer-key n1.key`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return serve(cmd.Context(), &s, cmd.ErrOrStderr(), start) },
	}
	s.bind(cmd.Flags())
	return cmd
}

func serve(ctx context.Context, s *settings, out io.Writer, start StartNode) (err error) {
	logs := &logQueue{out: out}
	defer func() {
		if !logs.flush(logFlushTimeout) && err != nil {
			err = fmt.Errorf("%w: %w", errLogIsStuck, err)
		}
	}()
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // a lost terminal or log reader is no reason to drop a replica
	syscall.Umask(0o077)                           // the data is for its owner alone
	config, err := s.nodeConfig(logs)
	if err != nil {
		return err
	}
	logger := config.Cluster.Logger
	server := &http.Server{
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: newServerLog(logger, serverLogEvery),
	}
	if server.TLSConfig, err = s.deviceTLS(); err != nil {
		return err
	}
	go s.watchCertificates(ctx, logger)
	listener, err := net.Listen("tcp", s.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	if s.pidFile != "" {
		held, err := local.HoldPidFile(s.pidFile)
		if err != nil {
			return fmt.Errorf("--pid-file: %w", err)
		}
		defer held.Close()
	}

	listening := listener.Addr().(*net.TCPAddr)
	config.Cluster.URL, config.API.Names = s.publicURL(listening), s.names(listening)
	config.MemoBytes = int(s.indexedIDs * bytesPerIndexedID)
	setTimerSlack(ctx)
	limitMemory()
	n, err := start(config)
	if err != nil {
		return err
	}
	logger.Info("listening", "url", config.Cluster.URL, "data", config.Cluster.Dir, "release", wire.Release, "commit", commit())
	accepting := socket.Listen(listener.(*net.TCPListener), descriptors.Connections(), logger)
	return errors.Join(runNode(ctx, n, server, accepting, s.stopDelay, logger), closeWithin(n, closeTimeout))
}

// closeWithin gives up on a close that hangs, as it does while the store keeps retrying a flush to a
// disk that has failed. Ending the process then is a crash, which is always safe.
func closeWithin(c io.Closer, limit time.Duration) error {
	closed := make(chan error, 1)
	go func() { closed <- c.Close() }()
	select {
	case err := <-closed:
		return err
	case <-time.After(limit):
		return fmt.Errorf("the node's files were not closed in %v", limit)
	}
}

// runNode serves until stopDelay after ctx ends, and then drains; or until the node fails.
// During that delay it says that it is not ready, so that a load balancer drops it while it still answers.
func runNode(ctx context.Context, n Node, server *http.Server, listener net.Listener, stopDelay time.Duration, logger *slog.Logger) error {
	defer server.Close()
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" && ctx.Err() != nil {
			http.Error(w, "the node is stopping", http.StatusServiceUnavailable)
		} else {
			n.ServeHTTP(w, r)
		}
	})
	failed := make(chan error, 1)
	if server.TLSConfig != nil {
		listener = socket.Secure(listener, server.TLSConfig, wire.DirectProtocol, headerTimeout)
	}
	go func() { failed <- server.Serve(listener) }()
	go reportReadiness(ctx, n, logger)
	go returnSpareMemory(ctx)
	go paceCollector(ctx)
	go keepJoiningPages(ctx)
	select {
	case err := <-failed:
		return err
	case err := <-n.Failed():
		return err
	case <-ctx.Done():
	}

	logger.Info("stopping")
	server.SetKeepAlivesEnabled(false)
	pause.For(context.Background(), stopDelay)
	handOver, cancel := context.WithTimeout(context.Background(), handOverTimeout)
	defer cancel()
	if err := n.Drain(handOver); err != nil {
		logger.Warn("some shards were not handed over, and will elect new leaders", "error", err)
	}
	finish, cancel := context.WithTimeout(context.Background(), finishTimeout)
	defer cancel()
	if err := server.Shutdown(finish); err != nil {
		logger.Warn("some requests were cut off", "error", err)
	}
	return nil
}

func reportReadiness(ctx context.Context, n Node, logger *slog.Logger) {
	began, noticed := time.Now(), time.Now()
	for err := n.Ready(); err != nil; err = n.Ready() {
		if time.Since(noticed) > waitingNotice {
			noticed = time.Now()
			logger.Warn("not ready yet", "why", err)
		}
		if !pause.For(ctx, readyPoll) {
			return
		}
	}
	logger.Info("ready", "after", time.Since(began).Round(time.Millisecond))
}
