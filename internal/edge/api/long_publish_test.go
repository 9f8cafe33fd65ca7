package api_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// An impatient transport times a publication out once the catalog has grown, unless that is complete.
type impatient struct {
	*server
	total    int
	timeouts *int
}

func (i impatient) RoundTrip(r *http.Request) (*http.Response, error) {
	entries := func() int { return len(must.Get(i.client().Catalog(r.Context())).Entries) }
	before := entries()
	if !strings.HasSuffix(r.URL.Path, "/publish") || before == i.total {
		return http.DefaultTransport.RoundTrip(r)
	}
	ctx, hangUp := context.WithCancel(r.Context())
	defer hangUp()
	go func() {
		if answer, err := http.DefaultTransport.RoundTrip(r.WithContext(ctx)); err == nil {
			answer.Body.Close()
		}
	}()
	eventually(i.t, "the catalog grows", func() bool { return entries() > before })
	*i.timeouts++
	return nil, os.ErrDeadlineExceeded
}

func TestAPublicationThatOutlastsItsRequestIsFinished(t *testing.T) {
	t.Parallel()
	files := []model.File{version(1, "{create: jobs, fields: {title: string}}")}
	s, timeouts := startWith(t, files...), 0
	for v := 2; v <= 40; v++ {
		files = append(files, version(v, fmt.Sprintf("{add: jobs.f%d, type: string}", v)))
	}
	client := s.client()
	client.Patience, client.HTTP = 0, &http.Client{Transport: impatient{s, len(files), &timeouts}}
	if evolved, err := client.Publish(t.Context(), files...); err != nil || len(evolved.Results) != len(files) || timeouts == 0 {
		t.Errorf("after %d timeouts, got %d results: %v", timeouts, len(evolved.Results), err)
	}
}
