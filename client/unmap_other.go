//go:build !linux

package client

import "go.etcd.io/bbolt"

func unmap(*bbolt.Tx) {}
