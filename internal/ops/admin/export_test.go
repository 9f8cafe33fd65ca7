package admin_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A dripping node sends some text at one byte in ten seconds, and then freezes.
type dripping string

func (text dripping) RoundTrip(r *http.Request) (*http.Response, error) {
	body, out := io.Pipe()
	context.AfterFunc(r.Context(), func() { out.CloseWithError(context.Cause(r.Context())) })
	go func() {
		for i := range len(text) {
			time.Sleep(10 * time.Second)
			_, _ = out.Write([]byte{text[i]})
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body, Header: http.Header{"Shapeshift-Pulse": r.Header["Shapeshift-Pulse"]}}, nil
}

func TestAnExportOutwaitsASlowNodeButNotAFrozenOne(t *testing.T) {
	for text, isWhole := range map[dripping]bool{"{}\n   {}\n  \n": true, "{}\n   {}\n  ": false} {
		synctest.Test(t, func(t *testing.T) {
			client, records, failure := &admin.Client{URLs: []string{"http://127.0.0.1"}, HTTP: &http.Client{Transport: text}}, 0, ""
			for _, err := range client.Export(t.Context(), "", 1) {
				if err != nil {
					failure = err.Error()
				} else {
					records++
				}
			}
			if records != 2 || isWhole && failure != "" || !isWhole && !strings.Contains(failure, "silent") {
				t.Errorf("%q gave %d records, and the error %q", text, records, failure)
			}
		})
	}
}

func TestAnExportGivesTheReasonForWhichItBreaksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const text = dripping("{}\n" + `{"problem": {"code": "unavailable", "detail": "a lens has changed"}}` + "\n")
		client := &admin.Client{URLs: []string{"http://127.0.0.1"}, HTTP: &http.Client{Transport: text}}
		var got []error
		for _, err := range client.Export(t.Context(), "", 1) {
			got = append(got, err)
		}
		if len(got) != 2 || got[0] != nil || got[1] == nil || !strings.Contains(got[1].Error(), "a lens has changed") {
			t.Errorf("got %v", got)
		}
	})
}
