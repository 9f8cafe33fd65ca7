package backup_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// photo is a file that reads as JSON.
const photo = `"a photo"`

func photoPath(space string) string { return "/v1/spaces/" + space + "/files/" + photoHash }

// storyWithPhoto gives a space the usual story, and the photo.
func (s *site) storyWithPhoto(space string) {
	s.story(space)
	s.uploadPhoto(space)
}

func (s *site) uploadPhoto(space string) {
	must.Do(s.t, must.Get(http.Post(s.URLs[0]+photoPath(space)+"/upload", "image/jpeg", strings.NewReader(photo))).Body.Close())
}

var photoHash = fmt.Sprintf("%x", sha256.Sum256([]byte(photo)))

// storedPhotos returns the paths of the photo's bytes in the store of a site of one node.
func (s *site) storedPhotos() []string {
	return must.Get(filepath.Glob(filepath.Join(filepath.Dir(s.cluster.Nodes[0].Dir), "files", "*", photoHash+"-*", "data")))
}

// backUpAfter begins a backup with the files of an earlier one, as the guide says.
func (s *site) backUpAfter(earlier string) (*backup.Backup, string) {
	dir := s.t.TempDir()
	if earlier != "" {
		must.Do(s.t, os.CopyFS(filepath.Join(dir, "files"), os.DirFS(filepath.Join(earlier, "files"))))
	}
	must.Get(backup.Take(s.ctx, s.Client, dir, quiet))
	b := must.Get(backup.Open(dir))
	must.Do(s.t, b.Verify(s.ctx, quiet))
	return b, dir
}

func TestASoundCopyStandsInForADamagedFile(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Shards: 1, Migrations: migrations})
	spaces := []string{crew, "south:crew"}
	for _, space := range spaces {
		old.storyWithPhoto(space)
	}
	_, first := old.backUpAfter("")
	// First the other space has a sound copy, and then only the earlier backup has.
	for i, earlier := range []string{"", first} {
		must.Do(t, os.Truncate(old.storedPhotos()[i], 3))
		b, _ := old.backUpAfter(earlier)
		restored := start(t, local.Config{Shards: 1})
		must.Do(t, b.Restore(restored.ctx, restored.Client, quiet))
		for _, space := range spaces {
			must.Get(admin.Get[string](restored.ctx, restored.Client, photoPath(space)))
		}
		if b.Files.Lacking() != 0 || len(b.Files.Rescued) != i+1 {
			t.Errorf("%+v", b.Files)
		}
	}
}

func TestABackupTellsALostFileFromAnUnfinishedUpload(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	s.storyWithPhoto(crew)
	unfinished := must.Get(http.Post(s.URLs[0]+photoPath("south:crew")+fmt.Sprint("/upload?offset=0&size=", len(photo)), "", strings.NewReader(photo[:2])))
	must.Do(t, unfinished.Body.Close())
	must.Do(t, os.Remove(s.storedPhotos()[0]))
	if files := s.backUp().Files; files.Absent != 1 || !slices.Equal(files.Lost, []string{photoHash}) {
		t.Errorf("%+v", files)
	}
}

func TestABackupDropsTheErasedFilesOfTheOneBefore(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	s.storyWithPhoto(crew)
	s.write(crew, "cy", edit(1, "create", "passport", fields{"title": fmt.Sprintf("sha256:%s:%d:", photoHash, len(photo))}))
	_, first := s.backUpAfter("")
	must.Get(s.EraseRecord(s.ctx, crew, "inspections", "passport", 1, model.Erase{}))
	_, second := s.backUpAfter(first)
	for dir, want := range map[string]int{first: 1, second: 0} {
		if found := must.Get(filepath.Glob(filepath.Join(dir, "files", "*", photoHash))); len(found) != want {
			t.Errorf("got %v, want %d", found, want)
		}
	}
}

func TestASecondBackupToOneDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	s, dir := start(t, local.Config{Shards: 1, Migrations: migrations}), t.TempDir()
	must.Get(backup.Take(s.ctx, s.Client, dir, func(backup.Progress) {
		s.story(crew)
		if _, err := backup.Take(s.ctx, s.Client, dir, quiet); err == nil {
			t.Error("both succeed")
		}
	}))
	must.Do(t, must.Get(backup.Open(dir)).Verify(s.ctx, quiet))
}

func TestARestoredSpaceStillGetsTheFilesThatItHadYetToCopy(t *testing.T) {
	t.Parallel()
	old, restored := start(t, local.Config{Shards: 2, Migrations: migrations}), start(t, local.Config{Shards: 1})
	old.write(crew, "cy", edit(1, "create", "x", fields{"title": fmt.Sprintf("sha256:%s:%d:", photoHash, len(photo))}))
	must.Get(old.Move(old.ctx, crew, "inspections", "x", 1, "south:crew"))
	old.storyWithPhoto(crew)
	must.Do(t, old.backUp().Restore(restored.ctx, restored.Client, quiet))
	must.Get(admin.Get[string](restored.ctx, restored.Client, photoPath("south:crew")))
}
