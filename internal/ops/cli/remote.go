package cli

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
)

const (
	defaultPort = 7400
	// patience is how long a command keeps trying a cluster that is absent or busy.
	patience = 5 * time.Second
	// answerTimeout gives up on a node that has taken a request and says nothing. It is longer than
	// any wait of a node that is working.
	answerTimeout = 75 * time.Second
)

// remote is the flags of a command that talks to a cluster.
type remote struct {
	urls, token, authority string
	json                   bool
}

func (r *remote) bind(cmd *cobra.Command) {
	flags := cmd.PersistentFlags()
	flags.StringVar(&r.urls, "url", fmt.Sprintf("http://127.0.0.1:%d", defaultPort),
		"any node's `URL`, or several with commas between (SHAPESHIFT_URL)")
	flags.StringVar(&r.token, "token", "", "a bearer token (SHAPESHIFT_TOKEN)")
	flags.StringVar(&r.authority, "ca", "", "`file` of the certificates to trust for https (SHAPESHIFT_CA)")
	flags.BoolVar(&r.json, "json", false, "print JSON")
	bindEnvironment(flags, "url", "token", "ca")
}

func (r *remote) client() (*admin.Client, error) {
	urls := strings.Split(r.urls, ",")
	for _, text := range urls {
		if err := checkURL("--url", text); err != nil {
			return nil, err
		}
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.ResponseHeaderTimeout, transport.MaxIdleConnsPerHost = answerTimeout, importer.Requests
	if r.authority != "" {
		pool, err := auth.LoadAuthorities(r.authority)
		if err != nil {
			return nil, fmt.Errorf("--ca: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: pool}
	}
	client := &http.Client{Transport: transport}
	return &admin.Client{URLs: urls, Token: r.token, Patience: patience, HTTP: client}, nil
}

// run returns the body of a command that needs a client.
func (r *remote) run(body func(*cobra.Command, *admin.Client, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		client, err := r.client()
		if err != nil {
			return err
		}
		if err = body(cmd, client, args); r.token == "" && admin.Is(err, model.NeedsAuth) {
			return errors.New("the cluster needs a token: give --token or SHAPESHIFT_TOKEN; `shapeshift token` signs one")
		}
		if _, isUnknown := errors.AsType[x509.UnknownAuthorityError](err); isUnknown {
			return fmt.Errorf("%w; name the authority's certificate with --ca or SHAPESHIFT_CA", err)
		}
		return err
	}
}

// print writes a result: as one line of JSON if that was asked for, and otherwise as text.
func (r *remote) print(out io.Writer, result any, text func()) error {
	if r.json {
		return printJSON(out, result)
	}
	text()
	return nil
}

func printJSON(out io.Writer, v any) error {
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

func checkURL(flag, text string) error {
	if u, err := url.Parse(text); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return fmt.Errorf("%s: %q is not a URL such as http://127.0.0.1:%d", flag, text, defaultPort)
	}
	return nil
}
