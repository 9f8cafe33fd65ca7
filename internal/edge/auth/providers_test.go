package auth

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// A provider stands in for an identity provider.
type provider struct {
	Verifier
	serving atomic.Pointer[string] // the body at its JWKS URL, or nil in an outage
	fetches atomic.Int64
}

func newProvider(t *testing.T, issuer, audience string) *provider {
	p := new(provider)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		p.fetches.Add(1)
		if body := p.serving.Load(); body != nil {
			_, _ = io.WriteString(w, *body)
		} else {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(server.Close)
	p.Verifier = must.Get(NewVerifier(Config{JWKSURL: server.URL, Issuer: issuer, Audience: audience, MaxLifetime: DefaultMaxLifetime}))
	return p
}

// publish lists a key beside two that sign nothing, as Keycloak lists one for encryption.
func (p *provider) publish(key jose.JSONWebKey) {
	other := jose.JSONWebKey{Key: key.Public().Key, KeyID: "enc", Use: "enc", Algorithm: "RSA-OAEP"}
	p.serving.Store(new(string(must.Get(json.Marshal(map[string]any{"keys": []any{map[string]any{"kty": "future"}, other, key.Public()}})))))
}

func rsaKey(id string) jose.JSONWebKey {
	return jose.JSONWebKey{KeyID: id, Use: "sig", Key: must.Get(rsa.GenerateKey(rand.Reader, 2048))}
}

// mint signs claims that are given as the members of a JSON object.
func mint(key jose.JSONWebKey, issued time.Time, members string) string {
	claims := map[string]any{"sub": "ana", "iss": "id", "aud": "shapeshift", "iat": issued.Unix(), "nbf": issued.Unix(), "exp": issued.Unix() + 3600}
	if err := json.Unmarshal([]byte("{"+members+"}"), &claims); err != nil {
		panic(err)
	}
	signer := must.Get(jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: key}, new(jose.SignerOptions).WithType("at+jwt")))
	return must.Get(jwt.Signed(signer).Claims(claims).Serialize())
}

func TestTheShapesOfProvidersTokens(t *testing.T) {
	t.Parallel()
	p, key := newProvider(t, "id", "shapeshift"), rsaKey("one")
	p.publish(key)
	const crew, admin, none, noClaim = "writes", "is an admin", "has no access", "has no claim"
	for name, c := range map[string]struct{ members, want string }{
		"Entra ID, a user":           {`"ver": "2.0", "scp": "sync user.read", "roles": ["Technician"], "spaces_write": ["north:crew-12"]`, crew},
		"Entra ID, an operator":      {`"scp": "sync shapeshift:admin"`, admin},
		"Entra ID, a program":        {`"idtyp": "app", "roles": ["shapeshift:admin"]`, admin},
		"Okta, a user":               {`"ver": 1, "scp": ["openid"], "spaces": "{\"write\": [\"north:*\"]}"`, crew},
		"Okta, a program":            {`"scp": ["shapeshift:admin"]`, admin},
		"Auth0":                      {`"aud": ["shapeshift", "https://id/userinfo"], "scope": "openid", "spaces": {"write": ["north:*"]}`, crew},
		"Keycloak, single values":    {`"aud": ["account", "shapeshift"], "realm_access": {"roles": []}, "spaces": {"write": "north:crew-12"}`, crew},
		"Duende, a user":             {`"scope": ["openid", "profile"], "amr": ["pwd"], "spaces_write": "south:* north:*"`, crew},
		"Duende, a program":          {`"scope": ["shapeshift:admin"]`, admin},
		"roles of another use":       {`"roles": {"shapeshift:admin": true}, "scp": 7, "spaces": {"write": ["*"]}`, crew},
		"a role that has the words":  {`"roles": ["not shapeshift:admin"], "spaces": {}`, none},
		"an empty list":              {`"spaces_write": []`, none},
		"an ID token":                {`"nonce": "n"`, noClaim},
		"a hook that gave nothing":   {`"spaces": null`, noClaim},
		"a misspelt key":             {`"spaces": {"Write": ["*"]}`, "spaces must be an object"},
		"one misspelt key of two":    {`"spaces": {"read": ["north:*"], "Writes": ["north:*"]}`, "spaces must be an object"},
		"a key of another use":       {`"spaces": {"write": ["north:*"], "home": "north:crew-12"}`, crew},
		"names with commas":          {`"spaces_write": "north:crew-12, south:*"`, crew},
		"a user's name with a comma": {`"spaces": {"write": ["users:x,north:crew-12"]}`, none},
		"a list as a string of JSON": {`"spaces_write": "[\"north:crew-12\"]"`, crew},
		"a bare list":                {`"spaces": ["north:*"]`, "spaces must be an object"},
		"another customer's":         {`"iss": "other", "scope": "shapeshift:admin"`, `another issuer, "other"`},
		"another app's":              {`"aud": "other", "scope": "shapeshift:admin"`, `another audience, ["other"]`},
	} {
		got := none
		switch grant, err := p.Verify(t.Context(), mint(key, time.Now().Add(-5*time.Minute), c.members)); {
		case err != nil:
			got = err.Error()
		case grant.FitsEdits() != nil:
			got = noClaim
		case grant.Admin:
			got = admin
		case grant.CanWrite("north:crew-12"):
			got = crew
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAKeySetNeedsAnIssuerAndAnAudience(t *testing.T) {
	for _, config := range []Config{{}, {Issuer: "id"}, {Audience: "shapeshift"}} {
		config.JWKSURL = "https://id.example.com/jwks"
		if _, err := NewVerifier(config); !errors.Is(err, ErrUnbounded) {
			t.Errorf("%+v: got %v", config, err)
		}
	}
}

func TestKeysAreRotated(t *testing.T) {
	t.Parallel()
	p, keys := newProvider(t, "id", "shapeshift"), map[string]jose.JSONWebKey{"old": rsaKey("old"), "new": rsaKey("new")}
	for _, step := range []struct {
		story, serving, token string
		want                  error
	}{
		{"with no keys yet, an outage is a delay", "", "old", ErrUnavailable},
		{"the first fetch", "old", "old", nil},
		{"old keys outlast an outage", "", "old", nil},
		{"an unknown key cannot be judged in one", "", "new", ErrUnavailable},
		{"a new key is fetched when it is first met, however soon", "new", "new", nil},
		{"a key that was dropped stops working", "new", "old", ErrInvalid},
	} {
		if p.serving.Store(nil); step.serving != "" {
			p.publish(keys[step.serving])
		}
		if _, err := p.Verify(t.Context(), mint(keys[step.token], time.Now(), "")); !errors.Is(err, step.want) {
			t.Fatalf("%s: got %v, want %v", step.story, err, step.want)
		}
	}

	token, before, began := mint(keys["old"], time.Now(), ""), p.fetches.Load(), time.Now()
	var callers sync.WaitGroup
	for range 50 {
		callers.Go(func() { _, _ = p.Verify(t.Context(), token) })
	}
	callers.Wait()
	if fetches := p.fetches.Load() - before; fetches > 1+int64(time.Since(began)/fetchGap) {
		t.Errorf("unknown key ids caused %d fetches in %v", fetches, time.Since(began))
	}
}

// Entra ID dates a token five minutes before it issues it.
func TestABackdatedTokenIsToldWhyItCountsAsRevoked(t *testing.T) {
	t.Parallel()
	p, key, now := newProvider(t, "id", "shapeshift"), rsaKey("one"), time.Now()
	p.publish(key)
	var revocations Revocations
	cutoff := now.Add(-6 * time.Minute)
	revocations.Add(Cutoffs{"ana": cutoff.Unix()})
	v := revocations.Guard(p)
	if _, err := v.Verify(t.Context(), mint(key, now.Add(-7*time.Minute), "")); !strings.Contains(fmt.Sprint(err), cutoff.UTC().Format(time.RFC3339)) {
		t.Errorf("a token dated before the revocation got %v", err)
	}
	if _, err := v.Verify(t.Context(), mint(key, now.Add(-5*time.Minute), "")); err != nil {
		t.Errorf("a token dated after it got %v", err)
	}
}

// A firstLine is a log that ends its context once it has been written to.
type firstLine struct {
	bytes.Buffer
	stop func()
}

func (l *firstLine) Write(p []byte) (int, error) {
	l.stop()
	return l.Buffer.Write(p)
}

func TestAKeySetThatCannotBeFetchedIsExplained(t *testing.T) {
	t.Parallel()
	for want, body := range map[string]*string{
		"502 Bad Gateway":                    nil,
		"give its jwks_uri, https://id/keys": new(`{"issuer": "id", "jwks_uri": "https://id/keys"}`),
		"text/html":                          new("<html>Sign in</html>"),
	} {
		p := newProvider(t, "id", "shapeshift")
		p.serving.Store(body)
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		log := &firstLine{stop: stop}
		Maintain(ctx, p.Verifier, slog.New(slog.NewTextHandler(log, nil)))
		if slices.ContainsFunc([]string{"ERROR", "--auth-jwks", want}, func(s string) bool { return !strings.Contains(log.String(), s) }) {
			t.Errorf("the log does not say %q: %s", want, log)
		}
	}
}

// A provider's keys may have been saved to a file, for nodes that cannot reach it.
func TestAKeyFileAloneTrustsNoTokenThatIsForAnotherApp(t *testing.T) {
	key, file := rsaKey("one"), filepath.Join(t.TempDir(), "keys.json")
	must.Do(t, os.WriteFile(file, must.Get(json.Marshal(key.Public())), 0o600))
	v := must.Get(NewVerifier(Config{KeyFile: file}))
	for audience, isTrusted := range map[string]bool{`"shapeshift"`: true, `[]`: true, `"payroll"`: false} {
		if _, err := v.Verify(t.Context(), mint(key, time.Now(), `"scope": "shapeshift:admin", "aud": `+audience)); (err == nil) != isTrusted {
			t.Errorf("a token for %s got %v", audience, err)
		}
	}
}

func TestAKeyWorksWhateverItsCertificateOrPadding(t *testing.T) {
	key := rsaKey("rotated")
	for name, more := range map[string]any{"x5c": []string{"MAA="}, "x5t": "AAAAAAAAAAAAAAAAAAAAAAAAAAA=", "n": "=="} {
		var listed map[string]any
		must.Do(t, json.Unmarshal(must.Get(json.Marshal(key.Public())), &listed))
		if text, ok := listed[name].(string); ok {
			more = fmt.Sprint(text, more)
		}
		listed[name] = more
		p := newProvider(t, "id", "shapeshift")
		p.serving.Store(new(string(must.Get(json.Marshal(map[string]any{"keys": []any{listed}})))))
		if _, err := p.Verify(t.Context(), mint(key, time.Now(), "")); err != nil {
			t.Errorf("with an odd %s: %v", name, err)
		}
	}
}
