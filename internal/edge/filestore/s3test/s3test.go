// Package s3test runs a real S3 server for tests. `make test-s3` builds it.
package s3test

import (
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// With calls run with the URL of an empty bucket, whose keys it puts in the environment. binary is the path of the server.
func With(binary string, run func(bucket string)) {
	dir := must.Get(os.MkdirTemp("", "s3-"))
	defer os.RemoveAll(dir)
	must.Get(0, os.Mkdir(filepath.Join(dir, "bucket"), 0o700))
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret"} {
		must.Get(0, os.Setenv(name, value))
	}
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	address := listener.Addr().String()
	listener.Close()
	server := exec.Command("../../../bin/versitygw", "--quiet", "--port", address, "--access", "test", "--secret", "test-secret", "posix", dir)
	must.Get(0, server.Start())
	defer server.Wait()
	defer server.Process.Kill()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			break
		} else if time.Now().After(deadline) {
			log.Panic(err)
		}
	}
	run("http://" + address + "/bucket")
}
