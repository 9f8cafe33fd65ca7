package auth

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// Claims are what a [Signer] puts in a token.
type Claims struct {
	Grant
	Issuer, Audience string
	// Extra are further claims, such as a role, for the rules to read.
	Extra map[string]any
}

// A Signer makes tokens, for getting started and for tests. It is safe for concurrent use.
type Signer struct{ signer jose.Signer }

// NewSigner returns a signer that uses the first private key in a file.
func NewSigner(keyFile string) (*Signer, error) {
	keys, err := readKeys(keyFile)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if algorithm := algorithmOf(key.Key); algorithm != "" {
			options := new(jose.SignerOptions).WithType("JWT")
			signer, err := jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: key}, options)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", keyFile, err)
			}
			return &Signer{signer}, nil
		}
	}
	return nil, fmt.Errorf("%s holds no private key", keyFile)
}

func algorithmOf(key any) jose.SignatureAlgorithm {
	switch key := key.(type) {
	case ed25519.PrivateKey:
		return jose.EdDSA
	case *ecdsa.PrivateKey:
		byBits := map[int]jose.SignatureAlgorithm{256: jose.ES256, 384: jose.ES384, 521: jose.ES512}
		return byBits[key.Params().BitSize]
	case *rsa.PrivateKey:
		return jose.RS256
	case []byte:
		return jose.HS256
	}
	return ""
}

// Sign returns a token that carries c.
func (s *Signer) Sign(c Claims) (string, error) {
	claims := payload{Claims: jwt.Claims{
		Subject:  c.Subject,
		Issuer:   c.Issuer,
		IssuedAt: jwt.NewNumericDate(time.Now()),
		Expiry:   jwt.NewNumericDate(c.Expires),
	}}
	if c.Audience != "" {
		claims.Audience = jwt.Audience{c.Audience}
	}
	claims.Spaces = &spaceLists{Read: c.Read, Write: c.Write, ReadPart: c.ReadPart, WritePart: c.WritePart}
	var scopes []string
	if c.Admin {
		scopes = append(scopes, AdminScope)
	}
	if c.Metrics {
		scopes = append(scopes, MetricsScope)
	}
	if c.Check {
		scopes = append(scopes, CheckScope)
	}
	if len(scopes) > 0 {
		claims.Scope = strings.Join(scopes, " ")
	}
	return jwt.Signed(s.signer).Claims(c.Extra).Claims(claims).Serialize()
}

// GenerateKey writes a new Ed25519 private key to path, and its public half to path + ".pub". It
// refuses to replace a key, which would void every token that the old one signed.
func GenerateKey(path string) error {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	privateDER, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return err
	}
	publicDER, err := x509.MarshalPKIXPublicKey(public)
	if err != nil {
		return err
	}
	if err := writePEM(path, "PRIVATE KEY", privateDER); err != nil {
		return err
	}
	return writePEM(path+".pub", "PUBLIC KEY", publicDER)
}

// writePEM creates a file that does not exist yet. Only its owner may read a private key.
func writePEM(path, kind string, der []byte) error {
	mode := os.FileMode(0o644)
	if kind == "PRIVATE KEY" {
		mode = 0o600
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: kind, Bytes: der}), file.Close())
}
