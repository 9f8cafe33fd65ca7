package revocation_test

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestANodeThatHasNotReadTheRevocationsServesOnlyAdminsWithNewTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := filepath.Join(t.TempDir(), "key")
		must.Do(t, auth.GenerateKey(key))
		sign := func(subject string, admin bool) string {
			grant := auth.Grant{Subject: subject, Admin: admin, Expires: time.Now().Add(time.Hour)}
			return must.Get(must.Get(auth.NewSigner(key)).Sign(auth.Claims{Grant: grant}))
		}
		old := sign("ops", true)
		time.Sleep(time.Second)
		verifier := revocation.Open(nil, t.TempDir(), slog.Default()).Guard(must.Get(auth.NewVerifier(auth.Config{KeyFile: key + ".pub"})))
		if _, err := verifier.Verify(t.Context(), sign("ops", true)); err != nil {
			t.Errorf("an admin got %v", err)
		}
		if _, err := verifier.Verify(t.Context(), old); !errors.Is(err, auth.ErrUnavailable) {
			t.Errorf("an admin's token that may have been revoked got %v", err)
		}
		if _, err := verifier.Verify(t.Context(), sign("thief", false)); !errors.Is(err, auth.ErrUnavailable) {
			t.Errorf("a subject that may have been revoked got %v", err)
		}
	})
}
