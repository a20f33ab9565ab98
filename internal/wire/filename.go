package wire

import (
	"cmp"
	"fmt"
	"path"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxExtensionSize is the longest extension, in bytes, that a shortened name keeps.
const maxExtensionSize = 16

// SanitizeFileName returns name if it is one visible path element on every
// supported operating system, and otherwise a similar name that is.
func SanitizeFileName(name string) string {
	name = strings.Map(replaceUnsafeCharacter, strings.ToValidUTF8(name, "_"))
	name = strings.TrimLeft(name, " ")
	if strings.HasPrefix(name, ".") {
		name = "_" + name[1:]
	}
	if name = shortenFileName(name); isDeviceName(name) {
		name = shortenFileName("_" + name)
	}
	return cmp.Or(name, "_")
}

// shortenFileName also removes trailing dots and spaces, which Windows drops.
func shortenFileName(name string) string {
	extension := path.Ext(name)
	if len(extension) > maxExtensionSize {
		extension = ""
	}
	stem := TruncateText(strings.TrimSuffix(name, extension), MaxFileNameSize-len(extension))
	return strings.TrimRight(stem+extension, ". ")
}

// sanitizeDirectory returns a relative path of safe elements. It omits those beyond MaxDirectorySize.
func sanitizeDirectory(directory string) (safe string) {
	for element := range strings.SplitSeq(directory, "/") {
		if element == "" || element == "." {
			continue
		}
		extended := path.Join(safe, SanitizeFileName(element))
		if len(extended) > MaxDirectorySize {
			break
		}
		safe = extended
	}
	return safe
}

func validateLocation(directory, name string) error {
	if safe := SanitizeFileName(name); safe != name {
		return fmt.Errorf("%w: %q, expected %q", ErrUnsafeFileName, TruncateText(name, MaxOriginalNameSize), safe)
	}
	if safe := sanitizeDirectory(directory); safe != directory {
		return fmt.Errorf("%w: directory %q, expected %q",
			ErrUnsafeFileName, TruncateText(directory, MaxOriginalNameSize), safe)
	}
	return nil
}

// TruncateText returns valid UTF-8 of at most maxSize bytes.
func TruncateText(text string, maxSize int) string {
	text = strings.ToValidUTF8(text, string(utf8.RuneError))
	return strings.ToValidUTF8(text[:min(len(text), maxSize)], "")
}

func replaceUnsafeCharacter(character rune) rune {
	if unicode.In(character, unicode.Cc, unicode.Bidi_Control) || strings.ContainsRune(`/\:*?"<>|`, character) {
		return '_'
	}
	return character
}

func isDeviceName(name string) bool {
	stem, _, _ := strings.Cut(strings.ToUpper(name), ".")
	switch stem = strings.TrimRight(stem, " "); stem {
	case "CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$":
		return true
	}
	return len(stem) == 4 && (stem[:3] == "COM" || stem[:3] == "LPT") && stem[3] >= '1' && stem[3] <= '9'
}
