package s3bucket

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// Scheme begins the URL of a bucket.
const Scheme = "s3://"

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// maxPrefixSize leaves room for the longest key of a file within S3's 1,024 bytes.
	maxPrefixSize = 128
	// maxAttemptCount applies to requests without a body, or with one that can be rewound.
	// The session repeats an operation that still fails.
	maxAttemptCount = 3
)

// Config says how to reach a bucket. Each empty field is read as the AWS command line reads it.
type Config struct {
	// Endpoint is the server's URL. The default is AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL, or Amazon S3.
	Endpoint string
	// Region defaults to AWS_REGION, AWS_DEFAULT_REGION, or the server's answer.
	Region string
	// The default credentials are AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and
	// AWS_SESSION_TOKEN, or the profile AWS_PROFILE of the shared credentials file.
	AccessKeyID, SecretAccessKey string
}

// IsURL reports whether text begins with [Scheme], in any letter case.
func IsURL(text string) bool { return strings.EqualFold(text[:min(len(text), len(Scheme))], Scheme) }

// Open returns the bucket at s3://BUCKET or s3://BUCKET/PREFIX. It sends no request.
func Open(bucketURL string, config Config) (*Bucket, error) {
	if !IsURL(bucketURL) {
		return nil, fmt.Errorf("s3bucket: URL %q does not begin with %s", bucketURL, Scheme)
	}
	name, prefix, _ := strings.Cut(bucketURL[len(Scheme):], "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("s3bucket: URL %q: %w", bucketURL, err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		if !fs.ValidPath(prefix) || prefix == "." || len(prefix) > maxPrefixSize {
			return nil, fmt.Errorf(`s3bucket: prefix %q must have at most %d bytes, and no element that is empty, "." or ".."`, prefix, maxPrefixSize)
		}
		prefix += "/"
	}
	core, err := newClient(config)
	if err != nil {
		return nil, fmt.Errorf("s3bucket: %w", err)
	}
	return &Bucket{core: core, name: name, prefix: prefix}, nil
}

func newClient(config Config) (*minio.Core, error) {
	text := cmp.Or(config.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint)
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("endpoint %q is invalid, expected https://HOST[:PORT] or http://HOST[:PORT]", text)
	}
	keys := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	if config.AccessKeyID != "" {
		keys = credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, "")
	}
	if value, err := keys.GetWithContext(nil); err != nil || value.SignerType.IsAnonymous() {
		return nil, errors.New("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE")
	}
	return minio.NewCore(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", MaxRetries: maxAttemptCount,
		Region: cmp.Or(config.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
}
