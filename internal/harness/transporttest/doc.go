// Package transporttest holds the conformance suite that every transport must
// pass. It connects two peers through the link shaper and a real relay.
package transporttest
