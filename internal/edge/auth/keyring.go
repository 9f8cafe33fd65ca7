package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	// How often a key file is read again, and how often a JWK set is fetched again.
	fileRefresh = 2 * time.Second
	urlRefresh  = 30 * time.Second
	// fetchGap is the least time between fetches, so that made-up key ids cannot flood the issuer.
	fetchGap     = time.Second
	fetchTimeout = 5 * time.Second
	maxJWKSBytes = 1 << 20
)

// A keyring is the keys in a file or at a URL, which may change while the node runs. The last good copy
// is used for as long as no newer one can be had: an outage of the identity service must not lock out
// devices whose tokens are still good.
type keyring struct {
	fetch    func() (keySet, error)
	refresh  time.Duration
	fetching sync.Mutex    // so that an older copy never replaces a newer
	changes  atomic.Uint64 // how often the keys have changed

	mu    sync.Mutex
	keys  keySet
	tried time.Time     // when the last fetch began
	err   error         // of the last fetch that ended
	next  chan struct{} // closed when a fetch ends that has yet to begin; nil if none is planned
}

// keysInFile takes a file that is empty at two reads in a row to have no keys. At the first, it may be in the middle of being replaced.
func keysInFile(path string) (*keyring, error) {
	var last error
	r := &keyring{refresh: fileRefresh, fetch: func() (keySet, error) {
		keys, err := readKeys(path)
		if errors.Is(err, errEmptyFile) && errors.Is(last, errEmptyFile) {
			return nil, nil
		}
		last = err
		return keys.public(), err
	}}
	r.take(r.fetch())
	return r, r.err
}

func keysAtURL(address string) (*keyring, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || (u.Scheme != "https" && u.Scheme != "http") {
		return nil, fmt.Errorf("%q is not an http or https URL", address)
	}
	return &keyring{refresh: urlRefresh, fetch: func() (keySet, error) { return fetchJWKS(address) }}, nil
}

// run keeps the keys fresh until ctx ends. It logs each new reason for which it cannot.
func (r *keyring) run(ctx context.Context, logger *slog.Logger) {
	for last, more := "", true; more; more = pause.For(ctx, r.refresh) {
		select {
		case <-r.fetchSoon():
		case <-ctx.Done():
			return
		}
		r.mu.Lock()
		known, err := len(r.keys), r.err
		r.mu.Unlock()
		if err == nil && last != "" {
			last = ""
			logger.Info("the keys that sign tokens can be read again")
		} else if err != nil && err.Error() != last {
			last = err.Error()
			logger.Error("the keys that sign tokens cannot be read; check --auth-jwks or --auth-key", "error", err, "keys_still_known", known)
		}
	}
}

func (r *keyring) known(id string) []jose.JSONWebKey {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keys.find(id)
}

// find waits for a fetch only if it knows no such key, which may be new.
func (r *keyring) find(ctx context.Context, id string) ([]jose.JSONWebKey, error) {
	if keys := r.known(id); len(keys) > 0 {
		return keys, nil
	}
	select {
	case <-r.fetchSoon():
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %v", ErrUnavailable, ctx.Err())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err != nil {
		return nil, fmt.Errorf("%w: %v", ErrUnavailable, r.err)
	}
	return r.keys.find(id), nil
}

// fetchSoon returns a channel that is closed after a fetch which begins later than this call. One that began earlier
// may have missed a key that the provider has just begun to use.
func (r *keyring) fetchSoon() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == nil {
		finished := make(chan struct{})
		r.next = finished
		time.AfterFunc(fetchGap-time.Since(r.tried), func() {
			defer close(finished)
			r.fetching.Lock()
			defer r.fetching.Unlock()
			r.mu.Lock()
			r.tried, r.next = time.Now(), nil
			r.mu.Unlock()
			r.take(r.fetch())
		})
	}
	return r.next
}

func (r *keyring) take(keys keySet, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err = err; err == nil && !reflect.DeepEqual(keys, r.keys) {
		r.keys = keys
		r.changes.Add(1)
	}
}

func fetchJWKS(address string) (keySet, error) {
	client := http.Client{Timeout: fetchTimeout}
	response, err := client.Get(address)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the JWKS URL answered %s", response.Status)
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, maxJWKSBytes))
	if err != nil {
		return nil, err
	}
	keys, err := parseJWKS(data)
	if err != nil {
		var discovery struct {
			JWKS string `json:"jwks_uri"`
		}
		if json.Unmarshal(data, &discovery) == nil && discovery.JWKS != "" {
			return nil, fmt.Errorf("the JWKS URL is that of a discovery document: give its jwks_uri, %.300s", discovery.JWKS)
		}
		return nil, fmt.Errorf("the JWKS URL answered with %q that is not a JWK set: %w", response.Header.Get("Content-Type"), err)
	}
	// A secret that is published is no secret.
	return slices.DeleteFunc(keys, isSecret).public(), nil
}
