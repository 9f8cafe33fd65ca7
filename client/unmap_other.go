//go:build !linux

package client

import "go.etcd.io/bbolt"

func (*File) unmap(*bbolt.Tx) {}
