package auth

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

// A keySet is a fixed list of keys.
type keySet []jose.JSONWebKey

// find leaves out only the keys whose id is known to be another.
func (s keySet) find(id string) []jose.JSONWebKey {
	return slices.DeleteFunc(slices.Clone(s), func(key jose.JSONWebKey) bool {
		return id != "" && key.KeyID != "" && key.KeyID != id
	})
}

// public returns the keys that check what s signs. A shared secret does both jobs.
func (s keySet) public() keySet {
	keys := slices.Clone(s)
	for i, key := range keys {
		if !isSecret(key) {
			keys[i] = key.Public()
		}
	}
	return keys
}

func isSecret(key jose.JSONWebKey) bool {
	_, secret := key.Key.([]byte)
	return secret
}

var errEmptyFile = errors.New("no key found: it is empty")

func readKeys(path string) (keySet, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	} else if strings.TrimSpace(string(data)) == "" {
		return nil, fmt.Errorf("%s: %w", path, errEmptyFile)
	}
	parse := parsePEM
	if json.Valid(data) {
		parse = parseJWKS
	}
	keys, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// parseJWKS reads a JWK set or a single JWK. It passes over keys that it cannot use, since an
// identity service may list keys of other kinds beside its signing keys.
func parseJWKS(data []byte) (keys keySet, err error) {
	var set struct{ Keys []json.RawMessage }
	if err := json.Unmarshal(data, &set); err != nil {
		return nil, err
	}
	if set.Keys == nil {
		set.Keys = []json.RawMessage{data}
	}
	for _, raw := range set.Keys {
		if key, err := parseJWK(raw); err == nil && key.Use != "enc" {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 && len(set.Keys) > 0 { // an empty set is how the last key is withdrawn
		return nil, errors.New("no signing key among the JWKs")
	}
	return keys, nil
}

// parseJWK reads only what checks a signature. The key's certificate and thumbprints play no part in that, so a fault in them
// must not lock its users out. Nor must padding on its numbers, which some identity services add.
func parseJWK(raw []byte) (key jose.JSONWebKey, err error) {
	var members map[string]any
	if err := json.Unmarshal(raw, &members); err != nil {
		return key, err
	}
	maps.DeleteFunc(members, func(name string, _ any) bool { return strings.HasPrefix(name, "x5") })
	for _, name := range [...]string{"n", "e", "x", "y"} {
		if number, ok := members[name].(string); ok {
			members[name] = strings.TrimRight(number, "=")
		}
	}
	if raw, err = json.Marshal(members); err == nil {
		err = key.UnmarshalJSON(raw)
	}
	return key, err
}

func parsePEM(data []byte) (keys keySet, err error) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		key, err := parseBlock(block)
		if err != nil {
			return nil, err
		}
		if key != nil {
			keys = append(keys, jose.JSONWebKey{Key: key})
		}
	}
	if len(keys) == 0 {
		return nil, errors.New("no key found: expected PEM, a JWK or a JWK set")
	}
	return keys, nil
}

// parseBlock returns nil for a block that holds no key.
func parseBlock(block *pem.Block) (any, error) {
	switch block.Type {
	case "PUBLIC KEY":
		return x509.ParsePKIXPublicKey(block.Bytes)
	case "RSA PUBLIC KEY":
		return x509.ParsePKCS1PublicKey(block.Bytes)
	case "PRIVATE KEY":
		return x509.ParsePKCS8PrivateKey(block.Bytes)
	case "RSA PRIVATE KEY":
		return x509.ParsePKCS1PrivateKey(block.Bytes)
	case "EC PRIVATE KEY":
		return x509.ParseECPrivateKey(block.Bytes)
	}
	return nil, nil
}
