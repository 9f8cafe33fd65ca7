//go:build !linux

package cli

func setTimerSlack() {}
