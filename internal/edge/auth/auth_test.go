package auth

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"pgregory.net/rapid"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestPatternsMatchAsARegularExpressionWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pattern := rapid.StringMatching(`[ab:*]{0,6}`).Draw(t, "pattern")
		name := rapid.StringMatching(`[ab:]{0,7}`).Draw(t, "name")
		want := regexp.MustCompile("^" + strings.ReplaceAll(pattern, "*", ".*") + "$").MatchString(name)
		reader, writer := Grant{Read: []string{pattern}}, Grant{Write: []string{pattern}}
		if reader.CanRead(name) != want || reader.CanWrite(name) || writer.CanRead(name) != want ||
			writer.CanWrite(name) != want {
			t.Fatalf("want %v", want)
		}
	})
}

func writeJSON(t *testing.T, v any) string {
	path := filepath.Join(t.TempDir(), "key.json")
	if err := os.WriteFile(path, must.Get(json.Marshal(v)), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

var ana = Claims{Grant: Grant{
	Subject: "ana", Expires: time.Now().Add(24 * time.Hour).Truncate(time.Second), Metrics: true,
	Read: []string{"north:*"}, Write: []string{"north:crew-12"},
}}

func TestEveryKindOfKeySignsAndVerifies(t *testing.T) {
	dir := t.TempDir()
	generated, ec, rsaFile := filepath.Join(dir, "key"), filepath.Join(dir, "ec"), filepath.Join(dir, "rsa")
	if err := errors.Join(
		GenerateKey(generated),
		writePEM(ec, "EC PRIVATE KEY",
			must.Get(x509.MarshalECPrivateKey(must.Get(ecdsa.GenerateKey(elliptic.P384(), rand.Reader))))),
		writePEM(rsaFile, "RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(must.Get(rsa.GenerateKey(rand.Reader, 2048)))),
	); err != nil {
		t.Fatal(err)
	}
	secret := writeJSON(t, jose.JSONWebKey{Key: []byte(strings.Repeat("secret", 8))})
	for signs, checks := range map[string]string{generated: generated + ".pub", ec: ec, rsaFile: rsaFile, secret: secret} {
		token := must.Get(must.Get(NewSigner(signs)).Sign(ana))
		grant, err := must.Get(NewVerifier(Config{KeyFile: checks})).Verify(t.Context(), token)
		must.Do(t, err)
		if grant.origin, grant.Claims = (origin{}), ""; !reflect.DeepEqual(*grant, ana.Grant) {
			t.Errorf("%s: got %+v, %v", signs, grant, err)
		}
	}
	if GenerateKey(generated) == nil {
		t.Error("a key was replaced")
	}
	if _, err := NewSigner(generated + ".pub"); err == nil {
		t.Error("a public key signs")
	}
}

func TestClaimsThatAreRefused(t *testing.T) {
	key := filepath.Join(t.TempDir(), "key")
	if err := GenerateKey(key); err != nil {
		t.Fatal(err)
	}
	verifier := must.Get(NewVerifier(Config{KeyFile: key + ".pub", Issuer: "us", Audience: "sync", MaxLifetime: 48 * time.Hour}))
	verify := func(signer jose.Signer, changes map[string]any) (*Grant, error) {
		claims := map[string]any{"sub": "ana", "exp": ana.Expires.Unix(), "iss": "us", "aud": []string{"web", "sync"}}
		return verifier.Verify(t.Context(), must.Get(jwt.Signed(signer).Claims(claims).Claims(changes).Serialize()))
	}
	signer := must.Get(NewSigner(key)).signer
	if grant, err := verify(signer, map[string]any{"scope": "admin shapeshift:administrator"}); err != nil || grant.Admin {
		t.Fatalf("got %+v, %v; want a valid token that is no admin's", grant, err)
	}
	for why, changes := range map[string]map[string]any{
		"issuer":         {"iss": "them"},
		"audience":       {"aud": "web"},
		"not valid yet":  {"nbf": time.Now().Add(time.Hour).Unix()},
		"expired":        {"exp": 1},
		"subject":        {"sub": strings.Repeat("a", MaxSubjectBytes+1)},
		"lasts longer":   {"exp": time.Now().Add(49 * time.Hour).Unix()},
		"than the 48h":   {"iat": time.Now().Add(-25 * time.Hour).Unix()},
		"cluster allows": {"iat": time.Now().AddDate(10, 0, 0).Unix(), "exp": time.Now().AddDate(10, 0, 1).Unix()},
		"wrong types":    {"spaces": "*"},
	} {
		if _, err := verify(signer, changes); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), why) {
			t.Errorf("%v: got %v, want it to say %q", changes, err, why)
		}
	}

	public := must.Get(readKeys(key + ".pub"))[0].Key.(ed25519.PublicKey)
	for _, guess := range [][]byte{public, must.Get(os.ReadFile(key + ".pub"))} {
		forger := must.Get(jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: guess}, nil))
		if _, err := verify(forger, map[string]any{}); !errors.Is(err, ErrInvalid) {
			t.Errorf("the public key passed as a secret: %v", err)
		}
	}
}

func TestOnlyOneClustersNodesCanTalk(t *testing.T) {
	ours, theirs := t.TempDir(), t.TempDir()
	if err := errors.Join(
		IssueCertificates(ours, []string{"127.0.0.1"}),
		IssueCertificates(ours, []string{"added-later"}),
		IssueCertificates(theirs, []string{"stranger"}),
	); err != nil {
		t.Fatal(err)
	}
	// The stranger trusts our authority too, so that it is our side that must refuse.
	both := filepath.Join(theirs, "both.crt")
	authorities := append(must.Get(os.ReadFile(filepath.Join(ours, "ca.crt"))), must.Get(os.ReadFile(filepath.Join(theirs, "ca.crt")))...)
	must.Do(t, os.WriteFile(both, authorities, 0o600))
	load := func(authority, dir, host string) *Credentials {
		c := &Credentials{AuthorityFile: authority, CertFile: filepath.Join(dir, host+".crt"), KeyFile: filepath.Join(dir, host+".key")}
		must.Do(t, c.Load())
		return c
	}
	server := load(filepath.Join(ours, "ca.crt"), ours, "127.0.0.1")
	friend, stranger := load(server.AuthorityFile, ours, "added-later").MutualTLS(), load(both, theirs, "stranger").MutualTLS()
	listener := must.Get(tls.Listen("tcp", "127.0.0.1:0", server.MutualTLS()))
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.WriteString(conn, "hello")
			conn.Close()
		}
	}()
	greeted := func(config *tls.Config) bool {
		conn, err := tls.Dial("tcp", listener.Addr().String(), config)
		if err != nil {
			return false
		}
		defer conn.Close()
		greeting, _ := io.ReadAll(conn)
		return string(greeting) == "hello"
	}
	misdirected := friend.Clone()
	misdirected.ServerName = "another-node"
	if !greeted(friend) || greeted(stranger) || greeted(misdirected) || greeted(&tls.Config{InsecureSkipVerify: true}) {
		t.Error("want only our node greeted, and only by the node that it dialled")
	}

	// The cluster moves to their authority, with no restart.
	must.Do(t, IssueCertificates(theirs, []string{"127.0.0.1"}))
	for _, name := range []string{"ca.crt", "127.0.0.1.crt", "127.0.0.1.key"} {
		must.Do(t, os.Rename(filepath.Join(theirs, name), filepath.Join(ours, name)))
		if err := server.Load(); (err == nil) != (name == "127.0.0.1.key") {
			t.Errorf("after %s was replaced, loading gave %v", name, err)
		}
	}
	if greeted(friend) || !greeted(stranger) {
		t.Error("the renewed certificates are not in use")
	}
}
