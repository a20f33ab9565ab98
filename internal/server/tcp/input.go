package tcp

import "time"

// InputState describes the unread input of a connection. The zero value is also that of an unknown one.
type InputState struct {
	HasInput bool
	// IsClosed is true if the other end has closed or reset the connection.
	IsClosed bool
	// Age is the time since the newest input arrived.
	Age time.Duration
}
