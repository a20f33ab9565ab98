package settings

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ParseText accepts any text.
func ParseText(text string) (string, error) { return text, nil }

// ParseBool accepts the spellings of YAML 1.1 and of shell scripts.
func ParseBool(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "yes", "on", "1":
		return true, nil
	case "false", "no", "off", "0":
		return false, nil
	}
	return false, errors.New("expected true or false")
}

// NewIntegerParser returns a parser of decimal integers from 1 to maximum.
func NewIntegerParser[T ~int | ~int64 | ~uint16 | ~uint64](maximum T) func(string) (T, error) {
	return func(text string) (T, error) {
		number, err := strconv.ParseUint(text, 10, 64)
		if err != nil || number == 0 || number > uint64(maximum) {
			return 0, fmt.Errorf("expected an integer from 1 to %d", maximum)
		}
		return T(number), nil
	}
}

// ParseCount accepts a positive 32-bit integer.
func ParseCount(text string) (int, error) { return NewIntegerParser(math.MaxInt32)(text) }

// ParseRate accepts a positive, finite number.
func ParseRate(text string) (float64, error) {
	if number, err := strconv.ParseFloat(text, 64); err == nil && number > 0 && !math.IsInf(number, 1) {
		return number, nil
	}
	return 0, errors.New("expected a positive number")
}

// ParseDuration accepts a positive duration with a unit.
func ParseDuration(text string) (time.Duration, error) {
	if duration, err := time.ParseDuration(text); err == nil && duration > 0 {
		return duration, nil
	}
	return 0, errors.New("expected a positive duration such as 30s, 5m or 24h")
}

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// ParseHost accepts a host name or an IP address.
func ParseHost(text string) (string, error) {
	if net.ParseIP(text) == nil && !hostNamePattern.MatchString(text) {
		return "", errors.New("expected a host name or an IP address, without a port")
	}
	return text, nil
}

// ParseAddress accepts host:port, where the host may be empty.
func ParseAddress(text string) (string, error) {
	_, port, _ := net.SplitHostPort(text)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return "", errors.New("expected host:port or :port")
	}
	return text, nil
}

// ParseOptionalAddress is like [ParseAddress], but also accepts an empty text.
func ParseOptionalAddress(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	return ParseAddress(text)
}

// NewURLParser returns a parser of URLs that have a host and one of schemes.
func NewURLParser(schemes ...string) func(string) (string, error) {
	return func(text string) (string, error) {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Hostname() == "" || !slices.Contains(schemes, parsed.Scheme) {
			return "", fmt.Errorf(
				"expected a URL that starts with %s:// and has a host", strings.Join(schemes, ":// or "),
			)
		}
		return text, nil
	}
}
