package files_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
)

// copiesIn returns the folders in which a store has a file.
func copiesIn(store string, f file) []string {
	return must.Get(filepath.Glob(filepath.Join(store, f.Hash[:2], f.Hash+"-*")))
}

// Each of three nodes has a copy of the store in its data directory, and only one leads the shard.
func TestAnErasedPhotoLeavesEveryFormerStore(t *testing.T) {
	present := t.TempDir()
	var formers []string
	s := start(t, 3, files.Options{Store: filestore.Dir{Path: present}}, func(config *node.Config) {
		formers = append(formers, filepath.Join(config.Cluster.Dir, "files"))
	})
	erased, kept, uncopied := s.put(crew, newFile(100)), s.put(crew, newFile(100)), s.put(crew, newFile(100))
	s.write(1, 0, "create", "x", fields{"photo": erased.String()})
	s.write(1, 0, "create", "y", fields{"photo": kept.String(), "extra": uncopied.String()})
	for _, former := range formers {
		for _, f := range []file{erased, kept, uncopied} {
			folder := copiesIn(present, f)[0]
			must.Do(t, os.CopyFS(filepath.Join(former, f.Hash[:2], filepath.Base(folder)), os.DirFS(folder)))
		}
	}
	must.Do(t, os.RemoveAll(copiesIn(present, uncopied)[0]))

	s.erase(crew, "x")
	s.chores()
	for i, former := range formers {
		must.Do(t, s.nodes[i].Files.SweepFormerStore(s.ctx))
		if left := [3]int{len(copiesIn(former, erased)), len(copiesIn(former, kept)), len(copiesIn(former, uncopied))}; left != [3]int{0, 1, 1} {
			t.Errorf("of the erased, the kept and the uncopied file, node %d has %v", i, left)
		}
	}
}

func TestAnErasureReachesAFormerStoreAtOnceUnlessAnotherClusterMayUseIt(t *testing.T) {
	for name, isShared := range map[string]bool{"left": false, "adopted": true, "behind a link": true} {
		t.Run(name, func(t *testing.T) {
			present, former := t.TempDir(), ""
			s := start(t, 1, files.Options{Store: filestore.Dir{Path: present}}, func(config *node.Config) {
				former = filepath.Join(config.Cluster.Dir, "files")
			})
			if name == "behind a link" {
				must.Do(t, os.Symlink(t.TempDir(), former))
			}
			photo := s.put(crew, newFile(100))
			s.write(1, 0, "create", "x", fields{"photo": photo.String()})
			must.Do(t, os.CopyFS(filepath.Join(former, photo.Hash[:2]), os.DirFS(filepath.Join(present, photo.Hash[:2]))))
			if name == "adopted" {
				must.Do(t, errors.Join(os.Mkdir(former+"/owner", 0o700), os.WriteFile(former+"/owner/1-other", nil, 0o600)))
			}
			s.erase(crew, "x")
			s.chores()
			if isShared {
				must.Do(t, s.nodes[0].Files.SweepFormerStore(s.ctx))
			}
			if stays := len(copiesIn(former, photo)) > 0; stays != isShared {
				t.Errorf("the photo stays in the former store: %v", stays)
			}
			if named := s.nodes[0].Files.Unreached(s.ctx); slices.Contains(named, former) != isShared {
				t.Errorf("the erasure names %v", named)
			}
		})
	}
}

// No request is made of the buckets.
func TestAFormerBucketIsNamed(t *testing.T) {
	const first, second = "http://127.0.0.1:1/photos/prod", "http://127.0.0.1:1/photos"
	data := t.TempDir()
	for _, step := range [][]string{{first}, {first + "/"}, {second, first}, {t.TempDir(), first, second}} {
		service := files.Service{Config: files.Config{DataDir: data, Options: files.Options{Store: must.Get(filestore.OpenStore(step[0]))}}}
		if named := service.Unreached(t.Context()); !slices.Equal(named, step[1:]) {
			t.Errorf("a node on %s names %v", step[0], named)
		}
	}
}
