//go:build !linux

package cli

import "context"

func setTimerSlack(context.Context) {}
