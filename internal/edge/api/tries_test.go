package api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// pastPausedNode returns a client whose first try goes to a paused node.
func (s *server) pastPausedNode() (*admin.Client, *pausedNode) {
	paused, operator := new(pausedNode), s.client()
	operator.HTTP, operator.Patience = &http.Client{Transport: paused}, time.Minute
	return operator, paused
}

func titlesUpTo(size int) model.File {
	return model.File{Name: "rules.yaml", Source: fmt.Sprintf("version: 1\nrules: [{name: short, collection: inspections, valid: 'size(title) <= %d'}]", size)}
}

func TestANodeThatWakesDoesNotBringBackOlderRules(t *testing.T) {
	t.Parallel()
	operator, paused := start(t).pastPausedNode()
	for _, size := range []int{1000, 10} {
		must.Get(operator.PublishRules(t.Context(), titlesUpTo(size)))
	}
	paused.answer(t)
	if got := must.Get(operator.Rules(t.Context())).Source; got != titlesUpTo(10).Source {
		t.Errorf("the rules are %s", got)
	}
}

func TestANodeThatWakesDoesNotRevokeANewerToken(t *testing.T) {
	t.Parallel()
	s := start(t)
	operator, paused := s.pastPausedNode()
	must.Get(operator.Revoke(t.Context(), ana.Subject))
	renewed := s.as(ana)
	paused.answer(t)
	renewed.get(crew + "/log").has(`{}`)
}

func TestANodeThatWakesDoesNotRepeatAMove(t *testing.T) {
	t.Parallel()
	s, spaces := startSiteOf(t, 1), crews(t)
	s.desk("ana", spaces[0]).send(1, create("x", `{"title": "Valve"}`))
	operator, paused := s.pastPausedNode()
	must.Get(operator.MoveAs(t.Context(), spaces[0], "inspections", "x", 1, model.Move{To: spaces[1]}))
	must.Get(operator.MoveAs(t.Context(), spaces[1], "inspections", "x", 1, model.Move{To: spaces[0]}))
	paused.answer(t)
	s.get("/v1/spaces/" + spaces[0] + "/records/inspections/x?version=1").has(`{}`)
}

func TestATryThatIsPausedOnceItHasBegunChangesNothing(t *testing.T) {
	t.Parallel()
	s := start(t)
	for path, in := range map[string]string{
		"/v1/admin/rules/publish": `{"file": ` + fileJSON("%s", titlesUpTo(1000).Source) + `}`,
		"/v1/admin/tokens/revoke": `{"subject": "ana"}`,
	} {
		body, sender := io.Pipe()
		request := must.Get(http.NewRequestWithContext(t.Context(), "POST", s.url+path, body))
		request.Header.Set("Authorization", "Bearer "+s.token)
		request.Header.Set("Expect", "100-continue") // so the body is asked for only once the try has begun
		request.Header.Set(model.CommandHeader, path)
		request.Header.Set(model.GivenUpHeader, "0")
		status := make(chan int)
		go func() {
			response := must.Get((&http.Transport{ExpectContinueTimeout: patience}).RoundTrip(request))
			defer response.Body.Close()
			status <- response.StatusCode
		}()
		must.Get(io.WriteString(sender, " "))
		must.Get(io.WriteString(sender, " "))
		s.do("POST", path, in, model.CommandHeader, path, model.GivenUpHeader, "1").has(`{}`)
		must.Get(io.WriteString(sender, in))
		must.Do(t, sender.Close())
		if got := <-status; got != model.Refused.Status {
			t.Errorf("the first try of %s got %d", path, got)
		}
	}
}

func TestEachCommandThatNeedsTheDirectoryRefusesATryThatHasBeenGivenUp(t *testing.T) {
	t.Parallel()
	s := start(t)
	for path := range strings.FieldsSeq("catalog/publish catalog/amend catalog/rollback catalog/retire catalog/erase cluster/add cluster/remove cluster/split") {
		send := func(givenUp string) answer {
			return s.do("POST", "/v1/admin/"+path, "[", model.CommandHeader, path, model.GivenUpHeader, givenUp)
		}
		send("2").fails(model.BadRequest)
		send("2").fails(model.BadRequest)
		send("1").fails(model.Refused)
		send("many").fails(model.BadRequest)
	}
}
