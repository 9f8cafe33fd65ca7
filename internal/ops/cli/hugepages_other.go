//go:build !linux

package cli

import "context"

func keepJoiningPages(context.Context) {}

func askForHugePages([]byte) {}

func joinAllPages() {}
