package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	// renewalCheck is how often the files of certificates are read again.
	renewalCheck = 5 * time.Second
	// A node complains every complaintGap about a certificate that it cannot use, or that has less than expiryNotice left.
	expiryNotice = 21 * 24 * time.Hour
	complaintGap = time.Hour
)

// peerTLS returns nil if traffic between nodes is to be plain. It finds at start-up what would
// otherwise show only as handshakes that fail on other nodes.
func (s *settings) peerTLS() (_ *tls.Config, err error) {
	c := &s.node.Cluster
	switch none := s.peerCA == "" && s.peerCert == "" && s.peerKey == ""; {
	case none && len(c.Seeds) > 0 && !s.peerInsecure && !isLoopback(c.Listen):
		return nil, errors.New("without certificates, whoever reaches the peer port can read and change everything. " +
			"Give --peer-ca, --peer-cert and --peer-key (`shapeshift cluster certs` makes them), or --peer-insecure")
	case none:
		return nil, nil
	case s.peerCA == "" || s.peerCert == "" || s.peerKey == "":
		return nil, errors.New("--peer-ca, --peer-cert and --peer-key go together; " +
			"`shapeshift cluster certs` makes all three")
	}
	host, _, _ := net.SplitHostPort(c.Advertise)
	s.peers = &auth.Credentials{AuthorityFile: s.peerCA, CertFile: s.peerCert, KeyFile: s.peerKey, Host: host}
	if err := s.peers.Load(); errors.Is(err, auth.ErrUnfit) {
		return nil, fmt.Errorf("--peer-cert: %w; make one with `shapeshift cluster certs %s`", err, host)
	} else if err != nil {
		return nil, fmt.Errorf("--peer-ca, --peer-cert, --peer-key: %w", err)
	}
	return s.peers.MutualTLS(), nil
}

// deviceTLS returns nil if devices are to be served in the plain, as behind a proxy that ends TLS.
func (s *settings) deviceTLS() (*tls.Config, error) {
	switch none := s.tlsCert == "" && s.tlsKey == ""; {
	case none && !s.tlsProxy && !isLoopback(s.listen):
		return nil, fmt.Errorf("--listen: %s is not on loopback, so tokens and records would cross the network in the clear. "+
			"Give --tls-cert and --tls-key, or --tls-proxy if a proxy in front of this node provides TLS", s.listen)
	case none:
		return nil, nil
	case s.tlsCert == "" || s.tlsKey == "":
		return nil, errors.New("--tls-cert and --tls-key go together: give both")
	}
	s.devices = &auth.Credentials{CertFile: s.tlsCert, KeyFile: s.tlsKey}
	if err := s.devices.Load(); err != nil {
		return nil, fmt.Errorf("--tls-cert, --tls-key: %w", err)
	}
	return s.devices.ServerTLS(), nil
}

func (s *settings) credentials() []*auth.Credentials {
	return slices.DeleteFunc([]*auth.Credentials{s.peers, s.devices}, func(c *auth.Credentials) bool { return c == nil })
}

// watchCertificates takes up renewed certificates, and warns of those that need to be renewed, until ctx ends.
func (s *settings) watchCertificates(ctx context.Context, logger *slog.Logger) {
	complained := map[*auth.Credentials]time.Time{}
	for more := len(s.credentials()) > 0; more; more = pause.For(ctx, renewalCheck) {
		for _, c := range s.credentials() {
			switch err := c.Load(); {
			case time.Since(complained[c]) < complaintGap:
			case err != nil:
				logger.Warn("a certificate cannot be read again, so the old one stays in use", "file", c.CertFile, "error", err)
				complained[c] = time.Now()
			case time.Until(c.Expires()) < expiryNotice:
				logger.Warn("a certificate or its authority expires soon: renew it in place", "file", c.CertFile, "expires", c.Expires())
				complained[c] = time.Now()
			}
		}
	}
}

func (s *settings) expiryGauge() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shapeshift_certificate_expiry_seconds", Help: "Time left until the first of this node's certificates expires.",
	}, func() float64 {
		left := math.Inf(1)
		for _, c := range s.credentials() {
			left = min(left, time.Until(c.Expires()).Seconds())
		}
		return left
	})
}
