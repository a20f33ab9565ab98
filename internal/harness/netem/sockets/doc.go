// Package sockets opens the real sockets of the link shaper, tens of thousands
// per process. On Linux one goroutine and one buffer serve all UDP sockets through
// epoll; other systems use a goroutine and a buffer per socket.
package sockets
