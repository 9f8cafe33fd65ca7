//go:build !linux

package main

// onFewCores cannot confine a command here, so it takes more copies to crowd the machine.
func onFewCores(_ int, command []string) []string { return command }
