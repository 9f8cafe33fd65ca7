package api_test

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAKeyWithAnotherDigestSettlesNothing(t *testing.T) {
	t.Parallel()
	s, ana, _ := startContest(t)
	key := s.conflictKeys(ana.space)[0]
	other := must.Get(base64.RawURLEncoding.DecodeString(key))
	other[len(other)-2] ^= 1 // a key ends with its digest
	for _, side := range []string{model.Lost, model.Won} {
		ana.keep(1, base64.RawURLEncoding.EncodeToString(other), side).verdicts("conflict_closed")
	}
	s.job(ana.space, "j", 1).has(`{"title": "Bo's"}`)
	s.conflictsIn(ana.space).has(fmt.Sprintf(`{"conflicts": [{"conflict": %q}]}`, key))
	s.get(crew + "/rejections").has(`{"rejections": [{"keep": {"side": "lost"}}, {"keep": {"side": "won"}}]}`)
}
