package filestore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// MaxFileBytes is the most that S3 takes in one request, and so the largest file that a node can allow.
	MaxFileBytes = 5 << 30
	// nodeTries is low because whoever asked will try again, perhaps at a node that can reach the bucket.
	nodeTries = 2
	// patientTries take about five seconds, with the library's pauses.
	patientTries = 10
	// errorBytes is how much is read of the body of a 404.
	errorBytes = 64 << 10
	// idleBucketConnections is how many connections to the bucket a node keeps for reuse.
	idleBucketConnections = 128
)

// A bucket is a store in an S3-compatible service.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// openBucket takes https://HOST/BUCKET or https://HOST/BUCKET/PREFIX. It finds its keys where the AWS tools do.
func openBucket(location string, tries int) (*bucket, error) {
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
		Secure: u.Scheme == "https", Region: os.Getenv("AWS_REGION"), Transport: strictTransport{transport}, MaxRetries: tries,
	})
	return b, err
}

// URL returns the location from which the bucket was opened. It has no key in it.
func (b *bucket) URL() string { return b.client.EndpointURL().JoinPath(b.name, b.prefix).String() }

// A strictTransport turns a 404 that S3 did not write into a failure that may pass. A gateway answers so while the service behind it
// restarts, and the library would report that the object does not exist.
type strictTransport struct{ http.RoundTripper }

func (t strictTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusNotFound || request.Method == http.MethodHead {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, errorBytes))
	if err != nil {
		return nil, err
	} else if xml.Unmarshal(body, new(minio.ErrorResponse)) != nil {
		return nil, errors.New("something other than an S3 service answered 404")
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// Put sends one request, which streams. A multipart upload would buffer its parts, and could leave some behind.
// The request is signed with the hash, which the service checks. Without that, some keep a body that was cut short.
func (b *bucket) Put(ctx context.Context, name string, r io.Reader, size int64, hash string) error {
	sum, err := contentMD5(r)
	if err != nil {
		return err
	}
	options := minio.PutObjectOptions{DisableContentSha256: true} // which only stops the client from hashing again
	_, err = minio.Core{Client: b.client}.PutObject(ctx, b.name, path.Join(b.prefix, name), r, size, sum, hash, options)
	return translate(err)
}

// contentMD5 returns the header that a bucket with Object Lock asks for, or nothing if r cannot be read twice.
func contentMD5(r io.Reader) (string, error) {
	seeker, ok := r.(io.Seeker)
	if !ok {
		return "", nil
	}
	sum := md5.New()
	if _, err := io.Copy(sum, r); err != nil {
		return "", err
	}
	_, err := seeker.Seek(0, io.SeekStart)
	return base64.StdEncoding.EncodeToString(sum.Sum(nil)), err
}

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	return translate(err)
}

// Open confirms with a GET that an object is missing, since the answer to a HEAD has no body to show who wrote it.
func (b *bucket) Open(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	if object, size, err := b.head(ctx, name); !errors.Is(err, fs.ErrNotExist) {
		return object, size, err
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, 0, translate(err)
	}
	_ = body.Close() // nothing was read
	object, size, err := b.head(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("the bucket says by turns that it has %s and that it has not", name)
	}
	return object, size, err
}

func (b *bucket) head(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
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
		} else if !isFolderMarker(object.Key) {
			names = append(names, path.Base(object.Key))
		}
	}
	return names, ctx.Err()
}

// isFolderMarker reports whether an object only stands for a folder. Some tools write those as they copy a directory.
func isFolderMarker(key string) bool { return strings.HasSuffix(key, "/") }

func (b *bucket) Folders(ctx context.Context, prefix string) (folders []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(path.Join(b.prefix, prefix), "/"), Recursive: true}) {
		if object.Err != nil {
			return nil, translate(object.Err)
		} else if !isFolderMarker(object.Key) {
			folders = append(folders, path.Join(path.Dir(prefix), path.Base(path.Dir(object.Key))))
		}
	}
	return slices.Compact(folders), ctx.Err()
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
