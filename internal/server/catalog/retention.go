package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Each call that has stored anything has a marker below one of these, so a sweep lists no call's files until it deletes some.
const (
	// openPrefix is followed by a CallKey.
	openPrefix = internalPrefix + "v1/open/"
	// closedPrefix is followed by a CallKey and the Unix time, in milliseconds, at which a sweep missed the call.
	closedPrefix = internalPrefix + "v1/closed/"
)

// MarkOpen precedes the first write below the prefix of call.
func (c *Catalog) MarkOpen(ctx context.Context, call CallKey) error {
	return c.createOnce(ctx, openPrefix+call.String(), []byte("open"))
}

// Sweep describes one pass of [Catalog.DeleteExpiredData].
type Sweep struct {
	Now time.Time
	// Retention is how long files outlast their call in the registry. 0 is unlimited.
	Retention time.Duration
	// IsGone reports whether the registry no longer has call.
	IsGone func(ctx context.Context, call CallKey) (bool, error)
}

// DeleteExpiredData deletes the unfinished uploads of the calls that are gone, and all their files after the retention.
// Several nodes may run it at once.
func (c *Catalog) DeleteExpiredData(ctx context.Context, sweep Sweep) error {
	err := c.sweepMarkers(ctx, sweep, openPrefix, func(string) bool { return true }, func(call CallKey) error {
		return c.closeCall(ctx, call, sweep.Now)
	})
	if sweep.Retention == 0 {
		return err
	}
	hasExpired := func(closedAt string) bool {
		closedAtMs, err := strconv.ParseInt(closedAt, 10, 64)
		return err == nil && sweep.Now.Sub(time.UnixMilli(closedAtMs)) >= sweep.Retention
	}
	return errors.Join(err, c.sweepMarkers(ctx, sweep, closedPrefix, hasExpired, func(call CallKey) error {
		keys, err := c.listKeys(ctx, call.formatPrefix())
		if err != nil {
			return err
		}
		return c.bucket.DeleteObjects(ctx, keys)
	}))
}

// sweepMarkers calls handleCall for each marker below prefix that is due and whose call is gone, and then deletes the marker.
// One call's failure does not hold back the others.
func (c *Catalog) sweepMarkers(ctx context.Context, sweep Sweep, prefix string, isDue func(suffix string) bool, handleCall func(CallKey) error) error {
	markers, lastErr := c.listKeys(ctx, prefix)
	for _, marker := range markers {
		call, suffix, err := parseCallKey(marker[len(prefix):])
		if err != nil || !isDue(suffix) || ctx.Err() != nil {
			continue
		}
		isGone, err := sweep.IsGone(ctx, call)
		if err == nil && isGone {
			if err = handleCall(call); err == nil {
				err = c.bucket.DeleteObjects(ctx, []string{marker})
			}
		}
		if err != nil {
			lastErr = fmt.Errorf("call %s: %w", call, err)
		}
	}
	return lastErr
}

// closeCall deletes what no SFU can continue, and what one has written after the deletion of a file or of the recording.
func (c *Catalog) closeCall(ctx context.Context, call CallKey, now time.Time) error {
	keys, err := c.listKeys(ctx, call.formatPrefix())
	if err != nil {
		return err
	}
	garbage := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return !strings.HasPrefix(key, call.formatPrefix()+internalPrefix) && !hasWriterTombstone(keys, key)
	})
	for _, key := range keys {
		if file, isTombstone := parseFileKey(key, tombstoneSuffix); isTombstone {
			contentKey, err := c.readObject(ctx, key)
			if err != nil {
				return err
			}
			garbage = append(garbage, string(contentKey), file.formatKey(entrySuffix))
		}
	}
	if err := c.bucket.DeleteObjects(ctx, garbage); err != nil {
		return err
	}
	return c.createOnce(ctx, fmt.Sprint(closedPrefix, call, "/", now.UnixMilli()), []byte("closed"))
}
