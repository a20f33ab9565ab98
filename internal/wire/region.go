package wire

import (
	"fmt"
	"strings"
)

// MaxRegionCount limits the regions of a cluster, each of which a peer measures.
const MaxRegionCount = 16

// MaxRegionNameSize is that of a DNS label.
const MaxRegionNameSize = 63

// ParseRegion returns the name of a region in its canonical form, which is lower case.
func ParseRegion(text string) (string, error) {
	name := strings.ToLower(text)
	if name == "" || len(name) > MaxRegionNameSize || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789.-_") != "" {
		return "", fmt.Errorf("expected 1 to %d letters, digits, dots, hyphens or underscores", MaxRegionNameSize)
	}
	return name, nil
}

// TagNodeURL returns nodeURL with region, unless that is empty, as its fragment.
// A peer that is given such URLs tries every region at once and keeps the nearest.
func TagNodeURL(nodeURL, region string) string {
	if region == "" {
		return nodeURL
	}
	return nodeURL + "#" + region
}

// SplitNodeURL reverses [TagNodeURL].
func SplitNodeURL(tagged string) (nodeURL, region string) {
	nodeURL, region, _ = strings.Cut(tagged, "#")
	return nodeURL, strings.ToLower(region)
}

// ListTaggedURLs returns the URLs of the nodes, each with its region if they are in several. w may be nil.
func (w *Welcome) ListTaggedURLs() []string {
	if len(w.GetNodeRegions()) != len(w.GetNodeUrls()) {
		return w.NodeUrls
	}
	var tagged []string
	for index, nodeURL := range w.GetNodeUrls() {
		tagged = append(tagged, TagNodeURL(nodeURL, w.NodeRegions[index]))
	}
	return tagged
}

// RemoveRegionTags returns the URLs without their regions.
func RemoveRegionTags(tagged []string) []string {
	nodeURLs := make([]string, len(tagged))
	for index := range tagged {
		nodeURLs[index], _ = SplitNodeURL(tagged[index])
	}
	return nodeURLs
}
