package upgrade

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/release01"
)

func unpack(t *testing.T, folder string) string {
	dir := t.TempDir()
	must.Do(t, exec.Command("tar", "-xf", "../../lab/released/fixture.tar.xz", "-C", dir).Run())
	return filepath.Join(dir, folder)
}

func TestSpacesThatAreTooLargeToHoldConvertAlike(t *testing.T) {
	dir := unpack(t, "backup")
	convert := func() (last Report) {
		must.Get(Backup(t.Context(), dir, t.TempDir(), func(r Report) { last = r }))
		return last
	}
	held := convert()
	defer func(usual uint64) { heldBytes = usual }(heldBytes)
	heldBytes = 0
	if streamed := convert(); streamed != held || held.Conflicts == 0 || held.KeptEdits == 0 {
		t.Errorf("they give %+v, and in memory %+v", streamed, held)
	}
}

func TestDamageToTheManifestStopsAnUpgrade(t *testing.T) {
	dir := unpack(t, "single")
	for _, path := range must.Get(filepath.Glob(dir + "/state/MANIFEST-*")) {
		content := must.Get(os.ReadFile(path))
		content[len(content)-1]++
		must.Do(t, os.WriteFile(path, content, 0o600))
	}
	if err := Directory(t.Context(), dir, func(Report) {}); !errors.Is(err, release01.ErrUnsound) || !IsDue(dir) {
		t.Errorf("the upgrade gives %v", err)
	}
}
