//go:build s3

// With the tag s3, the followers write to a real S3 server. `make test-s3` builds that server and runs them.

package backup_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore/s3test"
)

func TestMain(m *testing.M) {
	s3test.With("../../../bin/versitygw", func(bucket string) {
		var count atomic.Int64
		newDestination = func(*testing.T) string { return fmt.Sprint(bucket, "/", count.Add(1)) }
		m.Run()
	})
}
