package channel

import (
	"math/rand/v2"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// maxLearnedNodeCount limits the URLs taken from one welcome.
const maxLearnedNodeCount = 256

// nodeList holds the URLs of the signaling nodes, in an order that is random for each instance.
type nodeList struct {
	random *rand.Rand
	// configured are the application's URLs, which always remain in urls.
	configured, urls []string
	// index is that of the URL dialed last.
	index int
	// regionByURL has the URLs whose region is known. regions has their distinct regions if there are several.
	regionByURL map[string]string
	regions     []string
}

// newNodeList, like every method that takes URLs from outside, accepts those of [wire.TagNodeURL].
func newNodeList(random *rand.Rand, configured []string) nodeList {
	list := nodeList{random: random, configured: wire.RemoveRegionTags(configured), regionByURL: map[string]string{}}
	list.addURLs(configured)
	return list
}

func (l *nodeList) addURLs(taggedURLs []string) {
	defer l.updateRegions()
	for _, tagged := range taggedURLs {
		nodeURL, region := wire.SplitNodeURL(tagged)
		if region != "" {
			l.regionByURL[nodeURL] = region
		}
		if !slices.Contains(l.urls, nodeURL) {
			index := l.random.IntN(len(l.urls) + 1)
			l.urls = slices.Insert(l.urls, index, nodeURL)
			if index <= l.index {
				l.index++
			}
		}
	}
}

func (l *nodeList) updateRegions() {
	l.regions = nil
	for _, nodeURL := range l.urls {
		region := l.regionByURL[nodeURL]
		if region != "" && !slices.Contains(l.regions, region) && len(l.regions) < wire.MaxRegionCount {
			l.regions = append(l.regions, region)
		}
	}
	if len(l.regions) < 2 {
		l.regions = nil
	}
}

// replaceLearned adopts a node's list of the cluster, unless it is empty.
func (l *nodeList) replaceLearned(current []string) {
	if len(current) == 0 {
		return
	}
	current = current[:min(len(current), maxLearnedNodeCount)]
	listed := wire.RemoveRegionTags(current)
	l.urls = slices.DeleteFunc(l.urls, func(nodeURL string) bool {
		return !slices.Contains(listed, nodeURL) && !slices.Contains(l.configured, nodeURL)
	})
	// The node knows best which regions there are, so no tag of the application outlives its list.
	clear(l.regionByURL)
	l.addURLs(current)
}

func (l *nodeList) selectNext() string {
	l.index = (l.index + 1) % len(l.urls)
	return l.urls[l.index]
}

// selectNextMatch is selectNext among the URLs whose region matches, or among all if none does.
func (l *nodeList) selectNextMatch(matches func(region string) bool) string {
	for range l.urls {
		if nodeURL := l.selectNext(); matches(l.regionByURL[nodeURL]) {
			return nodeURL
		}
	}
	return l.selectNext()
}

// selectInRegion returns a random URL of region, which must be one of l.regions, other than avoidedURL if possible.
func (l *nodeList) selectInRegion(region, avoidedURL string) string {
	nodeURLs := slices.DeleteFunc(slices.Clone(l.urls), func(nodeURL string) bool {
		return l.regionByURL[nodeURL] != region || nodeURL == avoidedURL
	})
	if len(nodeURLs) == 0 {
		return avoidedURL
	}
	return nodeURLs[l.random.IntN(len(nodeURLs))]
}

// continueAfter makes the URL that follows nodeURL the next one.
func (l *nodeList) continueAfter(nodeURL string) { l.index = max(slices.Index(l.urls, nodeURL), 0) }

// continueWith makes nodeURL the next one, if it is in the list.
func (l *nodeList) continueWith(nodeURL string) {
	if index := slices.Index(l.urls, nodeURL); index >= 0 {
		l.index = (index + len(l.urls) - 1) % len(l.urls)
	}
}

// SetFirstNode makes the next dial go to nodeURL, if that is a known node. The driver has already begun that dial.
func (c *Channel) SetFirstNode(nodeURL string) {
	nodeURL, _ = wire.SplitNodeURL(nodeURL)
	c.nodes.continueWith(nodeURL)
	c.regions.hasHeadStart = nodeURL != ""
}

// AddNodeURLs adds nodes to dial, until a welcome lists the current ones. The next dial keeps its node.
func (c *Channel) AddNodeURLs(nodeURLs []string) {
	next := c.nodes.selectNext()
	c.nodes.addURLs(nodeURLs[:min(len(nodeURLs), maxLearnedNodeCount)])
	c.nodes.continueWith(next)
}
