package files

import (
	"context"
	"math"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Suppose that two jobs share a photo which is still on Ana's tablet. One job moves to another space, and the other
// is erased. Nothing in the old space names the photo now, but Ana will upload it there, and only the old space knows
// where it must go. So that space keeps the file in transit: it takes the upload, makes the copy, and then deletes
// its own. If the job that moved is erased too, no space awaits the photo any longer, and the upload is refused.

// Erase deletes at once those of some files that a space no longer names, and refuses later uploads of them. Call it
// once the values that named them are gone from the space's records, conflicts and kept edits. A file that another
// record still names is left, and one that another space awaits is left in transit. It is safe to repeat, and must be
// repeated until it succeeds.
func (s *Service) Erase(ctx context.Context, name string, hashes []string) error {
	if len(hashes) == 0 {
		return nil
	}
	naming, err := s.namedNow(ctx, name, "", hashes...)
	if err != nil {
		return err
	}
	withhold := space.FileCommand{Step: space.WithholdFile, Space: name, Files: unnamed(newRows(hashes), naming), Head: naming.Head}
	if err := s.remove(ctx, withhold); err != nil {
		return err
	}
	if err := s.deleteErased(ctx, name); err != nil {
		return err
	}
	list, err := ask(ctx, s, name, space.ListFiles, space.FileQuestion{Space: name})
	for i := 0; i < len(list.Files) && err == nil; i++ { // PayDebts comes to any on later pages
		err = s.endTransit(ctx, name, &list.Files[i])
	}
	return err
}

// redeleteEvery is how often the bytes of an erased file are deleted again, until a sweep forgets them. A dying node may
// have written some after the last time.
const redeleteEvery = 20 * time.Minute

// deleteErased deletes the bytes of a space's erased files, unless this node has lately done so.
func (s *Service) deleteErased(ctx context.Context, name string) error {
	for after := ""; s.Store != nil; {
		trash, err := ask(ctx, s, name, space.ErasedTrash, space.FileQuestion{Space: name, Hash: after})
		if err != nil || len(trash) == 0 {
			return err
		}
		for i := range trash {
			if _, done := s.deleted.Load(folderOf(&trash[i])); done {
				continue
			} else if err := s.deleteBytes(ctx, trash[i:i+1]); err != nil {
				return err
			}
			s.deleted.Store(folderOf(&trash[i]), nil)
		}
		after = trash[len(trash)-1].Hash
	}
	return nil
}

func (s *Service) namedNow(ctx context.Context, name, payer string, hashes ...string) (space.Naming, error) {
	question := space.NamingQuestion{Space: name, Hashes: hashes, LogAfter: math.MaxInt64}
	question.Payer = payer
	return ask(ctx, s, name, space.NamedFiles, question)
}

// endTransit deletes a file that is in transit, unless another space still awaits it. If a record has meanwhile come
// to name it in its own space, the file stays there and is no longer erased.
func (s *Service) endTransit(ctx context.Context, name string, row *space.File) error {
	if !row.InTransit() {
		return nil
	}
	// This is asked first only to spare the search of the space, for as long as the upload takes to come.
	if awaited, err := s.isAwaited(ctx, name, row.Hash, "", map[string]bool{}); awaited || err != nil {
		return err
	}
	naming, needed, err := s.needs(ctx, name, row.Hash, "", map[string]bool{})
	if naming.Named[row.Hash] {
		_, _, err = s.claim(ctx, name, schema.FileRef{Hash: row.Hash}, "", space.FileQuotas{})
	}
	if needed || err != nil {
		return err
	}
	if err := s.remove(ctx, space.FileCommand{Step: space.EraseFile, Space: name, Files: []space.File{*row}, Head: naming.Head}); err != nil {
		return err
	}
	if now, err := s.find(ctx, name, row.Hash); err != nil || now.Generation == row.Generation || s.Store == nil {
		return err
	}
	return s.deleteBytes(ctx, []space.File{*row})
}

// needs reports whether a space that has erased a file needs its bytes all the same, for a record of its own or for
// another space. It searches the space before it reads the debts, because a record that leaves is named until its
// debt has been logged.
func (s *Service) needs(ctx context.Context, name, hash, payer string, asked map[string]bool) (space.Naming, bool, error) {
	naming, err := s.namedNow(ctx, name, payer, hash)
	if err != nil || naming.Named[hash] {
		return naming, err == nil, err
	}
	awaited, err := s.isAwaited(ctx, name, hash, payer, asked)
	return naming, awaited, err
}

// isAwaited reports whether a space owes a file to another that has not erased it, or that needs it all the same.
// Debts can form a circle, so it passes over the spaces that have been asked already.
func (s *Service) isAwaited(ctx context.Context, name, hash, payer string, asked map[string]bool) (bool, error) {
	asked[name] = true
	row, err := s.find(ctx, name, hash)
	if err != nil || !row.Erased {
		return err == nil, err
	}
	for _, to := range row.Owed {
		if asked[to] {
			continue
		} else if target, err := s.find(ctx, to, hash); err != nil || !target.Erased {
			return err == nil, err
		} else if _, needed, err := s.needs(ctx, to, hash, payer, asked); needed || err != nil {
			return needed, err
		}
	}
	return false, nil
}
