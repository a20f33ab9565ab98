package main

import (
	"crypto/tls"
	"os"
	"sync/atomic"
)

// watchClientTLS returns a function that calls loadClientTLS anew for each connection, so that a running command follows
// a rotation of the authority. While the file is missing or invalid, as during a copy, the latest valid content applies.
func watchClientTLS(path string) (func() *tls.Config, error) {
	initial, err := loadClientTLS(path)
	if err != nil {
		return nil, err
	}
	var latest atomic.Pointer[tls.Config]
	latest.Store(initial)
	// A pipe has been consumed, and a second open of a named one would block.
	info, err := os.Stat(path)
	isRegular := err == nil && info.Mode().IsRegular()
	return func() *tls.Config {
		if isRegular {
			if config, err := loadClientTLS(path); err == nil {
				latest.Store(config)
			}
		}
		return latest.Load()
	}, nil
}
