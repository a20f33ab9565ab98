// Package loopdisk gives Linux tests a real ext4 file system that can lose power.
package loopdisk
