//go:build s3

package upgrade_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

func TestFilesInS3StayInUse(t *testing.T) {
	dir, s3, address := unpack(t), freeAddress(), freeAddress()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	start(t, "../../bin/versitygw", "--quiet", "--port", s3, "--access", "test", "--secret", "test-secret", "posix", dir+"/s3")
	run(t, localtest.Binary(t), "upgrade", dir+"/node")
	start(t, localtest.Binary(t), "serve", "--no-auth", "--data", dir+"/node", "--listen", address, "--files", "http://"+s3+"/photos/ours")
	checkFiles(t, address)
}
