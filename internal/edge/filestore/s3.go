package filestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// MaxFileBytes is the most that S3 takes in one request, and so the largest file that a node can allow.
	MaxFileBytes = 5 << 30
	// bucketTries is low because whoever asked will try again, perhaps at a node that can reach the bucket.
	bucketTries = 2
	// idleBucketConnections is how many connections to the bucket a node keeps for reuse.
	idleBucketConnections = 128
)

// A bucket is a store in an S3-compatible service.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// openBucket takes https://HOST/BUCKET or https://HOST/BUCKET/PREFIX. It finds its keys where the AWS tools do.
func openBucket(location string) (*bucket, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.User != nil || strings.Trim(u.Path, "/") == "" {
		return nil, errors.New("give a directory, or a URL such as https://s3.eu-west-2.amazonaws.com/BUCKET with no password in it")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = idleBucketConnections
	b := new(bucket)
	b.name, b.prefix, _ = strings.Cut(strings.Trim(u.Path, "/"), "/")
	b.client, err = minio.New(u.Host, &minio.Options{
		Creds: credentials.NewChainCredentials([]credentials.Provider{
			&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{},
		}),
		Secure: u.Scheme == "https", Region: os.Getenv("AWS_REGION"), Transport: transport, MaxRetries: bucketTries,
	})
	return b, err
}

// Put sends one request, which streams. A multipart upload would buffer its parts, and could leave some behind.
// The request is signed with the hash, which the service checks. Without that, some keep a body that was cut short.
func (b *bucket) Put(ctx context.Context, name string, r io.Reader, size int64, hash string) error {
	options := minio.PutObjectOptions{DisableContentSha256: true} // which only stops the client from hashing again
	_, err := minio.Core{Client: b.client}.PutObject(ctx, b.name, path.Join(b.prefix, name), r, size, "", hash, options)
	return translate(err)
}

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	return translate(err)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	object, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, 0, translate(err)
	}
	info, err := object.Stat()
	if err != nil {
		_ = object.Close() // nothing was read
		return nil, 0, translate(err)
	}
	return object, info.Size, nil
}

func (b *bucket) List(ctx context.Context, folder string) (names []string, _ error) {
	prefix := strings.TrimPrefix(path.Join(b.prefix, folder)+"/", "/")
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, translate(object.Err)
		}
		names = append(names, path.Base(object.Key))
	}
	return names, ctx.Err()
}

// Remove sends a request for each object, since not every service can delete several at once.
func (b *bucket) Remove(ctx context.Context, folder string, names ...string) (err error) {
	if len(names) == 0 {
		names, err = b.List(ctx, folder)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, folder, names[i]), minio.RemoveObjectOptions{})
	}
	return err
}

// fileFolder matches the name of a folder that holds files.
var fileFolder = regexp.MustCompile(`^[0-9a-f]{2}/$`)

func (b *bucket) HasFiles(ctx context.Context) (bool, error) {
	prefix := strings.TrimPrefix(b.prefix+"/", "/")
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return false, translate(object.Err)
		} else if fileFolder.MatchString(strings.TrimPrefix(object.Key, prefix)) {
			return true, nil
		}
	}
	return false, ctx.Err()
}

func translate(err error) error {
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case response.StatusCode == http.StatusPreconditionFailed:
		return fmt.Errorf("%w: %w", fs.ErrExist, err)
	case response.StatusCode == http.StatusInsufficientStorage || strings.Contains(response.Code, "QuotaExceeded"):
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}
