package channel

import (
	"math/rand/v2"
	"slices"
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
}

func newNodeList(random *rand.Rand, configured []string) nodeList {
	list := nodeList{random: random, configured: configured}
	list.addURLs(configured)
	return list
}

func (l *nodeList) addURLs(nodeURLs []string) {
	for _, nodeURL := range nodeURLs {
		if !slices.Contains(l.urls, nodeURL) {
			index := l.random.IntN(len(l.urls) + 1)
			l.urls = slices.Insert(l.urls, index, nodeURL)
			if index <= l.index {
				l.index++
			}
		}
	}
}

// replaceLearned adopts a node's list of the cluster, unless it is empty.
func (l *nodeList) replaceLearned(current []string) {
	if len(current) == 0 {
		return
	}
	current = current[:min(len(current), maxLearnedNodeCount)]
	l.urls = slices.DeleteFunc(l.urls, func(nodeURL string) bool {
		return !slices.Contains(current, nodeURL) && !slices.Contains(l.configured, nodeURL)
	})
	l.addURLs(current)
}

func (l *nodeList) selectNext() string {
	l.index = (l.index + 1) % len(l.urls)
	return l.urls[l.index]
}

// continueAfter makes the URL that follows nodeURL the next one.
func (l *nodeList) continueAfter(nodeURL string) { l.index = max(slices.Index(l.urls, nodeURL), 0) }

// SetFirstNode makes the next dial go to nodeURL, if that is a known node.
func (c *Channel) SetFirstNode(nodeURL string) {
	if index := slices.Index(c.nodes.urls, nodeURL); index >= 0 {
		c.nodes.index = (index + len(c.nodes.urls) - 1) % len(c.nodes.urls)
	}
}

// AddNodeURLs adds nodes to dial, until a welcome lists the current ones. The next dial keeps its node.
func (c *Channel) AddNodeURLs(nodeURLs []string) {
	next := c.nodes.selectNext()
	c.nodes.addURLs(nodeURLs[:min(len(nodeURLs), maxLearnedNodeCount)])
	c.SetFirstNode(next)
}
