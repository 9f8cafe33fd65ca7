// Package files keeps the bytes of photos, signatures and other files. docs/files.md is the guide.
//
// Suppose that Ana attaches a photo to a job. Her edit holds only a reference, which names the photo by its
// hash, and syncs like any other. The bytes follow on a connection of their own (socket.go). The node first
// claims a row for the file in the job's space, which is where quotas are judged (claim.go). It saves the parts that arrive
// in the store, so that any node can continue the upload. Once it has them all, it joins them, and stores the
// whole only if the hash is right (upload.go).
//
// These hold throughout:
//
//   - Bytes are reached only through a space's row, and the sources that it names. So access follows the
//     space, and knowing a hash proves nothing.
//   - An uploader is told that a file is stored only once it is whole, checked and durable.
//   - Bytes are deleted only after a transaction has put their generation in the trash (collect.go, chores.go).
//   - Bytes are stored and deleted only in a store that is marked as this cluster's (owner.go).
//
// Errors that a caller can act on are a [*model.Problem]. Any other is a delay.
package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/edge/ownership"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// shardTimeout bounds one request to a shard, and outlasts a failover.
	shardTimeout = 10 * time.Second
	// A request to the store may take storeTimeout, and as long again as its bytes take at slowestStore a second.
	storeTimeout = 30 * time.Second
	slowestStore = 1 << 20

	// wholeName is the name of a file's bytes in its folder. The rest of the folder is parts of uploads.
	wholeName = "data"
)

// Options are the settings that an operator chooses.
type Options struct {
	// Store is nil on a node that has none. Uploads and downloads then fail, and say why.
	Store filestore.Store
	// InDataDirectory says that the store is part of a single node's data, and so needs no mark of its owner.
	InDataDirectory bool
	// FileBytes is the size of the largest file. Zero is [filestore.MaxFileBytes].
	FileBytes int64
	Quotas    Quotas
}

// Config is what a service is made from.
type Config struct {
	Options
	DataDir string
	Shards  *routing.Client
	Leader  *lead.Leader
	Budget  *budget.Node
	// EraseWithin is how soon after an erasure the store must be rid of its files.
	EraseWithin time.Duration
	// MayKeepReceipts reports whether every node knows of a [rows.Receipt].
	MayKeepReceipts func() bool
	// MaySearchParts reports whether every node answers a [query.FileQuestion], and CheckScopes fails while no part may be served.
	MaySearchParts func() bool
	CheckScopes    func(context.Context) error
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// DefaultOptions have no store.
var DefaultOptions = Options{FileBytes: 1 << 30, Quotas: Quotas{Space: 1 << 40, Subject: 16 << 30}}

// A Service is one node's way to the files. It is safe for concurrent use.
type Service struct {
	// NoteElsewhere, unless it is nil, does [Service.Note] for a node that has no store.
	NoteElsewhere func(context.Context, model.Lists) error
	Config
	// Yield is called before each piece of an upload, and returns once the node has time to spare from edits.
	Yield func(context.Context)
	// Owner is set by [Service.GuardStore].
	Owner *ownership.Guard

	foundingID    func() uint64
	remembering   sync.Once
	remembered    []string
	sentenced     sync.Map // a space, and another to which it has passed dooms -> nothing
	uploaded      quota.Meter
	events, bytes *prometheus.CounterVec
}

// New returns a service that answers other nodes at once. It needs [Service.RunChores], [Service.RunFormerSweeps] and [Service.Collect], and every store needs [Reads].
func New(config Config) *Service {
	config.FileBytes = cmp.Or(config.FileBytes, filestore.MaxFileBytes)
	counter := func(name, help, label string, values ...string) *prometheus.CounterVec {
		c := promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
		for _, v := range values {
			c.WithLabelValues(v)
		}
		return c
	}
	s := &Service{
		Config: config, Yield: func(context.Context) {},
		events: counter("shapeshift_files_total", "Files that this node has stored or collected, and its failures to use the file store.",
			"event", "stored", "collected", "wrong_hash", "store_full", "store_failed"),
		bytes: counter("shapeshift_file_bytes_total", "Bytes of files that this node has received and sent.", "direction", "in", "out"),
	}
	claimMethod.Handle(s.Leader, s.decideClaim)
	storedMethod.Handle(s.Leader, s.decideStored)
	proofMethod.Handle(s.Leader, s.decideProof)
	doomMethod.Handle(s.Leader, s.takeSentence)
	namesMethod.Handle(s.Leader, s.names)
	repeatMethod.Handle(s.Leader, s.takeRepeat)
	return s
}

// folderOf returns where the bytes of one generation of a file are stored.
func folderOf(f *rows.File) string { return fmt.Sprintf("%s%x", prefixOf(f.Hash), f.Generation) }

func prefixOf(hash string) string { return hash[:2] + "/" + hash + "-" }

// check returns an error unless this node could have such a file.
func (s *Service) check(name, hash string) error {
	if err := wire.CheckSpace(name); err != nil {
		return model.BadRequest.With("%v", err)
	} else if !schema.IsHash(hash) {
		return model.BadRequest.With("a file is named by its SHA-256 hash, in %d lowercase hexadecimal digits", schema.HashDigits)
	}
	return s.needStore()
}

func (s *Service) needStore() error {
	if s.Store == nil {
		return model.NoFileStore.With("this cluster has nowhere to keep files: give every node the same --files")
	}
	return nil
}

// failed returns the error that a caller is given for one of the store's. It says nothing of paths or hosts.
func (s *Service) failed(err error) error {
	switch _, isProblem := errors.AsType[*model.Problem](err); {
	case err == nil || isProblem || errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, filestore.ErrFull):
		s.events.WithLabelValues("store_full").Inc()
		return model.StoreFull.With("the file store is full: keep the file, and send it again later")
	}
	s.events.WithLabelValues("store_failed").Inc()
	s.Logger.Warn("the file store failed", "error", err)
	return errors.New("the file store failed")
}

func withStoreTimeout(ctx context.Context, bytes int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, storeTimeout+time.Duration(bytes/slowestStore)*time.Second)
}

// Reads are the reads that the package needs every store to have.
var Reads = []query.Runner{findFile, hasFiles, readRows, hasProof}

type question struct{ Space, Hash string }

var findFile = query.Read[question, rows.File]{
	Name: "file",
	Only: func(q question) string { return q.Space },
	Run: func(r *space.Reader, q question) (rows.File, error) {
		if r.Space(q.Space).Quarantined() {
			return rows.File{}, space.ErrQuarantined
		}
		return rows.Read(r.Space(q.Space), q.Hash), nil
	},
}

func (s *Service) find(ctx context.Context, name, hash string) (rows.File, error) {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	return routing.AskAbout(ctx, s.Shards, name, findFile, question{name, hash})
}

func call[Q, A any](ctx context.Context, s *Service, name string, method lead.Method[Q, A], request Q) (A, error) {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	return routing.Call(ctx, s.Shards, name, method, request)
}

func is(err error, kind model.Kind) bool {
	problem, ok := errors.AsType[*model.Problem](err)
	return ok && problem.Code == kind.Code
}

// Open reads a file of a space. The caller has checked that the account's subject may read the space.
func (s *Service) Open(ctx context.Context, account *budget.Account, name, hash string) (io.ReadSeekCloser, int64, error) {
	if err := s.check(name, hash); err != nil {
		return nil, 0, err
	}
	done, err := account.Turn(ctx, budget.Reads(s.Shards.Of(name)), 2*budget.Query)
	if err != nil {
		return nil, 0, err
	}
	row, err := s.find(ctx, name, hash)
	if err == nil && row.IsWanted() {
		row, _, err = s.holder(ctx, name, row)
	}
	if done(); err != nil {
		return nil, 0, err
	} else if row.Erased {
		return nil, 0, erased()
	}
	return s.OpenStored(ctx, &row)
}

// OpenToBackUp reads the bytes of a row from the backup of a space. It tells bytes that the store has lost from those
// that never came, or that have been erased or collected since the row was copied.
func (s *Service) OpenToBackUp(ctx context.Context, name string, row *rows.File) (io.ReadSeekCloser, error) {
	r, _, err := s.OpenStored(ctx, row)
	if !row.Stored || !is(err, model.NotArrived) {
		return r, err
	} else if now, failure := s.find(ctx, name, row.Hash); failure != nil || now.Generation != row.Generation {
		return nil, cmp.Or(failure, err)
	}
	return nil, model.FileLost.With("the file was stored, and the file store no longer has it")
}

// OpenStored reads the bytes of a row.
func (s *Service) OpenStored(ctx context.Context, row *rows.File) (r io.ReadSeekCloser, size int64, err error) {
	if err := s.needStore(); err != nil {
		return nil, 0, err
	}
	if err = fs.ErrNotExist; row.Generation != 0 {
		r, size, err = filestore.OpenWatched(ctx, s.Store, folderOf(row)+"/"+wholeName)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, notArrived()
	}
	return r, size, s.failed(err)
}

func notArrived() error {
	return model.NotArrived.With("the space does not have that file; its upload may not have finished")
}

// PutStored stores the bytes of a row, if their hash is right.
func (s *Service) PutStored(ctx context.Context, row *rows.File, r io.Reader, size int64) error {
	if err := cmp.Or(s.needStore(), s.CheckOwner(ctx)); err != nil {
		return err
	}
	return s.checkHash(row, r, size, func(checked io.Reader) error {
		return s.Store.Put(ctx, folderOf(row)+"/"+wholeName, checked, size, row.Hash)
	})
}

// checkHash has a function read some bytes, and fails unless they are those of a row.
func (s *Service) checkHash(row *rows.File, r io.Reader, size int64, read func(io.Reader) error) error {
	checked := filestore.NewChecker(r, row.Hash, size)
	err := checked.CheckIfEmpty()
	if err == nil {
		err = read(checked)
	}
	if checked.Wrong() {
		s.events.WithLabelValues("wrong_hash").Inc()
		return model.WrongHash.With("the %d bytes that arrived do not have the hash %s", size, row.Hash)
	}
	return s.failed(err)
}

// Sending waits until the account may be sent so many more bytes of a file, and charges it for them.
func (s *Service) Sending(ctx context.Context, account *budget.Account, bytes int) error {
	s.bytes.WithLabelValues("out").Add(float64(bytes))
	return account.PaceBulk(ctx, budget.Frame(0)+budget.Download(bytes))
}
