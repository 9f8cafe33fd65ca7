package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Limits on a token.
const (
	MaxTokenBytes   = 16 << 10
	MaxSubjectBytes = 256
	// DefaultMaxLifetime is the default of the command line for [Config.MaxLifetime].
	DefaultMaxLifetime = 90 * 24 * time.Hour
	// clockSlack is how far the issuer's clock may be ahead of ours. Expiry gets no slack.
	clockSlack = time.Minute
)

// DefaultAudience is the one that a token must name, if it names any and [Config.Audience] is not set.
const DefaultAudience = "shapeshift"

// algorithms are those accepted. A key's type limits them further, so a public key can never be
// passed off as an HMAC secret.
var algorithms = []jose.SignatureAlgorithm{
	jose.EdDSA, jose.ES256, jose.ES384, jose.ES512, jose.RS256, jose.RS384, jose.RS512,
	jose.PS256, jose.PS384, jose.PS512, jose.HS256, jose.HS384, jose.HS512,
}

// Config says whose tokens to trust. Exactly one of KeyFile and JWKSURL must be set.
type Config struct {
	// KeyFile holds keys as PEM, as a JWK or as a JWK set. It may be changed in place.
	KeyFile string
	// JWKSURL serves a JWK set, which is kept fresh. It needs Issuer and Audience, because a provider signs with the
	// same keys for all its apps, and perhaps for all its customers.
	JWKSURL string
	// Issuer and Audience, where set, must match the token's.
	Issuer, Audience string
	// MaxLifetime, if set, refuses a token that expires longer than this after it was issued.
	MaxLifetime time.Duration
}

// ErrUnbounded is the error for a JWKS URL that lacks an issuer or an audience.
var ErrUnbounded = errors.New("without an issuer and an audience, a token that the provider signed for anybody else would be accepted")

type verifier struct {
	config     Config
	keys       *keyring
	signatures signatures
}

// NewVerifier returns a verifier of JWTs. It notices that a key has gone only while [Maintain] runs.
func NewVerifier(config Config) (Verifier, error) {
	v := &verifier{config: config}
	var err error
	switch {
	case (config.KeyFile == "") == (config.JWKSURL == ""):
		err = errors.New("give either a key file or a JWKS URL")
	case config.KeyFile != "":
		v.keys, err = keysInFile(config.KeyFile)
	default:
		if v.keys, err = keysAtURL(config.JWKSURL); err == nil && (config.Issuer == "" || config.Audience == "") {
			err = ErrUnbounded
		}
	}
	if err != nil {
		return nil, err
	}
	return v, nil
}

// Maintain keeps a verifier's keys fresh, if it has any, until ctx ends. It logs why they cannot be read.
func Maintain(ctx context.Context, v Verifier, logger *slog.Logger) {
	if v, ok := v.(*verifier); ok {
		v.keys.run(ctx, logger)
	}
}

func (v *verifier) Verify(ctx context.Context, token string) (*Grant, error) {
	switch {
	case token == "":
		return nil, invalid("none was given")
	case len(token) > MaxTokenBytes:
		return nil, invalid("it is too long")
	}
	signed := v.signatures.find(token)
	if signed == nil || !signed.trusted() {
		var err error
		if signed, err = v.checkSignature(ctx, token); err != nil {
			return nil, err
		}
		v.signatures.remember(token, signed)
	}
	return v.grant(signed, time.Now())
}

func (v *verifier) checkSignature(ctx context.Context, token string) (*signature, error) {
	parsed, err := jwt.ParseSigned(token, algorithms)
	if err != nil {
		return nil, invalid("it is not a signed JWT; many providers give one only to an app that asks for an API's audience")
	}
	keys, err := v.keys.find(ctx, parsed.Headers[0].KeyID)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		var claims payload
		var all map[string]any
		switch err := parsed.Claims(key.Key, &claims, &all); {
		case err == nil:
			return &signature{ring: v.keys, keyID: parsed.Headers[0].KeyID, key: key.Key, claims: claims, forRules: claimsForRules(all, &claims)}, nil
		case parsed.Claims(key.Key) == nil:
			return nil, invalid(fmt.Sprintf("its claims have the wrong types: %.200v", err))
		}
	}
	return nil, invalid("no trusted key signed it")
}

func (v *verifier) grant(signed *signature, now time.Time) (*Grant, error) {
	claims, longest := &signed.claims, v.config.MaxLifetime
	// A token that does not say when it was issued is taken to be as old as it could be.
	issued, counted := claims.IssuedAt.Time(), claims.IssuedAt.Time()
	if claims.IssuedAt == nil && longest > 0 {
		issued, counted = claims.Expiry.Time().Add(-longest), now
	} else if latest := now.Add(clockSlack); counted.After(latest) { // it can be used now, whatever it says
		counted = latest
	}
	switch {
	case claims.Subject == "" || len(claims.Subject) > MaxSubjectBytes:
		return nil, invalid(fmt.Sprintf("it needs a subject of 1 to %d bytes", MaxSubjectBytes))
	case claims.Expiry == nil:
		return nil, invalid("it has no expiry")
	case !now.Before(claims.Expiry.Time()):
		return nil, invalid("it has expired")
	case longest > 0 && claims.Expiry.Time().Sub(counted) > longest:
		return nil, invalid(fmt.Sprintf("it lasts longer than the %v that this cluster allows", longest))
	case claims.NotBefore.Time().After(now.Add(clockSlack)):
		return nil, invalid("it is not valid yet")
	case v.config.Issuer != "" && claims.Issuer != v.config.Issuer:
		return nil, invalid(fmt.Sprintf("it is from another issuer, %.200q", claims.Issuer))
	case (v.config.Audience != "" || len(claims.Audience) > 0) && !claims.Audience.Contains(cmp.Or(v.config.Audience, DefaultAudience)):
		return nil, invalid(fmt.Sprintf("it is for another audience, %.200q; see --auth-audience", []string(claims.Audience)))
	}
	scopes := claims.scopes()
	spaces, hasSpaces := claims.spaces()
	admin := slices.Contains(scopes, AdminScope)
	return &Grant{
		Subject: claims.Subject,
		Expires: claims.Expiry.Time(),
		Admin:   admin,
		Metrics: admin || slices.Contains(scopes, MetricsScope),
		Check:   admin || slices.Contains(scopes, CheckScope),
		Read:    spaces.Read,
		Write:   spaces.Write,

		ReadPart:    spaces.ReadPart,
		WritePart:   spaces.WritePart,
		lacksSpaces: !hasSpaces && !admin,
		Claims:      signed.forRules,
		origin:      origin{issued: issued, signed: signed},
	}, nil
}

// claimsForRules leaves out the claims that are about the token itself, since the rest travel with every edit. It also
// leaves out one that no rule could read, such as one that is nested too deep.
func claimsForRules(claims map[string]any, p *payload) value.Raw {
	maps.DeleteFunc(claims, func(name string, claim any) bool {
		_, err := value.Encode(map[string]any{name: claim})
		return err != nil || slices.Contains(aboutToken, name)
	})
	p.notePart(claims)
	encoded, _ := value.Encode(claims)
	return encoded
}

var aboutToken = []string{"exp", "iat", "nbf", "jti", "spaces", "spaces_read", "spaces_write", "spaces_read_part", "spaces_write_part", partClaim, pushClaim}

func invalid(why string) error { return fmt.Errorf("%w: %s", ErrInvalid, why) }
