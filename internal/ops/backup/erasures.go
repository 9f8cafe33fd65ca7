package backup

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// An ErasureLine is a line of a list of erasures. It begins with its cluster, so that a restore can recognise the list.
// It is about a record or a field, and the first line of each space also has that space's files.
type ErasureLine struct {
	Cluster uint64 `json:"cluster,string"`
	model.Erasure
	Files []model.Erasure `json:"files,omitempty"`
}

// All returns what the line lists.
func (l *ErasureLine) All() []model.Erasure { return append([]model.Erasure{l.Erasure}, l.Files...) }

func linesOf(cluster uint64, all []model.Erasure) (lines []ErasureLine) {
	first := map[string]int{} // a space that has no line gets the very first
	for _, e := range all {
		if _, isKnown := first[e.Space]; e.File == "" && !isKnown {
			first[e.Space] = len(lines)
		}
		if e.File == "" {
			lines = append(lines, ErasureLine{Cluster: cluster, Erasure: e})
		}
	}
	for _, e := range all {
		if at := first[e.Space]; e.File != "" && at < len(lines) {
			lines[at].Files = append(lines[at].Files, e)
		}
	}
	return lines
}

var errNoList = errors.New("it is not a list of erasures that names the backup's cluster. Apply a list of release 0.1 afterwards, with `shapeshift erase again`")

// WriteErasures writes each of a cluster's erasures as a line of JSON.
func WriteErasures(ctx context.Context, client *admin.Client, to io.Writer) error {
	catalog, err := client.Catalog(ctx)
	if err != nil {
		return err
	}
	all, err := erasuresOf(ctx, client)
	lines := linesOf(files.ClusterOf(catalog.Entries), all)
	for i, encoder := 0, json.NewEncoder(to); i < len(lines) && err == nil; i++ {
		err = encoder.Encode(lines[i])
	}
	return err
}

// learnFromList adds the erasures in a file that [WriteErasures] wrote. For any other file it returns errNoList.
func (b *Backup) learnFromList(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return errors.Join(err, errNoList)
	}
	defer file.Close()
	cluster, text := files.ClusterOf(b.Catalog), bufio.NewReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	opening := fmt.Sprintf(`{"cluster":"%d",`, cluster)
	if start, _ := text.Peek(len(opening)); string(start) != opening {
		return errNoList
	}
	var all Lists
	for lines := json.NewDecoder(text); ; {
		var line ErasureLine
		if err := lines.Decode(&line); err == io.EOF {
			b.Add(all)
			return nil
		} else if err != nil {
			return fmt.Errorf("%s lists the cluster's erasures, and is damaged, so mend it or move it away: %w", path, err)
		} else if line.Cluster == cluster {
			all.Erased = append(all.Erased, line.All()...)
		}
	}
}
