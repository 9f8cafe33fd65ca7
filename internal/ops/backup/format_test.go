package backup_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

func TestAFollowerGoesOnWhileItsClusterIsUpgraded(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	s.story("north:crew")
	// The last node is upgraded after the second round has begun.
	var asked atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(s.URLs[0])))
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path != "/v1/admin/backup" || asked.Add(1) > 4 {
			return nil
		}
		body, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.Replace(body, []byte(`"format":21`), []byte(`"format":20`), 1)))
		return err
	}
	front := httptest.NewServer(proxy)
	defer front.Close()

	destination := newDestination(t)
	f := must.Get(backup.NewFollower(s.ctx, admin.New(front.URL, ""), destination, keepAll, func(err error) { t.Error(err) }))
	for range 3 {
		must.Get(f.Round(s.ctx))
	}
	var formats []int
	for _, point := range s.points(destination) {
		formats = append(formats, point.Format)
	}
	if want := []int{20, 21, 21}; !slices.Equal(formats, want) {
		t.Errorf("the points have the formats %v, and not %v", formats, want)
	}
}
