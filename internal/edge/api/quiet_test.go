package api_test

import (
	"bufio"
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
)

func TestAQuietFeedSendsBytesAndYetEachOfItsLinesIsJSON(t *testing.T) {
	t.Parallel()
	s := start(t, func(c *node.Config) { c.API.IdleBeat = 10 * time.Millisecond })
	feed := s.open("GET", crew+"/changes?version=1", "")
	defer feed.Body.Close()
	defer time.AfterFunc(10*time.Second, func() { feed.Body.Close() }).Stop()
	body := bufio.NewReader(feed.Body)
	must.Do(t, awaitByte(body))
	s.write(1, "w", 1, create("a", `{"title": "Pump"}`)).verdicts("applied")
	change := decode[model.Change](must.Get(body.ReadBytes('\n')))
	must.Do(t, awaitByte(body))
	s.do("POST", "/v1/admin/catalog/retire", `{"version": 1}`).has(`{}`)
	for line := range bytes.Lines(must.Get(io.ReadAll(body))) {
		if last := decode[model.Change](line); len(change.Ops) != 1 || len(last.Ops) != 0 || last.Cursor != change.Cursor {
			t.Errorf("after %+v, the feed ends with %s", change, line)
		}
	}
}

func awaitByte(r *bufio.Reader) error {
	_, err := r.Peek(1)
	return err
}
