package daemon

import (
	"fmt"
	"strings"

	"github.com/galewright/galewright/client/s3bucket"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/settings"
)

// defineStorageSettings is for signaling nodes and SFUs.
func (c *config) defineStorageSettings() {
	settings.Add(&c.set, &c.storageLocation, "storage", "", c.parseStorageLocation,
		"`s3://BUCKET/PREFIX` or directory for the files of calls, the same for all signaling nodes and SFUs (default: none, and no files in group calls)")
	settings.Add(&c.set, &c.storageEndpoint, "storage-endpoint", "", settings.NewURLParser("https", "http"),
		"`URL` of the S3 server (default: AWS_ENDPOINT_URL, or Amazon S3)")
}

func (c *config) parseStorageLocation(text string) (string, error) {
	if s3bucket.IsURL(text) {
		return text, nil
	}
	if scheme, _, hasScheme := strings.Cut(text, "://"); hasScheme {
		return "", fmt.Errorf("the scheme is %q, expected s3://BUCKET/PREFIX or a directory", scheme)
	}
	return c.set.ParsePath(text)
}

// openBucket returns nil without the setting "storage". It sends no request.
func (c *config) openBucket() (bucket objectstore.Bucket, err error) {
	switch {
	case c.storageLocation == "":
		return nil, nil
	case s3bucket.IsURL(c.storageLocation):
		bucket, err = s3bucket.Open(c.storageLocation, s3bucket.Config{Endpoint: c.storageEndpoint})
	default:
		bucket, err = directorybucket.Open(c.storageLocation)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: storage: %w", errInvalidConfig, err)
	}
	return bucket, nil
}
