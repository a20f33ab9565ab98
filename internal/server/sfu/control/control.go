// Package control defines the protocol between an SFU and a signaling node.
package control

import "time"

const (
	// ReportInterval is the time between two reports of an SFU.
	ReportInterval = 200 * time.Millisecond
	// KeepaliveInterval is the longest time between two commands of a node.
	KeepaliveInterval = time.Second
)
