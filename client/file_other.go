//go:build !unix || solaris || aix

package client

import "os"

// emptyIfUnfinished does nothing here, since it cannot tell whether another process is still making the file.
func emptyIfUnfinished(*os.File) {}
