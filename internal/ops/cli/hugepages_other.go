//go:build !linux

package cli

import "context"

func keepJoiningPages(context.Context) {}
