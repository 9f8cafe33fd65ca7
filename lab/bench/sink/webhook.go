package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"
	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

var (
	webhookBatch = flag.Int("webhook", 0, "measure the webhook sink instead, with this --batch")
	asAdmin      = flag.Bool("admin", false, "give the webhook sink an admin's token, which has no budget")
)

const webhookSecret = "whsec_YSBzZWNyZXQgZm9yIHRoZSBiZW5jaG1hcmsgYWxvbmU="

// A receiver checks each signature, and that each space's edits come in order with none missing.
type receiver struct {
	verifier *standard.Webhook
	sync.Mutex
	reached map[string]uint64
	lags    []time.Duration // one for each edit
	err     error
}

func (r *receiver) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	var batch model.FeedEvent[[]model.FeedEvent[json.RawMessage]]
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = r.verifier.Verify(body, request.Header)
	}
	if *webhookBatch == 1 {
		body = fmt.Appendf(nil, `{"data":[%s]}`, body)
	}
	if err == nil {
		_, err = json.Parse(body, &batch, json.DontCopyRawMessage)
	}
	r.Lock()
	defer r.Unlock()
	for _, event := range batch.Data {
		if cursor, _ := model.ParseCursor(event.Cursor); event.Type != model.EventEdit || cursor.Position > r.reached[event.Space]+1 {
			err = fmt.Errorf("%s has the %s %s after %d", event.Space, event.Type, event.Cursor, r.reached[event.Space])
		} else if cursor.Position > r.reached[event.Space] {
			r.reached[event.Space], r.lags = cursor.Position, append(r.lags, time.Since(event.Timestamp).Round(time.Millisecond))
		}
	}
	if r.err == nil {
		r.err = err
	}
}

// await returns the lags, in order, once so many more edits have come.
func (r *receiver) await(ctx context.Context, edits int) (lags []time.Duration, err error) {
	for lags == nil && err == nil && pause.For(ctx, 20*time.Millisecond) {
		r.Lock()
		if err = r.err; len(r.lags) >= edits {
			lags, r.lags = r.lags, nil
		}
		r.Unlock()
	}
	if slices.Sort(lags); err == nil {
		err = ctx.Err()
	}
	return lags, err
}

func measureWebhook(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2**length+5*time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "shapeshift-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	key := filepath.Join(dir, "key.pem")
	tokens, err := sign(key, auth.Grant{Subject: "load", Admin: true}, auth.Grant{Subject: "office", Admin: *asAdmin, Read: []string{"depot-*"}})
	if err != nil {
		return err
	}
	cluster, err := local.Start(ctx, local.Config{Binary: *binary, Dir: filepath.Join(dir, "nodes"), Nodes: *nodes, Migrations: "examples/fernhollow/migrations", AuthKey: key})
	if err != nil {
		return err
	}
	defer cluster.Kill()
	pool := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: writers}}
	b := &bench{&admin.Client{URLs: cluster.URLs(), Token: tokens[0], Patience: time.Minute, HTTP: pool}, make([]uint64, *spaces)}
	if err := b.fill(ctx); err != nil {
		return err
	}
	r := &receiver{reached: map[string]uint64{}}
	if r.verifier, err = standard.NewWebhook(webhookSecret); err != nil {
		return err
	}
	server := httptest.NewServer(r)
	defer server.Close()
	sink := exec.Command(*binary, "sink", "webhook", "--version", fmt.Sprint(version), "--to", server.URL, "--url", strings.Join(cluster.URLs(), ","),
		"--token", tokens[1], "--secret", webhookSecret, "--state", filepath.Join(dir, "state"), "--batch", fmt.Sprint(*webhookBatch))
	sink.Stderr = os.Stderr
	if err := sink.Start(); err != nil {
		return err
	}
	defer func() { _, _ = sink.Process.Kill(), sink.Wait() }()
	var pids []int
	for _, node := range cluster.Nodes {
		pids = append(pids, node.Pid())
	}
	report := func(what string, load func(context.Context) (float64, error)) error {
		began, nodesBefore, sinkBefore := time.Now(), cpu(pids...), cpu(sink.Process.Pid)
		edits, err := load(ctx)
		if err != nil {
			return err
		}
		lags, err := r.await(ctx, int(edits))
		if err == nil {
			fmt.Printf("%s: all %.0f edits came in order in %.1f s; lag p50 %v, p99 %v; CPU for each: nodes %.1f µs, sink %.1f µs\n", what, edits, time.Since(began).Seconds(),
				lags[len(lags)/2], lags[len(lags)*99/100], 1e6*(cpu(pids...)-nodesBefore)/edits, 1e6*(cpu(sink.Process.Pid)-sinkBefore)/edits)
		}
		return err
	}
	if err := report("a backlog", func(context.Context) (float64, error) { return float64(*spaces * *records), nil }); err != nil {
		return err
	}
	return report("under load", b.load)
}

// sign makes a key, and a token for each grant.
func sign(key string, grants ...auth.Grant) (tokens []string, err error) {
	if err := auth.GenerateKey(key); err != nil {
		return nil, err
	}
	signer, err := auth.NewSigner(key)
	tokens = make([]string, len(grants))
	for i := 0; i < len(grants) && err == nil; i++ {
		grants[i].Expires = time.Now().Add(24 * time.Hour)
		tokens[i], err = signer.Sign(auth.Claims{Grant: grants[i]})
	}
	return tokens, err
}
