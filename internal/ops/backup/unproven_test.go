package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

func (s *site) accepts(token string) {
	must.Get((&admin.Client{URLs: s.URLs, Token: token, Patience: patience}).Catalog(s.ctx))
}

func (s *site) awaitStuckRecovery() {
	for !strings.Contains(fmt.Sprint(admin.New(s.URLs[0], "").Ready(s.ctx)), "revocations") {
		if !pause.For(s.ctx, 10*time.Millisecond) {
			s.t.Fatal("the node says that it is ready")
		}
	}
}

func TestAnOldDiskUndoesNoRevocationWithoutAFileStore(t *testing.T) {
	t.Parallel()
	key, saved := newIssuer(t), filepath.Join(t.TempDir(), "disk")
	s := key.admit(start(t, local.Config{Shards: 1, Migrations: migrations, AuthKey: string(key), Args: []string{"--files", ""}}))
	stolen, node := key.sign(auth.Grant{Subject: "thief"}), s.cluster.Nodes[0]
	must.Do(t, errors.Join(node.Kill(), os.CopyFS(saved, os.DirFS(node.Dir)), node.Start(), s.cluster.WaitReady(s.ctx)))
	must.Get(s.Revoke(s.ctx, "thief"))

	s.replaceDisks(key, model.Abandon{}, func(n *local.Node) { must.Do(t, errors.Join(os.RemoveAll(n.Dir), os.Rename(saved, n.Dir))) })
	if !s.isRevokedAt(s.URLs[0], stolen) {
		t.Error("the revoked token works again")
	}
	s.accepts(s.Token)
	s.accepts(key.sign(auth.Grant{Subject: "ana"}))
}

func TestARecoveryKeepsTokensIfItIsRefusedOrIsToldTo(t *testing.T) {
	t.Parallel()
	key := newIssuer(t)
	s := key.admit(start(t, local.Config{Shards: 1, Migrations: migrations, AuthKey: string(key), Args: []string{"--files", ""}}))
	anas := key.sign(auth.Grant{Subject: "ana"})
	if err := s.AbandonNodes(s.ctx, s.cluster.Nodes[0].Peer); !admin.Is(err, model.Refused) {
		t.Fatalf("a node that is to abandon itself says %v", err)
	}
	must.Do(t, s.Abandon(s.ctx, model.Abandon{KeepTokens: true}))
	s.accepts(anas)
}

func TestARecoveryDoesNotTakeAMissingMountForAnEmptyStore(t *testing.T) {
	t.Parallel()
	for _, isLost := range []bool{false, true} {
		key, store := newIssuer(t), filepath.Join(t.TempDir(), "files")
		s := key.admit(start(t, local.Config{Shards: 1, Migrations: migrations, AuthKey: string(key), Args: []string{"--files", store}}))
		anas := key.sign(auth.Grant{Subject: "ana"})
		must.Get(s.Revoke(s.ctx, "thief"))
		must.Do(t, errors.Join(os.Rename(store, store+".away"), s.AbandonNodes(s.ctx)))
		s.awaitStuckRecovery()
		logged := func(text string) int {
			return strings.Count(string(must.Get(os.ReadFile(s.cluster.Nodes[0].LogFile()))), text)
		}
		for logged("are not known yet") < 3 && pause.For(s.ctx, 50*time.Millisecond) {
		}
		if logged("are not in force") > 0 {
			t.Error("the erasures are tried without the store, so they will be late once it is back")
		}
		if isLost {
			must.Get(s.AdoptFiles(s.ctx))
		} else {
			must.Do(t, os.Rename(store+".away", store))
		}
		if must.Do(t, s.cluster.WaitReady(s.ctx)); s.isRevokedAt(s.URLs[0], anas) != isLost {
			t.Errorf("the store is lost: %v; an earlier token is revoked: %v", isLost, !isLost)
		}
	}
}

func TestANodeIsNotReadyUntilItKnowsWhichTokensAreRevoked(t *testing.T) {
	t.Parallel()
	key := newIssuer(t)
	s := key.admit(start(t, local.Config{Nodes: 3, Shards: 3, Replicas: 1, Migrations: migrations, AuthKey: string(key)}))
	restartWithoutTheDirectory(t, s, "revoked")
}

func TestANodeWithNoAuthIsNotReadyUntilItHasReadTheDirectory(t *testing.T) {
	t.Parallel()
	restartWithoutTheDirectory(t, start(t, local.Config{Nodes: 3, Shards: 3, Replicas: 1, Migrations: migrations}), "read the catalog")
}

// restartWithoutTheDirectory fails unless the node then gives a reason why it is not ready.
func restartWithoutTheDirectory(t *testing.T, s *site, reason string) {
	holder := must.Get(s.Cluster(s.ctx)).Directory.Replicas[0].Address
	at := slices.IndexFunc(s.cluster.Nodes, func(n *local.Node) bool { return n.Peer == holder })
	other := s.cluster.Nodes[(at+1)%3]
	other.Args = append(other.Args, "--migrations", "")
	must.Do(t, errors.Join(s.cluster.Nodes[at].Kill(), other.Kill(), other.Start()))
	for pause.For(s.ctx, 10*time.Millisecond) {
		if err := admin.New(other.URL, "").Ready(s.ctx); err == nil {
			break
		} else if strings.Contains(err.Error(), reason) {
			return
		}
	}
	t.Errorf("the node does not say that it is unready, with %q", reason)
}
