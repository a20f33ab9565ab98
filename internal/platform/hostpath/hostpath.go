// Package hostpath interprets paths as the operating system does.
package hostpath

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// ResolveParents returns an equivalent of path without the element "..", which package filepath can clean and join.
// That package removes ".." lexically, which names another file after a symbolic link, also one in $PWD.
func ResolveParents(path string) (string, error) {
	index := strings.LastIndex("/"+path+"/", "/../")
	// Windows itself is lexical.
	if index < 0 || runtime.GOOS == "windows" {
		return path, nil
	}
	parent, rest := path[:index+len("..")], path[index+len(".."):]
	if !filepath.IsAbs(parent) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		parent = workingDirectory + "/" + parent
	}
	parent, err := filepath.EvalSymlinks(parent)
	if err != nil {
		return "", err
	}
	return filepath.Join(parent, rest), nil
}

// MakeAbsolute is filepath.Abs after [ResolveParents].
func MakeAbsolute(path string) (string, error) {
	path, err := ResolveParents(path)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}
