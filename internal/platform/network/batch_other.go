//go:build !linux

package network

func newBatchingSocket(socket *hostSocket) Socket { return socket }
