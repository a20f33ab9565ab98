// Package docs tests the repository's Markdown pages.
package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codePattern = regexp.MustCompile("(?s)```.*?```")
	// relativeLinkPattern captures a link's path and its anchor. A URL has a colon, and does not match.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^():#\s]*)(?:#([^()\s]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codePattern.ReplaceAllString(string(content), "")
}

func listAnchors(prose string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(prose, -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/manual/*.md", "journal/README.md"} {
		pages, err := filepath.Glob(filepath.Join("..", "..", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, pages, pattern)
		for _, page := range pages {
			for _, link := range relativeLinkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
				target, anchor := page, link[2]
				if link[1] != "" {
					target = filepath.Join(filepath.Dir(page), link[1])
				}
				_, err := os.Stat(target)
				if assert.NoError(t, err, "a link in %s", page) && anchor != "" {
					assert.Contains(t, listAnchors(readProse(t, target)), anchor, "the link from %s to %s", page, target)
				}
			}
		}
	}
}
