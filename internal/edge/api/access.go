package api

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/rs/cors"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/trail"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An access says who may call a route.
type access int

const (
	operator access = iota // the admin scope; first, so that it is what a route gets by mistake
	scraper                // the metrics scope
	checker                // the check scope
	reader                 // a token that may read the route's space
	holder                 // one that may read the route's space, or a part of it
	signedIn               // any valid token
	anyone
)

// preflightLife is how long a browser may remember that an origin is allowed.
const preflightLife = 2 * time.Hour

var loopbackOrigins = []string{
	"http://localhost", "http://localhost:*", "http://127.0.0.1", "http://127.0.0.1:*", "http://[::1]:*",
}

// authorize returns the grant of a valid token even if that does not allow the call.
func (s *Server) authorize(access access, c *call) (*auth.Grant, error) {
	scheme, token, _ := strings.Cut(c.r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	grant, err := s.Verifier.Verify(c.ctx, strings.TrimSpace(token))
	switch space := c.r.PathValue("space"); {
	case errors.Is(err, auth.ErrNotFresh), errors.Is(err, auth.ErrTooEarly):
		return nil, model.Unavailable.With("%v", err)
	case errors.Is(err, auth.ErrUnavailable):
		s.Logger.Debug("a token could not be judged", "error", err)
		return nil, model.Unavailable.With("%v", auth.ErrUnavailable)
	case err != nil && token == "":
		return nil, model.NeedsAuth.With("this needs a token: send `Authorization: Bearer TOKEN`")
	case err != nil:
		return nil, model.NeedsAuth.With("%v", err)
	case access == operator && !grant.Admin:
		return grant, model.Forbidden.With("this needs the scope %s", auth.AdminScope)
	case access == scraper && !grant.Metrics:
		return grant, model.Forbidden.With("this needs the scope %s", auth.MetricsScope)
	case access == checker && !grant.Check:
		return grant, model.Forbidden.With("this needs the scope %s or %s", auth.CheckScope, auth.AdminScope)
	case access == reader && !grant.CanRead(space), access == holder && !grant.CanFollow(space):
		return grant, model.Forbidden.With("the token does not allow reading %.200s", space)
	}
	return grant, nil
}

// audit notes a call that was refused, or that an admin makes to read data or to operate the cluster.
func (s *Server) audit(access access, c *call, refusal error) {
	isRead := access == reader || access == holder
	if refusal == nil && (c.grant.Subject == "" || access == scraper || access == signedIn || isRead && !c.grant.Admin) {
		return
	}
	event := trail.Event{Action: c.r.Method + " " + c.r.URL.Path}
	if space := c.query.Get("space"); space != "" {
		event.Action += "?space=" + space
	}
	if event.From, _, _ = net.SplitHostPort(c.r.RemoteAddr); c.grant != nil {
		event.Subject = c.grant.Subject
	}
	if refusal != nil {
		event.Refusal = refusal.Error()
	}
	s.Trail.Note(event)
}

// stillAllowed is asked between the steps of a request that may run for long.
func (c *call) stillAllowed() error {
	if err := c.grant.Revoked(); err != nil {
		return model.NeedsAuth.With("%v", err)
	} else if expires := c.grant.Expires; !expires.IsZero() && time.Now().After(expires) {
		return model.NeedsAuth.With("the token has expired")
	}
	return nil
}

// revoke takes back a subject's tokens.
func (s *Server) revoke(c *call) error {
	var in model.Revocation
	if err := c.decode(&in); err != nil {
		return err
	}
	if err := checkSubject(in.Subject); err != nil {
		return err
	}
	if _, open := s.Verifier.(auth.Open); open {
		return model.Refused.With("this node has no auth, so there are no tokens to revoke")
	}
	ctx, cancel := context.WithTimeout(c.ctx, operatorWaits*s.Wait)
	defer cancel()
	cutoff, err := s.Revocations.Revoke(ctx, in.Subject, s.checkTry)
	if cutoff.IsZero() {
		return err
	}
	// One that is not confirmed may be in force, so a restore must hear of it too.
	noting, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), operatorWaits*s.Wait)
	defer cancel()
	if err := cmp.Or(err, s.Files.Note(noting, model.Lists{Revoked: model.Revoked{in.Subject: cutoff.Unix()}})); err != nil {
		return err
	}
	s.Logger.Info("an operator revoked tokens", "subject", in.Subject, "by", c.grant.Subject)
	return c.reply(model.Revocation{Subject: in.Subject, IssuedThrough: cutoff.UTC()})
}

// GuardSocket keeps foreign pages off the devices' socket of a node with no auth. With auth any page
// may connect, since it gains nothing without a token.
func (s *Server) GuardSocket(socket http.Handler) http.Handler {
	if _, open := s.Verifier.(auth.Open); open {
		return s.crossOrigin(socket)
	}
	return socket
}

// crossOrigin lets the allowed origins call next from a browser. It refuses the others outright,
// since CORS alone hides only the answer, and a POST would still have been carried out.
func (s *Server) crossOrigin(next http.Handler) http.Handler {
	origins := s.Origins
	if _, open := s.Verifier.(auth.Open); open && len(origins) == 0 {
		origins = loopbackOrigins
	}
	policy := cors.New(cors.Options{
		AllowedOrigins: origins,
		AllowedMethods: []string{http.MethodGet, http.MethodPost},
		AllowedHeaders: []string{"Authorization", "Content-Type", "Last-Event-ID", "Range"},
		ExposedHeaders: []string{model.CursorHeader, model.RevisionHeader, model.UntranslatedHeader, wire.ClusterHeader, "Retry-After", "Content-Range"},
		MaxAge:         int(preflightLife.Seconds()),
	})
	return policy.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.answersTo(r.Host) {
			writeProblem(w, model.Forbidden.With("this node has no auth, and is not known as %.200s: see --public-url", r.Host))
			return
		}
		if origin := r.Header.Get("Origin"); origin != "" && !policy.OriginAllowed(r) {
			if u, err := url.Parse(origin); err != nil || u.Host != r.Host {
				writeProblem(w, model.Forbidden.With("pages from %.200s may not call this node: see --cors-origins", origin))
				return
			}
		}
		next.ServeHTTP(w, r)
	}))
}

// answersTo keeps out a page that has pointed its own name at this node (DNS rebinding). To its
// browser that page is of the node's own origin, so only the Host header gives it away.
func (s *Server) answersTo(host string) bool {
	if len(s.Names) == 0 {
		return true
	}
	name := strings.ToLower(strings.TrimSuffix((&url.URL{Host: host}).Hostname(), "."))
	_, notAddress := netip.ParseAddr(name)
	return notAddress == nil || name == "" || strings.HasSuffix("."+name, ".localhost") ||
		slices.ContainsFunc(s.Names, func(own string) bool { return strings.EqualFold(own, name) })
}
